package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// parcel is an encoded chunk, and the frame that its payload may lie in.
type parcel struct {
	codec.Chunk
	frame *wire.Frame
	held  *held // has the frame instead, once the chunk has been sent
}

func (p *parcel) size() int { return len(p.Head()) + len(p.Payload) }

// held is a frame that several messages borrow their bodies from.
type held struct {
	frame     *wire.Frame
	borrowers int
}

// outgoing is a message of a step, until it is acknowledged.
type outgoing struct {
	transport.Message
	step *Step
	held *held // may be nil
	head [headSize + codec.MaxHead]byte
	size int // of its chunk
	work int // that it counts for in the step's unheard
}

// send sends m to a rank of its group.
func (s *Step) send(now time.Time, rank int, m message, how transport.Message) {
	s.sendWith(now, rank, m, nil, how)
}

// sendWith is send for a body that comes in two parts: prefix, which is copied, and m's.
func (s *Step) sendWith(now time.Time, rank int, m message, prefix []byte, how transport.Message) *outgoing {
	out := &outgoing{Message: how, step: s}
	s.unacked[out], m.job, m.overloaded = true, s.job.id, s.job.saysOverloaded(now)
	out.To, out.Type, out.Owner = s.job.Member(m.group, rank), transport.TypeCollective, out
	out.Lasting = true // its view says which process it is for
	if out.Class != wire.Control {
		out.Topic, out.Flow = m.topic(), m.job
	}
	head := m.appendHead(out.head[:0])
	out.Head, out.Body, out.size = append(head, prefix...), m.body, len(prefix)+len(m.body)
	s.stopwatch.SentBytes += out.size
	s.job.engine.transport.Send(now, &out.Message)
	return out
}

// topic names a chunk's operation. A receiver that has not begun that may refuse all of its chunks.
func (m *message) topic() uint64 {
	const odd = 0x9e3779b97f4a7c15
	return ((m.job+m.view)*odd+m.step)*odd + uint64(m.group)<<32 + uint64(m.index)
}

// sendChunk sends a chunk to a rank, and takes its frame if the payload lies there.
// The caller takes off the backlog what was expected in its place.
func (s *Step) sendChunk(now time.Time, rank int, m message, p *parcel, how transport.Message) *outgoing {
	if !p.Borrowed && p.held == nil {
		p.held, p.frame = &held{frame: p.frame}, nil
	}
	if how.Class != wire.Control {
		*s.backlog(s.job.sites[rank], how.Mode) += uint64(p.size())
	}
	m.body = p.Payload
	out := s.sendWith(now, rank, m, p.Head(), how)
	out.held = p.held
	if p.held != nil {
		p.held.borrowers++
	}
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
		*s.backlog(out.To.Site, out.Mode) -= uint64(out.size)
		out.Urgent = s.atTail()
		s.job.stall.chunks++
	}
}

// Acked implements transport.Owner.
func (out *outgoing) Acked(now time.Time) {
	s := out.step
	s.unheard -= out.work
	if out.work > 0 && len(s.waiting) > 0 {
		s.job.engine.transport.TickBy(now.Add(assignSoon))
	}
	out.release()
}

func (out *outgoing) release() {
	delete(out.step.unacked, out)
	if h := out.held; h != nil {
		h.borrowers--
		if h.borrowers == 0 {
			h.frame.Release()
		}
	}
	out.held = nil
}
