package controller

import (
	"math"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// planOf has stars for each set of sites, and between all pairs as many paths as a plan may have, as long as they can be.
func planOf(sites, trees int, sets ...mesh.SiteSet) *mesh.Plan {
	plan, all := new(mesh.Plan), mesh.Below(sites).Sites()
	for _, set := range sets {
		k := mesh.Packing{Sites: set, Ring: set.Sites(), Rate: 1e9}
		for i := range trees {
			tree := mesh.Tree{Root: k.Ring[i*set.Len()/trees], Reduce: slices.Clone(all), Weight: 1 / float64(trees)}
			for _, site := range k.Ring {
				tree.Reduce[site] = tree.Root
			}
			tree.Spread = tree.Reduce
			k.Trees = append(k.Trees, tree)
		}
		plan.Packings = append(plan.Packings, k)
	}
	for _, from := range all {
		for _, to := range all {
			if from != to {
				via := (mesh.Below(sites) &^ mesh.SetOf(from, to)).Sites()
				plan.Routes = append(plan.Routes, mesh.Route{From: from, To: to, Paths: slices.Repeat([]mesh.Path{{Via: via, Rate: 1e9}}, min(sites, 16))})
			}
		}
	}
	return plan
}

func received(t *testing.T, c copies, site mesh.Site) *mesh.Plan {
	t.Helper()
	f := wire.With(wire.Header{Kind: wire.KindPlan, Route: mesh.Below(mesh.MaxSites).Sites()}, c.to(site))
	if f == nil {
		t.Fatalf("site %d's copy does not fit a frame", site)
	}
	plan, _, err := wire.DecodePlan(f.Body())
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestASmallPlanGoesWholeToEverySite(t *testing.T) {
	got := received(t, newCopies(planOf(6, 30, mesh.Below(6)), 0), 4)
	if len(got.Routes) != 30 || len(got.Packings[0].Trees) != 30 {
		t.Errorf("%d routes and %d trees", len(got.Routes), len(got.Packings[0].Trees))
	}
}

func TestTheControllersSiteGetsAllThatFits(t *testing.T) {
	plan := planOf(mesh.MaxSites, 384, mesh.Below(mesh.MaxSites))
	plan.Routes = nil
	for site, want := range map[mesh.Site]int{0: 384, 5: 384, 6: 0} {
		if got := received(t, newCopies(plan, 5), site).Packings[0]; len(got.Trees) != want || got.Rate == 0 || len(got.Ring) != mesh.MaxSites {
			t.Errorf("site %d has %d trees, a rate of %g and the ring %v", site, len(got.Trees), got.Rate, got.Ring)
		}
	}
}

func TestEverySiteGetsWhatItActsOnOfTheLargestPlan(t *testing.T) {
	var sets []mesh.SiteSet
	for out := range mesh.Site(mesh.MaxSites) {
		sets = append(sets, mesh.Below(mesh.MaxSites)&^mesh.SetOf(out))
	}
	c := newCopies(planOf(mesh.MaxSites, 384, sets...), 0)
	for site := range mesh.Site(3) {
		got := received(t, c, site)
		if len(got.Packings) != len(sets) || len(got.Routes) != mesh.MaxSites-1 || got.Routes[0].From != site {
			t.Fatalf("site %d has %d packings and %d routes", site, len(got.Packings), len(got.Routes))
		}
		for _, k := range got.Packings {
			var weight float64
			var roots mesh.SiteSet
			for _, tree := range k.Trees {
				weight, roots = weight+tree.Weight, roots.With(tree.Root)
			}
			if leads := k.Ring[0] == site; leads != (math.Abs(weight-1) < 0.01) || (leads && roots.Len() < 12) {
				t.Errorf("site %d has trees of weight %.2f, with %d roots, for the job of %v", site, weight, roots.Len(), k.Ring)
			}
		}
	}
}
