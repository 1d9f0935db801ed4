package collective

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Op is one operation at one member.
type Op struct {
	step     *Step
	name     opName
	asked    Spec   // as submitted
	spec     Spec   // as the members run it
	past     uint32 // see takePlace
	direct   bool   // its chunks go straight to those that need them
	dst, src []byte
	shift    uint8 // see Step.SubmitScaled
	input    *input
	done     func()
	slices   []slice
	turns    []int            // see inTurn
	missing  int              // slices whose result this member needs and lacks
	assigned int              // the slices whose turns are before this have their trees from the opening, or at the leader from itself
	pieces   []transfer.Piece // by slice: where its result is in dst, and what it was
	blob     *transfer.Blob   // the same, once a peer has asked for it
	residual *residual        // nil without error feedback
	digest   commit.Digest
	complete bool
	observed bool         // see Observe
	heard    mesh.SiteSet // the sites that have sent anything for it

	// At the leader.
	begun mesh.SiteSet // the ranks known to have it
	ready time.Time    // since when all of them are
}

// Complete reports whether dst holds the whole result, provisional until the step commits.
func (o *Op) Complete() bool { return o.complete }

func (o *Op) start(now time.Time) {
	s, j := o.step, o.step.job
	o.takePlace()
	o.slices = o.spec.cut(len(j.sites), j.cfg.SliceSize)
	if o.spec.Kind == AllGather || o.spec.Kind == ReduceScatter {
		o.turns = turnsOf(o.slices)
	}
	for i := range o.slices {
		s.treeless += o.spec.work(o.slices[i].size)
		if sl := &o.slices[i]; sl.isFor(j.rank) {
			o.missing++
			s.missing += o.standsFor(sl.size)
		}
	}
	o.pieces, o.residual = make([]transfer.Piece, len(o.slices)), o.takeResidual()
	s.pending++
	s.noteSurge(now)
	o.open(now)
	if j.rank == 0 {
		s.lead(now, o)
	} else {
		s.send(now, 0, o.message(kindBegun, 0), transport.Message{Class: wire.Control})
	}
}

// standsFor returns the work that is likely to be done when this member has a result. Of a reduce-scatter it sees only its own part.
func (o *Op) standsFor(size int) int {
	if o.spec.Kind == ReduceScatter {
		size *= len(o.step.job.sites)
	}
	return o.spec.work(size)
}

func (o *Op) message(kind uint8, slice int) message {
	return message{kind: kind, opName: o.name, spec: o.spec, past: o.past, slice: uint32(slice)}
}

func (o *Op) deliver(now time.Time, m message) transport.Verdict {
	if m.spec != o.spec {
		o.step.disagree(now, m, o.spec.String())
		return transport.Used
	}
	if m.past != o.past { // an earlier operation differs, and the leader will say how
		return transport.Used
	}
	if int(m.slice) >= len(o.slices) {
		return transport.Invalid
	}
	o.timeArrival(now, &m)
	switch m.kind {
	case kindBegun:
		o.begunBy(now, m.from)
		return transport.Used
	case kindOpening:
		return o.takeOpening(m)
	case kindAssign:
		return o.takeAssignment(now, m)
	}
	return o.takeChunk(now, m)
}

// broken aborts the step because members have not done the same thing with a
// slice. That takes a bug; a visible failure is better than a wrong sum.
func (o *Op) broken(now time.Time, rank, slice int, what string) {
	o.step.fault(now, rank, commit.Diverged,
		fmt.Sprintf("slice %d of operation %d of group %d: %s", slice, o.name.index, o.name.group, what))
}

func addHash(d *commit.Digest, h xxh3.Uint128) { d[0], d[1] = d[0]+h.Lo, d[1]+h.Hi }

// recordResult notes that a slice's result is in dst.
func (o *Op) recordResult(i int, hash xxh3.Uint128) {
	s := o.step
	o.reportOverload(s.job.now)
	offset, result := o.result(i)
	o.pieces[i] = transfer.Piece{Offset: offset, Size: len(result), Hash: hash}
	s.unreviewed = append(s.unreviewed, finished{o, i})
	if o.spec.Shared() { // otherwise each member's result is its own
		addHash(&o.digest, hash)
	}
	s.missing -= o.standsFor(len(result))
	s.job.stall.chunks++
	o.missing--
	if o.missing > 0 {
		return
	}
	be := binary.BigEndian
	summary := o.spec.append(be.AppendUint32(be.AppendUint32(nil, o.name.group), o.name.index))
	addHash(&s.digest, xxh3.Hash128(be.AppendUint64(be.AppendUint64(summary, o.digest[0]), o.digest[1])))
	o.complete = true
	s.pending--
	s.timeResults()
	if o.announces() {
		o.end()
	}
}

func (o *Op) end() {
	if o.done != nil {
		o.done()
		o.done = nil
	}
}

func (o *Op) detach() {
	for i := range o.slices {
		o.slices[i].release()
	}
	o.slices, o.src, o.input = nil, nil, nil
	o.end()
}
