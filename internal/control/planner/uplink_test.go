package planner

import (
	"math"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestTreesFillUplinksAndNoMore(t *testing.T) {
	h, table := newHarness(t, 6, mesh.Below(6)), tableOf(t, "cloud", 0)
	packing := h.run(table, 0).Packings[0]
	if share := packing.Rate / boundByCuts(table); share < 0.99 || math.Abs(secondsFor(table, treeLoad(packing.Trees, packing.Rate))-1) > 1e-3 {
		t.Errorf("the mix claims %.3f of the bound, and a second of that takes %.3f s", share, secondsFor(table, treeLoad(packing.Trees, packing.Rate)))
	}
	for s := range table {
		table[s].Uplink = mesh.Uplink{}
	}
	if free := h.run(table, 0).Packings[0].Rate; free < 2*packing.Rate {
		t.Errorf("with the uplinks gone the rate is %.2f times as much", free/packing.Rate)
	}
}

func TestTreesSpareASiteWhoseUplinkIsBehind(t *testing.T) {
	h, table := newHarness(t, 6, mesh.Below(6)), tableOf(t, "cloud", 0)
	sent := func(k mesh.Packing) (bytes float64) {
		for edge, share := range treeLoad(k.Trees, 1) {
			if edge[0] == 1 {
				bytes += share
			}
		}
		return bytes
	}
	idle := sent(h.run(table, 0).Packings[0])
	table[0].Work.Jobs = []mesh.JobWork{{Sites: mesh.Below(6), Unassigned: 1e9, Outstanding: 2e9}}
	for to := range table {
		table[1].Work.To[to].Tree = uint64(table[1].Uplink.Out / 10) // little for any one link
	}
	if busy := sent(h.run(table, 0).Packings[0]); busy > 0.7*idle {
		t.Errorf("it sends each byte %.2f times, against %.2f with no backlog", busy, idle)
	}
}

func TestNoDetourRoundAFullUplink(t *testing.T) {
	table := continents()
	table[0].Uplink.Out, table[2].Uplink.In = 4*gigabit, 3*gigabit
	table[0].Work.To[1].Stream, table[3].Work.To[2].Stream = 4e9, 1e9
	plan := newHarness(t, 6, 0).run(table, 0)
	for _, c := range []struct {
		from, to int
		gbps     float64
	}{{0, 1, 4}, {3, 2, 3}} {
		if paths := pathsOf(plan, c.from, c.to); len(paths) != 1 || math.Abs(gbpsOf(paths)-c.gbps) > 0.05 {
			t.Errorf("%d to %d: %v", c.from, c.to, paths)
		}
	}
}
