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
// be Deferred.
func (t *Transport) Defer(from mesh.Host, f *wire.Frame) Ticket {
	p := t.peer(from)
	pkt, _ := f.Peek()
	return Ticket{p, p.Epoch(), pkt.Number}
}

// Want asks for deferred messages to be sent again. It returns the messages that ask, for the caller to cancel if they are no longer needed.
func (t *Transport) Want(now time.Time, tickets []Ticket) (asking []*Message) {
	var asked []*peer
	numbers := make(map[*peer][]uint64)
	for _, ticket := range tickets {
		if p := ticket.peer; ticket.epoch == p.Epoch() {
			if numbers[p] == nil {
				asked = append(asked, p)
			}
			numbers[p] = append(numbers[p], ticket.number)
		}
	}
	for _, p := range asked {
		for some := range slices.Chunk(numbers[p], maxWanted) {
			m := &Message{To: p.Host, Type: typeWant, Head: wire.Append(nil, some)}
			t.Send(now, m)
			asking = append(asking, m)
		}
	}
	return asking
}

// deferred hears that a peer will ask for a flight's message. One that has been taken for lost goes again all the same.
func (t *Transport) deferred(f *flight) {
	if t.land(f) {
		f.message.deferred, f.message.held = true, HeldForDeferral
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
