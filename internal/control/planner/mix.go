package planner

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// leastWeight is the smallest share of the slices that a tree is listed for.
const leastWeight = 2e-4

// pairing is a whole tree and its share of the slices.
type pairing struct {
	halves [phases]half
	weight float64
}

// pairUp joins the reduce and spread trees of each root. The weights
// of the result sum to one, and there is always at least one tree.
func pairUp(g *jobGraph, mix []weighted) []pairing {
	var pairs []pairing
	for root := range g.nodes() {
		var side [phases][]weighted
		for _, w := range mix {
			if w.root == root {
				side[w.phase] = append(side[w.phase], w)
			}
		}
		for len(side[reducing]) > 0 && len(side[spreading]) > 0 {
			up, down := side[reducing][0], side[spreading][0]
			weight := min(up.weight, down.weight)
			pairs = append(pairs, pairing{[phases]half{up.half, down.half}, weight})
			for ph := range side {
				side[ph][0].weight -= weight
				if side[ph][0].weight <= 0 {
					side[ph] = side[ph][1:]
				}
			}
		}
	}
	normalise(pairs)
	pairs = slices.DeleteFunc(pairs, func(p pairing) bool { return !(p.weight >= leastWeight) })
	if len(pairs) == 0 {
		return []pairing{{[phases]half{g.shallowest(reducing, 0), g.shallowest(spreading, 0)}, 1}}
	}
	normalise(pairs)
	return pairs
}

func normalise(pairs []pairing) {
	total := 0.0
	for _, p := range pairs {
		total += p.weight
	}
	for i := range pairs {
		pairs[i].weight /= total
	}
}

// loadOf returns the bytes on each row for each byte of gradient.
func (g *jobGraph) loadOf(pairs []pairing) []float64 {
	load := make([]float64, len(g.limits.capacity))
	for i := range pairs {
		for ph := range phases {
			for v := range g.nodes() {
				g.limits.addLoad(load, g.routeOf(&pairs[i].halves[ph], v), pairs[i].weight)
			}
		}
	}
	return load
}

// rateOf returns the gradient bytes a second that a mix can carry.
func (g *jobGraph) rateOf(pairs []pairing) float64 {
	rate := maxCapacity
	for row, load := range g.loadOf(pairs) {
		rate = math.Min(rate, g.limits.capacity[row]*g.limits.unit/load)
	}
	return rate
}

// latencyOf returns a mix's mean delay from leaf to leaf, in seconds.
func (g *jobGraph) latencyOf(pairs []pairing) (latency float64) {
	for _, p := range pairs {
		latency += p.weight * (g.height(&p.halves[reducing], 0) + g.height(&p.halves[spreading], 0))
	}
	return latency
}

// publish lists each distinct tree once, whatever paths its edges were planned on.
func (g *jobGraph) publish(pairs []pairing, sites int) []mesh.Tree {
	var trees []mesh.Tree
	listed := make(map[[phases]parents]int, len(pairs))
	for _, p := range pairs {
		shape := [phases]parents{p.halves[reducing].parent, p.halves[spreading].parent}
		if i, ok := listed[shape]; ok {
			trees[i].Weight += p.weight
			continue
		}
		listed[shape] = len(trees)
		trees = append(trees, mesh.Tree{
			Root:   g.sites[p.halves[reducing].root],
			Reduce: g.bySite(&p.halves[reducing], sites),
			Spread: g.bySite(&p.halves[spreading], sites),
			Weight: p.weight,
		})
	}
	return trees
}
