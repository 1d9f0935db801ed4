package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// An endpoint fills every path that is listed, so a pair does without its
	// smallest, up to prunedShare of its rate, and never has more than maxPaths.
	maxPaths    = 16
	prunedShare = 0.025

	// New routes replace the old only if they finish all the work routeGain
	// sooner, or the pairs elasticGain sooner on average, or a link of either
	// has moved by capacityDrift. Anything less is within the error of the
	// measurements, and following it would only move traffic to and fro.
	routeGain     = 0.06
	elasticGain   = 0.2
	capacityDrift = 0.25

	// leftoverRounds is how many times the pairs that are not the bottleneck
	// share out what is left; a link with under leastLeftover of it is full.
	leftoverRounds = 2
	leastLeftover  = 0.1

	// restingPeriod is how often a large cluster's routes are revised while nothing uses them, and no link comes or goes.
	restingPeriod = 2 * time.Second
)

// router keeps the routes in force and decides when to replace them.
type router struct {
	demands  []demand
	flows    []flow
	net      *network // when the flows were chosen
	routes   []mesh.Route
	warm     []route // of the latest solution, adopted or not
	solvedAt time.Time
	up       []bool // by link, as it was then
}

func samePair(a, b demand) bool { return a.from == b.from && a.to == b.to }

// plan returns the routes for some demands. Unless busy, those are only expected.
func (r *router) plan(now time.Time, net *network, demands []demand, busy bool, budget simplex.Budget) []mesh.Route {
	resting := !busy && net.sites > mostForSimplex && now.Sub(r.solvedAt) < restingPeriod
	if resting && slices.Equal(net.up, r.up) && slices.EqualFunc(r.demands, demands, samePair) {
		return r.routes
	}
	r.solvedAt, r.up = now, net.up
	flows := bestFlows(net, demands, r.warm, &budget)
	r.warm = r.warm[:0]
	for _, f := range flows {
		r.warm = append(r.warm, f.route)
	}
	if r.outdated(net, demands, flows) {
		r.demands, r.flows, r.net = demands, flows, net
		r.routes = publishRoutes(net, demands, flows)
	}
	return r.routes
}

// outdated reports whether the best flows are worth a change of routes.
func (r *router) outdated(net *network, demands []demand, best []flow) bool {
	sameService := func(a, b float64) bool { return (a > 0) == (b > 0) }
	if r.net == nil || !net.sameTariff(r.net) || !slices.EqualFunc(r.demands, demands, samePair) ||
		!slices.EqualFunc(totals(r.flows, len(demands)), totals(best, len(demands)), sameService) {
		return true
	}
	for _, f := range slices.Concat(r.flows, best) {
		for _, l := range f.route {
			if !net.up[l] || math.Abs(math.Log(net.capacity[l]/r.net.capacity[l])) > capacityDrift {
				return true
			}
		}
	}
	lim := net.limitsOf(net.up)
	heldLast, heldSum := finishTimes(lim.fill(r.flows), demands)
	bestLast, bestSum := finishTimes(best, demands)
	return heldLast > bestLast*(1+routeGain) || heldSum > bestSum*(1+elasticGain) || net.bill(r.flows, demands) > net.bill(best, demands)*(1+routeGain)
}

// bestFlows minimises the makespan of the demands, then lets the pairs that
// can go faster have what is left.
func bestFlows(net *network, demands []demand, warm []route, budget *simplex.Budget) []flow {
	if len(demands) == 0 {
		return nil
	}
	program := newFlowProgram(net, demands, thrift{})
	flows := program.solve(warm, budget)
	if net.price != nil {
		return prune(cheapestFlows(net, demands, flows, budget), len(demands))
	}
	flows = spread(net, &program.limits, demands, flows, program.alternatives(flows))
	for range leftoverRounds {
		extra := leftoverFlows(net, &program.limits, demands, flows, budget)
		if len(extra) == 0 {
			break
		}
		for _, f := range extra {
			if i := findFlow(flows, f.demand, f.route); i >= 0 {
				flows[i].rate += f.rate
			} else {
				flows = append(flows, f)
			}
		}
	}
	return program.limits.fill(prune(flows, len(demands)))
}

// leftoverFlows plans the elastic demands on the capacity that flows leave.
func leftoverFlows(net *network, lim *limits, demands []demand, flows []flow, budget *simplex.Budget) []flow {
	var elastic []demand
	var original []int
	for d, dem := range demands {
		if dem.elastic {
			elastic, original = append(elastic, dem), append(original, d)
		}
	}
	if len(elastic) == 0 || budget.Spent() {
		return nil
	}
	left := *net
	left.up, left.capacity, left.bottlenecks = slices.Clone(net.up), slices.Clone(net.capacity), slices.Clone(net.bottlenecks)
	load := lim.load(flows)
	full := func(row int) bool { return load[row] >= lim.capacity[row]*(1-leastLeftover) }
	for l, rows := range lim.rowsOf {
		if rows == nil {
			continue
		}
		used := load[rows[0]] * lim.unit
		left.capacity[l] -= used
		left.up[l] = !slices.ContainsFunc(rows, full)
		for u := range net.bottlenecksOf(l) {
			if net.bottlenecks[u] > 0 {
				left.bottlenecks[u] = max(left.bottlenecks[u]-used, minCapacity)
			}
		}
	}
	extra := newFlowProgram(&left, elastic, thrift{}).solve(nil, budget)
	for i, f := range extra {
		extra[i].demand = original[f.demand]
	}
	return extra
}

// prune drops the flows that are too small or too many to be worth listing,
// and sorts the rest by demand, largest first.
func prune(flows []flow, demands int) []flow {
	slices.SortStableFunc(flows, func(a, b flow) int {
		return cmp.Or(cmp.Compare(a.demand, b.demand), cmp.Compare(b.rate, a.rate))
	})
	total, listed, count := totals(flows, demands), make([]float64, demands), make([]int, demands)
	var kept []flow
	for _, f := range flows {
		if d := f.demand; count[d] < maxPaths && listed[d] < (1-prunedShare)*total[d] {
			kept = append(kept, f)
			listed[d] += f.rate
			count[d]++
		}
	}
	return kept
}

// publishRoutes converts flows that are sorted by demand.
func publishRoutes(net *network, demands []demand, flows []flow) []mesh.Route {
	var routes []mesh.Route
	for i, f := range flows {
		if i == 0 || f.demand != flows[i-1].demand {
			routes = append(routes, mesh.Route{From: mesh.Site(demands[f.demand].from), To: mesh.Site(demands[f.demand].to)})
		}
		last := &routes[len(routes)-1]
		last.Paths = append(last.Paths, mesh.Path{Via: net.via(f.route), Rate: f.rate})
	}
	return routes
}
