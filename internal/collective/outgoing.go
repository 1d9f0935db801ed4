package collective

import (
	"time"

	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/transport"
	"github.com/braid-net/braid/internal/wire"
)

// outgoing is a message of a step, until it is acknowledged.
type outgoing struct {
	transport.Message
	step       *Step
	buffer     *wire.Frame // that holds its body, if the body is a partial sum
	head       [headSize]byte
	prev, next *outgoing
}

// send sends m to a rank of its group. The caller may then set the result's buffer.
func (s *Step) send(now time.Time, rank int, m message, how transport.Message) *outgoing {
	out := &outgoing{Message: how, step: s, next: s.unacked}
	if s.unacked != nil {
		s.unacked.prev = out
	}
	s.unacked, m.job = out, s.job.id
	out.To, out.Type, out.Owner = s.job.Member(m.group, rank), transport.TypeCollective, out
	out.Lasting = true // its view says which process it is for
	out.Head, out.Body = m.appendHead(out.head[:0]), m.body
	s.job.engine.transport.Send(now, &out.Message)
	return out
}

// backlog returns the count of unsent bytes for a site and a mode.
func (s *Step) backlog(site mesh.Site, mode transport.Mode) *uint64 {
	if mode == transport.Planned && s.job.engine.transport.Multipath() {
		return &s.unsent.To[site].Routed
	}
	return &s.unsent.To[site].Tree
}

// Sending implements transport.Owner.
func (out *outgoing) Sending(time.Time) {
	if s := out.step; out.Class != wire.Control {
		*s.backlog(out.To.Site, out.Mode) -= uint64(len(out.Body))
		out.Urgent = s.nearlyDone()
	}
}

// Acked implements transport.Owner.
func (out *outgoing) Acked(time.Time) { out.release() }

func (out *outgoing) release() {
	if out.prev != nil {
		out.prev.next = out.next
	} else {
		out.step.unacked = out.next
	}
	if out.next != nil {
		out.next.prev = out.prev
	}
	out.buffer.Release()
	out.buffer, out.prev, out.next = nil, nil, nil
}
