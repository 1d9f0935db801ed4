package planner

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// ringGain is how much better an order must be to replace the one in use.
	ringGain = 0.05
	// ringStep is the length of step, in seconds, against which a ring's delay
	// is weighed: a slice goes round twice, whatever the throughput.
	ringStep = 4.0
	// ringTrials is the most orders tried in one plan. Each costs a linear
	// program, and the search has all the idle time between steps.
	ringTrials = 8
)

// ringSearch looks for the best order of a ring, a few orders at a time.
type ringSearch struct {
	order    []mesh.Site // in use
	best     []mesh.Site // the best found; may be ahead of order by under ringGain
	next     int         // the next of best's neighbours to try
	failures int         // neighbours tried since best or the network changed
	capacity []float64   // by link, when failures was last reset; 0 if down
}

// update returns the order to use, which changes only if idle is set.
func (s *ringSearch) update(net *network, sites mesh.SiteSet, idle bool, budget simplex.Budget) []mesh.Site {
	if s.order == nil {
		s.order = guessRing(net, sites)
		s.best = s.order
	}
	if !idle || len(s.order) < 3 {
		return s.order
	}
	if s.networkMoved(net) {
		s.failures = 0
	}
	moves := ringMoves(len(s.order))
	if s.failures >= moves {
		return s.order
	}
	inUse, complete := ringScore(net, s.order, &budget)
	best := inUse
	try := func(order []mesh.Site) {
		if score, ok := ringScore(net, order, &budget); ok && score > best*1.001 {
			s.best, best = order, score
		}
	}
	previous := s.best
	s.best = s.order
	for _, order := range [][]mesh.Site{previous, guessRing(net, sites)} {
		if !slices.Equal(order, s.best) {
			try(order)
		}
	}
	for i := 0; i < ringTrials && !budget.Spent(); i++ {
		try(moveRing(s.best, s.next%moves))
		s.next++
		s.failures++
	}
	if !slices.Equal(previous, s.best) {
		s.failures = 0
	}
	if complete && best > inUse*(1+ringGain) {
		s.order = s.best
	}
	return s.order
}

// networkMoved reports whether a link has changed by more than noise since it
// last said so.
func (s *ringSearch) networkMoved(net *network) bool {
	capacity := slices.Clone(net.capacity)
	for l, up := range net.up {
		if !up {
			capacity[l] = 0
		}
	}
	if slices.EqualFunc(s.capacity, capacity, func(a, b float64) bool { return math.Abs(a-b) <= noiseBand*a }) {
		return false
	}
	s.capacity = capacity
	return true
}

func ringDemands(order []mesh.Site) []demand {
	var demands []demand
	for i, from := range order {
		if to := order[(i+1)%len(order)]; to != from {
			demands = append(demands, demand{from: int(from), to: int(to), bytes: 1})
		}
	}
	return demands
}

// ringScore returns an order's relayed throughput, discounted for its delay,
// and whether the budget was enough to find it.
func ringScore(net *network, order []mesh.Site, budget *simplex.Budget) (score float64, ok bool) {
	if budget.Spent() {
		return 0, false
	}
	demands := ringDemands(order)
	flows := newFlowProgram(net, demands).solve(nil, budget)
	rates, lap := totals(flows, len(demands)), 0.0
	for _, f := range flows {
		lap += f.route.along(net.delay) * f.rate / rates[f.demand]
	}
	return slices.Min(rates) / (1 + 2*lap/ringStep), !budget.Spent()
}

// guessRing finds a good order cheaply: one whose hops are wide and short.
func guessRing(net *network, sites mesh.SiteSet) []mesh.Site {
	cost := net.slowness()
	for l := range cost {
		cost[l] *= 1 + net.delay[l]/defaultDelay
	}
	order := sites.Sites()
	from := make([]shortest, net.sites)
	for _, s := range order {
		from[s] = net.shortestFrom(int(s), cost)
	}
	length := func(order []mesh.Site) (sum float64) {
		for i, s := range order {
			sum += from[s].cost[order[(i+1)%len(order)]]
		}
		return sum
	}
	if len(order) < 3 {
		return order
	}
	least, moves := length(order), ringMoves(len(order))
	for move, failures := 0, 0; failures < moves && move < 8*moves; move++ {
		failures++
		if next := moveRing(order, move%moves); length(next) < least*0.999 {
			order, least, failures = next, length(next), 0
		}
	}
	return order
}

// ringMoves is the number of neighbours of an order of n ≥ 3 sites.
func ringMoves(n int) int { return (n - 1) * (n - 2) / 2 * 3 }

// moveRing returns a neighbour of an order: one stretch reversed, or rotated
// either way by one. The first site stays first.
func moveRing(order []mesh.Site, move int) []mesh.Site {
	kind, first, last := move%3, 1+move/3, 2
	for ; first >= last; last++ {
		first -= last - 1
	}
	order = slices.Clone(order)
	stretch := order[first : last+1]
	slices.Reverse(stretch)
	switch kind {
	case 1:
		slices.Reverse(stretch[1:])
	case 2:
		slices.Reverse(stretch[:len(stretch)-1])
	}
	return order
}
