// Package simplex solves packing problems, maximise g·x subject to Ax ≤ b and
// x ≥ 0 with b ≥ 0, whose columns are discovered as the solution improves.
//
// It is a revised primal simplex, so its solution is feasible after every
// pivot and it can be stopped at any time. Work is limited by counting
// arithmetic rather than by a clock, which keeps results reproducible.
// Callers scale their problems so that limits and gains are near one.
package simplex

import "math"

const (
	gainTolerance  = 1e-7 // a smaller reduced gain is rounding
	pivotTolerance = 1e-7 // a smaller pivot would blow up the inverse
	// perturbation loosens each limit by a different tiny amount, so that ties
	// (equal capacities, limits of zero) cannot make the pivots cycle.
	perturbation = 1e-8
)

// Budget is the work that may still be done, in multiply-adds.
type Budget int

// Spend takes work from the budget.
func (b *Budget) Spend(work int) { *b -= Budget(work) }

// Spent reports whether the budget has run out.
func (b *Budget) Spent() bool { return *b <= 0 }

// Entry is one coefficient of a column. Entries for the same row add up.
type Entry struct {
	Row  int
	Coef float64
}

type column struct {
	entries []Entry
	gain    float64
	reduced float64 // gain less the price of what the column uses
	norm    float64 // Devex estimate of the squared length of its edge
	row     int     // where it is basic, or -1
}

// Problem is a linear program and its current solution. It is not safe for
// concurrent use.
type Problem struct {
	rows    int
	columns []column  // the slacks, then the caller's
	active  []int     // the columns that are considered for entering
	basic   []int     // by row
	values  []float64 // of the basic columns
	prices  []float64
	inverse []float64 // of the basis, column by column

	entering, leaving []float64 // scratch: the pivot's column and row
}

// New returns a problem with one row for each limit and no columns.
func New(limits []float64) *Problem {
	m := len(limits)
	p := &Problem{
		rows: m, basic: make([]int, m), values: make([]float64, m), prices: make([]float64, m),
		inverse: make([]float64, m*m), entering: make([]float64, m), leaving: make([]float64, m),
	}
	for i, limit := range limits {
		_, spread := math.Modf(float64(i) * math.Phi)
		p.values[i] = limit + perturbation*(1+spread)
		p.inverse[i*m+i] = 1
		p.basic[i] = i
		p.active = append(p.active, i)
		p.columns = append(p.columns, column{entries: []Entry{{i, 1}}, norm: 1, row: i})
	}
	return p
}

// Add adds a column, keeping entries, and returns its number: 0, 1, 2 and so on.
func (p *Problem) Add(gain float64, entries []Entry) int {
	p.active = append(p.active, len(p.columns))
	p.columns = append(p.columns, column{entries: entries, gain: gain, reduced: gain - dot(p.prices, entries), norm: 1, row: -1})
	return len(p.columns) - 1 - p.rows
}

// Value returns a column's value in the current solution.
func (p *Problem) Value(col int) float64 {
	if row := p.columns[p.rows+col].row; row >= 0 {
		return max(0, p.values[row])
	}
	return 0
}

// Price returns what one more unit of a row's limit would gain. A new column
// is worth adding if its gain exceeds the price of its entries.
func (p *Problem) Price(row int) float64 { return max(0, p.prices[row]) }

// Retire stops considering the unused columns that lose more than loss a unit,
// which keeps pivots cheap. A retired column can be added again.
func (p *Problem) Retire(loss float64) {
	kept := p.active[:0]
	for _, j := range p.active {
		if c := &p.columns[j]; j < p.rows || c.row >= 0 || c.reduced >= -loss {
			kept = append(kept, j)
		}
	}
	p.active = kept
}

// Optimise pivots until no column can improve the solution, and reports
// whether it got there within the budget.
func (p *Problem) Optimise(budget *Budget) bool {
	for _, j := range p.active {
		p.columns[j].norm = 1
	}
	for {
		enter := p.chooseColumn()
		if enter < 0 {
			return true
		}
		if budget.Spent() {
			return false
		}
		row := p.chooseRow(enter)
		if row < 0 {
			return false // unbounded
		}
		budget.Spend(p.pivot(enter, row))
	}
}

func (p *Problem) chooseColumn() int {
	best, steepest := -1, 0.0
	for _, j := range p.active {
		if c := &p.columns[j]; c.row < 0 && c.reduced > gainTolerance && c.reduced*c.reduced > steepest*c.norm {
			best, steepest = j, c.reduced*c.reduced/c.norm
		}
	}
	return best
}

// chooseRow expresses a column in the basis and finds the row that limits it.
func (p *Problem) chooseRow(enter int) int {
	clear(p.entering)
	for _, e := range p.columns[enter].entries {
		addScaled(p.entering, p.inverse[e.Row*p.rows:], e.Coef)
	}
	best, least := -1, math.Inf(1)
	for i, a := range p.entering {
		if a > pivotTolerance && p.values[i] < least*a {
			best, least = i, p.values[i]/a
		}
	}
	return best
}

// pivot swaps a column into the basis at row and returns the work it took.
func (p *Problem) pivot(enter, row int) (work int) {
	m, pivot := p.rows, p.entering[row]
	for k := range m {
		col := p.inverse[k*m : (k+1)*m]
		scaled := col[row] / pivot
		if math.Abs(scaled) < 1e-13 {
			p.leaving[k], col[row] = 0, 0
			continue
		}
		addScaled(col, p.entering, -scaled)
		p.leaving[k], col[row] = scaled, scaled
		work += m
	}
	step := p.values[row] / pivot
	for i, a := range p.entering {
		p.values[i] = max(0, p.values[i]-step*a)
	}
	p.values[row] = step

	in := &p.columns[enter]
	reduced, norm := in.reduced, in.norm
	addScaled(p.prices, p.leaving, reduced)
	out := &p.columns[p.basic[row]]
	out.row, out.reduced, out.norm = -1, 0, 1
	in.row, in.reduced, p.basic[row] = row, 0, enter
	for _, j := range p.active {
		if c := &p.columns[j]; c.row < 0 {
			a := dot(p.leaving, c.entries)
			c.reduced -= reduced * a
			c.norm = max(c.norm, a*a*norm)
			work += 2*len(c.entries) + 8
		}
	}
	return work + 24*m
}

func dot(dense []float64, entries []Entry) (sum float64) {
	for _, e := range entries {
		sum += dense[e.Row] * e.Coef
	}
	return sum
}

// addScaled adds factor times the start of src to dst.
func addScaled(dst, src []float64, factor float64) {
	src = src[:len(dst)]
	for len(dst) >= 4 && len(src) >= 4 {
		dst[0] += factor * src[0]
		dst[1] += factor * src[1]
		dst[2] += factor * src[2]
		dst[3] += factor * src[3]
		dst, src = dst[4:], src[4:]
	}
	for i := range dst {
		dst[i] += factor * src[i]
	}
}
