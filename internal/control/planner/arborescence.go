package planner

import (
	"math"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// treeCosts prices the trees of one phase. Its tables are indexed by
// child*nodes + parent. A tree costs the sum of its edges, plus the greatest
// sum of depth between its root and a leaf.
type treeCosts struct {
	nodes       int
	edge, depth []float64 // edge is infinite where there is none

	contracted []float64 // scratch for cheapest
}

func newTreeCosts(nodes int) *treeCosts {
	table := func() []float64 { return make([]float64, nodes*nodes) }
	return &treeCosts{nodes: nodes, edge: table(), depth: table(), contracted: table()}
}

// cheapest returns the tree with the least sum of edge costs, by the algorithm
// of Chu, Liu and Edmonds. The graph must be connected.
func (c *treeCosts) cheapest(root int) parents {
	n := c.nodes
	copy(c.contracted, c.edge)
	var group [mesh.MaxSites]int
	for v := range n {
		group[v] = v
	}
	exits := c.contract(root, group)
	var parent parents
	for v := range n {
		parent[v] = uint8(exits[v] % n)
	}
	parent[root] = uint8(root)
	return parent
}

// contract returns the edge by which each group of nodes leaves for the root.
// A group is named after one of its nodes. Each takes its cheapest edge; if
// those form a cycle, it becomes one group, and is opened where that one leaves.
func (c *treeCosts) contract(root int, group [mesh.MaxSites]int) (exit [mesh.MaxSites]int) {
	n := c.nodes
	var least [mesh.MaxSites]float64
	for v := range n {
		least[v] = math.Inf(1)
	}
	for v := range n {
		g := group[v]
		for u, cost := range c.contracted[v*n : (v+1)*n] {
			if cost < least[g] && group[u] != g {
				least[g], exit[g] = cost, v*n+u
			}
		}
	}
	var cycle mesh.SiteSet
	name := 0
	for v := 0; v < n && cycle == 0; v++ {
		name = group[v]
		for steps := 0; steps < n && name != root; steps++ {
			name = group[exit[name]%n]
		}
		for g := name; g != root && !cycle.Has(mesh.Site(g)); g = group[exit[g]%n] {
			cycle = cycle.With(mesh.Site(g))
		}
	}
	if cycle == 0 {
		return exit
	}
	merged := group
	for v := range n {
		if cycle.Has(mesh.Site(group[v])) {
			merged[v] = name
			for u := range n {
				c.contracted[v*n+u] -= least[group[v]]
			}
		}
	}
	outer := c.contract(root, merged)
	for g := range n {
		if !cycle.Has(mesh.Site(g)) {
			exit[g] = outer[g]
		}
	}
	exit[group[outer[name]/n]] = outer[name]
	return exit
}

// shape is what a tree's cost depends on, beyond its edges.
type shape struct {
	depth     [mesh.MaxSites]float64
	ancestors [mesh.MaxSites]mesh.SiteSet // a node is one of its own
}

func (c *treeCosts) measure(h *half, s *shape) {
	n := c.nodes
	for v := range n {
		depth, ancestors := 0.0, mesh.SiteSet(0)
		for u := v; u != h.root; u = int(h.parent[u]) {
			depth += c.depth[u*n+int(h.parent[u])]
			ancestors = ancestors.With(mesh.Site(u))
		}
		s.depth[v], s.ancestors[v] = depth, ancestors
	}
}

// improve moves subtrees to other parents while that lowers the whole cost,
// which no fast exact algorithm minimises, and returns that cost.
func (c *treeCosts) improve(h *half) float64 {
	const maxPasses = 4
	n := c.nodes
	var s shape
	c.measure(h, &s)
	for pass, moved := 0, true; moved && pass < maxPasses; pass++ {
		moved = false
		for v := range n {
			if v == h.root {
				continue
			}
			if best := c.bestParent(h, &s, v); best != int(h.parent[v]) {
				h.parent[v], moved = uint8(best), true
				c.measure(h, &s)
			}
		}
	}
	cost, height := 0.0, 0.0
	for v := range n {
		if e := v*n + int(h.parent[v]); v != h.root {
			cost += c.edge[e]
		}
		height = max(height, s.depth[v])
	}
	return cost + height
}

// bestParent returns the cheapest place for the subtree under v.
func (c *treeCosts) bestParent(h *half, s *shape, v int) int {
	n, present := c.nodes, int(h.parent[v])
	below, rest := 0.0, 0.0 // the heights of the subtree and of the tree without it
	for u := range n {
		if d := s.depth[u]; !s.ancestors[u].Has(mesh.Site(v)) {
			if d > rest {
				rest = d
			}
		} else if d-s.depth[v] > below {
			below = d - s.depth[v]
		}
	}
	best, least := present, math.Inf(1)
	for u := range n {
		if s.ancestors[u].Has(mesh.Site(v)) {
			continue
		}
		e := v*n + u
		cost := s.depth[u] + c.depth[e] + below
		if cost < rest {
			cost = rest
		}
		cost += c.edge[e]
		if u == present {
			cost -= 1e-9 // a tie is no reason to move
		}
		if cost < least {
			best, least = u, cost
		}
	}
	return best
}
