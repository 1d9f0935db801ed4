package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// exactRate is the planner's slow twin. Its columns are every tree, and every path for every edge through any sites, members too.
func exactRate(table mesh.Table, members []mesh.Site) float64 {
	n, m := len(table), len(members)
	// The rows: links, uplinks out and in, edges, roots.
	outRow, inRow, edgeRow, rootRow := n*n, n*n+n, n*n+2*n, n*n+2*n+m*m
	limits := make([]float64, rootRow+m)
	eachLink(table, func(from, to int, link *mesh.Link) { limits[from*n+to] = link.Capacity / gigabit })
	for s, row := range table {
		limits[outRow+s], limits[inRow+s] = upTo(row.Uplink.Out/gigabit, 1e3), upTo(row.Uplink.In/gigabit, 1e3)
	}
	lp := simplex.New(limits)
	var walk func(from, at int, seen mesh.SiteSet, uses []simplex.Entry)
	walk = func(from, at int, seen mesh.SiteSet, uses []simplex.Entry) {
		if to := slices.Index(members, mesh.Site(at)); to >= 0 && to != from {
			lp.Add(0, append(slices.Clone(uses), simplex.Entry{Row: edgeRow + from*m + to, Coef: -1}))
		}
		for next := range n {
			if table[at].Links[next].Up && !seen.Has(mesh.Site(next)) {
				walk(from, next, seen.With(mesh.Site(next)), append(slices.Clone(uses), simplex.Entry{Row: at*n + next, Coef: 1},
					simplex.Entry{Row: outRow + at, Coef: 1}, simplex.Entry{Row: inRow + next, Coef: 1}))
			}
		}
	}
	for from, site := range members {
		walk(from, int(site), mesh.SetOf(site), nil)
	}
	var sums []int
	for code := range int(math.Pow(float64(m), float64(m))) {
		parents := make([]mesh.Site, m)
		for v := range parents {
			parents[v], code = mesh.Site(code%m), code/m
		}
		for root := range m {
			if !mesh.Spans(parents, mesh.Site(root), mesh.Below(m)) {
				continue
			}
			up, down := []simplex.Entry{{Row: rootRow + root, Coef: 1}}, []simplex.Entry{{Row: rootRow + root, Coef: -1}}
			for v, parent := range parents {
				if v != root {
					up = append(up, simplex.Entry{Row: edgeRow + v*m + int(parent), Coef: 1})
					down = append(down, simplex.Entry{Row: edgeRow + int(parent)*m + v, Coef: 1})
				}
			}
			sums = append(sums, lp.Add(1, up))
			lp.Add(0, down)
		}
	}
	lp.Optimise(new(simplex.Budget(math.MaxInt)))
	var rate float64
	for _, col := range sums {
		rate += lp.Value(col) * gigabit
	}
	return rate
}

// carriedRate returns the rate that the links allow hosts who keep to a packing's trees and edges.
func carriedRate(table mesh.Table, k mesh.Packing) float64 {
	load := map[[2]mesh.Site]float64{}
	for edge, share := range treeLoad(k.Trees, 1) {
		paths, total := mesh.PathsBetween(k.Edges, edge[0], edge[1]), 0.0
		if paths == nil {
			paths = []mesh.Path{{Rate: 1}}
			if !table.Up(edge[0], edge[1]) {
				return 0
			}
		}
		for _, p := range paths {
			total += p.Rate
		}
		for _, p := range paths {
			for _, hop := range hopsOf(mesh.Route{From: edge[0], To: edge[1]}, p) {
				load[hop] += share * p.Rate / total
			}
		}
	}
	return 1 / secondsFor(table, load)
}

// drawnNetwork has links of 0.1 to 10 Gbit/s, which include a chain, and here and there an uplink. Some of its sites are a job's.
func drawnNetwork(rng *rand.Rand, sites, members int) (mesh.Table, mesh.SiteSet) {
	table, density := newTable(sites), rng.Float64()
	for a := range sites {
		for b := range a {
			if b == a-1 || rng.Float64() < density {
				connect(table, a, b, 0.1*math.Pow(100, rng.Float64()), 20+rng.IntN(180))
				table[a].Links[b].Capacity *= 0.5 + rng.Float64()
			}
		}
		if rng.IntN(5) == 0 {
			table[a].Uplink = mesh.Uplink{Out: 1 + 9*rng.Float64(), In: 1 + 9*rng.Float64()}.Times(gigabit)
		}
	}
	var set mesh.SiteSet
	for _, site := range rng.Perm(sites)[:members] {
		set = set.With(mesh.Site(site))
	}
	return table, set
}

// As links are added and made faster, a planner that has run all along stays near the exact rate, and never falls behind its own.
func TestABetterNetworkNeverMakesAJobSlower(t *testing.T) {
	var worst, mean, fall float64 = 1, 0, 1
	const networks, changes = 150, 6
	for seed := range uint64(networks) {
		rng := rand.New(rand.NewPCG(seed, 5))
		sites := 3 + rng.IntN(4)
		table, members := drawnNetwork(rng, sites, 2+rng.IntN(min(sites-1, 3)))
		h, best := newHarness(t, sites, members), 0.0
		for range changes {
			k, exact := h.run(table, time.Second).Packings[0], exactRate(table, members.Sites())
			rate := carriedRate(table, k)
			if rate < 0.9*exact || rate > 1.001*exact || rate < 0.96*best || math.Abs(k.Rate/rate-1) > 0.04 {
				t.Fatalf("seed %d: it claims %.4g and carries %.4g, after %.4g; %.4g is possible", seed, k.Rate, rate, best, exact)
			}
			worst, mean, fall, best = min(worst, rate/exact), mean+rate/exact/networks/changes, min(fall, rate/best), max(best, rate)
			pair := rng.Perm(sites)
			if link := &table[pair[0]].Links[pair[1]]; link.Up {
				link.Capacity *= 1.2 + 5*rng.Float64()
			} else {
				connect(table, pair[0], pair[1], 0.01*math.Pow(1000, rng.Float64()), 20+rng.IntN(180))
			}
		}
	}
	t.Logf("of the exact rate: mean %.4f, worst %.4f; the largest fall is to %.4f", mean, worst, fall)
	if mean < 0.98 {
		t.Errorf("the mean is %.4f of the exact rate", mean)
	}
}

// Among so many sites the twin is the linear program, with no limit on its work.
func TestAForestFindsDetours(t *testing.T) {
	for seed, members := range []int{2, 2, 3, 3, 5, 5, 13} {
		rng := rand.New(rand.NewPCG(uint64(seed), 6))
		table, set := fullMesh(rng, 15), mesh.Below(members)
		eachLink(table, func(from, to int, link *mesh.Link) {
			if max(from, to) < members && seed%2 == 0 {
				link.Capacity /= 20
			}
		})
		h := newHarness(t, len(table), set)
		k := h.run(table, 500*time.Millisecond).Packings[0]
		g := newJobGraph(h.estimator.update(h.now, table), set, nil, mesh.Below(len(table))&^set)
		exact := g.rateOf(pairUp(g, newPackProgram(g, nil, thrift{}, nil).solve(new(simplex.Budget(math.MaxInt)))))
		share := carriedRate(table, k) / exact
		if !g.large() || share < 0.88 {
			t.Errorf("%d members: %.3f of the exact rate", members, share)
		}
		t.Logf("%d members: %.3f", members, share)
	}
}

func TestNoiseAndBacklogChangeNoDetour(t *testing.T) {
	for _, sites := range []int{6, 16} {
		rng := rand.New(rand.NewPCG(7, 7))
		truth, members := fullMesh(rng, sites), mesh.Below(3)
		eachLink(truth, func(_, _ int, link *mesh.Link) { link.Capacity, link.RTT = gigabit, 80*time.Millisecond }) // every choice is a tie
		h, seen, added := newHarness(t, sites, members), map[string]bool{}, 0
		for plan := range 60 {
			table := cloneTable(truth)
			table[0].Work.Jobs = []mesh.JobWork{{Sites: members, Unassigned: 1e9, Outstanding: 2e9}}
			eachLink(table, func(from, to int, link *mesh.Link) {
				link.Capacity = noisy(rng, link.Capacity, 0.05)
				if max(from, to) < 3 {
					table[from].Work.To[to].Tree = uint64(noisy(rng, gigabit, 0.8))
				}
			})
			last := seen
			seen = map[string]bool{}
			for _, edge := range h.run(table, 0).Packings[0].Edges {
				for _, p := range edge.Paths {
					name := fmt.Sprint(edge.From, p.Via, edge.To)
					seen[name] = true
					if plan >= 10 && !last[name] && len(p.Via) > 0 {
						added++
					}
				}
			}
		}
		if len(seen) == 0 || added > len(seen) {
			t.Errorf("among %d sites, %d paths came in 50 plans, beside %d in use", sites, added, len(seen))
		}
	}
}

func TestAJobGetsNoDetourThatItCannotUse(t *testing.T) {
	for name, change := range map[string]func(mesh.Table){
		"it keeps to direct paths": func(table mesh.Table) { table[0].Work.Jobs = []mesh.JobWork{{Sites: 0b11, Direct: true}} },
		"its uplink is the limit":  func(table mesh.Table) { table[0].Uplink = mesh.Uplink{Out: 9 * gigabit, In: 9 * gigabit} },
	} {
		h, table := newHarness(t, 6, 0b11), continents()
		if len(h.run(table, 0).Packings[0].Edges) != 2 {
			t.Fatal("it had no detours to begin with")
		}
		change(table)
		if k := h.run(table, time.Second).Packings[0]; len(k.Edges) > 0 || k.Rate > 10.01*gigabit {
			t.Errorf("%s, and it gets %.1f Gbit/s by %v", name, k.Rate/gigabit, k.Edges)
		}
	}
}

// A long queue for an edge is soon sent if that has wide detours, however slow its own link.
func TestAnEdgesBacklogCountsOnItsPaths(t *testing.T) {
	table := newTable(3)
	connect(table, 0, 1, 1, 50)
	connect(table, 0, 2, 9, 50)
	connect(table, 2, 1, 9, 50)
	h := newHarness(t, 3, 0b11)
	h.run(table, 0)
	table[0].Work.To[1].Tree = 1000
	net := h.estimator.update(h.now, table)
	w := readWork(net, table, func(from, to mesh.Site) [][]mesh.Path { return h.edgePaths(h.jobs(table), from, to) })
	for link, want := range map[[2]int]float64{{0, 1}: 100, {0, 2}: 900, {2, 1}: 900, {1, 0}: 0} {
		if got := w.tree[net.link(link[0], link[1])]; math.Abs(got-want) > 1 {
			t.Errorf("link %v has %.0f bytes", link, got)
		}
	}
}
