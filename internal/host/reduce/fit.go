package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// The plan's trees are for sites, and may have one host pass a slice several times. So a leader counts what it has given each host and each
// link. Where a host would then finish last, it moves that host's children to parents that would finish sooner. A host with no time to
// spare ends as a leaf, or as a root with one child; hosts that are all full get work by their capacities; and the rest keep the plan.

// The ways that chunks pass a host, and the trees that load them.
const (
	inward  = iota // sums, from its children
	outward        // results, to them
)

// loads is the bytes that a leader has given out.
type loads struct {
	bytes float64
	hosts map[mesh.Host]*[2]float64
	links []float64                 // by pair of ranks
	sites [2][mesh.MaxSites]float64 // by rank
}

// fitter fits trees to one group's hosts.
type fitter struct {
	column
	job   *Job
	table mesh.Table
	loads *loads
	hosts [mesh.MaxSites]*[2]float64
}

func (a *Attempt) fitter(now time.Time, group uint32, l *loads) *fitter {
	j, n := a.job, len(a.job.sites)
	if l.hosts == nil {
		l.hosts, l.links = map[mesh.Host]*[2]float64{}, make([]float64, n*n)
	}
	f := &fitter{column: a.column(now, group), job: j, table: j.host.access.Table, loads: l}
	for rank := range n {
		h := j.placement.Host(group, rank)
		if l.hosts[h] == nil {
			l.hosts[h] = new([2]float64)
		}
		f.hosts[rank] = l.hosts[h]
	}
	return f
}

// count adds the bytes of a slice that takes some trees, or takes them off again.
func (f *fitter) count(t *schedule.Trees, bytes float64) {
	f.loads.bytes += bytes
	for rank := range t.Reduce {
		if rank != t.Root {
			f.cross(rank, int(t.Reduce[rank]), bytes)
			f.cross(int(t.Spread[rank]), rank, bytes)
		}
	}
}

func (f *fitter) cross(from, to int, bytes float64) {
	f.hosts[from][outward] += bytes
	f.hosts[to][inward] += bytes
	f.loads.sites[outward][from] += bytes
	f.loads.sites[inward][to] += bytes
	f.loads.links[from*len(f.job.sites)+to] += bytes
}

// fit returns the trees for a slice in place of the planned ones, and counts them.
func (f *fitter) fit(t *schedule.Trees, bytes float64) *schedule.Trees {
	if f.slack {
		t = schedule.Star(t.Root, len(t.Reduce))
	}
	if f.slack || (f.limited != 0 && f.job.cfg.Reproducible) {
		t = f.moveStar(t, bytes)
	}
	f.count(t, bytes)
	if f.limited == 0 {
		return t
	}
	reduce := t.Reduce
	if !f.job.cfg.Reproducible {
		reduce = f.relieve(t.Root, t.Reduce, inward, bytes)
	}
	spread := f.relieve(t.Root, t.Spread, outward, bytes)
	if slices.Equal(reduce, t.Reduce) && slices.Equal(spread, t.Spread) {
		return t
	}
	return schedule.TreesOf(t.Root, reduce, spread)
}

// finish returns when a host would have passed its load one way, and some bytes more.
func (f *fitter) finish(rank, way int, more float64) float64 {
	return (f.hosts[rank][way] + more) / f.rates[rank]
}

// linkFinish is finish for the column's share of an edge.
func (f *fitter) linkFinish(from, to int, more float64) float64 {
	a, b := f.job.sites[from], f.job.sites[to]
	if !f.table.Up(a, b) {
		return math.Inf(1)
	}
	seconds := (f.loads.links[from*len(f.job.sites)+to] + more) / f.table[a].Links[b].CapacityOrAssumed()
	if uplink := f.table[a].Uplink.Out; uplink > 0 {
		seconds = max(seconds, (f.loads.sites[outward][from]+more)/uplink)
	}
	if uplink := f.table[b].Uplink.In; uplink > 0 {
		seconds = max(seconds, (f.loads.sites[inward][to]+more)/uplink)
	}
	return xLink * seconds / f.share
}

// relieve returns one tree of a slice that has been counted, with each child under a better parent if its own is overloaded.
func (f *fitter) relieve(root int, planned []mesh.Site, way int, bytes float64) []mesh.Site {
	parents := slices.Clone(planned)
	edge := func(child, parent int) (from, to int) {
		if way == inward {
			return child, parent
		}
		return parent, child
	}
	for range 2 * len(parents) {
		child, adopter, soonest := -1, -1, math.Inf(1)
		for c, p := range parents {
			late := f.finish(int(p), way, 0)
			if f.slack && c != root {
				from, to := edge(c, int(p))
				late = max(late, f.linkFinish(from, to, 0))
			}
			if c == root || late <= xMargin*f.loads.bytes/f.pace {
				continue
			}
			for q := range parents {
				depth, apart := depthOutside(parents, q, c)
				if !apart || q == int(p) {
					continue
				}
				from, to := edge(c, q)
				at := max(f.finish(q, way, bytes), f.linkFinish(from, to, bytes))
				if cost := max(at, xDue*f.loads.bytes/f.pace) + xA*float64(depth)*bytes/f.pace; at < late && cost < soonest {
					child, adopter, soonest = c, q, cost
				}
			}
		}
		if child < 0 {
			break
		}
		from, to := edge(child, int(parents[child]))
		f.cross(from, to, -bytes)
		from, to = edge(child, adopter)
		f.cross(from, to, bytes)
		parents[child] = mesh.Site(adopter)
	}
	return parents
}

// depthOutside returns a rank's depth in a tree, unless it is in the branch that hangs from another.
func depthOutside(parents []mesh.Site, rank, branch int) (depth int, ok bool) {
	for ; rank != branch; rank, depth = int(parents[rank]), depth+1 {
		if rank == int(parents[rank]) {
			return depth, true
		}
	}
	return 0, false
}

// moveStar gives a star another root if its own is overloaded. It adds the same terms in the same order wherever that is.
func (f *fitter) moveStar(t *schedule.Trees, bytes float64) *schedule.Trees {
	n := len(t.Reduce)
	root, soonest := t.Root, f.finish(t.Root, inward, float64(n-1)*bytes)
	if soonest <= (f.loads.bytes+bytes)/f.pace {
		return t
	}
	for q := range n {
		at := f.finish(q, inward, float64(n-1)*bytes)
		for child := range n {
			if child != q {
				at = max(at, f.linkFinish(child, q, bytes))
			}
		}
		if at < soonest {
			root, soonest = q, at
		}
	}
	if f.slack {
		return schedule.Star(root, n)
	}
	spread := slices.Clone(t.Spread)
	for below, at := root, root; ; below, at = at, int(t.Spread[at]) {
		spread[at] = mesh.Site(below)
		if at == t.Root {
			return schedule.TreesOf(root, schedule.Star(root, n).Reduce, spread)
		}
	}
}
