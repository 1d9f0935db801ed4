package planner

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// wildTable draws a table in which each value is absurd with the given chance.
func wildTable(rng *rand.Rand, sites int, chance float64) mesh.Table {
	wild := func() bool { return rng.Float64() < chance }
	rate := func() float64 {
		if wild() {
			return []float64{0, -1, math.NaN(), math.Inf(1), 1e-300, 1e300, 1e4, 1e11}[rng.IntN(8)]
		}
		return float64(1+rng.IntN(4)) * gigabit // ties are the hard case for a simplex
	}
	bytes := func() uint64 {
		if wild() {
			return rng.Uint64() >> rng.IntN(64)
		}
		return uint64(rng.IntN(4)/3) * rng.Uint64N(1e9)
	}
	duration := func() time.Duration {
		if wild() {
			return time.Duration(rng.Uint64()) >> rng.IntN(64)
		}
		return time.Duration(rng.IntN(200)) * time.Millisecond
	}
	length := func() int {
		if wild() {
			return rng.IntN(sites + 3)
		}
		return sites
	}
	table, density := make(mesh.Table, length()), 0.4+rng.Float64()
	for s := range table {
		row := &table[s]
		row.Age = duration()
		if rng.IntN(3) == 0 {
			row.Uplink = mesh.Uplink{Out: rate(), In: rate()}
		}
		for range length() {
			row.Links = append(row.Links, mesh.Link{Up: rng.Float64() < density, Full: rng.IntN(2) == 0, RTT: duration(), Capacity: rate(), Rate: rate()})
		}
		for range length() {
			row.Work.To = append(row.Work.To, mesh.Backlog{Stream: bytes(), Routed: bytes(), Tree: bytes()})
		}
		if rng.IntN(sites+1) < 2 {
			set := []mesh.SiteSet{mesh.Below(sites), mesh.SiteSet(rng.Uint32()) & mesh.Below(sites), mesh.SiteSet(rng.Uint32())}[rng.IntN(3)]
			row.Work.Jobs = []mesh.JobWork{{Sites: set, Unassigned: bytes() + 1, Outstanding: bytes()}}
		}
	}
	return table
}

// addWildTerms gives a table ties and prices, of which some make no sense.
func addWildTerms(rng *rand.Rand, table mesh.Table) {
	site := func() mesh.Site { return mesh.Site(rng.IntN(len(table) + 2)) }
	firsts := []mesh.Pair{{From: site(), To: site()}, {From: site(), To: site()}}
	priced := rng.IntN(2) == 0
	for s := range table {
		for range rng.IntN(4) {
			table[s].Ties = append(table[s].Ties, mesh.Tie{To: site(), First: firsts[rng.IntN(2)]})
		}
		for i := 0; priced && i < int(site()); i++ {
			table[s].Tariff.Prices = append(table[s].Tariff.Prices, []mesh.Money{0, 1, 20e3, 80e3, math.MaxUint64}[rng.IntN(5)])
		}
		table[s].Tariff.Slowdown = []uint32{0, 300, math.MaxUint32}[rng.IntN(3)]
	}
}

// FuzzPlan checks that any tables give well-formed plans, and the same ones twice.
func FuzzPlan(f *testing.F) {
	for seed := range 200 {
		f.Add(uint64(seed), uint8(seed%9), uint8(seed%4*seed))
	}
	f.Add(uint64(1), uint8(mesh.MaxSites), uint8(5))
	f.Add(uint64(200), uint8(16), uint8(5))
	f.Fuzz(func(t *testing.T, seed uint64, sites, wildness uint8) {
		rng, n := rand.New(rand.NewPCG(seed, 0)), int(sites)%(mesh.MaxSites+1)
		config := Config{Sites: n, JobSites: mesh.SiteSet(rng.Uint32()|rng.Uint32()) & mesh.Below(n)}
		first, second, now := New(config), New(config), epoch
		var table mesh.Table
		for i := range 2 + 32/(n+1) {
			if i == 0 || rng.IntN(3) > 0 {
				table = wildTable(rng, n, float64(wildness)/512)
				if seed >= 120 {
					addWildTerms(rng, table)
				}
			}
			now = now.Add(time.Duration(rng.IntN(1000)-100) * time.Millisecond)
			plan := first.Plan(now, table)
			checkPlan(t, config, table, plan)
			if !reflect.DeepEqual(plan, second.Plan(now, table)) {
				t.Fatal("the same tables gave different plans")
			}
		}
	})
}
