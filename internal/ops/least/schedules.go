package least

import (
	"math"
	"slices"
)

// hopCost breaks ties between free links in favour of short, roomy routes, which
// saves pivots. It is far too small to move an optimum.
const hopCost = 1e-9

// arc is a path between two sites with its price, perhaps reversed or between merged sites.
type arc struct {
	from, to int
	cost     float64
}

func priceOf(limits []int, price []float64) (sum float64) {
	for _, i := range limits {
		sum += price[i]
	}
	return sum
}

func (g *graph) cheapestPaths(price []float64) *paths {
	return g.paths(func(l link) float64 {
		return priceOf(l.limits, price) + l.Price*priceOf(g.money, price) + hopCost*g.links[0].Rate/l.Rate
	})
}

// cheapestTrees returns the load of the cheapest pair of a reduce tree and a
// broadcast tree with the same root, among sites that all reach each other.
func (g *graph) cheapestTrees(price []float64, members []int) []float64 {
	p := g.cheapestPaths(price)
	var forward, backward []arc
	for a, from := range members {
		for b, to := range members {
			if a != b {
				cost := priceOf(g.sites[from].starts, price) + p.cost[from][to] + priceOf(g.sites[to].ends, price)
				forward, backward = append(forward, arc{a, b, cost}), append(backward, arc{b, a, cost})
			}
		}
	}
	var best []int
	bestCost := math.Inf(1)
	for root := range members {
		both := append(arborescence(len(members), root, forward), arborescence(len(members), root, backward)...)
		var cost float64
		for _, i := range both {
			cost += forward[i].cost
		}
		if cost < bestCost {
			best, bestCost = both, cost
		}
	}
	load := make([]float64, len(price))
	for _, i := range best {
		p.carry(load, members[forward[i].from], members[forward[i].to], 1)
	}
	return load
}

// arborescence returns the arcs of the cheapest tree that reaches all n sites
// from root, or nil if there is none (Chu, Liu and Edmonds).
func arborescence(n, root int, arcs []arc) []int {
	into := slices.Repeat([]int{-1}, n) // each site's cheapest way in
	for i, a := range arcs {
		if a.to != root && (into[a.to] < 0 || a.cost < arcs[into[a.to]].cost) {
			into[a.to] = i
		}
	}
	for site, i := range into {
		if i < 0 && site != root {
			return nil
		}
	}
	merged, count := mergeCycles(root, into, arcs)
	if count < n {
		// Entering a cycle replaces one of its arcs, so only the difference counts.
		outer, origin := make([]arc, 0, len(arcs)), make([]int, 0, len(arcs))
		for i, a := range arcs {
			if a.to != root && merged[a.from] != merged[a.to] {
				outer = append(outer, arc{merged[a.from], merged[a.to], a.cost - arcs[into[a.to]].cost})
				origin = append(origin, i)
			}
		}
		chosen := arborescence(count, merged[root], outer)
		if chosen == nil {
			return nil
		}
		for _, i := range chosen {
			into[arcs[origin[i]].to] = origin[i]
		}
	}
	return slices.Delete(into, root, root+1)
}

// mergeCycles renumbers the sites so that each cycle of arcs in into is one site.
func mergeCycles(root int, into []int, arcs []arc) (merged []int, count int) {
	merged = slices.Repeat([]int{-1}, len(into))
	walk := make([]int, len(into)) // which walk, from 1, first came here
	for start := range into {
		site := start
		for ; site != root && walk[site] == 0; site = arcs[into[site]].from {
			walk[site] = start + 1
		}
		if walk[site] == start+1 {
			for ; merged[site] < 0; site = arcs[into[site]].from {
				merged[site] = count
			}
			count++
		}
	}
	for site := range merged {
		if merged[site] < 0 {
			merged[site] = count
			count++
		}
	}
	return merged, count
}
