package reduce

import (
	"cmp"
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

const (
	// Below starPace of the links' pace, slices begin as stars and not as the plan's trees. The links then have
	// time to spare, and each hop after the slow host is a wait at both ends of the step.
	starPace = 0.7
	// Parents that would finish within nearlyDue of the column's time count alike, but for hopCost slices for each hop from the root.
	nearlyDue = 0.9
	hopCost   = 3
)

// loads is the bytes that a leader has given out. The zero value has none.
type loads struct {
	bytes float64
	hosts map[mesh.Host]*[2]float64 // by way
	links []float64                 // by pair of ranks
	sites [mesh.MaxSites][2]float64 // by rank and way
	split split                     // see adders.go
}

// groupLoads is loads, for the hosts of one group.
type groupLoads struct {
	*loads
	ranks  int
	byRank [mesh.MaxSites]*[2]float64
}

func (l *loads) of(j *Job, group uint32) *groupLoads {
	g := &groupLoads{loads: l, ranks: len(j.sites)}
	if len(l.links) != g.ranks*g.ranks {
		l.hosts, l.links = map[mesh.Host]*[2]float64{}, make([]float64, g.ranks*g.ranks)
	}
	for rank := range g.ranks {
		h := j.placement.Host(group, rank)
		if l.hosts[h] == nil {
			l.hosts[h] = new([2]float64)
		}
		g.byRank[rank] = l.hosts[h]
	}
	return g
}

// count adds the bytes of a slice that takes some trees.
func (g *groupLoads) count(t *schedule.Trees, bytes float64) {
	g.bytes += bytes
	for rank := range t.Reduce {
		if rank != t.Root {
			g.add(edgeOf(rank, int(t.Reduce[rank]), inward), bytes)
			g.add(edgeOf(rank, int(t.Spread[rank]), outward), bytes)
		}
	}
}

// edge is between two ranks.
type edge struct{ from, to int }

func edgeOf(child, parent, way int) edge {
	if way == inward {
		return edge{child, parent}
	}
	return edge{parent, child}
}

func (g *groupLoads) add(e edge, bytes float64) {
	g.byRank[e.from][outward] += bytes
	g.byRank[e.to][inward] += bytes
	g.sites[e.from][outward] += bytes
	g.sites[e.to][inward] += bytes
	g.links[e.from*g.ranks+e.to] += bytes
}

// fitter fits trees to one group's hosts. Its times are in seconds from the start of the step.
type fitter struct {
	column
	*groupLoads
	table    mesh.Table
	members  []mesh.Site
	starsUp  bool // sums must go straight to the root
	fromStar bool // see starPace
}

func (a *Attempt) fitter(now time.Time, group uint32, l *loads) *fitter {
	j := a.job
	f := &fitter{column: a.column(now, group), groupLoads: l.of(j, group), table: j.scheduler.Table(now), members: j.sites, starsUp: j.cfg.Reproducible}
	f.fromStar = f.straggles && f.pace < starPace*f.linkPace
	return f
}

// fit returns the trees for a slice in place of the planned ones, and counts them.
func (f *fitter) fit(t *schedule.Trees, bytes float64) *schedule.Trees {
	if f.limited == 0 {
		f.count(t, bytes)
		return t
	}
	if f.fromStar || f.starsUp {
		switch root := f.starRoot(t.Root, bytes); {
		case f.fromStar && f.linksAll(root):
			t = schedule.Star(root, f.ranks)
		case f.starsUp: // a star adds the same terms in the same order wherever its root is
			t = schedule.TreesOf(root, schedule.Star(root, f.ranks).Reduce, rerooted(t.Spread, root))
		}
	}
	f.count(t, bytes)
	reduce := t.Reduce
	if !f.starsUp {
		reduce = f.relieve(t.Reduce, inward, bytes)
	}
	return t.WithParents(reduce, f.relieve(t.Spread, outward, bytes))
}

// due returns when the column would finish what it has been given, at its pace.
func (f *fitter) due() float64 { return f.bytes / f.pace }

// hostFinish returns when a host would have passed its load one way, and some bytes more.
func (f *fitter) hostFinish(rank, way int, more float64) float64 {
	return (f.byRank[rank][way] + more) / f.rates[rank]
}

// linkFinish is hostFinish for the column's share of a link, and of the uplinks at its ends. It is infinite if there is no link.
func (f *fitter) linkFinish(e edge, more float64) float64 {
	a, b := f.members[e.from], f.members[e.to]
	if !f.table.Up(a, b) {
		return math.Inf(1)
	}
	seconds := (f.links[e.from*f.ranks+e.to] + more) / f.table[a].Links[b].CapacityOrAssumed()
	if uplink := f.table[a].Uplink.Out; uplink > 0 {
		seconds = max(seconds, (f.sites[e.from][outward]+more)/uplink)
	}
	if uplink := f.table[b].Uplink.In; uplink > 0 {
		seconds = max(seconds, (f.sites[e.to][inward]+more)/uplink)
	}
	return seconds / f.share
}

// linksAll reports whether a rank has a link of its own to and from every other.
func (f *fitter) linksAll(rank int) bool {
	hub := f.members[rank]
	return !slices.ContainsFunc(f.members, func(site mesh.Site) bool {
		return site != hub && !(f.table.Up(hub, site) && f.table.Up(site, hub))
	})
}

// starRoot returns the planned root, or if a star would overload that, the one that would finish soonest.
func (f *fitter) starRoot(root int, bytes float64) int {
	sums := float64(f.ranks-1) * bytes
	soonest := f.hostFinish(root, inward, sums)
	if soonest <= f.due()+bytes/f.pace {
		return root
	}
	for other := range f.ranks {
		at := f.hostFinish(other, inward, sums)
		for child := range f.ranks {
			if link := f.linkFinish(edge{child, other}, bytes); !math.IsInf(link, 1) { // any other is routed
				at = max(at, link)
			}
		}
		if at < soonest {
			root, soonest = other, at
		}
	}
	return root
}

// rerooted returns a tree with the same edges and another root.
func rerooted(planned []mesh.Site, root int) []mesh.Site {
	parents := slices.Clone(planned)
	for below, at := root, root; ; below, at = at, int(planned[at]) {
		parents[at] = mesh.Site(below)
		if at == int(planned[at]) {
			return parents
		}
	}
}

// relieve returns one tree of a slice that has been counted, with better parents for the children of hosts that are overloaded.
// Those that are cheapest to move go first, since the rest may then stay.
func (f *fitter) relieve(planned []mesh.Site, way int, bytes float64) []mesh.Site {
	parents := slices.Clone(planned)
	var children []int
	var costs [mesh.MaxSites]float64
	for child := range parents {
		if parent, cost := f.adopter(parents, child, way, bytes); parent != int(parents[child]) {
			children, costs[child] = append(children, child), cost
		}
	}
	slices.SortStableFunc(children, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	for _, child := range children {
		parent, _ := f.adopter(parents, child, way, bytes)
		f.add(edgeOf(child, int(parents[child]), way), -bytes)
		f.add(edgeOf(child, parent, way), bytes)
		parents[child] = mesh.Site(parent)
	}
	return parents
}

// adopter returns the best parent for a child. That is its own, unless that would finish late and another sooner.
func (f *fitter) adopter(parents []mesh.Site, child, way int, bytes float64) (best int, least float64) {
	own := int(parents[child])
	late := f.hostFinish(own, way, 0)
	if f.fromStar { // the plan has not seen to its links
		late = max(late, f.linkFinish(edgeOf(child, own, way), 0))
	}
	best, least = own, math.Inf(1)
	if child == own || late <= f.due() {
		return best, least
	}
	for other := range parents {
		if depth, outside := depthOutside(parents, other, child); outside && other != own {
			at := max(f.hostFinish(other, way, bytes), f.linkFinish(edgeOf(child, other, way), bytes))
			if cost := max(at, nearlyDue*f.due()) + hopCost*float64(depth)*bytes/f.pace; at < late && cost < least {
				best, least = other, cost
			}
		}
	}
	return best, least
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
