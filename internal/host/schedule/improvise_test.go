package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func evenTable(sites int, capacity float64) mesh.Table {
	table := mesh.NewTable(sites)
	for from := range table {
		table[from].Age = 0
		for to := range table {
			table[from].Links[to] = mesh.Link{Up: from != to, Capacity: capacity, RTT: 50 * time.Millisecond}
		}
	}
	return table
}

// loads returns the share of the slices that each pair of sites carries.
func loads(k *mesh.Packing) map[[2]mesh.Site]float64 {
	load := make(map[[2]mesh.Site]float64)
	for _, t := range k.Trees {
		for _, site := range k.Sites.Sites() {
			if site != t.Root {
				load[[2]mesh.Site{site, t.Reduce[site]}] += t.Weight
				load[[2]mesh.Site{t.Spread[site], site}] += t.Weight
			}
		}
	}
	return load
}

func TestImprovisedTreesFollowTheLinks(t *testing.T) {
	table := evenTable(6, 10e6)
	table[0].Links[1].Capacity = 1e6
	table[2].Work.To[3].Tree = 20e6
	table[4].Links[5].Up = false
	for pair, load := range loads(improvise(&mesh.Packing{Sites: mesh.Below(6), Rate: 27e6}, table)) {
		most := 0.45 // 10 edges a slice over 27 links is 0.37
		switch pair {
		case [2]mesh.Site{0, 1}:
			most /= 10
		case [2]mesh.Site{2, 3}, [2]mesh.Site{4, 5}:
			most = 0
		}
		if load > most {
			t.Errorf("%v carries %.2f of the slices", pair, load)
		}
	}
}

func wild(random *rand.Rand) float64 { return []float64{0, 1, 1e6, 1e30}[random.IntN(4)] }

// wildTable also returns a job's sites.
func wildTable(random *rand.Rand) (mesh.Table, mesh.SiteSet) {
	table := evenTable(1+random.IntN(8), 0)
	for _, row := range table {
		for to := range row.Links {
			row.Links[to] = mesh.Link{Up: random.IntN(2) == 0, Capacity: wild(random), RTT: time.Duration(random.Int64N(1e11))}
			row.Work.To[to].Tree = random.Uint64() >> random.IntN(64)
		}
	}
	return table, mesh.SiteSet(1 + random.IntN(int(mesh.Below(len(table)))))
}

func TestImprovisedTreesSpanWhateverTheTableSays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		table, sites := wildTable(random)
		for _, tree := range improvise(&mesh.Packing{Sites: sites, Rate: wild(random)}, table).Trees {
			if !mesh.Spans(tree.Reduce, tree.Root, sites) || !mesh.Spans(tree.Spread, tree.Root, sites) {
				t.Fatalf("%+v does not span %v", tree, sites.Sites())
			}
		}
	}
}

func BenchmarkImproviseTwelveSites(b *testing.B) {
	table := evenTable(12, 10e6)
	for b.Loop() {
		improvise(&mesh.Packing{Sites: mesh.Below(12), Rate: 60e6}, table)
	}
}

// farPair has sites 3 and 4 behind thin links. The link between them is wide only one way.
func farPair() mesh.Table {
	table := evenTable(5, 60e6)
	for near := range 3 {
		for far := 3; far < 5; far++ {
			table[near].Links[far].Capacity, table[far].Links[near].Capacity = 4e6, 4e6
		}
	}
	table[4].Links[3].Capacity = 4e6
	return table
}

func TestImprovisedTreesCrossThinLinksNoMoreThanTheyMust(t *testing.T) {
	table := farPair()
	k := improvise(guess(table, mesh.Below(5)), table)
	for pair, load := range loads(k) {
		if use := load * k.Rate / table[pair[0]].Links[pair[1]].Capacity; use > 1.15 {
			t.Errorf("at the best rate, %v would be used %.2f times over", pair, use)
		}
	}
}

func TestTheGuessIsTheTightestBound(t *testing.T) {
	pair, uplinks, lost := farPair(), evenTable(6, 10e6), evenTable(3, 10e6)
	pair[4].Links[3].Capacity = 60e6
	for site := range uplinks {
		uplinks[site].Uplink = mesh.Uplink{Out: 20e6, In: 20e6}
	}
	lost[0].Links[2].Up, lost[1].Links[2].Up = false, false
	for name, test := range map[string]struct {
		table mesh.Table
		sites int
		rate  float64
	}{
		"all the links":    {evenTable(6, 10e6), 6, 30e6},
		"one site's links": {farPair(), 5, 16e6},
		"a pair's links":   {pair, 5, 24e6},
		"all the uplinks":  {uplinks, 6, 12e6},
		"a lost site":      {lost, 2, 10e6},
	} {
		if got := guess(test.table, mesh.Below(test.sites)).Rate; got != test.rate {
			t.Errorf("%s: %g, and not %g", name, got, test.rate)
		}
	}
	random := rand.New(rand.NewPCG(2, 2))
	for range 300 {
		if rate := guess(wildTable(random)).Rate; !(rate >= 1 && rate <= fastestGuess) {
			t.Fatalf("a rate of %g", rate)
		}
	}
}
