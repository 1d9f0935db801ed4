package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Where links swing, a chunk may wait seconds for a link that has slumped while others idle. A detour costs two links for one.
// But until a chunk has first been sent, there are ways round that cost no more than it would have:
//
//	a sum     goes to any ancestor, which is still waiting for it. Those that it skips are told not to
//	a result  goes first to any other member that it names
//	          or is left to a member that already holds it: see charge.go
//
// So each member still sends one sum and gets one result. See journal/diversions.md.

const (
	divertEvery = 20 * time.Millisecond
	// The seconds that a diversion must save. A result that goes the long way needs one more hop, and a charge rests on the table, which is old.
	sumGain, resultGain, chargeGain = 0.05, 0.15, 0.25
	// readyShare of the backlog in the table is taken to be waiting for the link, and the rest for other chunks.
	readyShare = 0.5
	// A host's siblings choose as it does, and other sites may too. So each charge counts that many times, for as long as the table may not show it.
	herdGain = 2
)

// unsent is a chunk that is waiting for its link.
type unsent struct {
	*outgoing
	op    *Op
	slice int
	kind  uint8
	ranks mesh.SiteSet
}

// diversions are an attempt's.
type diversions struct {
	chunks  []unsent // oldest first; some have since left
	at      time.Time
	charged []float64 // by pair of ranks: the bytes that the first has lately been left to send to the second
	charges charges
}

// swings returns for how much more work the plan allows because links swing. Without that, no chunk is diverted.
func (j *Job) swings(now time.Time) time.Duration {
	if j.host.DrawWait != nil {
		return time.Second
	}
	return j.scheduler.Ahead(now)
}

// sendDivertibly is sendChunk, for a chunk of a slice that has trees.
func (o *Op) sendDivertibly(now time.Time, rank int, m Message, p *parcel, how transport.Message) *outgoing {
	out, sl := o.attempt.sendChunk(now, rank, m, p, how), o.slice(int(m.slice))
	if o.attempt.job.swings(now) > 0 && o.spec.Kind == AllReduce && !o.direct && len(sl.trees.Adders) == 0 && how.Mode == transport.Edge {
		o.keepUnsent(out, &m, rank)
	}
	return out
}

func (o *Op) keepUnsent(out *outgoing, m *Message, rank int) {
	d := &o.attempt.diversions
	d.chunks, out.rank = append(d.chunks, unsent{out, o, int(m.slice), m.Kind, m.ranks}), rank
	if m.Kind == kindResult {
		out.resultOf = &o.slices[m.slice]
	}
}

// divert moves the chunks that would arrive sooner another way.
func (a *Attempt) divert(now time.Time) {
	d, j := &a.diversions, a.job
	if len(d.chunks) == 0 || (now.Sub(d.at) < divertEvery && j.host.DrawWait == nil) {
		return
	}
	d.charged = mesh.Pad(d.charged, len(j.sites)*len(j.sites))
	for pair := range d.charged {
		d.charged[pair] *= math.Exp(-now.Sub(d.at).Seconds() / TableLag.Seconds())
	}
	d.at, d.chunks = now, slices.DeleteFunc(d.chunks, func(c unsent) bool { return c.left })
	if _, priced := j.host.access.Table.Slowdown(); priced {
		return
	}
	var waits [mesh.MaxSites]float64
	for rank := range j.sites {
		waits[rank] = j.ownWait(now, rank)
	}
	var group uint32
	var spared mesh.SiteSet
	for i, c := range d.chunks { // and not those that it adds
		if i == 0 || c.op.name.Group != group {
			group = c.op.name.Group
			spared = a.column(now, group).limited
		}
		if from := c.rank; waits[from] > sumGain && !math.IsInf(waits[from], 1) {
			if to, moved := c.divert(now, &waits, spared); moved {
				waits[from], waits[to] = j.ownWait(now, from), j.ownWait(now, to)
			}
		}
	}
}

// divert takes the best way, but through none of the ranks that are spared. It returns the rank that it has turned to, if any.
func (c unsent) divert(now time.Time, waits *[mesh.MaxSites]float64, spared mesh.SiteSet) (best int, moved bool) {
	j, sl := c.op.attempt.job, &c.op.slices[c.slice]
	others, holders, gain := c.ranks, sl.holders, resultGain
	if c.kind == kindPartial {
		others, holders, gain = sl.trees.Above(j.rank), 0, sumGain
	} else if c.op.codec().Lossy() { // a holder has only the values, which are several times as large
		holders = 0
	}
	candidates := (others | holders) &^ spared &^ mesh.SetOf(mesh.Site(j.rank), mesh.Site(c.rank))
	best, least := c.rank, waits[c.rank]
	for rank := range j.sites {
		if !candidates.Has(mesh.Site(rank)) {
			continue
		}
		wait := waits[rank] + gain
		if !others.Has(mesh.Site(rank)) {
			wait = c.op.attempt.waitAt(now, rank, c.rank) + chargeGain
		}
		if wait < least {
			best, least = rank, wait
		}
	}
	if best == c.rank {
		return best, false
	}
	if others.Has(mesh.Site(best)) {
		c.readdress(now, best)
	} else {
		c.charge(now, best)
	}
	c.withdraw()
	return best, true
}

// readdress queues the chunk for another rank.
func (c unsent) readdress(now time.Time, rank int) {
	o, a, m := c.op, c.op.attempt, c.op.chunk(c.kind, c.slice)
	m.ranks, m.Body = c.ranks, c.Body
	prefix := c.Head[len(c.Head)+len(c.Body)-c.size:]
	out := a.sendWith(now, rank, m, prefix, transport.Message{Class: c.Class, Mode: c.Mode, Priority: c.Priority})
	*a.backlog(out.To.Site, out.Mode) += uint64(out.size)
	out.held, c.held = c.held, nil
	if c.kind == kindPartial {
		out.onLeaving = func(now time.Time) { o.tellSkipped(now, c.slice, c.ranks, rank) }
	}
	o.keepUnsent(out, &m, rank)
}

func (c unsent) withdraw() {
	c.left = true
	*c.attempt.backlog(c.To.Site, c.Mode) -= uint64(c.size)
	c.attempt.job.host.sender.Cancel(&c.Message)
	c.release()
}

// tellSkipped tells the ancestors below a rank that this member's sum has gone past them.
func (o *Op) tellSkipped(now time.Time, i int, ranks mesh.SiteSet, to int) {
	t, m := o.slices[i].trees, o.message(kindSkipped, i)
	m.Body = wire.AppendNumbers(nil, uint64(ranks))
	for rank := int(t.Reduce[o.attempt.job.rank]); rank != to; rank = int(t.Reduce[rank]) {
		o.attempt.notify(now, rank, m)
	}
}

// takeSkipped hears that some ranks' inputs will not come this way.
func (o *Op) takeSkipped(now time.Time, m Message) transport.Verdict {
	r := wire.NewReader(m.Body)
	ranks := mesh.SiteSet(r.Number(math.MaxUint32))
	if r.Err() != nil || o.spec.Kind != AllReduce || !ranks.Has(mesh.Site(m.from)) {
		return transport.Invalid
	}
	o.slices[m.slice].skipped |= ranks
	o.advance(now, int(m.slice))
	return transport.Used
}

// ownWait returns the seconds in which a chunk that this host now queued for a rank would arrive.
func (j *Job) ownWait(now time.Time, rank int) float64 {
	if j.host.DrawWait != nil {
		return j.host.DrawWait()
	}
	return j.host.sender.Wait(j.sites[rank]).Seconds() + j.transit(now, j.rank, rank, 0)
}

// waitAt is the same for a chunk that another member is asked to send.
func (a *Attempt) waitAt(now time.Time, from, to int) float64 {
	j := a.job
	if j.host.DrawWait != nil {
		return j.host.DrawWait()
	}
	table := j.host.access.Table
	row := &table[j.sites[from]]
	ahead := readyShare*float64(row.Work.To[j.sites[to]].Total()) + a.diversions.charged[from*len(j.sites)+to]
	return (table[j.sites[j.rank]].Links[j.sites[from]].RTT / 2).Seconds() + row.Draining() + j.transit(now, from, to, ahead)
}

// transit returns the seconds that a chunk takes between two ranks, behind some bytes. It is infinite
// unless the edge is just one link that the plan may use, and then no chunk is diverted to it or from it.
func (j *Job) transit(now time.Time, from, to int, ahead float64) float64 {
	table, a, b := j.host.access.Table, j.sites[from], j.sites[to]
	l := &table[a].Links[b]
	if !table.Up(a, b) || l.Capacity == 0 || table.Tied(a, b) || j.scheduler.PathsOf(now, a, b) != nil {
		return math.Inf(1)
	}
	return (l.RTT/2 + l.Lag + l.Wait).Seconds() + (ahead+wire.ChunkSize)/l.Capacity
}
