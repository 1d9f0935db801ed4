package collective

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/mesh"
)

const (
	reweighEvery = 100 * time.Millisecond
	// The mix is made for reweighHorizon of work, in reweighParts equal parts.
	reweighHorizon = 0.8 // seconds
	reweighParts   = 128
	// A link that would finish steepness later than another costs e times as much.
	steepness = 0.06 // seconds
)

// reweigh returns a dead controller's packing, with the mix that its trees allow
// on the links as they now are. It finds no new trees: each part of the work
// takes the cheapest way up to some root and the cheapest way down from it.
func reweigh(old *mesh.Packing, table mesh.Table) *mesh.Packing {
	links := newTolls(table, old.Rate*reweighHorizon/reweighParts)
	var ups, downs [][]int // by tree: the links that it uses
	for _, t := range old.Trees {
		ups, downs = append(ups, links.under(t.Reduce, true)), append(downs, links.under(t.Spread, false))
	}
	k := *old
	k.Trees = nil
	var pairs [][2]int // as k.Trees: whose halves it has
	for range reweighParts {
		var up, down [mesh.MaxSites]cheapest // by root
		for i, t := range old.Trees {
			up[t.Root].offer(i, links.price(ups[i]))
			down[t.Root].offer(i, links.price(downs[i]))
		}
		var best cheapest
		for _, t := range old.Trees {
			best.offer(int(t.Root), up[t.Root].price+down[t.Root].price)
		}
		pair := [2]int{up[best.index].index, down[best.index].index}
		links.load(ups[pair[0]])
		links.load(downs[pair[1]])
		i := slices.Index(pairs, pair)
		if i < 0 {
			i, pairs = len(pairs), append(pairs, pair)
			k.Trees = append(k.Trees, mesh.Tree{Root: mesh.Site(best.index), Reduce: old.Trees[pair[0]].Reduce, Spread: old.Trees[pair[1]].Spread})
		}
		k.Trees[i].Weight += 1.0 / reweighParts
	}
	return &k
}

// cheapest is the best of the offers so far.
type cheapest struct {
	index int
	price float64
	found bool
}

func (c *cheapest) offer(index int, price float64) {
	if !c.found || price < c.price {
		*c = cheapest{index, price, true}
	}
}

// tolls prices one more part of the work on each link, by when the link would then finish.
type tolls struct {
	table        mesh.Table
	toll, growth []float64 // by link
}

func newTolls(table mesh.Table, part float64) *tolls {
	const longest = 5.0 // seconds, so that a link that has collapsed does not overflow its price
	t := &tolls{table: table}
	for _, row := range table {
		for to, l := range row.Links {
			capacity := max(l.Capacity, part/longest)
			queued := min(float64(row.Work.To[to].Total())/capacity, longest) + l.RTT.Seconds()/2
			growth := math.Exp(part / capacity / steepness)
			t.toll, t.growth = append(t.toll, math.Exp(queued/steepness)*(growth-1)), append(t.growth, growth)
		}
	}
	return t
}

// under returns the links that carry a tree's edges, going round any that are down.
func (t *tolls) under(parents []mesh.Site, up bool) (links []int) {
	for site, parent := range parents {
		from, to := parent, mesh.Site(site)
		if up {
			from, to = to, from
		}
		path := []mesh.Site{from, to}
		if from == to || !t.table.Up(from, to) {
			path = t.table.Shortest(from, to, t.table.Up)
		}
		for i := 1; i < len(path); i++ {
			links = append(links, int(path[i-1])*len(t.table)+int(path[i]))
		}
	}
	return links
}

func (t *tolls) price(links []int) (sum float64) {
	for _, l := range links {
		sum += t.toll[l]
	}
	return sum
}

func (t *tolls) load(links []int) {
	for _, l := range links {
		t.toll[l] *= t.growth[l]
	}
}
