package mesh

import (
	"slices"
	"time"
)

// Plan is the controller's advice. It is replaced whole and never modified.
type Plan struct {
	Controller uint64 // the author's start time; of two live authors the later wins
	Version    uint64
	Routes     []Route   // of streams and rings; only for pairs with work now or lately
	Packings   []Packing `most:"255"` // one for each set of sites that a job spans

	// Sealed is the encoding that the plan arrived in; nil at its author.
	Sealed []byte `wire:"-"`
}

// Route splits what one site sends another over paths.
type Route struct {
	From, To Site
	Paths    []Path `most:"255"`
}

// Valid reports whether every path is free of loops. It implements wire.Limited.
func (r *Route) Valid() bool {
	return !slices.ContainsFunc(r.Paths, func(p Path) bool { return SetOf(p.Via...).With(r.From).With(r.To).Len() != len(p.Via)+2 })
}

// PathsBetween returns those that some routes list for a pair of sites, or nil.
func PathsBetween(routes []Route, from, to Site) []Path {
	for _, r := range routes {
		if r.From == from && r.To == to {
			return r.Paths
		}
	}
	return nil
}

// Path is one way to a route's destination.
type Path struct {
	Via  []Site  // the sites between; empty for the direct link
	Rate float64 // planned; a path's weight is its share of the route's sum
}

// Sites returns a path of a route with both its ends.
func (p Path) Sites(from, to Site) []Site { return slices.Concat([]Site{from}, p.Via, []Site{to}) }

// Packing says how to all-reduce among one set of sites.
type Packing struct {
	Sites   SiteSet
	Ring    []Site        // the best order for a ring
	Trees   []Tree        // the mix for slices not yet assigned
	Rate    float64       // gradient bytes a second that the links allow
	Latency time.Duration // weighted mean delay of a slice, leaf to leaf, with no queues
	Ahead   time.Duration // the work to keep assigned beyond what that needs, because links swing
	// Cost is that of all-reducing a gigabyte by the mix for empty links, and FastestCost by the mix that ignores prices.
	Cost, FastestCost Money
	// Edges has the paths of those edges of trees that pass through sites outside the packing. Any other takes its own link.
	Edges []Route `most:"255"`
}

// Valid reports whether the ring, if there is one, and every tree span the sites, and every edge joins two of them.
// It implements wire.Limited.
func (k *Packing) Valid() bool {
	ring := len(k.Ring) == 0 || (len(k.Ring) == k.Sites.Len() && SetOf(k.Ring...) == k.Sites)
	partial := func(t Tree) bool { return !Spans(t.Reduce, t.Root, k.Sites) || !Spans(t.Spread, t.Root, k.Sites) }
	stray := func(r Route) bool { return r.From == r.To || !k.Sites.Has(r.From) || !k.Sites.Has(r.To) }
	return k.Sites != 0 && ring && !slices.ContainsFunc(k.Edges, stray) && !slices.ContainsFunc(k.Trees, partial)
}

// Tree is the way of one slice: summed up to a root, then spread back down.
// Both arrays give each site's parent, by site; the root and the sites outside
// the packing are their own parents.
type Tree struct {
	Root   Site
	Reduce []Site // a site sends its partial sum to its parent
	Spread []Site // a site gets the result from its parent
	Weight float64
}

// Spans reports whether parents lead from every site of set to root, without
// leaving the set.
func Spans(parents []Site, root Site, set SiteSet) bool {
	if !set.Has(root) || uint64(set)>>len(parents) != 0 || parents[root] != root {
		return false
	}
	for s := range Site(min(len(parents), MaxSites)) {
		for at, hops := s, 0; set.Has(s) && at != root; hops++ {
			at = parents[at]
			if hops >= MaxSites || !set.Has(at) {
				return false
			}
		}
	}
	return true
}

// PlanLife is how long after its last plan a controller counts as alive.
const PlanLife = 2 * time.Second

// HeldPlan is the best plan that a node has seen. The zero value holds none.
type HeldPlan struct {
	*Plan
	Published time.Time
}

// Live reports whether the plan's author is still publishing.
func (h HeldPlan) Live(now time.Time) bool { return h.Plan != nil && now.Sub(h.Published) < PlanLife }

// Offer takes p if it is better than the plan held, and reports whether it did.
// An older controller is heeded only once the newer has fallen silent, so two
// at once do not alternate, and a wrong clock cannot lock the last one out.
// Likewise a lower version, in case a faulty relay raised the one held.
func (h *HeldPlan) Offer(now time.Time, p *Plan, age time.Duration) bool {
	switch {
	case h.Plan == nil:
	case p.Controller == h.Controller:
		if p.Version <= h.Version && (h.Live(now) || p.Version == h.Version || age >= PlanLife) {
			return false
		}
	case age >= PlanLife, h.Live(now) && p.Controller < h.Controller:
		return false
	}
	*h = HeldPlan{p, now.Add(-age)}
	return true
}

// Packing returns the plan's packing for a set of sites, or nil. p may be nil.
func (p *Plan) Packing(sites SiteSet) *Packing {
	if p != nil {
		for i := range p.Packings {
			if p.Packings[i].Sites == sites {
				return &p.Packings[i]
			}
		}
	}
	return nil
}
