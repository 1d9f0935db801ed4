package planner

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	megabyte = 1e6
	gigabit  = 125e6
)

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func newTable(sites int) mesh.Table {
	table := make(mesh.Table, sites)
	for s := range table {
		table[s] = mesh.Row{Links: make([]mesh.Link, sites), Work: mesh.Work{To: make([]mesh.Backlog, sites)}}
	}
	return table
}

func cloneTable(table mesh.Table) mesh.Table {
	table = slices.Clone(table)
	for s := range table {
		table[s].Links, table[s].Work.To = slices.Clone(table[s].Links), slices.Clone(table[s].Work.To)
	}
	return table
}

func connect(table mesh.Table, a, b int, gbps float64, rttMillis int) {
	link := mesh.Link{Up: true, Capacity: gbps * gigabit, RTT: time.Duration(rttMillis) * time.Millisecond}
	table[a].Links[b], table[b].Links[a] = link, link
}

// continents returns six sites, two on each of three continents.
func continents() mesh.Table {
	table := newTable(6)
	for _, l := range []struct {
		a, b, rtt  int
		gbps, loss float64
	}{
		{0, 1, 64, 10, 0.1}, {0, 2, 124, 5, 0.5}, {0, 3, 142, 3, 1}, {0, 4, 96, 8, 0.3}, {0, 5, 122, 4, 0.8},
		{1, 2, 68, 10, 0.2}, {1, 3, 90, 8, 0.3}, {1, 4, 146, 4, 1}, {1, 5, 172, 2.5, 1.5}, {2, 3, 30, 10, 0.1},
		{2, 4, 178, 2.5, 1.5}, {2, 5, 180, 2, 2}, {3, 4, 176, 3, 1.2}, {3, 5, 180, 1.5, 2}, {4, 5, 32, 10, 0.1},
	} {
		connect(table, l.a, l.b, l.gbps, l.rtt)
		table[l.a].Links[l.b].Loss, table[l.b].Links[l.a].Loss = l.loss/100, l.loss/100
	}
	return table
}

// fullMesh returns sites with random links between all of them.
func fullMesh(rng *rand.Rand, sites int) mesh.Table {
	table := newTable(sites)
	for a := range sites {
		for b := range a {
			connect(table, a, b, 1+9*rng.Float64(), 30+rng.IntN(200))
		}
	}
	return table
}

// swing draws the share of a link that other tenants leave.
func swing(rng *rand.Rand) float64 {
	if rng.Float64() < 0.15 {
		return 0.2 + 0.2*rng.Float64()
	}
	return 0.6 + 0.4*rng.Float64()
}

// noisy returns a reading within the given share of a value.
func noisy(rng *rand.Rand, value, share float64) float64 {
	return value * (1 + share*(2*rng.Float64()-1))
}

func eachLink(table mesh.Table, visit func(from, to int, link *mesh.Link)) {
	for from := range table {
		for to := range table[from].Links {
			if link := &table[from].Links[to]; link.Up {
				visit(from, to, link)
			}
		}
	}
}

// harness steps a planner through time and checks every plan.
type harness struct {
	testing.TB
	*Planner
	now time.Time
}

func newHarness(t testing.TB, sites int, jobSites mesh.SiteSet) *harness {
	return &harness{t, New(Config{Sites: sites, JobSites: jobSites}), epoch}
}

// run plans every 100 ms for the given time, and at least once.
func (h *harness) run(table mesh.Table, span time.Duration) *mesh.Plan {
	h.Helper()
	for end := h.now.Add(span); ; {
		h.now = h.now.Add(100 * time.Millisecond)
		plan := h.Plan(h.now, table)
		checkPlan(h, h.config, table, plan)
		if !h.now.Before(end) {
			return plan
		}
	}
}

func hopsOf(r mesh.Route, p mesh.Path) [][2]mesh.Site {
	var hops [][2]mesh.Site
	at := r.From
	for _, next := range append(slices.Clone(p.Via), r.To) {
		hops, at = append(hops, [2]mesh.Site{at, next}), next
	}
	return hops
}

func edgesOf(tree mesh.Tree) [][2]mesh.Site {
	var edges [][2]mesh.Site
	for s := range mesh.Site(len(tree.Reduce)) {
		if tree.Reduce[s] != s {
			edges = append(edges, [2]mesh.Site{s, tree.Reduce[s]}, [2]mesh.Site{tree.Spread[s], s})
		}
	}
	return edges
}

func positive(x float64) bool { return x > 0 && !math.IsInf(x, 1) }

// checkPlan fails unless a plan is well formed and routes only over live links.
func checkPlan(t testing.TB, config Config, table mesh.Table, plan *mesh.Plan) {
	t.Helper()
	rows := freshRows(table, config.Sites)
	routes := slices.Clone(plan.Routes)
	for _, k := range plan.Packings {
		routes = append(routes, k.Edges...)
	}
	for _, r := range routes {
		if len(r.Paths) == 0 || len(r.Paths) > maxPaths {
			t.Fatalf("route has %d paths", len(r.Paths))
		}
		for i, p := range r.Paths {
			repeated := slices.ContainsFunc(r.Paths[:i], func(q mesh.Path) bool { return slices.Equal(p.Via, q.Via) })
			if repeated || !positive(p.Rate) || mesh.SetOf(p.Via...).With(r.From).With(r.To).Len() != len(p.Via)+2 {
				t.Fatalf("bad path in %+v", r)
			}
			for _, hop := range hopsOf(r, p) {
				if !rows[hop[0]].Links[hop[1]].Up {
					t.Fatalf("%+v uses the dead link %v", r, hop)
				}
			}
		}
	}
	if config.JobSites != 0 && !slices.ContainsFunc(plan.Packings, func(p mesh.Packing) bool { return p.Sites == config.JobSites }) {
		t.Fatal("no packing for the job sites")
	}
	for _, p := range plan.Packings {
		if len(p.Ring) != p.Sites.Len() || mesh.SetOf(p.Ring...) != p.Sites || !positive(p.Rate) || p.Latency < 0 || !p.Valid() {
			t.Fatalf("bad packing %+v", p)
		}
		total := 0.0
		for _, tree := range p.Trees {
			if !positive(tree.Weight) || !spans(tree.Reduce, tree.Root, p.Sites, config.Sites) || !spans(tree.Spread, tree.Root, p.Sites, config.Sites) {
				t.Fatalf("bad tree %+v over %v", tree, p.Sites.Sites())
			}
			total += tree.Weight
		}
		if math.Abs(total-1) > 1e-9 {
			t.Fatalf("weights sum to %v", total)
		}
	}
}

func spans(parent []mesh.Site, root mesh.Site, set mesh.SiteSet, sites int) bool {
	if len(parent) != sites || !set.Has(root) || parent[root] != root {
		return false
	}
	for s := range mesh.Site(sites) {
		at := s
		for range sites {
			at = parent[at]
		}
		if (set.Has(s) && (at != root || !set.Has(parent[s]))) || (!set.Has(s) && parent[s] != s) {
			return false
		}
	}
	return true
}
