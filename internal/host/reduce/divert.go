package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/proto/xp"
)

var (
	xS1     = xp.B("S1")
	xR1     = xp.B("R1")
	xR2     = xp.B("R2")
	xMargin = xp.F("MARGIN", 150) / 1e3
	xM2     = xp.F("M2", 250) / 1e3
	xBack   = xp.F("BACK", 0.5)
	xNew    = xp.B("NEWEST")
	xToll   = xp.F("TOLL", 600) / 1e3
	xLater  = xp.D("LATER", 1000)
)

const divertEvery = 10 * time.Millisecond

type waiting struct {
	out   *outgoing
	op    *Op
	slice int
	kind  uint8
	rank  int
	ranks mesh.SiteSet
	head  []byte
}

type diversions struct {
	chunks []waiting
	at     time.Time
	asked  [mesh.MaxSites][mesh.MaxSites]float64
}

func (o *Op) mayDivert(now time.Time, out *outgoing, m *Message, rank int) {
	sl := o.slice(int(m.slice))
	out.made, out.number = now, int(m.slice)+1000*int(o.name.Group)
	switch {
	case m.Kind == kindResult:
		out.what = "result"
	case rank == sl.trees.Root:
		out.what = "toroot"
	default:
		out.what = "sum"
	}
	if o.adding != nil || len(sl.trees.Adders) > 0 || out.Mode != transport.Edge || o.spec.Kind != AllReduce || !(xS1 || xR1 || xR2) {
		return
	}
	d := &o.attempt.diversions
	out.slice, out.rank = sl, rank
	if m.Kind == kindPartial {
		out.slice = nil
	}
	d.chunks = append(d.chunks, waiting{out, o, int(m.slice), m.Kind, rank, m.ranks, out.Head[len(out.Head)-(out.size-len(out.Body)):]})
}

func (a *Attempt) divert(now time.Time) {
	d, j := &a.diversions, a.job
	if len(d.chunks) == 0 || now.Sub(d.at) < divertEvery {
		return
	}
	keep := math.Exp(-now.Sub(d.at).Seconds() / 0.25)
	n := len(j.sites)
	for x := range n {
		for y := range n {
			d.asked[x][y] *= keep
		}
	}
	d.at = now
	d.chunks = slices.DeleteFunc(d.chunks, func(w waiting) bool { return w.out.left })
	table := j.scheduler.Table(now)
	self := j.sites[j.rank]
	own := func(r int) float64 {
		l := &table[self].Links[j.sites[r]]
		if !table.Up(self, j.sites[r]) || l.Capacity == 0 {
			return unknownWait + j.host.sender.Wait(j.sites[r]).Seconds()
		}
		return j.host.sender.Wait(j.sites[r]).Seconds() + (l.RTT/2 + l.Lag + l.Wait).Seconds() + wire.ChunkSize/l.Capacity
	}
	far := func(x, y int) float64 {
		l := &table[j.sites[x]].Links[j.sites[y]]
		if !table.Up(j.sites[x], j.sites[y]) || l.Capacity == 0 {
			return math.Inf(1)
		}
		return (xBack*float64(table[j.sites[x]].Work.To[j.sites[y]].Total())+wire.ChunkSize+d.asked[x][y])/l.Capacity + (l.RTT/2 + l.Lag + l.Wait).Seconds()
	}
	hosts := float64(len(j.placement.Hosts[j.rank]))
	var cost [mesh.MaxSites]float64
	for r := range n {
		if r != j.rank {
			cost[r] = own(r)
		}
	}
	count := len(d.chunks)
	for k := range count {
		if xNew {
			k = count - 1 - k
		}
		w := d.chunks[k]
		o, sl := w.op, w.op.slice(w.slice)
		best, least, delegate := -1, cost[w.rank]-xMargin, false
		if w.kind == kindPartial {
			least = cost[w.rank] - xSM
			for r := j.rank; xS1 && r != sl.trees.Root; {
				r = int(sl.trees.Reduce[r])
				if cost[r] < least {
					best, least = r, cost[r]
				}
			}
		} else {
			for r := range n {
				switch {
				case r == w.rank || r == j.rank:
				case xR1 && w.ranks.Has(mesh.Site(r)):
					if cost[r] < least {
						best, least, delegate = r, cost[r], false
					}
				case xR2 && sl.holders.Has(mesh.Site(r)):
					if c := far(r, w.rank) + (table[self].Links[j.sites[r]].RTT / 2).Seconds() + xM2 - xMargin; c < least {
						best, least, delegate = r, c, true
					}
				}
			}
		}
		if best < 0 {
			continue
		}
		old := w.out
		old.left = true
		xp.Note("move "+old.what+map[bool]string{true: " delegate"}[delegate], now.Sub(old.made).Seconds())
		*a.backlog(old.To.Site, old.Mode) -= uint64(old.size)
		m := o.chunk(w.kind, w.slice)
		m.ranks, m.Body = w.ranks, old.Body
		if delegate {
			m.Kind, m.Body = kindPassOn, wire.AppendNumbers(nil, uint64(sl.holders))
			a.send(now, best, m, transport.Message{Class: wire.Control})
			d.asked[best][w.rank] += 2 * hosts * float64(old.size)
		} else {
			out := a.sendWith(now, best, m, w.head, transport.Message{Class: old.Class, Mode: old.Mode, Priority: old.Priority})
			*a.backlog(out.To.Site, out.Mode) += uint64(out.size)
			out.held, old.held, out.work = old.held, nil, old.work
			o.mayDivert(now, out, &m, best)
			out.made = old.made
			if w.kind == kindPartial {
				out.leaving = func(now time.Time) {
					m.Kind, m.Body = kindElsewhere, nil
					for r := int(sl.trees.Reduce[j.rank]); r != best; r = int(sl.trees.Reduce[r]) {
						a.send(now, r, m, transport.Message{Class: wire.Control})
					}
				}
			}
		}
		j.host.sender.Cancel(&old.Message)
		old.release()
		cost[w.rank] = own(w.rank)
		cost[best] = own(best)
	}
}

func (o *Op) takeElsewhere(now time.Time, m Message) transport.Verdict {
	o.slices[m.slice].elsewhere |= m.ranks
	o.advance(now, int(m.slice))
	return transport.Used
}

func (o *Op) takePassOn(now time.Time, m Message) transport.Verdict {
	i, sl := int(m.slice), &o.slices[m.slice]
	r := wire.NewReader(m.Body)
	sl.holders |= mesh.SiteSet(r.Number(math.MaxUint32))
	if o.pieces[i].Size == 0 {
		return transport.Refused
	}
	t := o.sliceTask(now, i, func(t *Task, w *codec.Worker) { t.out.Chunk = w.Pack(t.room(), t.sum.Own, t.sum.Slice) }, func(t *Task, now time.Time) {
		was := sl.onward
		sl.onward = m.ranks.With(mesh.Site(o.attempt.job.rank))
		for rank, ranks := range o.divide(now, sl) {
			if ranks != 0 {
				down := o.chunk(kindResult, i)
				down.ranks = ranks
				o.mayDivert(now, o.attempt.sendChunk(now, rank, down, &t.out, sl.sending(sl.modes.spread, xLater)), &down, rank)
			}
		}
		sl.onward = was
	})
	_, t.sum.Own = o.result(i)
	t.queue()
	return transport.Used
}

// below returns the ranks whose way to the root passes one.
func (sl *slice) below(rank int) (ranks mesh.SiteSet) {
	for leaf := range sl.trees.Reduce {
		r := leaf
		for r != rank && r != sl.trees.Root {
			r = int(sl.trees.Reduce[r])
		}
		if r == rank {
			ranks = ranks.With(mesh.Site(leaf))
		}
	}
	return ranks
}

var (
	xSpine = int(xp.F("SPINE", 0))
	xSM    = xp.F("SM", 50) / 1e3
	xPow   = xp.F("POW", 2)
	xAhead = xp.F("AHEAD", 1)
)

func (j *Job) spine(now time.Time, t *schedule.Trees) *schedule.Trees {
	if xSpine == 0 {
		return t
	}
	table, n := j.scheduler.Table(now), len(j.sites)
	spine, reduce := []int{t.Root}, make([]mesh.Site, n)
	reduce[t.Root] = mesh.Site(t.Root)
	for range xSpine {
		var upTo [mesh.MaxSites]float64
		var sum float64
		for r := range n {
			if !slices.Contains(spine, r) {
				var w float64
				for _, s := range spine {
					w += table[j.sites[r]].Links[j.sites[s]].Capacity
				}
				sum += math.Pow(w, xPow)
			}
			upTo[r] = sum
		}
		j.turn++
		pick, _ := slices.BinarySearch(upTo[:n], (float64(xxh3.Hash([]byte{byte(j.turn), byte(j.turn >> 8)})>>40)+0.5)/(1<<24)*sum)
		reduce[pick], spine = mesh.Site(spine[len(spine)-1]), append(spine, pick)
	}
	for r := range n {
		if !slices.Contains(spine, r) {
			reduce[r] = mesh.Site(spine[len(spine)-1])
		}
	}
	return schedule.TreesOf(t.Root, reduce, t.Spread)
}
