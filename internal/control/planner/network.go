package planner

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// network is what the planner believes about the links at one moment. Sites
// are ints here, and a link's index is from*sites + to. Times are in seconds.
type network struct {
	sites    int
	up       []bool                      // by link; the same in both directions
	lastUp   [mesh.MaxSites]mesh.SiteSet // as each site's row says, however old it is
	capacity []float64                   // by link, positive; for a link that is down, a guess
	delay    []float64                   // by link: one way, with no queue
	// uplinks are what each site's links can carry together; 0 for no limit. They are indexed by uplinksOf.
	uplinks []float64
}

// uplinksOf returns the uplinks by which a link leaves one site and enters the other.
func (n *network) uplinksOf(l int) [2]int { return [2]int{l / n.sites, n.sites + l%n.sites} }

func (n *network) link(from, to int) int { return from*n.sites + to }

// route is a chain of links.
type route []int

// along sums a quantity given by link over the route.
func (r route) along(perLink []float64) (sum float64) {
	for _, l := range r {
		sum += perLink[l]
	}
	return sum
}

// narrowest returns the least of a quantity given by link over the route.
func (r route) narrowest(perLink []float64) float64 {
	least := math.Inf(1)
	for _, l := range r {
		least = min(least, perLink[l])
	}
	return least
}

// works reports whether every link of the route is up.
func (n *network) works(r route) bool {
	return !slices.ContainsFunc(r, func(l int) bool { return !n.up[l] })
}

// via lists the sites between a route's ends.
func (n *network) via(r route) []mesh.Site {
	var sites []mesh.Site
	for _, l := range r[1:] {
		sites = append(sites, mesh.Site(l/n.sites))
	}
	return sites
}

// shortest holds the cheapest routes from one site to all the others.
type shortest struct {
	sites    int
	cost     [mesh.MaxSites]float64 // infinite if there is no route
	previous [mesh.MaxSites]int8
}

// shortestFrom runs Dijkstra's algorithm over the links that are up. Costs are
// by link and not negative.
func (n *network) shortestFrom(from int, cost []float64) shortest {
	s := shortest{sites: n.sites}
	for v := range n.sites {
		s.cost[v], s.previous[v] = math.Inf(1), -1
	}
	s.cost[from] = 0
	var done mesh.SiteSet
	for u := from; u >= 0; {
		done = done.With(mesh.Site(u))
		next, least := -1, math.Inf(1)
		for v := range n.sites {
			if done.Has(mesh.Site(v)) {
				continue
			}
			if l := n.link(u, v); n.up[l] && s.cost[u]+cost[l] < s.cost[v] {
				s.cost[v], s.previous[v] = s.cost[u]+cost[l], int8(u)
			}
			if s.cost[v] < least {
				next, least = v, s.cost[v]
			}
		}
		u = next
	}
	return s
}

func (s *shortest) reaches(to int) bool { return !math.IsInf(s.cost[to], 1) }

// routeTo returns the cheapest route, or nil if there is none.
func (s *shortest) routeTo(to int) route {
	var r route
	for ; s.previous[to] >= 0; to = int(s.previous[to]) {
		r = append(r, int(s.previous[to])*s.sites+to)
	}
	slices.Reverse(r)
	return r
}

// slowness is a cost by link under which cheap routes are short and wide.
func (n *network) slowness() []float64 {
	cost := make([]float64, len(n.capacity))
	for l, c := range n.capacity {
		cost[l] = 1 / c
	}
	return cost
}
