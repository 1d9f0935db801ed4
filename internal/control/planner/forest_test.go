package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// behindUplinks gives each site an uplink each way, from low to high times all its links together.
func behindUplinks(rng *rand.Rand, table mesh.Table, low, high float64) mesh.Table {
	eachLink(table, func(from, to int, link *mesh.Link) {
		table[from].Uplink.Out += link.Capacity
		table[to].Uplink.In += link.Capacity
	})
	for s := range table {
		table[s].Uplink.Out *= low + (high-low)*rng.Float64()
		table[s].Uplink.In *= low + (high-low)*rng.Float64()
	}
	return table
}

// thinned takes away most links, but leaves a chain.
func thinned(rng *rand.Rand, table mesh.Table) mesh.Table {
	for a := range table {
		for b := range a - 1 {
			up := rng.Float64() < 0.4
			table[a].Links[b].Up, table[b].Links[a].Up = up, up
		}
	}
	return table
}

func TestLargeClustersArePlannedNearTheirBound(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	tables := map[string]mesh.Table{"sixteen": tableOf(t, "sixteen", 0), "thirty-two": tableOf(t, "thirty-two", 0), "32 sparse": thinned(rng, fullMesh(rng, 32))}
	for _, n := range []int{13, 20, 32} {
		tables[fmt.Sprint(n, " meshed")] = fullMesh(rng, n)
		tables[fmt.Sprint(n, " in a cloud")] = behindUplinks(rng, fullMesh(rng, n), 0.1, 0.3)
		tables[fmt.Sprint(n, " with both limits")] = behindUplinks(rng, fullMesh(rng, n), 0.7, 1.1)
	}
	for name, table := range tables {
		packing := newHarness(t, len(table), mesh.Below(len(table))).run(table, 0).Packings[0]
		share := packing.Rate / boundByCuts(table)
		if took := secondsFor(table, treeLoad(packing.Trees, packing.Rate)); share < 0.95 || math.Abs(took-1) > 1e-3 {
			t.Errorf("%s: the first mix claims %.3f of the bound, and a second of that takes %.3f s", name, share, took)
		}
		t.Logf("%s: %.3f", name, share)
	}
}

func TestAForestFollowsSwingsAndCuts(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	h, table := newHarness(t, 24, mesh.Below(24)), fullMesh(rng, 24)
	h.run(table, 0)
	eachLink(table, func(from, to int, link *mesh.Link) {
		link.Capacity *= min(swing(rng), 0.8) // a fall is believed at once
		link.Up = from+to != 23
	})
	packing := h.run(table, 200*time.Millisecond).Packings[0]
	load := treeLoad(packing.Trees, boundByCuts(table))
	for edge := range load {
		if !table[edge[0]].Links[edge[1]].Up {
			t.Errorf("edge %v is down", edge)
		}
	}
	if share := 1 / secondsFor(table, load); share < 0.95 {
		t.Errorf("%.3f of the bound", share)
	}
}

func TestAForestEvensOutBacklogs(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	h, table := newHarness(t, 20, mesh.Below(20)), fullMesh(rng, 20)
	work := h.run(table, 0).Packings[0].Rate / 2
	table[0].Work.Jobs = []mesh.JobWork{{Sites: mesh.Below(20), Unassigned: uint64(work), Outstanding: 1}}
	eachLink(table, func(from, to int, link *mesh.Link) {
		table[from].Work.To[to].Tree, link.RTT = uint64(link.Capacity*(0.1+0.5*rng.Float64())), time.Millisecond
	})
	// The mean link has 0.35 s of backlog, and 0.5 s of new work. Without a correction the worst would take 1.1 s.
	if took := secondsFor(table, treeLoad(h.run(table, 0).Packings[0].Trees, work)); took > 0.85*1.07 {
		t.Errorf("the last link takes %.3f s", took)
	}
}

func TestSlowLinksDoNotMakeAForestGiveUpRateForHeight(t *testing.T) {
	for _, slower := range []float64{100, 1e4} {
		table := fullMesh(rand.New(rand.NewPCG(4, 4)), 16)
		eachLink(table, func(_, _ int, link *mesh.Link) { link.Capacity /= slower })
		if share := newHarness(t, 16, mesh.Below(16)).run(table, 0).Packings[0].Rate / boundByCuts(table); share < 0.95 {
			t.Errorf("%g times slower: %.3f of the bound", slower, share)
		}
	}
}
