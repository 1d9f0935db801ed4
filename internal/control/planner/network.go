package planner

import (
	"iter"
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
	price    []float64                   // by link: of a gigabyte; nil if none has one
	slowdown float64                     // the share by which work may take longer so as to cost less

	// bottlenecks are what sets of links can carry together; 0 for no limit. Those are each site's links out, then each one's links in, and then hauls.
	bottlenecks []float64
	hauls       [][]int // their links, the first before the rest
	haulOf      []int   // by link: its place among the bottlenecks, or 0. It is nil if there are no hauls
}

// bottlenecksOf yields those that a link passes through.
func (n *network) bottlenecksOf(l int) iter.Seq[int] {
	return func(yield func(int) bool) {
		_ = yield(l/n.sites) && yield(n.sites+l%n.sites) && n.haulOf != nil && n.haulOf[l] > 0 && yield(n.haulOf[l])
	}
}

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

// routeVia is the opposite of via.
func (n *network) routeVia(from int, via []mesh.Site, to int) (r route) {
	for _, next := range via {
		r, from = append(r, n.link(from, int(next))), int(next)
	}
	return append(r, n.link(from, to))
}

// shortest holds the cheapest routes from one site to all the others.
type shortest struct {
	mesh.Cheapest
	sites int
}

// shortestFrom finds them over the links that are up. Costs are by link and not negative.
func (n *network) shortestFrom(from int, cost []float64) shortest {
	var room [mesh.MaxSites * mesh.MaxSites]float64
	usable := append(room[:0], cost...)
	for l, up := range n.up {
		if !up {
			usable[l] = math.Inf(1)
		}
	}
	return shortest{mesh.CheapestFrom(mesh.Site(from), mesh.Below(n.sites), n.sites, usable), n.sites}
}

// routeTo returns the cheapest route, or nil if there is none.
func (s *shortest) routeTo(to int) route {
	var r route
	for from, ok := s.Before(mesh.Site(to)); ok; from, ok = s.Before(from) {
		r, to = append(r, int(from)*s.sites+to), int(from)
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
