package reduce

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A slice gets its trees most of a second before its result is spread, and by then a link
// may have shrunk. A sum must keep to its tree, because its parent waits for it. But a result
// is the same bits from anyone, and costs one chunk for each member whichever way it goes.
// So a result names the members that its receiver is to pass it on to, and each holder
// divides those among its next hops afresh. Every member is named to just one holder.

// These are in seconds.
const (
	// An edge replaces the planned one only if it saves a toll. The plan knows what a link is worth to the whole step, and all sites
	// would turn to the one that the table shows free, so the toll is high. But a holder knows for itself when its own link is idle.
	usualToll, idleToll = 0.6, 0.05
	// In a calendar a link that is idle now is spoken for later, but the whole step is shorter than the usual toll.
	timedToll = 0.15
	// unknownWait stands in for the backlog of an edge that has no link of its own, or none measured.
	unknownWait = 1.0
	// dearToll is added where the edge costs more money than the planned one, so that it is taken only round a link that has collapsed.
	dearToll = 2.0
	// lastResort is the toll of an edge that only a member with no other way should take.
	lastResort = 100
)

// leafLoad is a little more than the once that a leaf passes each slice. A host with no time for that passes no result on.
const leafLoad = 1.2

// divide returns, for each next hop of a result that this member holds, the members that get it that way.
// It grows the tree that reaches each of them soonest, as Dijkstra's algorithm does.
func (o *Op) divide(now time.Time, sl *slice) (onward [mesh.MaxSites]mesh.SiteSet) {
	j, n := o.attempt.job, len(o.attempt.job.sites)
	others := sl.onward &^ mesh.SetOf(mesh.Site(j.rank))
	toll, hosts := j.toll(sl), o.attempt.column(now, o.name.Group)
	// A host that is busy passes on only what it was given. One that is spent may have been given that before it was known.
	busy, spent := hosts.full(float64(n-1)), hosts.full(leafLoad)
	busy, spent = busy&^o.relieved(sl), spent&^o.relieved(sl)
	if math.IsInf(toll, 1) {
		spent = 0
	}
	_, priced := j.host.access.Table.Slowdown()
	var arrival [mesh.MaxSites]float64
	var parent, hop [mesh.MaxSites]int
	for rank := range n {
		arrival[rank], parent[rank] = math.Inf(1), j.rank
	}
	arrival[j.rank] = 0
	for newest := j.rank; others != 0; {
		soonest, draining := -1, j.host.access.Table[j.sites[newest]].Draining()
		for rank := range n {
			if !others.Has(mesh.Site(rank)) {
				continue
			}
			at, planned := j.crossing(now, arrival[newest], newest, rank), sl.trees.SpreadsTo(newest, rank)
			switch {
			case planned:
			case j.host.access.Table.Tied(j.sites[newest], j.sites[rank]): // its haul is planned on another link
				at += lastResort
			case priced && j.dearer(now, newest, rank, int(sl.trees.Spread[rank])):
				at += toll + draining + dearToll
			case newest == j.rank && toll == usualToll && j.host.sender.Idle(j.sites[rank]):
				at += idleToll
			default:
				at += toll + draining
			}
			willing := !busy.Has(mesh.Site(newest)) || (planned && (newest == j.rank || !spent.Has(mesh.Site(newest))))
			if at < arrival[rank] && willing {
				arrival[rank], parent[rank] = at, newest
			}
			if soonest < 0 || arrival[rank] < arrival[soonest] {
				soonest = rank
			}
		}
		newest, others = soonest, others&^mesh.SetOf(mesh.Site(soonest))
		if spent.Has(mesh.Site(j.rank)) && others.Len() == sl.onward.Len()-2 { // so its first hop serves all the rest
			for _, rank := range others.Sites() {
				arrival[rank], parent[rank] = math.Inf(1), newest
			}
		}
		hop[newest] = newest
		if parent[newest] != j.rank {
			hop[newest] = hop[parent[newest]]
		}
		onward[hop[newest]] = onward[hop[newest]].With(mesh.Site(newest))
	}
	return onward
}

// toll returns what an edge must save to replace a planned one. Rings and stars keep their shape.
// So does the first hop of a member's own input: its links are the limit, and the soonest way would send each slice over several.
func (j *Job) toll(sl *slice) float64 {
	if sl.modes.spread != transport.Edge || sl.owner == j.rank {
		return math.Inf(1)
	}
	if sl.trees.Timed() {
		return timedToll
	}
	return usualToll
}

// dearer reports whether a result costs more to send to a rank from one holder than from its planned parent.
func (j *Job) dearer(now time.Time, from, to, planned int) bool {
	table := j.scheduler.Table(now)
	return table.Price(j.sites[from], j.sites[to]) > table.Price(j.sites[planned], j.sites[to])
}

// crossing returns when a chunk that is ready at a time will have crossed an edge, in seconds from now.
func (j *Job) crossing(now time.Time, ready float64, from, to int) float64 {
	table, a, b := j.scheduler.Table(now), j.sites[from], j.sites[to]
	l := &table[a].Links[b]
	if !table.Up(a, b) || l.Capacity == 0 {
		return ready + unknownWait
	}
	backlog := float64(table[a].Work.To[b].Total()) / l.Capacity
	if from == j.rank && table[a].Uplink.Out == 0 && !table.Tied(a, b) && backlog < usualToll && j.scheduler.PathsOf(now, a, b) == nil { // most of that is not ready, and this chunk is
		backlog = j.host.sender.Wait(b).Seconds()
	}
	return max(ready, backlog) + (l.RTT/2 + l.Lag + l.Wait).Seconds()
}
