package planner

import (
	"math"

	"github.com/braid-net/braid/internal/control/planner/simplex"
)

// limits numbers the links and bottlenecks that a plan must respect. Each is a row of the linear programs.
type limits struct {
	unit     float64   // bytes a second that count as one
	capacity []float64 // by row, in units
	links    int       // how many rows are links'; the rest are bottlenecks'
	rowsOf   [][]int   // by link: its own row, then its bottlenecks'; nil if it is left out
}

// limitsOf gives a row to each link that is in use, and to each bottleneck that those could fill.
func (n *network) limitsOf(inUse []bool) limits {
	lim := limits{rowsOf: make([][]int, len(inUse))}
	offered := make([]float64, len(n.bottlenecks))
	for l, used := range inUse {
		if used {
			lim.rowsOf[l] = append(make([]int, 0, 4), len(lim.capacity))
			lim.capacity = append(lim.capacity, n.capacity[l])
			lim.unit += math.Log(n.capacity[l])
			for u := range n.bottlenecksOf(l) {
				offered[u] += n.capacity[l]
			}
		}
	}
	lim.links = len(lim.capacity)
	lim.unit = math.Exp(lim.unit / float64(max(1, lim.links)))
	rowOf := make([]int, len(n.bottlenecks))
	for u, capacity := range n.bottlenecks {
		if capacity > 0 && capacity < offered[u] {
			rowOf[u], lim.capacity = len(lim.capacity), append(lim.capacity, capacity)
		}
	}
	for l, used := range inUse {
		for u := range n.bottlenecksOf(l) {
			if used && rowOf[u] > 0 {
				lim.rowsOf[l] = append(lim.rowsOf[l], rowOf[u])
			}
		}
	}
	for row := range lim.capacity {
		lim.capacity[row] /= lim.unit
	}
	return lim
}

// appendEntries appends what one unit sent along a route uses.
func (lim *limits) appendEntries(entries []simplex.Entry, r route) []simplex.Entry {
	for _, l := range r {
		for _, row := range lim.rowsOf[l] {
			entries = append(entries, simplex.Entry{Row: row, Coef: 1})
		}
	}
	return entries
}

// addLoad adds an amount sent along a route to the load of each row it uses.
func (lim *limits) addLoad(load []float64, r route, amount float64) {
	for _, l := range r {
		for _, row := range lim.rowsOf[l] {
			load[row] += amount
		}
	}
}

// price returns what the solution would pay for one unit along a route.
func (lim *limits) price(lp *simplex.Problem, r route) (sum float64) {
	for _, l := range r {
		for _, row := range lim.rowsOf[l] {
			sum += lp.Price(row)
		}
	}
	return sum
}
