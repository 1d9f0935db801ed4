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
