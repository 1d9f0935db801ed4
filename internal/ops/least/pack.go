package least

import (
	"cmp"
	"math"
	"slices"
)

// maxPivots only guards against cycling: twelve sites take a few thousand.
const maxPivots = 200_000

// pack returns the least time for some bytes of work, by any mix of schedules that fits the
// limits. Given a price for each limit, cheapest returns the load that the
// cheapest schedule puts on each for a byte of work.
//
// There are too many schedules to list, so this is the revised simplex method
// with column generation: the limits' dual values are the prices, and a schedule
// that costs under 1 improves the mix. The cheapest cost also bounds the optimum
// by duality, which is what ends the search.
func (g *graph) pack(bytes float64, cheapest func(price []float64) []float64) Time {
	var unit float64 // of rate, to keep the numbers near 1
	for _, l := range g.links {
		unit = max(unit, l.Rate)
	}
	b := newBasis(len(g.limits))
	price, column := make([]float64, len(g.limits)), make([]float64, len(g.limits))
	bound, proof := math.Inf(1), make([]float64, len(g.limits))
	for range maxPivots {
		clear(column)
		if lowest := slices.Min(b.dual); lowest < -1e-9 {
			column[slices.Index(b.dual, lowest)] = 1 // this limit should have slack
			b.enter(column, 0)
			continue
		}
		for i, l := range g.limits {
			price[i] = max(0, b.dual[i]) * unit / l.rate
		}
		var cost float64
		for i, load := range cheapest(price) {
			cost += load * price[i]
			column[i] = load * unit / g.limits[i].rate
		}
		if cost > 0 && b.total/cost < bound {
			bound = b.total / cost
			copy(proof, b.dual)
		}
		if b.total >= bound*(1-precision) {
			break
		}
		b.enter(column, 1)
	}
	return Time{Seconds: bytes / (b.total * unit), Binding: g.binding(proof)}
}

// binding turns the limits' dual values into shares.
func (g *graph) binding(dual []float64) []Limit {
	var total float64
	for _, value := range dual {
		total += max(value, 0)
	}
	var all []Limit
	for i, l := range g.limits {
		if dual[i] > precision*total {
			all = append(all, Limit{l.kind, l.name, dual[i] / total})
		}
	}
	return Merge(all)
}

// Merge adds up the shares of each limit, and puts the largest first.
func Merge(limits []Limit) (merged []Limit) {
	for _, l := range limits {
		if i := slices.IndexFunc(merged, func(m Limit) bool { return m.Name == l.Name }); i >= 0 {
			merged[i].Share += l.Share
		} else {
			merged = append(merged, l)
		}
	}
	slices.SortStableFunc(merged, func(a, b Limit) int { return cmp.Compare(math.Round(b.Share/precision), math.Round(a.Share/precision)) })
	return merged
}

// basis is the simplex method's state for limits that are all scaled to 1.
type basis struct {
	inverse [][]float64
	value   []float64 // of each basic variable
	dual    []float64
	total   float64
}

func newBasis(rows int) *basis {
	b := &basis{dual: make([]float64, rows)}
	for i := range rows {
		b.inverse = append(b.inverse, make([]float64, rows))
		b.inverse[i][i] = 1
		// Equal capacities would tie, and ties can make the method cycle.
		b.value = append(b.value, 1+1e-6*math.Mod(float64(i)*math.Phi, 1))
	}
	return b
}

// enter brings in a variable with the given column and gain, which must improve the total.
func (b *basis) enter(column []float64, gain float64) {
	direction := make([]float64, len(column))
	for j, c := range column {
		if c == 0 {
			continue
		}
		gain -= b.dual[j] * c
		for i, row := range b.inverse {
			direction[i] += row[j] * c
		}
	}
	leaving, step := 0, math.Inf(1)
	for i, d := range direction {
		if d > 1e-9 && b.value[i]/d < step {
			leaving, step = i, b.value[i]/d
		}
	}
	pivot := b.inverse[leaving]
	for j := range pivot {
		pivot[j] /= direction[leaving]
		b.dual[j] += gain * pivot[j]
	}
	for i, d := range direction {
		if i == leaving || d == 0 {
			continue
		}
		b.value[i] = max(0, b.value[i]-step*d)
		row := b.inverse[i]
		for j, p := range pivot {
			row[j] -= d * p
		}
	}
	b.value[leaving] = step
	b.total += gain * step
}
