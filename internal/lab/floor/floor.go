// Package floor computes the least time that a scenario's link capacities allow
// for one step. Delay, headers, CPU, faults and late sites are left out, and the
// result is the same at every scale.
//
// It is the yardstick for Braid's planner, and so shares no code with it.
package floor

import (
	"cmp"
	"fmt"
	"math"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// Family is a class of schedules.
type Family string

const (
	// Trees is any mix of reduce and broadcast trees: the floor proper.
	Trees Family = "trees"
	// Ring is one ring, in the sites' listed order, over any relay paths.
	Ring Family = "ring"
	// Direct is the best ring order on direct links. It ignores site uplinks.
	Direct Family = "direct"
	// Streams is the scenario's plain streams alone, over any relay paths.
	Streams Family = "streams"
)

const (
	// longestS is the time beyond which a step counts as impossible.
	longestS = 600
	// precision is the relative error allowed to each of the nested searches.
	precision = 5e-4
)

// Seconds returns the least time for a step that begins at startS on the traces'
// clock: 0 if it has no work of that family, +Inf if it needs over ten minutes.
func Seconds(sc *scenario.Scenario, family Family, startS float64) float64 {
	size := float64(sc.Job.Bytes)
	if family == Streams {
		size = streamBytes(sc)
	}
	if size == 0 || len(sc.Sites) < 2 {
		return 0
	}
	// What can be moved only grows with the span, so the answer stays bracketed.
	// The time at a span's own mean rate is a good next guess unless capacities
	// swing hard; every third guess halves the bracket in case they do.
	low, high, span := 0.0, math.Inf(1), 1.0
	for guess := 1; ; guess++ {
		need := size / rate(sc, family, meanGraph(sc, startS, span))
		if math.Abs(need-span) <= precision*span || high-low <= precision*span {
			return span
		}
		if need < span {
			high = span
		} else {
			low = span
		}
		if low == longestS {
			return math.Inf(1)
		}
		span = min(need, longestS)
		if span <= low || span >= high || (guess%3 == 0 && high <= longestS) {
			span = (low + high) / 2
		}
	}
}

// rate returns the most bytes of a step's work that can be done in a second.
func rate(sc *scenario.Scenario, family Family, g *graph) float64 {
	n := len(sc.Sites)
	ringLoad := 2 * float64(n-1) / float64(n)
	var demands []demand
	switch family {
	case Trees:
		return g.pack(g.cheapestTrees)
	case Direct:
		_, slowest := g.widestRing()
		return slowest / ringLoad
	case Ring:
		for i := range n {
			demands = append(demands, demand{i, (i + 1) % n, ringLoad})
		}
	case Streams:
		for _, s := range sc.Streams {
			from, _ := sc.SiteIndex(s.From)
			to, _ := sc.SiteIndex(s.To)
			if s.Bytes > 0 {
				demands = append(demands, demand{from, to, float64(s.Bytes) / streamBytes(sc)})
			}
		}
	default:
		panic(fmt.Sprintf("floor: unknown family %q", family))
	}
	return g.pack(func(price []float64) []float64 { return g.cheapestRoutes(price, demands) })
}

// BestRing returns the order of sites whose slowest direct link is the fastest,
// on average over spanS seconds from startS; nil if no ring has all its links.
func BestRing(sc *scenario.Scenario, startS, spanS float64) []int {
	order, _ := meanGraph(sc, startS, spanS).widestRing()
	return order
}

func streamBytes(sc *scenario.Scenario) (total float64) {
	for _, s := range sc.Streams {
		total += float64(s.Bytes)
	}
	return total
}

// graph is the links that carry anything, and the limits that they share.
type graph struct {
	sites  int
	links  []link
	limits []float64 // bytes a second: each link's own, and each uplink's each way
}

type link struct {
	from, to int
	capacity float64
	limits   []int // those that it counts against
}

// maxOwnLimits is the most links that each get a limit. The search grows as the cube of that, and takes a second at 16 sites.
const maxOwnLimits = 16 * 15

// meanGraph gives each link its mean goodput over a window: capacity less random
// loss, or half that beside tenants.
//
// In a larger network only each site's totals are limits, so its floor may be too low, but never too high.
func meanGraph(sc *scenario.Scenario, startS, spanS float64) *graph {
	const bytesPerMbit = 125e3
	g := &graph{sites: len(sc.Sites)}
	sends, receives := make([]float64, g.sites), make([]float64, g.sites)
	for _, l := range sc.Links {
		from, _ := sc.SiteIndex(l.From)
		to, _ := sc.SiteIndex(l.To)
		capacity := l.Mbps.Mean(startS, spanS, sc.PeriodS) * (1 - l.LossPct/100) * bytesPerMbit
		if sc.HasTenant(l) {
			capacity /= 2
		}
		if capacity > 0 {
			g.links = append(g.links, link{from: from, to: to, capacity: capacity})
			sends[from] += capacity
			receives[to] += capacity
		}
	}
	large := len(g.links) > maxOwnLimits
	for i, site := range sc.Sites {
		uplink := cmp.Or(site.WANMbps*bytesPerMbit, math.Inf(1))
		if large || uplink < sends[i] {
			g.limit(min(uplink, sends[i]), func(l link) bool { return l.from == i })
		}
		if large || uplink < receives[i] {
			g.limit(min(uplink, receives[i]), func(l link) bool { return l.to == i })
		}
	}
	for _, own := range g.links {
		if !large {
			g.limit(own.capacity, func(l link) bool { return l.from == own.from && l.to == own.to })
		}
	}
	return g
}

// limit adds one that some links share.
func (g *graph) limit(capacity float64, shares func(link) bool) {
	if capacity == 0 {
		return
	}
	for i, l := range g.links {
		if shares(l) {
			g.links[i].limits = append(l.limits, len(g.limits))
		}
	}
	g.limits = append(g.limits, capacity)
}
