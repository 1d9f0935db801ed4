package planner

import (
	"math"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// twoMetros returns sites 0 and 1 in one, and 2 and 3 in the other, with a haul of 4 Gbit/s each way.
func twoMetros(nearGbps float64) mesh.Table {
	table := newTable(4)
	connect(table, 0, 1, nearGbps, 2)
	connect(table, 2, 3, nearGbps, 2)
	for a := range mesh.Site(2) {
		for b := mesh.Site(2); b < 4; b++ {
			connect(table, int(a), int(b), 4, 100)
			if a+b > 2 {
				table[a].Ties = append(table[a].Ties, mesh.Tie{To: b, First: mesh.Pair{From: 0, To: 2}})
				table[b].Ties = append(table[b].Ties, mesh.Tie{To: a, First: mesh.Pair{From: 2, To: 0}})
			}
		}
	}
	return table
}

func TestTreesSumWithinAMetroAndCrossByOneLink(t *testing.T) {
	for _, job := range []mesh.SiteSet{mesh.Below(4), mesh.SetOf(1, 3), mesh.SetOf(1, 2, 3)} {
		packing := newHarness(t, 4, job).run(twoMetros(100), 0).Packings[0]
		crossing := 0
		for edge, share := range treeLoad(packing.Trees, 1) {
			if edge[0]/2 != edge[1]/2 {
				crossing++
				if math.Abs(share-1) > 0.01 {
					t.Errorf("job %b: link %v carries each byte %.2f times", job, edge, share)
				}
			}
		}
		if crossing != 2 || math.Abs(packing.Rate/gigabit-4) > 0.05 {
			t.Errorf("job %b: %d links cross, at %.2f Gbit/s", job, crossing, packing.Rate/gigabit)
		}
	}
}

func TestAMetroWithNarrowLinksCrossesItsHaulTwice(t *testing.T) {
	// Six edges a byte: the hauls carry 8 Gbit/s of them, and the metros' own links 2.
	if rate := newHarness(t, 4, mesh.Below(4)).run(twoMetros(0.5), 0).Packings[0].Rate / gigabit; math.Abs(rate-10.0/6) > 0.02 {
		t.Errorf("the rate is %.2f Gbit/s", rate)
	}
}

func TestStreamsGainNothingByAHaulsOtherLinks(t *testing.T) {
	table := twoMetros(100)
	table[1].Work.To[3].Stream = 4e9
	if paths := pathsOf(newHarness(t, 4, 0).run(table, 0), 1, 3); math.Abs(gbpsOf(paths)-4) > 0.05 {
		t.Errorf("the paths are %v", paths)
	}
}
