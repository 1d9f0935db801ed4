package floor

import (
	"math"
	"slices"
)

// hopCost breaks ties between free links in favour of short, roomy routes, which
// saves pivots. It is far too small to move an optimum.
const hopCost = 1e-9

// arc is a link with a price, perhaps reversed or between merged sites.
type arc struct {
	from, to int
	cost     float64
}

func (g *graph) arcs(price []float64) []arc {
	arcs := make([]arc, len(g.links))
	for i, l := range g.links {
		arcs[i] = arc{l.from, l.to, price[i] + hopCost*g.links[0].capacity/l.capacity}
	}
	return arcs
}

// cheapestTrees returns the load of the cheapest pair of a reduce tree and a
// broadcast tree with the same root.
func (g *graph) cheapestTrees(price []float64) []float64 {
	forward, backward := g.arcs(price), g.arcs(price)
	for i, a := range forward {
		backward[i].from, backward[i].to = a.to, a.from
	}
	var best []int
	bestCost := math.Inf(1)
	for root := range g.sites {
		spread, reduce := arborescence(g.sites, root, forward), arborescence(g.sites, root, backward)
		if spread == nil || reduce == nil {
			return nil
		}
		both := append(spread, reduce...)
		var cost float64
		for _, i := range both {
			cost += forward[i].cost
		}
		if cost < bestCost {
			best, bestCost = both, cost
		}
	}
	load := make([]float64, len(g.links))
	for _, i := range best {
		load[i]++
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

// demand is the bytes that one site must get to another for each byte of work.
type demand struct {
	from, to int
	bytes    float64
}

// cheapestRoutes returns the load of sending every demand by its cheapest path.
func (g *graph) cheapestRoutes(price []float64, demands []demand) []float64 {
	arcs := g.arcs(price)
	load := make([]float64, len(arcs))
	into := make([]int, g.sites)
	for _, d := range demands {
		cost := slices.Repeat([]float64{math.Inf(1)}, g.sites)
		cost[d.from] = 0
		for improved := true; improved; {
			improved = false
			for i, a := range arcs {
				if via := cost[a.from] + a.cost; via < cost[a.to] {
					cost[a.to], into[a.to], improved = via, i, true
				}
			}
		}
		if math.IsInf(cost[d.to], 1) {
			return nil
		}
		for site := d.to; site != d.from; site = arcs[into[site]].from {
			load[into[site]] += d.bytes
		}
	}
	return load
}
