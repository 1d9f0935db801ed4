package planner

import (
	"math"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// greedyRoutes is the naive controller: each pair, on its own, takes the one
// path of at most two hops that had the most spare capacity when last heard of.
func greedyRoutes(net *network, rows mesh.Table, demands []demand) []mesh.Route {
	spare := make([]float64, len(net.capacity))
	for l, capacity := range net.capacity {
		spare[l] = capacity - rows[l/net.sites].Links[l%net.sites].Rate
	}
	var flows []flow
	for d, dem := range demands {
		routes := net.shortestFrom(dem.from, net.slowness())
		best, most := routes.routeTo(dem.to), math.Inf(-1)
		for mid := range net.sites {
			r := route{net.link(dem.from, mid), net.link(mid, dem.to)}
			if mid == dem.to {
				r = r[:1]
			}
			if net.works(r) && r.narrowest(spare) > most {
				best, most = r, r.narrowest(spare)
			}
		}
		if best != nil {
			flows = append(flows, flow{demand: d, route: best, rate: best.narrowest(net.capacity)})
		}
	}
	return publishRoutes(net, demands, flows)
}
