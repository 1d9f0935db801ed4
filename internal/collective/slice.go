package collective

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/codec"
	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/plant"
	"github.com/braid-net/braid/internal/transport"
	"github.com/braid-net/braid/internal/wire"
)

// slice is one piece of an operation, at one member.
type slice struct {
	owner        int // the rank that must be its root, or anyRoot
	offset, size int

	trees    *trees // nil until assigned
	modes    modes
	priority int64
	expected int       // the bytes of each of its chunks, as the backlog has them until they are encoded
	partials []message // by sender, until summed
	result   *message  // if it came before the trees
	summed   bool
	finished bool
}

func (sl *slice) releasePartials() {
	for _, m := range sl.partials {
		m.frame.Release()
	}
	sl.partials = nil
}

func (sl *slice) release() {
	sl.releasePartials()
	if sl.result != nil {
		sl.result.frame.Release()
	}
	sl.result = nil
}

// spreadLater orders a link's queue: sums go before results, and then the oldest
// slice first. The last chunks of a step are then those with least way to go.
// It is finite so that a long step's results do not wait for all its sums.
const spreadLater = time.Second

// takeChunk puts a partial sum or a result in its slot, unless that has been filled.
func (o *Op) takeChunk(now time.Time, m message) transport.Verdict {
	sl := &o.slices[m.slice]
	switch {
	case len(m.body) > codec.MaxHead+sl.size, m.kind == kindPartial && !o.spec.reduces(), m.kind == kindResult && !o.spec.spreads():
		return transport.Invalid
	case m.kind == kindResult && (sl.finished || sl.result != nil):
		return transport.Repeated
	case m.kind == kindResult:
		sl.result = &m
	case sl.summed || sl.partials != nil && sl.partials[m.from].frame != nil:
		return transport.Repeated
	default:
		if sl.partials == nil {
			sl.partials = make([]message, len(o.step.job.sites))
		}
		o.plantStale(&m)
		sl.partials[m.from] = m
	}
	o.advance(now, int(m.slice))
	return transport.Kept
}

// setTrees gives a slice its trees, and counts the chunks that this member now owes.
func (o *Op) setTrees(now time.Time, i int, t *trees, how modes) {
	s, j, sl := o.step, o.step.job, &o.slices[i]
	sl.trees, sl.modes, sl.priority = t, how, int64(now.Sub(s.begun))
	sl.expected = j.travelling(sl.size)
	if o.spec.reduces() && t.root != j.rank {
		*s.backlog(j.sites[t.reduce[j.rank]], how.reduce) += uint64(sl.expected)
	}
	for rank, site := range j.sites {
		if o.spec.spreads() && t.spreadsTo(j.rank, rank) {
			*s.backlog(site, how.spread) += uint64(sl.expected)
		}
	}
	if !o.spec.reduces() && t.root == j.rank {
		o.originate(now, i)
	}
	o.advance(now, i)
}

// result returns where in dst a slice's result belongs.
func (o *Op) result(i int) (offset int, result []byte) {
	j, sl := o.step.job, &o.slices[i]
	offset = sl.offset
	if o.spec.Kind == ReduceScatter {
		offset -= o.spec.part(j.rank, len(j.sites))
	}
	return offset, o.dst[offset:][:sl.size]
}

// originate spreads a slice of this member's own input.
func (o *Op) originate(now time.Time, i int) {
	offset, result := o.result(i)
	own := o.src[offset%max(o.spec.Size, 1):][:len(result)]
	out := parcel{frame: wire.Alloc(len(result))}
	// It is hashed from src, so that the second look at dst checks this copy too.
	o.step.job.work(func(w *codec.Worker) { out.Chunk = w.Pack(out.frame.B, own, o.coding(now, i)) })
	copy(result, own)
	o.spread(now, i, &out)
}

// advance does whatever a slice now has the parts for.
func (o *Op) advance(now time.Time, i int) {
	sl := &o.slices[i]
	if sl.trees == nil {
		return
	}
	if o.spec.reduces() && !sl.summed {
		o.sum(now, i)
	}
	if m := sl.result; m != nil {
		sl.result = nil
		o.takeResult(now, i, m)
	}
}

// takeResult decodes a result into dst, and passes it on as it came. It takes over m's frame.
func (o *Op) takeResult(now time.Time, i int, m *message) {
	j, sl := o.step.job, &o.slices[i]
	if m.trees != sl.trees.hash || !sl.trees.spreadsTo(m.from, j.rank) || sl.finished {
		o.broken(now, m.from, i, "a result came by another tree")
		m.frame.Release()
		return
	}
	_, result := o.result(i)
	out := parcel{frame: m.frame}
	var err error
	j.work(func(w *codec.Worker) { out.Chunk, err = w.Unpack(result, m.body, o.coding(now, i)) })
	if err != nil {
		o.damaged(now, m.from, i, err)
		m.frame.Release()
		return
	}
	o.spread(now, i, &out)
}

// sum adds this member's input to its children's, once they have all come. The
// order is always that of the ranks, whatever the order of arrival.
func (o *Op) sum(now time.Time, i int) {
	j, sl := o.step.job, &o.slices[i]
	var room [mesh.MaxSites]int
	children, ranks, ready := o.children(now, i, room[:0])
	if !ready {
		return
	}
	sl.summed = true
	defer sl.releasePartials()
	atRoot := sl.trees.root == j.rank
	if atRoot && ranks != everyRank(len(j.sites)) {
		o.broken(now, j.rank, i, "the sum lacks an input")
		return
	}
	out := parcel{frame: wire.Alloc(sl.size)}
	culprit, err := o.add(now, i, children, &out)
	switch {
	case err != nil:
		o.damaged(now, culprit, i, err)
		out.frame.Release()
	case atRoot:
		o.spread(now, i, &out)
	default:
		j.shrinkage.note(sl.size, out.size())
		up := o.chunk(kindPartial, i)
		up.ranks = ranks
		o.sendChunk(now, mesh.SetOf(sl.trees.reduce[j.rank]), up, &out, sl.carriage(sl.modes.reduce, 0))
	}
}

// children appends this member's children in a slice's tree, if all their partial
// sums have come, and returns whose inputs the sum will then hold.
func (o *Op) children(now time.Time, i int, children []int) (_ []int, ranks mesh.SiteSet, ready bool) {
	j, sl := o.step.job, &o.slices[i]
	ranks = mesh.SetOf(mesh.Site(j.rank))
	for rank := range j.sites {
		child := rank != j.rank && int(sl.trees.reduce[rank]) == j.rank
		if sl.partials == nil || sl.partials[rank].frame == nil {
			if child {
				return nil, 0, false
			}
			continue
		}
		m := &sl.partials[rank]
		if !child || m.trees != sl.trees.hash || m.ranks&ranks != 0 {
			o.broken(now, rank, i, "a partial sum came by another tree")
			return nil, 0, false
		}
		children, ranks = append(children, rank), ranks|m.ranks
	}
	return children, ranks, true
}

// add has a slice added into out, and at its root into dst. With an error comes the rank at fault.
func (o *Op) add(now time.Time, i int, children []int, out *parcel) (rank int, err error) {
	j, sl := o.step.job, &o.slices[i]
	var partials [mesh.MaxSites][]byte
	sum := codec.Sum{Slice: o.coding(now, i), Own: o.src[sl.offset:][:sl.size], Weight: o.ownWeight(), Partials: partials[:len(children)]}
	sum.Residual, sum.NextResidual = o.residual.of(sl)
	for n, child := range children {
		partials[n] = sl.partials[child].body
		if child < j.rank {
			sum.OwnAt++
		}
	}
	divisor, room, culprit := 1, out.frame.B, codec.Here
	if o.spec.Average {
		divisor = j.weights.total
	}
	j.work(func(w *codec.Worker) {
		if sl.trees.root != j.rank {
			out.Chunk, culprit, err = w.Partial(room, &sum)
			return
		}
		if !o.spec.spreads() {
			room = nil
		}
		_, result := o.result(i)
		out.Chunk, culprit, err = w.Total(result, room, &sum, divisor)
	})
	if culprit == codec.Here {
		return j.rank, err
	}
	return children[culprit], err
}

// spread passes a result that is now in dst down its tree, if it has one.
func (o *Op) spread(now time.Time, i int, out *parcel) {
	j, sl := o.step.job, &o.slices[i]
	sl.finished = true
	var children mesh.SiteSet
	if o.spec.spreads() {
		j.shrinkage.note(sl.size, out.size())
		for rank := range j.sites {
			if sl.trees.spreadsTo(j.rank, rank) {
				children = children.With(mesh.Site(rank))
			}
		}
	}
	o.sendChunk(now, children, o.chunk(kindResult, i), out, sl.carriage(sl.modes.spread, spreadLater))
	o.recordResult(i, out.Hash)
}

func (o *Op) chunk(kind uint8, i int) message {
	m := o.message(kind, i)
	m.trees = o.slices[i].trees.hash
	return m
}

// carriage says how to carry a chunk of the slice that yields to others for a time.
func (sl *slice) carriage(mode transport.Mode, yield time.Duration) transport.Message {
	if sl.size == 0 {
		return transport.Message{Class: wire.Control}
	}
	return transport.Message{Class: wire.Collective, Mode: mode, Priority: sl.priority + int64(yield)}
}

// plantStale is the planted bug that takes an earlier attempt's chunk for this one's.
func (o *Op) plantStale(m *message) {
	if j := o.step.job; plant.On(plant.StaleChunk) && m.slice == 0 {
		key := [3]uint32{m.group, m.index, uint32(m.from)}
		if j.stale == nil {
			j.stale = make(map[[3]uint32]message)
		}
		m.body = slices.Clone(m.body)
		old := j.stale[key]
		j.stale[key] = *m
		if old.spec == m.spec {
			m.body = old.body
		}
	}
}
