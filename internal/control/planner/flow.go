package planner

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// A byte's worth is 1. It loses hopCost for each hop and delayCost for each
	// second beyond its pair's cheapest path, so a detour appears only where it
	// shortens the makespan by more than that.
	hopCost   = 0.015
	delayCost = 0.15
	// equalCost is how much dearer a path may be and still count as just as good.
	equalCost = 0.003
	// flowGap is the gain a byte below which a new path is not worth a pivot.
	flowGap = 1e-3
)

// flow is a rate, in bytes a second, on one route of one demand.
type flow struct {
	demand int
	route  route
	rate   float64
}

// flowProgram finds the flows that finish a set of demands soonest:
//
//	maximise    pace − Σ cost·flow
//	subject to  each limit:   Σ flow ≤ capacity
//	            each demand:  share·pace ≤ Σ its flows
//
// Paths are added as the prices of the links make them attractive.
type flowProgram struct {
	net      *network
	demands  []demand
	limits   limits
	lp       *simplex.Problem
	flows    []flow    // by column
	cost     []float64 // by link
	cheapest []flow    // by demand; a demand with no route has none and is ignored
}

// newFlowProgram takes a thrift that has a rate, or none.
func newFlowProgram(net *network, demands []demand, t thrift) *flowProgram {
	p := &flowProgram{net: net, demands: demands, limits: net.limitsOf(net.up), cost: make([]float64, len(net.up))}
	for l := range p.cost {
		p.cost[l] = hopCost + delayCost*net.delay[l] + t.weight*net.priceAlong(route{l})
	}
	rows, worth := append(slices.Clone(p.limits.capacity), make([]float64, len(demands))...), 1.0
	var pace []simplex.Entry
	if t.rate > 0 {
		pace, worth = append(pace, simplex.Entry{Row: len(rows), Coef: 1}), t.paceWorth
		rows = append(rows, t.rate/p.limits.unit)
	}
	p.lp = simplex.New(rows)
	total := 0.0
	p.eachShortest(p.cost, func(d int, routes *shortest) {
		p.cheapest = append(p.cheapest, flow{demand: d, route: routes.routeTo(demands[d].to)})
		if routes.Reaches(mesh.Site(demands[d].to)) {
			total += demands[d].bytes
		}
	})
	for d, f := range p.cheapest {
		if f.route != nil {
			pace = append(pace, simplex.Entry{Row: p.demandRow(d), Coef: demands[d].bytes / total})
		}
	}
	p.lp.Add(worth, pace)
	p.flows = append(p.flows, flow{}) // the pace's column
	for d, f := range p.cheapest {
		if f.route != nil {
			p.add(d, f.route)
		}
	}
	return p
}

func (p *flowProgram) demandRow(d int) int { return len(p.limits.capacity) + d }

// eachShortest visits each demand with the cheapest routes from its source.
func (p *flowProgram) eachShortest(cost []float64, visit func(d int, routes *shortest)) {
	var routes shortest
	for d, dem := range p.demands {
		if d == 0 || dem.from != p.demands[d-1].from {
			routes = p.net.shortestFrom(dem.from, cost)
		}
		visit(d, &routes)
	}
}

func (p *flowProgram) extraCost(d int, r route) float64 {
	return r.along(p.cost) - p.cheapest[d].route.along(p.cost)
}

func (p *flowProgram) add(d int, r route) {
	p.lp.Add(-p.extraCost(d, r), p.limits.appendEntries([]simplex.Entry{{Row: p.demandRow(d), Coef: -1}}, r))
	p.flows = append(p.flows, flow{demand: d, route: r})
}

// gain returns what a byte on a route would add to the present solution.
func (p *flowProgram) gain(d int, r route) float64 {
	return p.lp.Price(p.demandRow(d)) - p.limits.price(p.lp, r) - p.extraCost(d, r)
}

// solve returns the best flows that the budget finds, starting from any of the
// warm routes that still serve a demand. Every demand with a route gets a flow.
func (p *flowProgram) solve(warm []route, budget *simplex.Budget) []flow {
	n := p.net.sites
	demandOf := make([]int, n*n)
	for d, dem := range p.demands {
		demandOf[p.net.link(dem.from, dem.to)] = d + 1
	}
	for _, r := range warm {
		if d := demandOf[p.net.link(r[0]/n, r[len(r)-1]%n)] - 1; d >= 0 && p.net.works(r) {
			p.add(d, r)
		}
	}
	priced := make([]float64, len(p.cost))
	for improving := true; improving && p.lp.Optimise(budget) && !budget.Spent(); {
		for l := range priced {
			priced[l] = p.cost[l] + p.limits.price(p.lp, route{l})
		}
		improving = false
		p.eachShortest(priced, func(d int, routes *shortest) {
			if r := routes.routeTo(p.demands[d].to); r != nil && p.gain(d, r) > flowGap {
				p.add(d, r)
				improving = true
			}
		})
		budget.Spend(8*n*n*min(n, len(p.demands)) + 400*len(p.demands))
	}
	return p.solution()
}

func (p *flowProgram) solution() []flow {
	var flows []flow
	served := make([]bool, len(p.demands))
	for col := 1; col < len(p.flows); col++ {
		if f := p.flows[col]; p.lp.Value(col) > 1e-6 {
			f.rate = p.lp.Value(col) * p.limits.unit
			flows, served[f.demand] = append(flows, f), true
		}
	}
	for d, f := range p.cheapest {
		if !served[d] && f.route != nil { // the budget ran out first
			f.rate = f.route.narrowest(p.net.capacity) * leastDemand
			flows = append(flows, f)
		}
	}
	return flows
}

// alternatives returns the routes of one or two hops that the solution does
// not use although they are as good as those that it does.
func (p *flowProgram) alternatives(used []flow) []flow {
	var flows []flow
	for d, dem := range p.demands {
		for mid := range p.net.sites {
			r := route{p.net.link(dem.from, mid), p.net.link(mid, dem.to)}
			if mid == dem.to {
				r = r[:1]
			}
			// A route over links with room to spare costs nothing, but is not needed.
			if p.net.works(r) && p.gain(d, r) > -equalCost && p.limits.price(p.lp, r) > flowGap && findFlow(used, d, r) < 0 {
				flows = append(flows, flow{demand: d, route: r})
			}
		}
	}
	return flows
}

func findFlow(flows []flow, d int, r route) int {
	return slices.IndexFunc(flows, func(f flow) bool { return f.demand == d && slices.Equal(f.route, r) })
}

// totals returns each demand's rate.
func totals(flows []flow, demands int) []float64 {
	rates := make([]float64, demands)
	for _, f := range flows {
		rates[f.demand] += f.rate
	}
	return rates
}

// finishTimes returns when the last of the served demands finishes, and the
// sum of the times at which the elastic ones do.
func finishTimes(flows []flow, demands []demand) (last, sum float64) {
	for d, rate := range totals(flows, len(demands)) {
		if rate > 0 {
			last = max(last, demands[d].bytes/rate)
			if demands[d].elastic {
				sum += demands[d].bytes / rate
			}
		}
	}
	return last, sum
}

// load returns what the flows put on each row, in the limits' units.
func (lim *limits) load(flows []flow) []float64 {
	load := make([]float64, len(lim.capacity))
	for _, f := range flows {
		lim.addLoad(load, f.route, f.rate/lim.unit)
	}
	return load
}

// fill returns the flows as endpoints would run them: each grows or shrinks
// until it meets a full link, which is shared in proportion to planned rates.
func (lim *limits) fill(flows []flow) []flow {
	flows = slices.Clone(flows)
	for range 8 {
		load := lim.load(flows)
		for i, f := range flows {
			scale := math.Inf(1)
			for _, l := range f.route {
				for _, row := range lim.rowsOf[l] {
					scale = min(scale, lim.capacity[row]/load[row])
				}
			}
			flows[i].rate *= scale
		}
	}
	return flows
}
