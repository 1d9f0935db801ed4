package least

import (
	"math"
	"slices"
)

// Cost returns the least that some work costs on a steady network, if it may take a share longer than it must. The trip is left out of that time.
// It is 0 for work that cannot be done.
func Cost(n Network, w Work, slowdown float64) float64 {
	const gigabyte, mostRounds, tiny = 1e9, 60, 0.02
	g := newGraph(n)
	allowed := w.bound(g).Seconds * (1 + slowdown) * (1 + 2*precision)
	// Money is one more limit: so much may be spent in a second. The work's rate is concave in that, so Newton's method
	// climbs to the answer from below. It starts from a trickle on the cheapest link that has a price.
	var dearest, spending float64
	for _, l := range g.links {
		if l.Price > 0 && (spending == 0 || l.Price*l.Rate*tiny < spending) {
			spending = l.Price * l.Rate * tiny
		}
		dearest = max(dearest, l.Price)
	}
	if spending == 0 || allowed == 0 || math.IsInf(allowed, 1) {
		return 0
	}
	for i := range g.links { // which keeps the numbers near 1
		g.links[i].Price /= dearest
	}
	g.money = g.add(limit{"money", "money", spending / dearest})
	for round := 0; ; round++ {
		t, rate := w.bound(g), &g.limits[g.money[0]].rate
		if t.Seconds <= allowed && round == 0 {
			return freeOrLess(n, w, allowed, *rate*dearest*t.Seconds/gigabyte)
		} else if t.Seconds <= allowed*(1+precision) || round == mostRounds {
			return *rate * dearest * t.Seconds / gigabyte
		}
		if i := slices.IndexFunc(t.Binding, func(l Limit) bool { return l.Kind == "money" }); i >= 0 {
			*rate *= 1 + (t.Seconds/allowed-1)/t.Binding[i].Share
		} else {
			*rate *= 2
		}
	}
}

// freeOrLess returns 0 if the links that cost nothing are fast enough alone, and else a cost.
func freeOrLess(n Network, w Work, allowed, cost float64) float64 {
	n.Links = slices.Clone(n.Links)
	for i, l := range n.Links {
		if l.Price > 0 {
			n.Links[i].Rate = 0
		}
	}
	if w.bound(newGraph(n)).Seconds <= allowed {
		return 0
	}
	return cost
}
