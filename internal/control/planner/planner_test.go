package planner

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func pathsOf(plan *mesh.Plan, from, to int) []mesh.Path {
	for _, r := range plan.Routes {
		if int(r.From) == from && int(r.To) == to {
			return r.Paths
		}
	}
	return nil
}

func gbpsOf(paths []mesh.Path) (sum float64) {
	for _, p := range paths {
		sum += p.Rate / gigabit
	}
	return sum
}

func checkRoutesMatchRing(t *testing.T, plan *mesh.Plan) {
	t.Helper()
	ring := plan.Packings[0].Ring
	for _, d := range ringDemands(ring) {
		if pathsOf(plan, d.from, d.to) == nil || len(plan.Routes) != len(ring) {
			t.Fatalf("ring %v has routes %v", ring, plan.Routes)
		}
	}
}

func TestEmptyTableStillHasAPacking(t *testing.T) {
	plan := newHarness(t, 5, mesh.SetOf(0, 2, 3)).run(nil, 0)
	if len(plan.Packings) != 1 || len(plan.Routes) != 0 {
		t.Errorf("got %+v", plan)
	}
}

func TestNoDetourThatCannotHelp(t *testing.T) {
	table := newTable(4)
	connect(table, 0, 1, 1, 50) // the only way out
	connect(table, 1, 2, 10, 50)
	connect(table, 1, 3, 10, 20)
	connect(table, 3, 2, 10, 40)
	table[0].Work.To[2].Stream = 1e9
	if paths := pathsOf(newHarness(t, 4, 0).run(table, 0), 0, 2); len(paths) != 1 || len(paths[0].Via) != 1 {
		t.Errorf("got %v", paths)
	}
}

func TestSmallPairGetsWhatIsLeft(t *testing.T) {
	table := newTable(5)
	connect(table, 0, 1, 1, 50)
	connect(table, 2, 3, 1, 50)
	connect(table, 2, 4, 5, 50)
	connect(table, 4, 3, 5, 50)
	table[0].Work.To[1].Stream, table[2].Work.To[3].Stream = 1e12, 1e9
	if paths := pathsOf(newHarness(t, 5, 0).run(table, 0), 2, 3); gbpsOf(paths) < 5.9 {
		t.Errorf("got %v", paths)
	}
}

func TestSmallBufferOnABusyLinkGetsDetours(t *testing.T) {
	table := herdTable()
	table[0].Work.To[herdDst].Stream, table[0].Links[herdDst].Full = 50e3, true
	if paths := pathsOf(newHarness(t, 6, 0).run(table, 0), 0, herdDst); gbpsOf(paths) < 10 {
		t.Errorf("got %v", paths)
	}
}

func TestCutsAreFollowedAtOnce(t *testing.T) {
	for name, cut := range map[string]func(mesh.Table){
		"link down":       func(table mesh.Table) { table[herdEast].Links[herdDst].Up = false },
		"way back down":   func(table mesh.Table) { table[herdDst].Links[herdEast].Up = false },
		"site silent":     func(table mesh.Table) { table[herdEast].Age = 4 * time.Second },
		"capacity is cut": func(table mesh.Table) { table[herdEast].Links[herdDst].Capacity = 1e5 },
	} {
		h, table := newHarness(t, 6, 0), herdTable()
		table[0].Work.To[herdDst].Stream = herdBytes
		h.run(table, time.Second)
		cut(table)
		for _, p := range pathsOf(h.run(table, 0), 0, herdDst) {
			if len(p.Via) > 0 && p.Via[len(p.Via)-1] == herdEast {
				t.Errorf("%s: still routed by %v", name, p.Via)
			}
		}
	}
}

func TestNoiseChangesNoRoute(t *testing.T) {
	rng, h := rand.New(rand.NewPCG(1, 1)), newHarness(t, 6, mesh.Below(6))
	first := h.run(continents(), 5*time.Second)
	for range 100 {
		table := continents()
		eachLink(table, func(_, _ int, link *mesh.Link) { link.Capacity = noisy(rng, link.Capacity, 0.1) })
		if !reflect.DeepEqual(h.run(table, 0).Routes, first.Routes) {
			t.Fatal("routes changed")
		}
	}
}

func TestIdleRoutesAreThoseOfTheLastBurst(t *testing.T) {
	h, table := newHarness(t, 6, mesh.Below(6)), herdTable()
	checkRoutesMatchRing(t, h.run(table, time.Second))
	for left := 4; left >= 0; left-- {
		table[0].Work.To[herdDst].Stream = uint64(left) * 2e9
		table[1].Work.To[herdDst].Stream = uint64(max(0, left-2)) * 2e9
		h.run(table, time.Second)
	}
	table[2].Work.To[0].Stream = 1000 // too little to be a burst
	plan := h.run(table, 30*time.Second)
	if ratio := gbpsOf(pathsOf(plan, 0, herdDst)) / gbpsOf(pathsOf(plan, 1, herdDst)); len(plan.Routes) != 2 || math.Abs(ratio-2) > 0.3 {
		t.Errorf("got %v", plan.Routes)
	}
}

// circle returns six sites of which each has fast links to two others, in the
// given order, and slow links to the rest.
func circle(order ...int) mesh.Table {
	table := newTable(len(order))
	for i, a := range order {
		for _, b := range order[:i] {
			connect(table, a, b, 0.2, 150)
		}
	}
	for i, a := range order {
		connect(table, a, order[(i+1)%len(order)], 10, 50)
	}
	return table
}

func TestRingChangesOnlyWhileIdle(t *testing.T) {
	h := newHarness(t, 6, mesh.Below(6))
	ring := h.run(circle(0, 1, 2, 3, 4, 5), 5*time.Second).Packings[0].Ring
	table := circle(0, 2, 4, 1, 5, 3)
	busy := cloneTable(table)
	for _, d := range ringDemands(ring) {
		busy[d.from].Work.To[d.to].Routed = 5e9
	}
	if during := h.run(busy, 5*time.Second).Packings[0].Ring; !slices.Equal(during, ring) {
		t.Errorf("ring changed from %v to %v under load", ring, during)
	}
	plan := h.run(table, 5*time.Second)
	checkRoutesMatchRing(t, plan)
	for _, d := range ringDemands(plan.Packings[0].Ring) {
		if table[d.from].Links[d.to].Capacity < gigabit {
			t.Fatalf("ring %v has a slow hop", plan.Packings[0].Ring)
		}
	}
}

func permutations(order []mesh.Site, fixed int, visit func()) {
	if fixed == len(order) {
		visit()
	}
	for i := fixed; i < len(order); i++ {
		order[fixed], order[i] = order[i], order[fixed]
		permutations(order, fixed+1, visit)
		order[fixed], order[i] = order[i], order[fixed]
	}
}

func TestRingIsNearTheBestOfAllOrders(t *testing.T) {
	rng, mean := rand.New(rand.NewPCG(1, 1)), 0.0
	const meshes = 12
	for range meshes {
		table := continents()
		eachLink(table, func(_, _ int, link *mesh.Link) { link.Capacity *= swing(rng) })
		net := newEstimator(6).update(epoch, table)
		score := func(order []mesh.Site) float64 {
			budget := planBudget(6)
			score, _ := ringScore(net, order, &budget)
			return score
		}
		order, best := mesh.Below(6).Sites(), 0.0
		permutations(order, 1, func() { best = max(best, score(order)) })
		got := score(newHarness(t, 6, mesh.Below(6)).run(table, 2*time.Second).Packings[0].Ring) / best
		mean += got / meshes
		if got < 0.92 {
			t.Errorf("ring scores %.3f of the best", got)
		}
	}
	t.Logf("mean %.3f of the best", mean)
}

func TestASlowLinkAddsToARelayedEdge(t *testing.T) {
	table := newTable(4) // a chain: 0 1 2 3, and 2 has no hosts
	for s := range 3 {
		connect(table, s, s+1, 1, 50)
	}
	h := newHarness(t, 4, mesh.SetOf(0, 1, 3))
	table[1].Work.To[3].Tree = 1e9
	plan := h.run(table, 0)
	if rate := plan.Packings[0].Rate / gigabit; math.Abs(rate-1) > 0.01 || mesh.PathsBetween(plan.Packings[0].Edges, 1, 3) == nil {
		t.Errorf("%.2f Gbit/s, edges %v", rate, plan.Packings[0].Edges)
	}
	connect(table, 0, 3, 0.1, 50)
	if rate := carriedRate(table, h.run(table, 0).Packings[0]) / gigabit; rate < 1.04 {
		t.Errorf("with one link more, %.2f Gbit/s", rate)
	}
}

func TestTreesAvoidASwampedLinkAndStayFast(t *testing.T) {
	h, table := newHarness(t, 6, mesh.Below(6)), continents()
	idle := h.run(table, 0).Packings[0]
	table[0].Work.To[1].Tree = 100e9
	table[0].Work.Jobs = []mesh.JobWork{{Sites: mesh.Below(6), Unassigned: 1e9, Outstanding: 2e9}}
	busy := h.run(table, 0).Packings[0]
	if busy.Rate != idle.Rate {
		t.Errorf("rate %v, was %v", busy.Rate, idle.Rate)
	}
	for edge, bytes := range treeLoad(busy.Trees, idle.Rate) {
		if share := bytes / table[edge[0]].Links[edge[1]].Capacity; share > 1.3 || (edge == [2]mesh.Site{0, 1} && share > 0.05) {
			t.Errorf("edge %v is loaded to %.2f", edge, share)
		}
	}
}

func TestEachReportedJobHasAPacking(t *testing.T) {
	h, table := newHarness(t, 6, mesh.Below(6)), continents()
	table[1].Work.Jobs = []mesh.JobWork{{Sites: mesh.SetOf(1)}, {Sites: mesh.SetOf(1, 4, 5)}, {Sites: mesh.SetOf(1, 9)}}
	if plan := h.run(table, 0); len(plan.Packings) != 3 {
		t.Errorf("got %d packings", len(plan.Packings))
	}
}

// ringStep is the length of step, in seconds, against which a ring's delay is weighed: a slice goes round twice.
const ringStep = 4.0

// ringScore returns an order's relayed throughput, discounted for its delay,
// and whether the budget was enough to find it.
func ringScore(net *network, order []mesh.Site, budget *simplex.Budget) (score float64, ok bool) {
	if budget.Spent() {
		return 0, false
	}
	demands := ringDemands(order)
	flows := newFlowProgram(net, demands, thrift{}).solve(nil, budget)
	rates, lap := totals(flows, len(demands)), 0.0
	for _, f := range flows {
		lap += f.route.along(net.delay) * f.rate / rates[f.demand]
	}
	return slices.Min(rates) / (1 + 2*lap/ringStep), !budget.Spent()
}
