package collective

import (
	"time"

	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/plant"
	"github.com/braid-net/braid/internal/tensor"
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
	partials []message // by sender, until summed
	result   *message  // if it came before the trees
	summed   bool
	finished bool
}

func (sl *slice) release() {
	for _, m := range sl.partials {
		m.frame.Release()
	}
	if sl.result != nil {
		sl.result.frame.Release()
	}
	sl.partials, sl.result = nil, nil
}

// spreadLater orders a link's queue: sums go before results, and then the oldest
// slice first. The last chunks of a step are then those with least way to go.
// It is finite so that a long step's results do not wait for all its sums.
const spreadLater = time.Second

// takeChunk puts a partial sum or a result in its slot, unless that has been filled.
func (o *Op) takeChunk(now time.Time, m message) transport.Verdict {
	sl := &o.slices[m.slice]
	switch {
	case len(m.body) != sl.size, m.kind == kindPartial && !o.spec.reduces(), m.kind == kindResult && !o.spec.spreads():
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
	if o.spec.reduces() && t.root != j.rank {
		*s.backlog(j.sites[t.reduce[j.rank]], how.reduce) += uint64(sl.size)
	}
	for rank, site := range j.sites {
		if o.spec.spreads() && t.spreadsTo(j.rank, rank) {
			*s.backlog(site, how.spread) += uint64(sl.size)
		}
	}
	if !o.spec.reduces() && t.root == j.rank {
		copy(o.dst[sl.offset:][:sl.size], o.src[sl.offset%max(o.spec.Size, 1):])
		o.spread(now, i)
	}
	o.advance(now, i)
}

// advance does whatever a slice now has the parts for.
func (o *Op) advance(now time.Time, i int) {
	sl, rank := &o.slices[i], o.step.job.rank
	if sl.trees == nil {
		return
	}
	if o.spec.reduces() && !sl.summed {
		o.sum(now, i)
	}
	if m := sl.result; m != nil {
		if sl.result = nil; m.trees != sl.trees.hash || !sl.trees.spreadsTo(m.from, rank) || sl.finished {
			o.broken(now, m.from, i, "a result came by another tree")
		} else {
			copy(o.dst[sl.offset:], m.body)
			o.spread(now, i)
		}
		m.frame.Release()
	}
}

// sum adds this member's input to its children's, once they have all come. The
// order is always that of the ranks, whatever the order of arrival.
func (o *Op) sum(now time.Time, i int) {
	s, j, sl := o.step, o.step.job, &o.slices[i]
	t, own := sl.trees, o.src[sl.offset:][:sl.size]
	var room [mesh.MaxSites + 1]tensor.Term
	terms, ranks := room[:0], mesh.SetOf(mesh.Site(j.rank))
	for rank := range j.sites {
		child := rank != j.rank && int(t.reduce[rank]) == j.rank
		var m *message
		if sl.partials != nil && sl.partials[rank].frame != nil {
			m = &sl.partials[rank]
		}
		switch {
		case rank == j.rank:
			terms = append(terms, tensor.Term{Data: own, Weight: o.ownWeight()})
		case m != nil && (!child || m.trees != t.hash || m.ranks&ranks != 0):
			o.broken(now, rank, i, "a partial sum came by another tree")
			return
		case m != nil:
			terms, ranks = append(terms, tensor.Term{Data: m.body, Shift: m.shift}), ranks|m.ranks
		case child:
			return
		}
	}
	if plant.On(plant.DoubleAdd) && len(terms) > 1 && i%3 == 1 {
		terms = append(terms, terms[0])
	}
	sl.summed = true
	if t.root == j.rank {
		o.sumAtRoot(now, i, terms, ranks)
	} else {
		up, buffer := o.chunk(kindPartial, i, own), (*wire.Frame)(nil)
		up.ranks = ranks
		if unchanged := len(terms) == 1 && o.ownWeight() == 1; !unchanged && sl.size > 0 {
			buffer = wire.Alloc(sl.size)
			up.body, up.shift = buffer.B, tensor.Partial(buffer.B, terms, o.spec.Type)
		}
		s.send(now, int(t.reduce[j.rank]), up, sl.carriage(sl.modes.reduce, 0)).buffer = buffer
	}
	for _, m := range sl.partials {
		m.frame.Release()
	}
	sl.partials = nil
}

func (o *Op) sumAtRoot(now time.Time, i int, terms []tensor.Term, ranks mesh.SiteSet) {
	j, sl := o.step.job, &o.slices[i]
	if ranks != everyRank(len(j.sites)) {
		o.broken(now, j.rank, i, "the sum lacks an input")
		return
	}
	offset, divisor := sl.offset, 1
	if o.spec.Kind == ReduceScatter {
		offset -= o.spec.part(j.rank, len(j.sites))
	}
	if o.spec.Average {
		divisor = j.weights.total
	}
	result := o.dst[offset:][:sl.size]
	if len(result) > 0 { // a barrier has no type
		tensor.Sum(result, terms, o.spec.Type, divisor)
	}
	if o.spec.spreads() {
		o.spread(now, i)
	} else {
		o.recordResult(i, result)
	}
}

// spread passes a result that is now in dst down its tree.
func (o *Op) spread(now time.Time, i int) {
	j, sl := o.step.job, &o.slices[i]
	sl.finished = true
	result := o.dst[sl.offset:][:sl.size]
	for rank := range j.sites {
		if sl.trees.spreadsTo(j.rank, rank) {
			o.step.send(now, rank, o.chunk(kindResult, i, result), sl.carriage(sl.modes.spread, spreadLater))
		}
	}
	o.recordResult(i, result)
}

func (o *Op) chunk(kind uint8, i int, body []byte) message {
	m := o.message(kind, i)
	m.trees, m.body = o.slices[i].trees.hash, body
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
			j.stale = make(map[[3]uint32][]byte)
		}
		old := j.stale[key]
		if j.stale[key] = append([]byte(nil), m.body...); len(old) == len(m.body) {
			copy(m.body, old)
		}
	}
}
