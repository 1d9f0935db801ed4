package planner

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// greedy is the naive controller, which shows that the test of herding can fail.
type greedy struct {
	estimator *estimator
	demand    *demandTracker
}

func newGreedy(sites int) greedy { return greedy{newEstimator(sites), newDemandTracker(sites)} }

func (g greedy) plan(now time.Time, table mesh.Table) *mesh.Plan {
	rows := freshRows(table, len(table))
	net := g.estimator.update(now, rows)
	demands := g.demand.update(now, readWork(net, rows, nil), [][]mesh.Site{nil})
	return &mesh.Plan{Routes: greedyRoutes(net, rows, demands)}
}

// greedyRoutes gives each pair, on its own, the one path of at most two hops
// that had the most spare capacity when last heard of.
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
