package reduce

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Op is one operation at one member.
type Op struct {
	attempt  *Attempt
	name     Name
	spec     Spec
	past     uint32 // see takePlace
	direct   bool   // its chunks go straight to those that need them
	dst, src []byte
	shift    uint8 // see Request
	input    *Input
	done     func(time.Time)
	slices   []slice
	turns    []int            // see inTurn
	missing  int              // slices whose result this member needs and lacks
	assigned int              // the slices whose turns are before this have their trees from the opening, or at the leader from itself
	pieces   []transfer.Piece // by slice: where its result is in dst, and what it was
	residual *residual        // nil without error feedback
	digest   Digest
	complete bool
	heard    mesh.SiteSet // the sites that have sent anything for it

	adding map[int]*slice // in place of slices, at an adder

	// At the leader.
	begun mesh.SiteSet // the ranks known to have it
	ready time.Time    // since when all of them are
}

// Spec returns the operation as the members run it.
func (o *Op) Spec() Spec { return o.spec }

// Pieces says, for each slice whose result has come, where that is in dst and what it was. It is for an operation that has started.
func (o *Op) Pieces() []transfer.Piece { return o.pieces }

// Start sends what the operation can, and tells the leader, unless the attempt has stopped.
func (o *Op) Start(now time.Time) {
	a, j := o.attempt, o.attempt.job
	if a.lease.ended {
		return
	}
	a.now = now
	o.takePlace()
	o.slices = o.spec.cut(len(j.sites), j.cfg.SliceSize)
	if o.spec.Kind == AllGather || o.spec.Kind == ReduceScatter {
		o.turns = turnsOf(o.slices)
	}
	for i := range o.slices {
		a.treeless += o.spec.work(o.slices[i].size)
		if sl := &o.slices[i]; sl.isFor(j.rank) {
			o.missing++
			a.missing += o.standsFor(sl.size)
		}
	}
	o.pieces, o.residual = make([]transfer.Piece, len(o.slices)), o.takeResidual()
	a.noteSurge(now)
	a.work += o.spec.work(o.spec.Size)
	o.open(now)
	if j.rank == 0 {
		a.lead(now, o)
	} else {
		a.notify(now, 0, o.message(kindBegun, 0))
	}
}

// standsFor returns the work that is likely to be done when this member has a result. Of a reduce-scatter it sees only its own part.
func (o *Op) standsFor(size int) int {
	if o.spec.Kind == ReduceScatter {
		size *= len(o.attempt.job.sites)
	}
	return o.spec.work(size)
}

// slice returns one by its number. An adder has only those that it has been sent.
func (o *Op) slice(i int) *slice {
	if o.adding != nil {
		return o.adding[i]
	}
	return &o.slices[i]
}

func (o *Op) message(kind uint8, slice int) Message {
	return Message{Kind: kind, Name: o.name, spec: o.spec, past: o.past, slice: uint32(slice)}
}

// Deliver takes a message that Job.Admit has passed. If the verdict is Kept it has taken the frame too.
func (o *Op) Deliver(now time.Time, m Message) transport.Verdict {
	o.attempt.now = now
	if m.spec != o.spec {
		o.attempt.disagree(now, m, o.spec.String())
		return transport.Used
	}
	if m.past != o.past { // an earlier operation differs, and the leader will say how
		return transport.Used
	}
	if int(m.slice) >= len(o.slices) {
		return transport.Invalid
	}
	from := o.attempt.job.sites[m.from]
	if t := o.slices[m.slice].trees; m.from == o.attempt.job.rank && t != nil { // its adder was waiting for that site
		from = o.attempt.job.sites[t.Spread[m.from]]
	}
	o.heard = o.heard.With(from)
	o.attempt.owner.Arrived(now, from, len(m.Body), m.Kind == kindBegun)
	switch m.Kind {
	case kindBegun:
		o.begunBy(now, m.from)
		return transport.Used
	case kindCapacity, kindRoom, kindSiblings: // Admit has taken it
		return transport.Used
	case kindSkipped:
		return o.takeSkipped(now, m)
	case kindCharge:
		return o.takeCharge(now, m)
	case kindFault:
		return o.takeFault(now, m)
	case kindOpening:
		return o.takeOpening(m)
	case kindAssign:
		return o.takeAssignment(now, m)
	}
	o.attempt.job.host.meter.in.add(now, len(m.Body))
	return o.takeChunk(now, m)
}

// broken aborts the step because members have not done the same thing with a
// slice. That takes a bug; a visible failure is better than a wrong sum.
func (o *Op) broken(now time.Time, rank, slice int, what string) {
	o.diverge(now, rank, fmt.Sprintf("slice %d of operation %d of group %d: %s", slice, o.name.Index, o.name.Group, what))
}

func addHash(d *Digest, h xxh3.Uint128) { d[0], d[1] = d[0]+h.Lo, d[1]+h.Hi }

// recordResult notes that a slice's result is in dst.
func (o *Op) recordResult(now time.Time, i int, hash xxh3.Uint128) {
	a := o.attempt
	o.reportOverload(now)
	offset, result := o.result(i)
	o.pieces[i] = transfer.Piece{Offset: offset, Size: len(result), Hash: hash}
	a.unreviewed = append(a.unreviewed, finished{o, i})
	if o.spec.Shared() { // otherwise each member's result is its own
		addHash(&o.digest, hash)
	}
	a.missing -= o.standsFor(len(result))
	a.job.chunks++
	o.missing--
	if o.missing > 0 {
		return
	}
	be := binary.BigEndian
	summary := o.spec.append(be.AppendUint32(be.AppendUint32(nil, o.name.Group), o.name.Index))
	addHash(&a.digest, xxh3.Hash128(be.AppendUint64(be.AppendUint64(summary, o.digest[0]), o.digest[1])))
	o.complete = true
	a.pending--
	o.done(now)
}

func (o *Op) stop() {
	for i := range o.slices {
		o.slices[i].release()
	}
	for _, sl := range o.adding {
		sl.release()
	}
	o.slices, o.adding, o.src, o.input = nil, nil, nil, nil
}
