package planner

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// An edge of a tree may take any path through sites that are not in the job, and different slices may take different ones.
// It never gains by passing through a member: that could add its own input on the way, or pass on the result that it
// holds, and the tree would use no other links. So a job on all sites has no detours, and pays nothing for them.
//
// Each tree names a path for each edge. Hosts are told only what those add up to for each pair of sites (mesh.Packing.Edges).

const (
	// New detours replace those in force only if the job's rate gains detourGain. That is more than prunedShare, or those
	// that are too small to list would come and go. And a mere tie between paths would otherwise move traffic at each plan.
	detourGain = 0.04
	// hopToll is the share of its worth that a slice would lose if each of its edges took one hop more.
	hopToll = 0.02
	// maxEdges is as many as a packing can list.
	maxEdges = 255

	viaBits = 6
)

// via is the sites between the ends of an edge, the first in the lowest bits, and each plus one.
// The zero value stands for the edge's own route.
type via uint64

// viaOf returns that of the cheapest path to a site. It is 0 for a direct link, and for a path of too many sites.
func viaOf(paths *mesh.Cheapest, to mesh.Site) (v via) {
	at, _ := paths.Before(to)
	for before, ok := paths.Before(at); ok; before, ok = paths.Before(at) {
		if v>>(64-viaBits) != 0 {
			return 0
		}
		v, at = v<<viaBits|via(at+1), before
	}
	return v
}

// detour is one path of one edge.
type detour struct {
	edge int
	via  via
}

// route returns the links of an edge that takes a path, or nil if the graph has no such edge.
func (g *jobGraph) route(e int, v via) route {
	if v == 0 {
		return g.routes[e]
	}
	r := g.resolved[detour{e, v}]
	if r == nil {
		var sites []mesh.Site
		for rest := v; rest != 0; rest >>= viaBits {
			sites = append(sites, mesh.Site(rest%(1<<viaBits)-1))
		}
		r = g.net.routeVia(int(g.sites[e/g.nodes()]), sites, int(g.sites[e%g.nodes()]))
		g.resolved[detour{e, v}] = r
	}
	return r
}

// routeOf returns the links between a node and its parent in a tree; none for the root.
func (g *jobGraph) routeOf(h *half, v int) route {
	return g.route(g.edge(h.phase, v, int(h.parent[v])), h.via[v])
}

// allows reports whether an edge may take a path.
func (g *jobGraph) allows(e int, v via) bool {
	if v == 0 {
		return g.routes[e] != nil
	}
	return (g.outside != 0 || slices.Contains(g.listed, detour{e, v})) && g.net.works(g.route(e, v))
}

// hasDetours reports whether any edge may have a choice of paths.
func (g *jobGraph) hasDetours() bool { return g.outside != 0 || len(g.listed) > 0 }

// toll is what a route costs for its hops, beyond the first.
func (g *jobGraph) toll(r route) float64 {
	return hopToll * float64(len(r)-1) / float64(2*g.nodes()-2)
}

// cheapestPaths sets each edge's path, by the links' costs. Those must be infinite for a link that has no row.
// It returns the work that it took.
func (g *jobGraph) cheapestPaths(cost []float64, paths []via) (work int) {
	clear(paths)
	offer := func(e int, v via) {
		if held, r := g.route(e, paths[e]), g.route(e, v); r != nil && (held == nil || r.along(cost) < held.along(cost)) {
			paths[e] = v
		}
	}
	for _, d := range g.listed {
		offer(d.edge, d.via)
	}
	if g.outside == 0 {
		return 100 * len(g.listed)
	}
	n := g.nodes()
	for from, site := range g.sites {
		cheapest := mesh.CheapestFrom(site, g.outside, g.net.sites, cost)
		for to, far := range g.sites {
			if to != from && cheapest.Reaches(far) {
				offer(from*n+to, viaOf(&cheapest, far))
			}
		}
	}
	return n * (4*(g.outside.Len()+1)*g.net.sites + 60*n)
}

// linkCosts returns what each link costs a path: its rows' prices, its toll, its money, and a part of what its delay may add to a tree's height.
func (g *jobGraph) linkCosts(cost []float64, price func(row int) float64, depth func(l int) float64, perMoney float64) []float64 {
	cost = cost[:0]
	edges := float64(g.nodes() - 1)
	for l, rows := range g.limits.rowsOf {
		sum := math.Inf(1)
		if rows != nil && g.net.up[l] {
			sum = (hopToll/2+depth(l))/edges + perMoney*g.net.priceAlong(route{l})
			for _, row := range rows {
				sum += price(row)
			}
		}
		cost = append(cost, sum)
	}
	return cost
}

// edgeFlows returns the rate on each path of each edge when a mix runs at its full rate, and the detours among those.
// A flow's demand is its edge. They are sorted by that, and without those that are too small to list.
func (g *jobGraph) edgeFlows(pairs []pairing) (flows []flow, detours []detour) {
	rate, place := g.rateOf(pairs), map[detour]int{}
	var paths []detour
	for i := range pairs {
		for ph := range phases {
			h := &pairs[i].halves[ph]
			for v := range g.nodes() {
				d := detour{g.edge(ph, v, int(h.parent[v])), h.via[v]}
				if v == h.root {
					continue
				}
				if slices.Equal(g.route(d.edge, d.via), g.routes[d.edge]) {
					d.via = 0
				}
				if _, known := place[d]; !known {
					place[d], paths = len(flows), append(paths, d)
					flows = append(flows, flow{demand: d.edge, route: g.route(d.edge, d.via)})
				}
				flows[place[d]].rate += rate * pairs[i].weight
			}
		}
	}
	flows = prune(flows, len(g.routes))
	return flows, slices.DeleteFunc(paths, func(d detour) bool { return d.via == 0 || findFlow(flows, d.edge, g.route(d.edge, d.via)) < 0 })
}

// publishEdges lists the edges that pass through sites outside the job, with the rates that hosts will find on their paths.
func (g *jobGraph) publishEdges(flows []flow) []mesh.Route {
	pairs := make([]demand, len(g.routes))
	for e := range pairs {
		pairs[e] = demand{from: int(g.sites[e/g.nodes()]), to: int(g.sites[e%g.nodes()])}
	}
	members := mesh.SetOf(g.sites...)
	if g.net.price == nil { // or a dear path would get all that it has room for
		flows = g.limits.fill(flows)
	}
	edges := slices.DeleteFunc(publishRoutes(g.net, pairs, flows), func(r mesh.Route) bool {
		return !slices.ContainsFunc(r.Paths, func(p mesh.Path) bool { return mesh.SetOf(p.Via...)&^members != 0 })
	})
	return edges[:min(len(edges), maxEdges)]
}
