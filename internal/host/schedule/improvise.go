package schedule

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// A mix is made for improviseHorizon of work, in improviseParts equal parts.
	improviseHorizon = 0.8 // seconds
	improviseParts   = 96
	// A link that would finish steepness later than another costs e times as much.
	steepness = 0.07 // seconds
	// hopToll makes an edge dearer for each hop between it and the root.
	hopToll = 1
)

// improvise stands in for a controller's mix of trees. A dead one's last mix will not do: the
// links' swings soon make it a poor one. Each part of the work takes the trees that are cheapest
// after the parts before it: far cruder than the planner, and far less work.
func improvise(old *mesh.Packing, table mesh.Table) *mesh.Packing {
	sites := old.Sites.Sites()
	rate := old.Rate
	if _, priced := table.Slowdown(); priced { // the slowdown is of the greatest rate, and an old plan's is not that
		rate = guess(table, old.Sites).Rate
	}
	links := newTolls(table, sites, rate*improviseHorizon/improviseParts)
	links.weighMoney()
	bySite := func(ranks []mesh.Site) (parents []mesh.Site) {
		for site := range mesh.Site(len(table)) {
			parents = append(parents, site)
		}
		for rank, parent := range ranks {
			parents[sites[rank]] = sites[parent]
		}
		return parents
	}
	k := *old
	k.Trees = nil
	for range improviseParts {
		best, least := Trees{}, math.Inf(1)
		leastUp, leastDown := links.cheapest(true), links.cheapest(false)
		for root := range sites {
			reduce, up := links.grow(root, true, leastUp)
			spread, down := links.grow(root, false, leastDown)
			if root == 0 || up+down < least {
				best, least = Trees{Root: root, Reduce: reduce, Spread: spread}, up+down
			}
		}
		links.load(best.Reduce, true)
		links.load(best.Spread, false)
		k.Trees = append(k.Trees, mesh.Tree{Root: sites[best.Root], Reduce: bySite(best.Reduce), Spread: bySite(best.Spread), Weight: 1.0 / improviseParts})
	}
	return &k
}

// tolls prices one more part of the work on each pipe, by when the pipe would then finish.
type tolls struct {
	network
	toll, growth []float64 // by pipe
	perMoney     float64
}

func newTolls(table mesh.Table, sites []mesh.Site, part float64) *tolls {
	const longest = 5.0 // seconds, so that a link that has collapsed does not overflow its price
	t := &tolls{network: newNetwork(table, sites)}
	for _, p := range t.pipes {
		capacity := max(p.capacity, part/longest)
		// What a long link sends last arrives late, and later still if it needs a repair.
		queued := min(p.backlog/capacity+p.rtt.Seconds(), longest)
		growth := math.Exp(part / capacity / steepness)
		t.toll, t.growth = append(t.toll, math.Exp(queued/steepness)*(growth-1)), append(t.growth, growth)
	}
	return t
}

// weighMoney makes the mean price weigh as much as the toll of a busy link that is full until the latest time allowed. Cheap links
// then fill up to that time before dear ones are used.
func (t *tolls) weighMoney() {
	var price, priced float64
	var tolls []float64
	for _, e := range t.edges {
		if e.price > 0 {
			price, priced = price+e.price, priced+1
		}
		if e.hops > 0 && t.pipes[e.pipes[0]].capacity > 0 {
			tolls = append(tolls, t.toll[e.pipes[0]])
		}
	}
	if priced == 0 || len(tolls) == 0 {
		return
	}
	const mostSlowdown = 30 // so that the weight stays finite
	allowed := improviseHorizon * (1 + min(t.slowdown, mostSlowdown))
	slices.Sort(tolls)
	// Tolls rise gently, so the whole of that would buy savings with time even where none is allowed.
	t.perMoney = tolls[len(tolls)*4/5] * (math.Exp(allowed/steepness) - 0.75*math.Exp(improviseHorizon/steepness)) * priced / price
}

// cheapest returns the least that each rank could pay for a parent.
func (t *tolls) cheapest(inward bool) []float64 {
	least := slices.Repeat([]float64{math.Inf(1)}, t.ranks)
	for rank := range t.ranks {
		for parent := range t.ranks {
			if parent != rank {
				least[rank] = min(least[rank], t.price(t.between(parent, rank, inward)))
			}
		}
	}
	return least
}

// grow builds a tree of ranks outward from root, and returns its price. The rank that joins next is the one whose edge costs the least above
// its entry in least. By price alone, of two near sites behind thin links the wrong one may cross first, and then both must.
func (t *tolls) grow(root int, inward bool, least []float64) (parents []mesh.Site, price float64) {
	var depth, offer [mesh.MaxSites]float64
	var outside []int
	for rank := range t.ranks {
		if rank != root {
			outside = append(outside, rank)
		}
	}
	parents = starParents(root, t.ranks)
	for newest := root; len(outside) > 0; {
		next := 0
		for i, rank := range outside {
			edge := t.price(t.between(newest, rank, inward)) * (1 + hopToll*depth[newest])
			if newest == root || edge < offer[rank] {
				offer[rank], parents[rank] = edge, mesh.Site(newest)
			}
			if offer[rank]-least[rank] < offer[outside[next]]-least[outside[next]] {
				next = i
			}
		}
		newest = outside[next]
		outside = slices.Delete(outside, next, next+1)
		depth[newest], price = depth[parents[newest]]+1, price+offer[newest]
	}
	return parents, price
}

func (t *tolls) between(parent, child int, inward bool) *edge {
	if inward {
		return t.edge(child, parent)
	}
	return t.edge(parent, child)
}

// price is steep for an edge of several links: a site that only forwards could have added its own input.
func (t *tolls) price(e *edge) (sum float64) {
	for _, p := range e.pipes {
		sum += t.toll[p]
	}
	return sum*float64(e.hops) + t.perMoney*e.price
}

func (t *tolls) load(parents []mesh.Site, inward bool) {
	for child, parent := range parents {
		for _, p := range t.between(int(parent), child, inward).pipes {
			t.toll[p] *= t.growth[p]
		}
	}
}
