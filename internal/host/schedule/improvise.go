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
	links := newTolls(table, old.Sites.Sites(), old.Rate*improviseHorizon/improviseParts)
	k := *old
	k.Trees = nil
	for range improviseParts {
		best, least := mesh.Tree{Weight: 1.0 / improviseParts}, math.Inf(1)
		for i, root := range links.sites {
			reduce, up := links.grow(root, true)
			spread, down := links.grow(root, false)
			if i == 0 || up+down < least {
				best.Root, best.Reduce, best.Spread, least = root, reduce, spread, up+down
			}
		}
		for _, site := range links.sites {
			links.load(site, best.Reduce[site])
			links.load(best.Spread[site], site)
		}
		k.Trees = append(k.Trees, best)
	}
	return &k
}

// tolls prices one more part of the work on each link, by when the link would then finish.
type tolls struct {
	sites        []mesh.Site // the job's
	n            int         // in the cluster
	toll, growth []float64   // by link
	under        [][]int     // by pair of sites: the links of the shortest working path
}

func newTolls(table mesh.Table, sites []mesh.Site, part float64) *tolls {
	const longest = 5.0 // seconds, so that a link that has collapsed does not overflow its price
	n := len(table)
	t := &tolls{sites: sites, n: n, under: make([][]int, n*n)}
	for _, row := range table {
		for to, l := range row.Links {
			capacity := max(l.Capacity, part/longest)
			// What a long link sends last arrives late, and later still if it needs a repair.
			queued := min(float64(row.Work.To[to].Total())/capacity+l.RTT.Seconds(), longest)
			growth := math.Exp(part / capacity / steepness)
			t.toll, t.growth = append(t.toll, math.Exp(queued/steepness)*(growth-1)), append(t.growth, growth)
		}
	}
	for _, from := range sites {
		for _, to := range sites {
			path := table.Shortest(from, to, table.Up)
			if path == nil { // the table may be wrong, and nothing must look free
				path = []mesh.Site{from, to}
			}
			pair := t.link(from, to)
			for i := 1; i < len(path); i++ {
				t.under[pair] = append(t.under[pair], t.link(path[i-1], path[i]))
			}
		}
	}
	return t
}

// grow builds a tree outward from root, by the cheapest edge each time, and returns its price.
func (t *tolls) grow(root mesh.Site, inward bool) (parents []mesh.Site, price float64) {
	var depth, offer [mesh.MaxSites]float64
	for site := range mesh.Site(t.n) {
		parents = append(parents, site)
	}
	outside := slices.DeleteFunc(slices.Clone(t.sites), func(s mesh.Site) bool { return s == root })
	for newest := root; len(outside) > 0; {
		next := 0
		for i, site := range outside {
			edge := t.price(newest, site)
			if inward {
				edge = t.price(site, newest)
			}
			edge *= 1 + hopToll*depth[newest]
			if newest == root || edge < offer[site] {
				offer[site], parents[site] = edge, newest
			}
			if offer[site] < offer[outside[next]] {
				next = i
			}
		}
		newest = outside[next]
		outside = slices.Delete(outside, next, next+1)
		depth[newest], price = depth[parents[newest]]+1, price+offer[newest]
	}
	return parents, price
}

func (t *tolls) link(from, to mesh.Site) int { return int(from)*t.n + int(to) }

// price is steep for an edge of several links: a site that only forwards could have added its own input.
func (t *tolls) price(from, to mesh.Site) (sum float64) {
	links := t.under[t.link(from, to)]
	for _, l := range links {
		sum += t.toll[l]
	}
	return sum * float64(len(links))
}

func (t *tolls) load(from, to mesh.Site) {
	for _, l := range t.under[t.link(from, to)] {
		t.toll[l] *= t.growth[l]
	}
}
