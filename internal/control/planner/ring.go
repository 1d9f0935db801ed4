package planner

import (
	"github.com/braid-net/braid/internal/proto/mesh"
)

func ringDemands(order []mesh.Site) []demand {
	var demands []demand
	for i, from := range order {
		if to := order[(i+1)%len(order)]; to != from {
			demands = append(demands, demand{from: int(from), to: int(to), bytes: 1})
		}
	}
	return demands
}

// ringGain is how much shorter an order must be to replace the one in use.
const ringGain = 0.05

// orderRing returns an order whose hops are wide and short: the present one, if there is one and it is nearly as good.
func orderRing(net *network, sites mesh.SiteSet, present []mesh.Site) []mesh.Site {
	cost := net.slowness()
	for l := range cost {
		cost[l] *= 1 + net.delay[l]/defaultDelay
	}
	from := make([]shortest, net.sites)
	for _, s := range sites.Sites() {
		from[s] = net.shortestFrom(int(s), cost)
	}
	hop := func(a, b mesh.Site) float64 { return from[a].Cost[b] }
	best := mesh.ShortRing(sites.Sites(), hop)
	if present != nil && mesh.RingLength(present, hop) <= (1+ringGain)*mesh.RingLength(best, hop) {
		return present
	}
	return best
}
