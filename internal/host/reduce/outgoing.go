package reduce

import (
	"cmp"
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
	attempt *Attempt
	held    *held // may be nil
	head    [headSize + codec.MaxHead]byte
	size    int  // of its chunk
	work    int  // that it counts for in the step's unheard
	handed  bool // it is an input for an adder: see handing.go

	// Of a chunk that may be diverted.
	rank      int
	left      bool            // it has been sent or withdrawn
	onLeaving func(time.Time) // may be nil
	resultOf  *slice          // nil for a sum
}

// send sends m to a rank of its group.
func (a *Attempt) send(now time.Time, rank int, m Message, how transport.Message) {
	a.sendWith(now, rank, m, nil, how)
}

// sendWith is send for a body that comes in two parts: prefix, which is copied, and m's.
func (a *Attempt) sendWith(now time.Time, rank int, m Message, prefix []byte, how transport.Message) *outgoing {
	out := &outgoing{Message: how, attempt: a}
	a.unacked[out], m.Job, m.overloaded = true, a.job.id, a.job.saysOverloaded(now, rank)
	out.To, out.Type, out.Owner = a.job.sibling(m.Group, rank, m.adder), transport.TypeCollective, out
	out.Lasting = true // its view says which process it is for
	if out.Class != wire.Control {
		out.Topic, out.Flow, out.Edges, out.Party = m.topic(), m.Job, a.job.scheduler, a.job.Party
	}
	head := append(m.AppendHead(out.head[:0]), m.brief...)
	out.Head, out.Body, out.size = append(head, prefix...), m.Body, len(prefix)+len(m.Body)
	a.owner.Sent(out.size)
	out.handed = m.Kind == kindInput
	if out.handed {
		a.handing.waiting.Push(out)
		a.handOn(now)
	} else {
		a.job.host.sender.Send(now, &out.Message)
	}
	return out
}

// topic names a chunk's operation. A receiver that has not begun that may refuse all of its chunks.
func (m *Message) topic() uint64 {
	const odd = 0x9e3779b97f4a7c15
	return ((m.Job+m.View)*odd+m.Step)*odd + uint64(m.Group)<<32 + uint64(m.Index)
}

// sendChunk sends a chunk to a rank, and takes its frame if the payload lies there.
// The caller takes off the backlog what was expected in its place.
func (a *Attempt) sendChunk(now time.Time, rank int, m Message, p *parcel, how transport.Message) *outgoing {
	if !p.Borrowed && p.held == nil {
		p.held, p.frame = &held{frame: p.frame}, nil
	}
	if how.Class != wire.Control {
		*a.backlog(a.job.sites[rank], how.Mode) += uint64(p.size())
	}
	m.Body = p.Payload
	out := a.sendWith(now, rank, m, p.Head(), how)
	out.held = p.held
	if p.held != nil {
		p.held.borrowers++
	}
	return out
}

// backlog returns the count of unsent bytes for a site and a mode.
func (a *Attempt) backlog(site mesh.Site, mode transport.Mode) *uint64 {
	if site == a.job.host.sender.Self().Site {
		return &a.inside
	}
	if mode == transport.Planned && a.job.host.sender.Multipath() {
		return &a.unsent.To[site].Routed
	}
	return &a.unsent.To[site].Tree
}

// Sending implements transport.Owner.
func (out *outgoing) Sending(now time.Time) {
	if a := out.attempt; out.Class != wire.Control {
		*a.backlog(out.To.Site, out.Mode) -= uint64(out.size)
		a.now = now
		out.Urgent = a.atTail()
		a.job.chunks++
		a.firstSent, out.left = cmp.Or(a.firstSent, now), true
		if out.onLeaving != nil {
			out.onLeaving(now)
		}
	}
}

// Acked implements transport.Owner.
func (out *outgoing) Acked(now time.Time) {
	a := out.attempt
	a.unheard -= out.work
	if sl := out.resultOf; sl != nil {
		sl.holders = sl.holders.With(mesh.Site(out.rank))
	}
	if out.work > 0 && len(a.waiting) > 0 {
		a.job.host.sender.TickBy(now.Add(assignSoon))
	}
	out.release()
	if out.handed {
		a.handing.unacked -= out.size
		a.handOn(now)
	}
}

func (out *outgoing) release() {
	delete(out.attempt.unacked, out)
	if h := out.held; h != nil {
		h.borrowers--
		if h.borrowers == 0 {
			h.frame.Release()
		}
	}
	out.held = nil
}
