package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A handler that will know when it has room defers a message, in place of refusing it. The sender then keeps
// that until the receiver asks for it by its packet's number, so any number of them can wait at no cost to the link.

// maxWanted numbers fit one packet.
const maxWanted = 128

// Ticket names a message that has been deferred.
type Ticket struct {
	peer   *peer
	epoch  uint32
	number uint64
}

// Defer returns the ticket for a frame that is being delivered, whose verdict must then
// be Deferred. It reports false if the sender's protocol is too old for that.
func (t *Transport) Defer(from mesh.Host, f *wire.Frame) (Ticket, bool) {
	p := t.peer(from)
	pkt, _ := f.Peek()
	return Ticket{p, p.epoch, pkt.Number}, p.protocol >= 3
}

// Want asks for a deferred message to be sent again.
func (t *Transport) Want(now time.Time, ticket Ticket) {
	if p := ticket.peer; ticket.epoch == p.epoch {
		t.answerSoon(now, p)
		p.acks.wanted = append(p.acks.wanted, ticket.number)
	}
}

func (t *Transport) sendWanted(now time.Time, p *peer) {
	for numbers := range slices.Chunk(p.acks.wanted, maxWanted) {
		t.Send(now, &Message{To: p.host, Type: typeWant, Head: wire.Append(nil, p.protocol, numbers)})
	}
	p.acks.wanted = nil
}

// deferred hears that a peer will ask for a flight's message. One that has been taken for lost goes again all the same.
func (t *Transport) deferred(f *flight) {
	if t.land(f) {
		f.message.deferred = true
	}
}

// takeWanted may come before the acknowledgement that deferred a message.
func (t *Transport) takeWanted(now time.Time, p *peer, payload []byte) Verdict {
	numbers, err := wire.Decode[[]uint64](payload)
	if err != nil {
		return Invalid
	}
	for _, number := range numbers {
		if f := t.flights[number]; f != nil && f.message.peer == p {
			t.deferred(f)
			t.resume(now, f.message)
		}
	}
	return Used
}

// resumeAll is for a peer that has restarted, and so has lost its tickets.
func (t *Transport) resumeAll(now time.Time, p *peer) {
	var numbers []uint64
	for number, f := range t.flights {
		if f.message.peer == p {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		if f := t.flights[number]; f != nil {
			t.resume(now, f.message)
		}
	}
}

func (t *Transport) resume(now time.Time, m *Message) {
	if m.deferred {
		m.deferred, m.refusals = false, 0
		t.enqueue(now, m)
	}
}
