package reduce

import (
	"cmp"
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// slice is one piece of an operation, at one member.
type slice struct {
	owner        int // the rank that must be its root, or anyRoot
	offset, size int
	source       int          // where it is in its owner's input, unless it is summed
	only         mesh.SiteSet // the one rank that gets its result; empty if all do

	trees    *schedule.Trees // nil until assigned
	modes    modes
	priority int64
	perHop   time.Duration // see Attempt.headStart
	onward   mesh.SiteSet  // this member, and those that it is to pass the result on to
	expected int           // the bytes of each of its chunks, as the backlog has them until they are encoded
	partials []arrival     // by sender, until summed
	result   *arrival      // if it came before the trees
	skipped  mesh.SiteSet  // ranks below this member whose inputs have gone past it
	holders  mesh.SiteSet  // those known to have been given the result
	owed     mesh.SiteSet  // those that this member was charged with before it was in dst
	inDst    bool
	// Its tasks have been made, and so will not be again.
	summed, finished bool
}

func (sl *slice) isFor(rank int) bool { return sl.only == 0 || sl.only.Has(mesh.Site(rank)) }

// holds reports whether a rank's slot is full.
func (sl *slice) holds(rank int) bool { return sl.partials != nil && sl.partials[rank].frame != nil }

// arrival is a chunk that has come.
type arrival struct {
	sender mesh.Host
	from   int
	trees  uint32
	ranks  mesh.SiteSet
	body   []byte
	frame  *wire.Frame
}

func (m *Message) arrival() arrival {
	return arrival{m.sender, m.from, m.trees, m.ranks, m.Body, m.Frame}
}

func (sl *slice) release() {
	for _, in := range sl.partials {
		in.frame.Release()
	}
	if sl.result != nil {
		sl.result.frame.Release()
	}
	sl.partials, sl.result = nil, nil
}

// spreadLater orders a link's queue: sums go before results, and then the oldest
// slice first. The last chunks of a step are then those with least way to go.
// It is finite so that a long step's results do not wait for all its sums.
// Where links swing it is longer, since a result that waits has more ways round than a sum.
const spreadLater = time.Second

// unreadyWeight is what a chunk of a planned tree counts for in its link's backlog while it waits for others. The plan evens out
// the backlogs. At full weight, a link that is idle for want of inputs would look as busy as the one whose queue holds them.
const unreadyWeight = 0.6

// takeChunk puts a partial sum or a result in its slot, unless that has been filled.
func (o *Op) takeChunk(now time.Time, m Message) transport.Verdict {
	sl := o.slice(int(m.slice))
	switch {
	case len(m.Body) > codec.MaxHead+sl.size, m.Kind == kindPartial && !o.spec.reduces(),
		m.Kind == kindResult && !(o.spec.spreads() && sl.isFor(o.attempt.job.rank)):
		return transport.Invalid
	case m.Kind == kindResult && (sl.finished || sl.result != nil):
		return transport.Repeated
	case m.Kind == kindResult:
		sl.result = new(m.arrival())
	case sl.summed || sl.holds(m.from):
		return transport.Repeated
	default:
		if sl.partials == nil {
			sl.partials = make([]arrival, len(o.attempt.job.sites))
		}
		sl.partials[m.from] = m.arrival()
	}
	o.advance(now, int(m.slice))
	return transport.Kept
}

// setTrees gives a slice its trees, and counts the chunks that this member now owes.
func (o *Op) setTrees(now time.Time, i int, t *schedule.Trees, how modes) {
	a, j, sl := o.attempt, o.attempt.job, &o.slices[i]
	sl.trees, sl.modes, sl.priority = t, how, j.host.age(now)+int64(o.deferral(now, sl))
	sl.onward = cmp.Or(sl.only, mesh.Below(len(j.sites))) // unless the result comes from another
	sl.expected = j.travelling(sl.size)
	if how.spread == transport.Edge {
		sl.expected = int(math.Ceil(unreadyWeight * float64(sl.expected)))
	}
	a.treeless -= o.spec.work(sl.size)
	sl.perHop = a.headStart(now, how)
	if o.spec.reduces() && t.Root != j.rank {
		*a.backlog(j.sites[t.Reduce[j.rank]], how.reduce) += uint64(sl.expected)
	}
	for rank, site := range j.sites {
		if o.spec.spreads() && sl.isFor(rank) && t.SpreadsTo(j.rank, rank) {
			*a.backlog(site, how.spread) += uint64(sl.expected)
		}
	}
	if !o.spec.reduces() && t.Root == j.rank {
		o.originate(now, i)
	}
	if o.addedEverywhere() {
		task := o.sliceTask(now, i, (*Task).addPartial, (*Task).sendToAll)
		task.read(sl.offset, sl.size)
		task.queue()
	}
	o.advance(now, i)
}

// result returns where in dst a slice's result belongs.
func (o *Op) result(i int) (offset int, result []byte) {
	j, sl := o.attempt.job, &o.slices[i]
	offset = sl.offset
	if !o.spec.spreads() {
		offset -= o.spec.part(j.rank, len(j.sites))
	}
	return offset, o.dst[offset:][:sl.size]
}

// giveDst says where a task is to put a slice's result.
func (o *Op) giveDst(t *Task, i int) {
	if o.adding == nil {
		_, t.dst = o.result(i)
	}
}

// originate spreads a slice of this member's own input.
func (o *Op) originate(now time.Time, i int) {
	sl, t := &o.slices[i], o.sliceTask(now, i, (*Task).pack, (*Task).sendOn)
	sl.finished = true
	if sl.isFor(o.attempt.job.rank) {
		_, t.dst = o.result(i)
	}
	t.read(sl.source, sl.size)
	t.queue()
}

// advance does whatever a slice now has the parts for.
func (o *Op) advance(now time.Time, i int) {
	sl := o.slice(i)
	if sl.trees == nil {
		return
	}
	if o.spec.reduces() && !sl.summed {
		o.sum(now, i)
	}
	if in := sl.result; in != nil {
		sl.result = nil
		o.takeResult(now, i, in)
	}
}

// takeResult has a result decoded into dst and passed on. It takes over the frame.
func (o *Op) takeResult(now time.Time, i int, in *arrival) {
	j, sl := o.attempt.job, o.slice(i)
	strangers := in.ranks &^ sl.onward
	if in.trees != sl.trees.Hash || !in.ranks.Has(mesh.Site(j.rank)) || strangers != 0 || sl.finished {
		o.broken(now, in.from, i, "a result came by another tree")
		in.frame.Release()
		return
	}
	sl.finished, sl.onward, sl.holders = true, in.ranks, sl.holders.With(mesh.Site(in.from))
	t := o.sliceTask(now, i, (*Task).unpack, (*Task).sendOn)
	o.giveDst(t, i)
	t.inputs = append(t.inputs, *in)
	t.queue()
}

// sum has this member's input added to its children's, once they have all come. The
// order is always that of the ranks, whatever the order of arrival.
func (o *Op) sum(now time.Time, i int) {
	j, sl := o.attempt.job, o.slice(i)
	if o.adding == nil && o.addsElsewhere(sl) {
		o.handOver(now, i)
		return
	}
	var room [mesh.MaxSites]int
	children, ranks, ready := o.children(now, i, room[:0])
	if !ready || (o.adding != nil && !sl.holds(j.rank)) {
		return
	}
	sl.summed = true
	atRoot := sl.trees.Root == j.rank
	if atRoot && ranks != mesh.Below(len(j.sites)) {
		o.broken(now, j.rank, i, "the sum lacks an input")
		return
	}
	t := o.sliceTask(now, i, (*Task).addPartial, (*Task).sendOn)
	t.ranks = ranks
	t.residual, t.nextResidual = o.residual.of(i)
	for _, child := range children {
		t.inputs, t.sum.Partials = append(t.inputs, sl.partials[child]), append(t.sum.Partials, sl.partials[child].body)
		if child < j.rank {
			t.sum.OwnAt++
		}
	}
	o.weigh(t, atRoot)
	if o.adding != nil {
		t.inputs, t.sum.Shift = append(t.inputs, sl.partials[j.rank]), o.shift
	} else {
		t.read(sl.offset, sl.size)
	}
	sl.partials = nil
	if atRoot {
		o.makeTotal(t, i)
	}
	t.queue()
}

// makeTotal has a slice's last sum divided into dst.
func (o *Op) makeTotal(t *Task, i int) {
	o.slice(i).finished = true
	o.giveDst(t, i)
	t.run, t.divisor = (*Task).addToKeep, 1
	if o.spec.spreads() && !o.addedEverywhere() {
		t.run = (*Task).addTotal
	}
	if o.spec.Average {
		t.divisor = o.attempt.job.weights.total
	}
}

// children appends the ranks that have sent this member sums, if the input of every rank below it has come
// or gone past, and returns whose inputs the sum will then hold.
func (o *Op) children(now time.Time, i int, children []int) (_ []int, ranks mesh.SiteSet, ready bool) {
	j, sl := o.attempt.job, o.slice(i)
	ranks = mesh.SetOf(mesh.Site(j.rank))
	below := sl.trees.Below(j.rank)
	for rank := range j.sites {
		if rank == j.rank || !sl.holds(rank) {
			continue
		}
		m := &sl.partials[rank]
		if !m.ranks.Has(mesh.Site(rank)) || m.ranks&^below != 0 || m.trees != sl.trees.Hash || m.ranks&(ranks|sl.skipped) != 0 {
			o.broken(now, rank, i, "a partial sum came by another tree")
			return nil, 0, false
		}
		children, ranks = append(children, rank), ranks|m.ranks
	}
	return children, ranks, below&^(ranks|sl.skipped) == 0
}

// spread passes on a result that is now in dst, if others are to have it.
func (o *Op) spread(now time.Time, i int, out *parcel) {
	if o.spec.spreads() && !o.addedEverywhere() {
		o.passOn(now, i, out)
	}
	if o.adding != nil {
		o.handBack(now, i, out)
	} else if o.slices[i].isFor(o.attempt.job.rank) {
		o.recordResult(now, i, out.Hash)
	}
}

func (o *Op) passOn(now time.Time, i int, out *parcel) {
	a, j, sl := o.attempt, o.attempt.job, o.slice(i)
	j.shrinkage.note(sl.size, out.size())
	for rank, site := range j.sites {
		if sl.isFor(rank) && sl.trees.SpreadsTo(j.rank, rank) {
			*a.backlog(site, sl.modes.spread) -= uint64(sl.expected)
		}
	}
	sl.onward, sl.inDst = sl.onward|sl.owed, true
	sl.holders |= mesh.SetOf(mesh.Site(j.rank), mesh.Site(sl.trees.Root))
	o.sendDown(now, i, out)
}

// sendDown sends a result on its way to the members that are named in its slice.
func (o *Op) sendDown(now time.Time, i int, out *parcel) {
	a, j, sl := o.attempt, o.attempt.job, o.slice(i)
	onward := o.divide(now, sl)
	for rank := range j.sites {
		if onward[rank] != 0 {
			down := o.chunk(kindResult, i)
			down.ranks = onward[rank]
			if down.ranks.Len() > 1 {
				o.toAdder(now, &down, rank)
			}
			how := sl.sendingDown(rank)
			how.Priority += int64(2 * j.swings(now))
			sent := o.sendDivertibly(now, rank, down, out, how)
			if j.rank == 0 && sl.owner == 0 && o.spec.Shared() { // having this result says nothing of the links
				sent.work = o.spec.work(sl.size) * onward[rank].Len() / (len(j.sites) - 1)
				a.unheard += sent.work
			}
		}
	}
}

func (o *Op) chunk(kind uint8, i int) Message {
	m := o.message(kind, i)
	m.trees = o.slice(i).trees.Hash
	return m
}

// sendingUp is sending for a rank's partial sum.
func (sl *slice) sendingUp(rank int) transport.Message {
	t := sl.trees
	if t.Timed() {
		due, _ := t.Due(rank)
		return sl.sending(sl.modes.reduce, due)
	}
	return sl.sending(sl.modes.reduce, -sl.perHop*time.Duration(t.HopsUp(rank)-1+t.HopsDown(t.Root)))
}

// sendingDown is sending for a result, to a rank.
func (sl *slice) sendingDown(rank int) transport.Message {
	t := sl.trees
	if t.Timed() {
		_, due := t.Due(rank)
		return sl.sending(sl.modes.spread, due)
	}
	return sl.sending(sl.modes.spread, spreadLater-sl.perHop*time.Duration(t.HopsDown(rank)))
}

// sending says how to carry a chunk of the slice that yields to others for a time.
func (sl *slice) sending(mode transport.Mode, yield time.Duration) transport.Message {
	if sl.size == 0 {
		return transport.Message{Class: wire.Control}
	}
	return transport.Message{Class: wire.Collective, Mode: mode, Priority: sl.priority + int64(yield)}
}
