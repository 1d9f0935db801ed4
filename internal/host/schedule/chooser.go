package schedule

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// chooser deals slices to a packing's trees, so that each link's load follows
// the plan to within a slice or two. A round robin over the trees would not:
// a plan may be replaced before a host has dealt one slice to each of them.
type chooser struct {
	packing *mesh.Packing
	trees   []*Trees
	load    []float64 // by edge: the share of slices that the plan sends over it
	owed    []float64 // by edge: slices planned for it and not dealt
}

// edges calls visit with the index of each edge of t.
func (t *Trees) edges(visit func(edge int)) {
	n := len(t.Reduce)
	for rank := range n {
		if rank != t.Root {
			visit(rank*n + int(t.Reduce[rank]))
			visit(n*n + int(t.Spread[rank])*n + rank)
		}
	}
}

func (c *chooser) use(packing *mesh.Packing, sites []mesh.Site, starsUp bool) {
	if c.packing == packing {
		return
	}
	n := len(sites)
	if c.owed == nil {
		c.load, c.owed = make([]float64, 2*n*n), make([]float64, 2*n*n)
	}
	c.packing, c.trees = packing, c.trees[:0]
	clear(c.load)
	var total float64
	for _, t := range packing.Trees {
		total += t.Weight
	}
	byRank := func(parents []mesh.Site) []mesh.Site {
		ranks := make([]mesh.Site, n)
		for rank, site := range sites {
			ranks[rank] = mesh.Site(slices.Index(sites, parents[site]))
		}
		return ranks
	}
	for _, planned := range packing.Trees {
		if planned.Weight <= 0 {
			continue
		}
		root, reduce := slices.Index(sites, planned.Root), byRank(planned.Reduce)
		if starsUp {
			reduce = starParents(root, n)
		}
		t := newTrees(root, reduce, byRank(planned.Spread))
		t.edges(func(e int) { c.load[e] += planned.Weight / total })
		c.trees = append(c.trees, t)
	}
	for e, load := range c.load {
		if load == 0 {
			c.owed[e] = 0
		}
	}
}

// next returns the tree whose edges are furthest behind, each in its own measure.
func (c *chooser) next() *Trees {
	for e, load := range c.load {
		c.owed[e] += load
	}
	var best *Trees
	var most float64
	for _, t := range c.trees {
		var behind float64
		t.edges(func(e int) { behind += (c.owed[e] - 0.5) / (c.load[e] + 0.05) })
		if best == nil || behind > most {
			best, most = t, behind
		}
	}
	best.edges(func(e int) { c.owed[e]-- })
	return best
}
