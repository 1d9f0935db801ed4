package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A sender cannot tell a lost acknowledgement from a lost message, so it would leave a sound way for the fault of the way back.
// The receiver can: it gets the message twice. For echoTime after that, it repeats its last few acknowledgements with each new one.
// After a chunk it also repeats them alone, echoDelay later: a relay with a slow network may lose whatever closely follows each chunk.

const (
	ackDelay  = 5 * time.Millisecond
	ackSize   = 11
	maxAcks   = 100 // so that they fit one packet
	echoTime  = 5 * time.Second
	echoDelay = 500 * time.Millisecond
	echoSize  = 8
	maxEchoes = 16
)

// acks is the acknowledgements for one peer, as they go on the wire.
type acks struct {
	owed      []byte
	echoes    []byte // the numbers of the last messages accepted
	echoUntil time.Time
	echoAt    time.Time // when they go alone; zero unless the peer is in Transport.echoing
}

// What an acknowledgement says of its message.
const (
	ackAccepted = iota
	ackRefused
	ackDeferred
)

func (t *Transport) acknowledge(now time.Time, p *peer, number uint64, wait time.Duration, verdict Verdict) {
	a := &p.acks
	if len(a.owed) == 0 {
		t.acking = append(t.acking, p)
		t.TickBy(now.Add(ackDelay))
	}
	answer := byte(ackAccepted)
	switch verdict {
	case Refused:
		answer = ackRefused
	case Deferred:
		answer = ackDeferred
	}
	a.owed = append(wire.AppendDuration(binary.BigEndian.AppendUint64(a.owed, number), wait), answer)
	if verdict == Repeated {
		a.echoUntil = now.Add(echoTime)
	}
	if answer == ackAccepted {
		a.echoes = slices.Delete(a.echoes, 0, max(len(a.echoes)-(maxEchoes-1)*echoSize, 0))
		a.echoes = binary.BigEndian.AppendUint64(a.echoes, number)
	}
	if len(a.owed) >= maxAcks*ackSize {
		t.sendAcks(now, p)
	}
}

func (t *Transport) sendAcks(now time.Time, p *peer) {
	a := &p.acks
	switch {
	case len(a.owed) == 0:
	case now.Before(a.echoUntil) && len(a.owed) < maxEchoes*ackSize:
		t.postAcks(now, p, a.echoes)
	default:
		t.postAcks(now, p, nil)
	}
}

// echoLater hears that a chunk has been acknowledged.
func (t *Transport) echoLater(now time.Time, p *peer) {
	if a := &p.acks; now.Before(a.echoUntil) {
		if a.echoAt.IsZero() {
			t.echoing = append(t.echoing, p)
		}
		a.echoAt = now.Add(echoDelay)
	}
}

func (t *Transport) tickEchoes(now time.Time) {
	t.echoing = slices.DeleteFunc(t.echoing, func(p *peer) bool {
		a := &p.acks
		if !a.echoAt.IsZero() && !now.Before(a.echoAt) {
			a.echoAt = time.Time{}
			t.postAcks(now, p, a.echoes)
		}
		return a.echoAt.IsZero()
	})
}

func (t *Transport) postAcks(now time.Time, p *peer, echoes []byte) {
	a := &p.acks
	var room [wire.MessageOverhead + 2]byte
	head, draft := wire.Begin(room[:0])
	head = draft.End(append(head, byte(len(a.owed)/ackSize), byte(len(echoes)/echoSize)))
	body := append(a.owed, echoes...)
	t.post(now, p, typeAck, head, body)
	a.owed = body[:0]
}
