package controller

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// A plan of up to smallPlan bytes goes whole to every site, so that operators see all of it from anywhere.
	// That is one job's at about twelve sites. At 32, whole plans would take 8 MB/s of the controller's uplink.
	smallPlan = 6 << 10
	// largestPlan leaves room in a frame for its header and route.
	largestPlan = wire.MaxFrame - 2*mesh.MaxSites
)

// copies encodes a plan for each site.
type copies struct {
	plan  *mesh.Plan
	home  mesh.Site // the controller's
	whole []byte
}

func newCopies(plan *mesh.Plan, home mesh.Site) copies {
	return copies{plan, home, wire.AppendPlan(nil, plan, 0)}
}

// to returns a site's copy, which always fits a frame. Of a large plan it has what that site acts on: its
// own routes, every packing's ring and pace, the edges of its own jobs, and the trees of the jobs that it leads.
func (c copies) to(site mesh.Site) []byte {
	if len(c.whole) <= smallPlan || (site == c.home && len(c.whole) <= largestPlan) {
		return c.whole
	}
	part := *c.plan
	part.Routes = slices.DeleteFunc(slices.Clone(part.Routes), func(r mesh.Route) bool { return r.From != site })
	part.Packings = slices.Clone(part.Packings)
	// Routes and rings alone always fit: the planner lists at most 16 paths a pair, and 32 packings.
	for most := mesh.MaxSites * mesh.MaxSites; ; most = most * 7 / 8 {
		for i, k := range c.plan.Packings {
			part.Packings[i].Trees, part.Packings[i].Edges = nil, nil
			if k.Sites.Has(site) {
				part.Packings[i].Edges = ownFirst(k.Edges, site, most)
			}
			if k.Sites.Sites()[0] == site {
				part.Packings[i].Trees = sample(k.Trees, most)
			}
		}
		if body := wire.AppendPlan(nil, &part, 0); len(body) <= largestPlan || most == 0 {
			return body
		}
	}
}

// ownFirst returns at most so many edges. A site sends by its own, and only estimates by the others.
func ownFirst(edges []mesh.Route, site mesh.Site, most int) []mesh.Route {
	if len(edges) > most {
		edges = slices.DeleteFunc(slices.Clone(edges), func(r mesh.Route) bool { return r.From != site })
	}
	return edges[:min(len(edges), most)]
}

// sample returns at most so many of the trees, taken at even steps along their weights, which sum to one.
func sample(trees []mesh.Tree, most int) (kept []mesh.Tree) {
	if len(trees) <= most {
		return trees
	}
	upTo, taken := 0.0, 0
	for _, t := range trees {
		upTo += t.Weight
		if due := min(int(upTo*float64(most)+0.5), most); due > taken {
			t.Weight, taken = float64(due-taken)/float64(most), due
			kept = append(kept, t)
		}
	}
	return kept
}
