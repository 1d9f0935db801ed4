package mesh

import "time"

// Plan is the controller's advice. It is replaced whole and never modified.
type Plan struct {
	Controller uint64 // the author's start time; of two live authors the later wins
	Version    uint64
	Routes     []Route   // only for pairs with work now or lately
	Packings   []Packing // one for each set of sites that a job spans
}

// Route splits one site pair's streams and routed collective edges over paths.
type Route struct {
	From, To Site
	Paths    []Path
}

// Path is one way to a route's destination.
type Path struct {
	Via  []Site  // the sites between; empty for the direct link
	Rate float64 // planned; a path's weight is its share of the route's sum
}

// Packing says how to all-reduce among one set of sites.
type Packing struct {
	Sites       SiteSet
	Ring        []Site        // the best order for a ring
	Trees       []Tree        // the mix for slices not yet assigned
	Rate        float64       // gradient bytes a second that the links allow
	Latency     time.Duration // weighted mean delay of a slice, leaf to leaf, with no queues
	Outstanding uint64        // JobWork.Outstanding as the controller last heard it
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
