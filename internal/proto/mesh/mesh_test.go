package mesh

import (
	"math/rand/v2"
	"testing"
	"time"
)

// slowCost tries every path, and returns the least cost from one site to another; -1 if there is none.
func slowCost(t Table, from, to Site, seen SiteSet) time.Duration {
	if from == to {
		return 0
	}
	best := time.Duration(-1)
	for next := range Site(len(t)) {
		if seen.Has(next) || !t.Up(from, next) {
			continue
		}
		if rest := slowCost(t, next, to, seen.With(next)); rest >= 0 {
			if cost := rest + time.Hour + t[from].Links[next].RTT; best < 0 || cost < best {
				best = cost
			}
		}
	}
	return best
}

func TestShortestAgreesWithTryingEveryPath(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		table := NewTable(6)
		for from := range table {
			table[from].Age = time.Duration(random.Int64N(int64(RowLife) * 9 / 8))
			for to := range table {
				table[from].Links[to] = Link{Up: random.IntN(3) == 0, RTT: time.Duration(random.Int64N(1e9))}
			}
		}
		path := table.Shortest(0, 5, table.Up)
		cost := time.Duration(min(len(path)-1, 0))
		for i := 1; i < len(path); i++ {
			cost += time.Hour + table[path[i-1]].Links[path[i]].RTT
			if !table.Up(path[i-1], path[i]) {
				t.Fatalf("%v crosses a link that is down", path)
			}
		}
		if want := slowCost(table, 0, 5, SetOf(0)); cost != want {
			t.Fatalf("%v costs %v, want %v", path, cost, want)
		}
	}
}

func TestWhichPlanIsHeld(t *testing.T) {
	start := time.Unix(1e9, 0)
	var held HeldPlan
	for _, step := range []struct {
		why     string
		at, age time.Duration
		plan    Plan
		taken   bool
	}{
		{"any plan beats none", 0, 0, Plan{Controller: 5, Version: 2}, true},
		{"a late copy", 0, 0, Plan{Controller: 5, Version: 1}, false},
		{"the next version", 0, 0, Plan{Controller: 5, Version: 3}, true},
		{"a restarted controller", 0, 0, Plan{Controller: 6, Version: 1}, true},
		{"the old one wakes up", 0, 0, Plan{Controller: 5, Version: 9}, false},
		{"a dead controller's last word", 0, PlanLife, Plan{Controller: 7, Version: 1}, false},
		{"the old one is all that is left", PlanLife, 0, Plan{Controller: 5, Version: 10}, true},
	} {
		if held.Offer(start.Add(step.at), &step.plan, step.age) != step.taken {
			t.Errorf("%s: taken is not %v", step.why, step.taken)
		}
	}
}
