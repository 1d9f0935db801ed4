package schedule

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// chooser deals slices to a packing's trees by their weights. A plan may be replaced before a host has dealt
// one slice to each tree, so a round robin would favour the first. Steps of the golden ratio spread evenly however few they are.
type chooser struct {
	packing *mesh.Packing
	trees   []*Trees
	upTo    []float64 // by tree: its weight and those before it
	turn    float64   // from 0 to 1
}

func (c *chooser) use(packing *mesh.Packing, sites []mesh.Site, starsUp bool) {
	if c.packing == packing {
		return
	}
	c.packing, c.trees, c.upTo = packing, c.trees[:0], c.upTo[:0]
	byRank := func(parents []mesh.Site) []mesh.Site {
		ranks := make([]mesh.Site, len(sites))
		for rank, site := range sites {
			ranks[rank] = mesh.Site(slices.Index(sites, parents[site]))
		}
		return ranks
	}
	var total float64
	for _, planned := range packing.Trees {
		if planned.Weight <= 0 {
			continue
		}
		root, reduce := slices.Index(sites, planned.Root), byRank(planned.Reduce)
		if starsUp {
			reduce = starParents(root, len(sites))
		}
		total += planned.Weight
		c.trees, c.upTo = append(c.trees, newTrees(root, reduce, byRank(planned.Spread))), append(c.upTo, total)
	}
}

func (c *chooser) next() *Trees {
	_, c.turn = math.Modf(c.turn + math.Phi)
	i, _ := slices.BinarySearch(c.upTo, c.turn*c.upTo[len(c.upTo)-1])
	return c.trees[i]
}
