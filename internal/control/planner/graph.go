package planner

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// phase says which way a tree's edges point.
type phase int

const (
	reducing  phase = iota // from child to parent
	spreading              // from parent to child
	phases
)

// jobGraph is the edges that a job's trees may use. Its nodes are the job's
// sites, numbered from 0 in ascending order.
type jobGraph struct {
	net    *network
	sites  []mesh.Site
	limits limits
	routes []route   // each edge's own, at from*nodes + to; nil if it has none
	delay  []float64 // of those

	carriers map[int]int // for each link that is left out, the one of its haul that carries in its place

	// An edge may also take the detours that are listed, or any through the sites outside: see detour.go.
	listed   []detour
	outside  mesh.SiteSet
	resolved map[detour]route
}

func (g *jobGraph) nodes() int { return len(g.sites) }

// edge returns the edge that joins a child to its parent in a phase.
func (g *jobGraph) edge(ph phase, child, parent int) int {
	if ph == reducing {
		return child*g.nodes() + parent
	}
	return parent*g.nodes() + child
}

// newJobGraph returns a connected graph. Its edges' own routes are the direct links; parts
// that those leave apart are joined through other sites, and parts that nothing
// joins by the links that are down, so that a plan is ready for their return.
func newJobGraph(net *network, set mesh.SiteSet, listed []detour, outside mesh.SiteSet) *jobGraph {
	g := &jobGraph{net: net, sites: set.Sites(), outside: outside, resolved: map[detour]route{}}
	n := g.nodes()
	g.routes, g.delay = make([]route, n*n), make([]float64, n*n)
	direct := func(from, to mesh.Site) route { return route{net.link(int(from), int(to))} }
	g.carriers = net.carriers(set)
	g.join(func(from, to mesh.Site) route {
		if r := direct(from, to); net.works(r) && g.carrier(r[0]) == r[0] {
			return r
		}
		return nil
	})
	slowness := net.slowness()
	g.join(func(from, to mesh.Site) route {
		routes := net.shortestFrom(int(from), slowness)
		return routes.routeTo(int(to))
	})
	g.join(func(from, to mesh.Site) route { // along a chain of slow links, rows are old when they arrive
		if net.lastUp[from].Has(to) && net.lastUp[to].Has(from) {
			return direct(from, to)
		}
		return nil
	})
	g.join(direct)

	inUse := make([]bool, len(net.up))
	for e, r := range g.routes {
		g.delay[e] = r.along(net.delay)
		for _, l := range r {
			inUse[l] = true
		}
	}
	for _, d := range listed {
		if r := g.route(d.edge, d.via); net.works(r) {
			g.listed = append(g.listed, d)
			for _, l := range r {
				inUse[l] = true
			}
		}
	}
	for l, up := range net.up {
		inUse[l] = inUse[l] || (up && outside != 0)
	}
	g.limits = net.limitsOf(inUse)
	return g
}

// join adds the edges that connect offers between nodes not yet connected.
func (g *jobGraph) join(connect func(from, to mesh.Site) route) {
	n := g.nodes()
	part := make([]int, n)
	for v := range part {
		part[v] = v
	}
	for e, r := range g.routes {
		if a, b := part[e/n], part[e%n]; r != nil && a != b {
			for v := range part {
				if part[v] == b {
					part[v] = a
				}
			}
		}
	}
	for e := range g.routes {
		if part[e/n] != part[e%n] {
			g.routes[e] = connect(g.sites[e/n], g.sites[e%n])
		}
	}
}

// parents gives each node's parent in a tree. The root is its own.
type parents [mesh.MaxSites]uint8

// half is the tree of one phase of a slice. The two phases are planned apart
// and paired by root afterwards, which needs far fewer columns than planning pairs.
type half struct {
	phase  phase
	root   int
	parent parents
	via    [mesh.MaxSites]via // the path of each node's edge
}

// holds reports whether the graph has all of a tree's edges.
func (g *jobGraph) holds(h *half) bool {
	for v := range g.nodes() {
		if v != h.root && !g.allows(g.edge(h.phase, v, int(h.parent[v])), h.via[v]) {
			return false
		}
	}
	return true
}

// height returns the longest delay between a tree's root and a leaf, adding
// perHop for each edge, and for each link more of a detour.
func (g *jobGraph) height(h *half, perHop float64) (height float64) {
	for leaf := range g.nodes() {
		depth := 0.0
		for v := leaf; v != h.root; v = int(h.parent[v]) {
			depth += g.depth(g.edge(h.phase, v, int(h.parent[v])), h.via[v], perHop)
		}
		height = max(height, depth)
	}
	return height
}

// depth returns what an edge adds to that.
func (g *jobGraph) depth(e int, v via, perHop float64) float64 {
	if v == 0 {
		return g.delay[e] + perHop
	}
	r := g.route(e, v)
	return r.along(g.net.delay) + perHop*float64(len(r))
}

// large reports whether a linear program would take too long.
func (g *jobGraph) large() bool {
	return g.nodes() > mostForSimplex || g.limits.links > mostForSimplex*(mostForSimplex-1)
}

// shallowest returns a tree with the fewest hops from the root to every node.
func (g *jobGraph) shallowest(ph phase, root int) half {
	h := half{phase: ph, root: root}
	h.parent[root] = uint8(root)
	reached := []int{root}
	for i := 0; i < len(reached); i++ {
		for v := range g.nodes() {
			if g.routes[g.edge(ph, v, reached[i])] != nil && !slices.Contains(reached, v) {
				h.parent[v] = uint8(reached[i])
				reached = append(reached, v)
			}
		}
	}
	return h
}

// bySite converts a tree to a table of parents over all of a cluster's sites.
func (g *jobGraph) bySite(h *half, sites int) []mesh.Site {
	table := mesh.Below(sites).Sites()
	for v, s := range g.sites {
		table[s] = g.sites[h.parent[v]]
	}
	return table
}
