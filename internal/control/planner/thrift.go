package planner

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Under prices the fastest mix is only a yardstick. The plan is the cheapest mix whose rate is within the operator's slowdown
// of that one's, and backlogs are then evened out for about the same money. See journal/prices.md.

const (
	// moneyWeight is what the fastest mix's money weighs beside its height, which weighs about 0.05.
	moneyWeight = 5
	// rateSlack of the rate is always given up, since the last of it may cost any amount, and is within the error of the measurements.
	rateSlack = 0.005
	// backlogSpend is how much more a mix may cost that evens out backlogs, and thriftySpend that from mesh.ThriftySlowdown on.
	backlogSpend, thriftySpend = 0.02, 0.002
	// A forest's weight of money is searched for in so many rounds.
	thriftRounds = 8
)

// addPrices takes the rows' tariffs.
func (n *network) addPrices(rows mesh.Table) {
	slowdown, priced := rows.Slowdown()
	if !priced {
		return
	}
	n.price, n.slowdown = make([]float64, len(n.up)), slowdown
	for l := range n.price {
		n.price[l] = rows.Price(mesh.Site(l/n.sites), mesh.Site(l%n.sites))
	}
}

func (n *network) priceAlong(r route) float64 {
	if n.price == nil {
		return 0
	}
	return r.along(n.price)
}

func (n *network) sameTariff(other *network) bool {
	return n.slowdown == other.slowdown && slices.Equal(n.price, other.price)
}

// slowed returns the least rate that will do, given the greatest.
func (n *network) slowed(rate float64) float64 { return rate * (1 - rateSlack) / (1 + n.slowdown) }

// priceOf returns what a gigabyte costs on one tree.
func (g *jobGraph) priceOf(h *half) (price float64) {
	for v := 0; v < g.nodes() && g.net.price != nil; v++ {
		price += g.net.priceAlong(g.routeOf(h, v))
	}
	return price
}

// costOf returns what a mix pays for a gigabyte of gradient.
func (g *jobGraph) costOf(mix []pairing) (cost float64) {
	for i := range mix {
		cost += mix[i].weight * (g.priceOf(&mix[i].halves[reducing]) + g.priceOf(&mix[i].halves[spreading]))
	}
	return cost
}

// thrift is what a packProgram does about money. The zero value ignores it.
// With a rate, the pace is held to that, and each tree loses its weighted price. Otherwise the trees may cost only budget for each gigabyte of pace.
type thrift struct {
	weight          float64
	rate, paceWorth float64
	budget          float64
}

// within returns the thrift of a mix that may cost about what another does.
func (g *jobGraph) within(mix []pairing) thrift {
	if g.net.price == nil {
		return thrift{}
	}
	cost := g.costOf(mix)
	if cost == 0 {
		return thrift{weight: 1 / slices.Max(g.net.price)}
	}
	spend := backlogSpend
	if g.net.slowdown >= mesh.ThriftySlowdown {
		spend = thriftySpend
	}
	return thrift{weight: 1 / cost, budget: cost * (1 + spend)}
}

// thrifty is the cheapest mix that is fast enough.
type thrifty struct {
	solution
	yardstick solution // the fastest, on the same graph
	perMoney  float64  // with which a forest was tended
}

// economise makes the packer's mix the thrifty one. It returns its graph, and what the fastest would cost.
func (p *packer) economise(net *network, outside mesh.SiteSet, correct bool, budget *simplex.Budget) (*jobGraph, float64) {
	t, g, searches := &p.thrifty, newJobGraph(net, p.sites, nil, outside), simplex.Budget(2)
	if correct {
		searches++
	}
	before := t.yardstick.graph
	*budget -= t.yardstick.update(g, t.mix, *budget/searches)
	if !t.converged || t.yardstick.graph != before || !net.sameTariff(t.graph.net) {
		left := *budget / (searches - 1)
		*budget -= left
		t.solve(g, &left)
		*budget += left
	}
	fastestCost := g.costOf(t.yardstick.mix)
	if outside != 0 {
		g = newJobGraph(net, p.sites, detoursOf(g, t.mix), 0)
	}
	p.fastest = solution{graph: g, mix: slices.Clone(t.mix)}
	if outside != 0 {
		p.keepDetours(g)
	}
	return g, fastestCost
}

func (t *thrifty) solve(g *jobGraph, budget *simplex.Budget) {
	fastest, last := t.yardstick.mix, t.mix
	rate, cost := g.net.slowed(g.rateOf(fastest)), g.costOf(fastest)
	t.graph, t.mix, t.converged = g, fastest, true
	if cost == 0 {
		t.perMoney = 1 / slices.Max(g.net.price)
		return
	}
	offer := func(mix []pairing) {
		if g.holdsAll(mix) && g.rateOf(mix) >= rate*(1-rateSlack) && g.costOf(mix) < g.costOf(t.mix) {
			t.mix = mix
		}
	}
	if g.large() {
		offer(last)
		t.tendForest(g, rate, budget, offer)
	} else {
		// The pace must be worth more than any saving, or more time would be given up than is allowed.
		weight := moneyWeight / cost
		worth := 4 * (1 + weight*slices.Max(g.net.price)*float64(2*g.nodes()))
		offer(pairUp(g, newPackProgram(g, nil, thrift{weight: weight, rate: rate, paceWorth: worth}, treesOf(fastest, last)).solve(budget)))
		if budget.Spent() {
			offer(last)
		}
	}
	t.converged = !budget.Spent()
}

// tendForest looks for the weight of money at which a forest just keeps a rate. It begins at the last that it found.
// A forest that is too slow is offered in part, beside enough of the best so far.
func (t *thrifty) tendForest(g *jobGraph, rate float64, budget *simplex.Budget, offer func([]pairing)) {
	const least, most = 1e-3, 1e3
	unit := 1 / g.costOf(t.yardstick.mix)
	if t.perMoney == 0 {
		t.perMoney = unit / 2
	}
	step, rising := 2.0, true
	for round := 0; round < thriftRounds && !budget.Spent(); round++ {
		mix := slices.Clone(t.mix)
		tend(g, mix, nil, 1, t.perMoney, budget)
		fast := g.rateOf(mix) >= rate
		if fast {
			offer(mix)
		} else {
			offer(blend(g, t.mix, mix, rate))
		}
		if round > 0 && fast != rising {
			step = math.Sqrt(step)
		}
		rising = fast
		if fast {
			t.perMoney = min(t.perMoney*step, most*unit)
		} else {
			t.perMoney = max(t.perMoney/step, least*unit)
		}
	}
}

// blend returns a forest with as many trees of slow in place of fast's as keep a rate. The two have the same roots.
func blend(g *jobGraph, fast, slow []pairing, rate float64) []pairing {
	best := fast
	for share, step := 0.5, 0.25; step > 0.02; step /= 2 {
		mix := slices.Clone(fast)
		for i := range mix {
			if _, turn := math.Modf(float64(i) * math.Phi); turn < share {
				mix[i] = slow[i]
			}
		}
		if g.rateOf(mix) >= rate {
			best, share = mix, share+step
		} else {
			share -= step
		}
	}
	return best
}

// bill returns what some demands pay, if each is split as the flows are.
func (n *network) bill(flows []flow, demands []demand) (sum float64) {
	rates := totals(flows, len(demands))
	for _, f := range flows {
		sum += demands[f.demand].bytes * f.rate / rates[f.demand] * n.priceAlong(f.route)
	}
	return sum
}

// cheapestFlows returns the cheapest that serve the demands as fast as some others do, within the slowdown.
func cheapestFlows(net *network, demands []demand, fastest []flow, budget *simplex.Budget) []flow {
	var total, cost, served float64
	for _, f := range fastest {
		total, cost = total+f.rate, cost+f.rate*net.priceAlong(f.route)
	}
	for d, rate := range totals(fastest, len(demands)) {
		if rate > 0 {
			served += demands[d].bytes
		}
	}
	if cost == 0 {
		return fastest
	}
	last, _ := finishTimes(fastest, demands)
	t := thrift{weight: moneyWeight * total / cost, rate: net.slowed(served / last)}
	t.paceWorth = 4 * (1 + t.weight*slices.Max(net.price)*float64(net.sites))
	var warm []route
	for _, f := range fastest {
		warm = append(warm, f.route)
	}
	flows := newFlowProgram(net, demands, t).solve(warm, budget)
	if slower, _ := finishTimes(flows, demands); served/slower < t.rate*(1-rateSlack) { // the budget ran out
		return fastest
	}
	return flows
}
