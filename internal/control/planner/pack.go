package planner

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/control/planner/simplex"
)

const (
	// heightCost is the share of its worth that a slice loses for each second
	// between leaf and root, counting hopDelay for each hop's queue and repairs.
	heightCost = 0.1
	hopDelay   = 0.03
	// packGap is the gain a byte below which a new tree is not worth a pivot.
	packGap = 3e-3
)

// weighted is a tree with its rate, in any unit.
type weighted struct {
	half
	weight float64
}

// packProgram finds the mix of trees that finishes a job's work soonest:
//
//	maximise    pace − Σ heightCost·height·tree
//	subject to  each limit: Σ trees on it + committed·pace ≤ capacity
//	            each root:  Σ its reduce trees ≤ Σ its spread trees
//	            pace ≤ Σ reduce trees
//
// where committed is the bytes already bound for a link for each byte of work.
// Under prices, a thrift adds one more row.
// Trees are added, each edge with its cheapest path, as the prices of the links make them attractive.
type packProgram struct {
	graph      *jobGraph
	lp         *simplex.Problem
	trees      []half // by column
	heightCost float64
	thrift     thrift
	paths      []via // by edge: the cheapest at the present prices
}

// newPackProgram starts from the warm trees that the graph still holds.
// committed is by row of the graph's limits, or nil.
func newPackProgram(g *jobGraph, committed []float64, t thrift, warm []half) *packProgram {
	rows := append(slices.Clone(g.limits.capacity), make([]float64, g.nodes()+1)...)
	if t != (thrift{}) {
		rows = append(rows, t.rate/g.limits.unit)
	}
	p := &packProgram{graph: g, thrift: t, paths: make([]via, len(g.routes)), lp: simplex.New(rows)}
	pace := []simplex.Entry{{Row: p.paceRow(), Coef: 1}}
	for row, bytes := range committed {
		pace = append(pace, simplex.Entry{Row: row, Coef: bytes})
	}
	switch {
	case t.rate > 0:
		p.lp.Add(t.paceWorth, append(pace, simplex.Entry{Row: p.thriftRow(), Coef: 1}))
	case t.weight > 0:
		p.lp.Add(1, append(pace, simplex.Entry{Row: p.thriftRow(), Coef: -t.budget * t.weight}))
	default:
		p.lp.Add(1, pace)
	}
	p.trees = append(p.trees, half{}) // the pace's column

	// However long the links, delay must never outweigh sending at all.
	first := g.shallowest(reducing, 0)
	p.heightCost = min(heightCost, 0.05/g.height(&first, hopDelay))
	for root := range g.nodes() {
		for ph := range phases {
			p.add(g.shallowest(ph, root))
		}
	}
	for _, h := range warm {
		if g.holds(&h) {
			p.add(h)
		}
	}
	return p
}

func (p *packProgram) rootRow(root int) int { return len(p.graph.limits.capacity) + root }
func (p *packProgram) paceRow() int         { return p.rootRow(p.graph.nodes()) }

func (p *packProgram) thriftRow() int { return p.paceRow() + 1 }

// perMoney returns what the solution loses by spending one more.
func (p *packProgram) perMoney() float64 {
	if p.thrift.rate > 0 || p.thrift.weight == 0 {
		return p.thrift.weight
	}
	return p.thrift.weight * p.lp.Price(p.thriftRow())
}

func (p *packProgram) add(h half) {
	g := p.graph
	entries := make([]simplex.Entry, 0, g.nodes()+1)
	cost := p.heightCost * g.height(&h, hopDelay)
	for v := range g.nodes() {
		r := g.routeOf(&h, v)
		entries = g.limits.appendEntries(entries, r)
		if h.via[v] != 0 {
			cost += g.toll(r)
		}
	}
	if money := p.thrift.weight * g.priceOf(&h); p.thrift.rate > 0 {
		cost += money
	} else if money > 0 {
		entries = append(entries, simplex.Entry{Row: p.thriftRow(), Coef: money})
	}
	if h.phase == reducing {
		entries = append(entries, simplex.Entry{Row: p.rootRow(h.root), Coef: 1}, simplex.Entry{Row: p.paceRow(), Coef: -1})
	} else {
		entries = append(entries, simplex.Entry{Row: p.rootRow(h.root), Coef: -1})
	}
	p.lp.Add(-cost, entries)
	p.trees = append(p.trees, h)
}

// worth returns what the solution would pay for a tree that cost nothing.
func (p *packProgram) worth(ph phase, root int) float64 {
	if ph == reducing {
		return p.lp.Price(p.paceRow()) - p.lp.Price(p.rootRow(root))
	}
	return p.lp.Price(p.rootRow(root))
}

// solve returns the best mix that the budget finds.
func (p *packProgram) solve(budget *simplex.Budget) []weighted {
	costs := newTreeCosts(p.graph.nodes())
	for improving := true; improving && p.lp.Optimise(budget) && !budget.Spent(); {
		p.lp.Retire(0.02)
		improving = false
		mix := p.mix()
		if g := p.graph; g.hasDetours() {
			depth := func(l int) float64 { return p.heightCost * (g.net.delay[l] + hopDelay) }
			budget.Spend(g.cheapestPaths(g.linkCosts(nil, p.lp.Price, depth, p.perMoney()), p.paths))
		}
		for ph := range phases {
			improving = p.addAttractive(ph, costs, mix, budget) || improving
		}
	}
	return p.mix()
}

// addAttractive adds trees of one phase that would improve the mix, and
// reports whether it found any. It searches from each root's cheapest tree by
// link prices alone, and from the trees in use.
func (p *packProgram) addAttractive(ph phase, costs *treeCosts, mix []weighted, budget *simplex.Budget) bool {
	p.setCosts(ph, costs)
	n, known := p.graph.nodes(), len(p.trees)
	try := func(h half) {
		cost := costs.improve(&h)
		for v := range n {
			h.via[v] = p.paths[p.graph.edge(ph, v, int(h.parent[v]))]
		}
		if cost < p.worth(ph, h.root)-packGap && !slices.Contains(p.trees[known:], h) {
			p.add(h)
		}
		budget.Spend(50 * n * n)
	}
	for root := range n {
		try(half{phase: ph, root: root, parent: costs.cheapest(root)})
		budget.Spend(30 * n * n)
	}
	for _, w := range mix {
		if w.phase == ph {
			try(w.half)
		}
	}
	return len(p.trees) > known
}

func (p *packProgram) setCosts(ph phase, costs *treeCosts) {
	g := p.graph
	for i := range costs.edge {
		e := g.edge(ph, i/g.nodes(), i%g.nodes())
		r := g.route(e, p.paths[e])
		if r == nil {
			costs.edge[i] = math.Inf(1)
			continue
		}
		costs.edge[i] = g.limits.price(p.lp, r) + p.perMoney()*g.net.priceAlong(r)
		if p.paths[e] != 0 {
			costs.edge[i] += g.toll(r)
		}
		costs.depth[i] = p.heightCost * g.depth(e, p.paths[e], hopDelay)
	}
}

func (p *packProgram) mix() []weighted {
	var mix []weighted
	for col := 1; col < len(p.trees); col++ {
		if weight := p.lp.Value(col); weight > 0 {
			mix = append(mix, weighted{p.trees[col], weight})
		}
	}
	return mix
}
