package mesh

import (
	"math"
	"slices"
)

// Cheapest holds the cheapest paths from one site to all the others.
type Cheapest struct {
	Cost     [MaxSites]float64 // infinite if there is no path
	previous [MaxSites]int8
}

// CheapestFrom runs Dijkstra's algorithm, for paths that pass only through some sites.
// A link's cost is at from*sites + to. It is not negative, and is infinite for one that cannot be used.
func CheapestFrom(from Site, through SiteSet, sites int, cost []float64) (c Cheapest) {
	for v := range sites {
		c.Cost[v], c.previous[v] = math.Inf(1), -1
	}
	c.Cost[from] = 0
	var done SiteSet
	for u := int(from); u >= 0; {
		done = done.With(Site(u))
		next, least := -1, math.Inf(1)
		for v, link := range cost[u*sites : (u+1)*sites] {
			if done.Has(Site(v)) {
				continue
			}
			if c.Cost[u]+link < c.Cost[v] {
				c.Cost[v], c.previous[v] = c.Cost[u]+link, int8(u)
			}
			if c.Cost[v] < least && through.Has(Site(v)) {
				next, least = v, c.Cost[v]
			}
		}
		u = next
	}
	return c
}

// Reaches reports whether there is a path to a site.
func (c *Cheapest) Reaches(to Site) bool { return !math.IsInf(c.Cost[to], 1) }

// Before returns the site from which the path to another arrives. It reports false for the first, and where there is no path.
func (c *Cheapest) Before(to Site) (Site, bool) { return Site(c.previous[to]), c.previous[to] >= 0 }

// Via returns the sites between the ends of the path to one that is reached.
func (c *Cheapest) Via(to Site) (via []Site) {
	for at := c.previous[to]; at >= 0 && c.previous[at] >= 0; at = c.previous[at] {
		via = append(via, Site(at))
	}
	slices.Reverse(via)
	return via
}
