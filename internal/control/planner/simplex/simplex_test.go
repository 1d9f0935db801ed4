package simplex

import (
	"math"
	"math/rand/v2"
	"testing"
)

// A feasible solution and feasible prices of equal worth prove each other
// optimal, so no second solver is needed.
func TestSolutionIsFeasibleAtAnyBudgetAndOptimalAtTheEnd(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		limits := make([]float64, 1+rng.IntN(20))
		for i := range limits {
			limits[i] = float64(rng.IntN(4)) // many ties and zeros
		}
		p := New(limits)
		var columns []column
		for range 3 {
			for range 1 + rng.IntN(20) {
				c := column{gain: float64(rng.IntN(5) - 1)}
				for range 1 + rng.IntN(4) {
					c.entries = append(c.entries, Entry{rng.IntN(len(limits)), float64(1 + rng.IntN(2))})
				}
				p.Add(c.gain, c.entries)
				columns = append(columns, c)
			}
			for done := false; !done; {
				budget := Budget(1 + rng.IntN(3000))
				done = p.Optimise(&budget)
				checkFeasible(t, p, limits, columns)
			}
			checkOptimal(t, p, limits, columns)
		}
	}
}

const slack = 1e-5

func checkFeasible(t *testing.T, p *Problem, limits []float64, columns []column) {
	used := make([]float64, len(limits))
	for j, c := range columns {
		for _, e := range c.entries {
			used[e.Row] += e.Coef * p.Value(j)
			if used[e.Row] > limits[e.Row]+slack {
				t.Fatalf("row %d holds %v of %v", e.Row, used[e.Row], limits[e.Row])
			}
		}
	}
}

func checkOptimal(t *testing.T, p *Problem, limits []float64, columns []column) {
	prices, gap := make([]float64, len(limits)), 0.0
	for i, limit := range limits {
		prices[i] = p.Price(i)
		gap += prices[i] * limit
	}
	for j, c := range columns {
		if c.gain > dot(prices, c.entries)+slack {
			t.Fatalf("column %d would still gain", j)
		}
		gap -= c.gain * p.Value(j)
	}
	if math.Abs(gap) > slack {
		t.Fatalf("duality gap %v", gap)
	}
}
