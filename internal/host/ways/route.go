// Package ways knows how a host can reach each site, and which of those ways deliver.
//
// An Atlas keeps a Route to each site (route.go): its shortest path, the plan's paths, and the detours. Each Path has a window
// (path.go) and may have a pace (pace.go). A Way is a path and the relay that begins it. Scouts find the ways to each peer that
// lose what they are given, whatever the relays say (scout.go, strike.go).
//
// Both are state machines, and not safe for concurrent use. They know nothing of what is sent but its class and size.
package ways

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// maxPaths is how many paths to one site are remembered before idle ones go.
const maxPaths = 64

// Route is the paths to one site. Only an Atlas changes them.
type Route struct {
	To       mesh.Site
	Paths    []*Path // every one lately used
	Shortest *Path   // nil if the site cannot be reached
	Planned  []*Path // the plan's working paths
	Detours  []*Path // working paths through one other site

	edges      []edge  // of the jobs that have asked since it was brought up to date
	pass       float64 // the weighted round robin's clock
	mostRelays int     // that the site's row has listed
	stale      bool
}

// Edges gives the paths of the edges of one job's trees.
type Edges interface {
	// PathsOf returns nil for an edge that takes its own link.
	PathsOf(now time.Time, from, to mesh.Site) []mesh.Path
	// Ahead returns how much more work the plan keeps assigned because links swing.
	Ahead(now time.Time) time.Duration
}

// edge is one job's working paths to a site.
type edge struct {
	job   Edges
	paths []*Path
}

// Charge counts bytes against a planned path's turn.
func (r *Route) Charge(p *Path, size int) {
	// A path that had no room may catch up by a little, and no more.
	const slack = 0.05
	r.pass = max(r.pass, p.Pass)
	p.Pass = max(p.Pass, r.pass-slack) + float64(size)/p.Rate
}

// Atlas is one host's routes, as the table and the plan give them.
type Atlas struct {
	access    *access.Client
	self      mesh.Site
	multipath bool
	hosts     int // of this site
	routes    []*Route
	crowds    crowds
	busySince time.Time // when the table began to show work; zero at rest
}

// NewAtlas returns one with no sites. Without multipath, no detour stands in for a link that works.
func NewAtlas(client *access.Client, self mesh.Site, multipath bool) *Atlas {
	return &Atlas{access: client, self: self, multipath: multipath}
}

// SetHosts says how many hosts each site has, and may add sites.
func (a *Atlas) SetHosts(hosts []int) {
	a.hosts = hosts[a.self]
	for to := len(a.routes); to < len(hosts); to++ {
		a.routes = append(a.routes, &Route{To: mesh.Site(to), stale: true})
	}
}

// Outdate hears that the table, the plan or the relays have changed.
func (a *Atlas) Outdate() {
	a.crowds.update(a.access.Table)
	for _, r := range a.routes {
		r.stale, r.mostRelays = true, max(r.mostRelays, len(a.access.Table[r.To].Relays))
	}
}

// Last returns the route to a site as it was last brought up to date.
func (a *Atlas) Last(to mesh.Site) *Route { return a.routes[to] }

// Route returns the route to a site, with its paths up to date.
func (a *Atlas) Route(now time.Time, to mesh.Site) *Route {
	r, self := a.routes[to], a.self
	if !r.stale {
		return r
	}
	r.stale, r.Shortest, r.Planned, r.Detours = false, nil, r.Planned[:0], r.Detours[:0]
	clear(r.edges)
	r.edges = r.edges[:0]
	if len(r.Paths) > maxPaths {
		r.Paths = slices.DeleteFunc(r.Paths, func(p *Path) bool { return p.Flights.Len() == 0 && now.Sub(p.used) > time.Minute })
	}
	for _, p := range r.Paths {
		if p.Flights.Len() > 0 { // it matters even if it is no longer planned
			p.survey(a.access.Table, &a.crowds, a.hosts)
		}
	}
	if sites := a.access.PathTo(to); sites != nil {
		r.Shortest = a.pathOf(r, sites)
	}
	if to == self {
		return r
	}
	for via := range mesh.Site(len(a.routes)) {
		if via != self && via != to && a.access.LinkUp(self, via) && a.access.LinkUp(via, to) {
			r.Detours = append(r.Detours, a.pathOf(r, []mesh.Site{self, via, to}))
		}
	}
	if a.multipath {
		r.avoidCrawl()
	}
	if plan := a.access.Plan.Plan; plan != nil {
		r.Planned = a.resolve(r, r.Planned, mesh.PathsBetween(plan.Routes, self, to), forStreams)
	}
	return r
}

// Edge returns a job's working paths along a route that is up to date; none if its edge takes its own link.
func (a *Atlas) Edge(now time.Time, r *Route, job Edges) []*Path {
	i := slices.IndexFunc(r.edges, func(e edge) bool { return e.job == job })
	if i < 0 {
		i, r.edges = len(r.edges), append(r.edges, edge{job, a.resolve(r, nil, job.PathsOf(now, a.self, r.To), forTrees)})
	}
	return r.edges[i].paths
}

// resolve appends those of some planned paths that work, and gives each this host's part of its rate.
func (a *Atlas) resolve(r *Route, paths []*Path, planned []mesh.Path, use purpose) []*Path {
	for _, plan := range planned {
		if sites := plan.Sites(a.self, r.To); plan.Rate > 0 && a.Working(sites) {
			p := a.pathOf(r, sites)
			p.setRate(plan.Rate/float64(a.hosts), use)
			paths = append(paths, p)
		}
	}
	return paths
}

// avoidCrawl lets a far wider detour stand in for a shortest path that crawls. Control messages and acknowledgements
// follow no plan, and those for what a detour carries would be more than such a link can.
func (r *Route) avoidCrawl() {
	const wide = 4 * access.Crawl // the least that can be clear
	if r.Shortest == nil || !r.Shortest.Crawls() {
		return
	}
	for _, p := range r.Detours {
		if p.Capacity >= wide && (r.Shortest.Crawls() || p.RTT < r.Shortest.RTT) {
			r.Shortest = p
		}
	}
}

// Working reports whether every link of a chain of sites is up.
func (a *Atlas) Working(sites []mesh.Site) bool {
	for i := 1; i < len(sites); i++ {
		if !a.access.LinkUp(sites[i-1], sites[i]) {
			return false
		}
	}
	return true
}

// pathOf finds or adds a path, and brings it up to date with the table.
func (a *Atlas) pathOf(r *Route, sites []mesh.Site) *Path {
	i := slices.IndexFunc(r.Paths, func(p *Path) bool { return slices.Equal(p.Sites, sites) })
	if i < 0 {
		i, r.Paths = len(r.Paths), append(r.Paths, &Path{Sites: slices.Clone(sites)})
	}
	r.Paths[i].survey(a.access.Table, &a.crowds, a.hosts)
	return r.Paths[i]
}

// Other returns the n'th of all the working paths, counting round.
func (r *Route) Other(n int) *Path {
	n %= len(r.Detours) + 1
	if n < len(r.Detours) {
		return r.Detours[n]
	}
	return r.Shortest
}

// PathUse is how much has been sent along one path.
type PathUse struct {
	Sites []mesh.Site // both ends included
	Bytes uint64
}

// Use returns the use of every path that has carried chunks.
func (a *Atlas) Use() []PathUse {
	var use []PathUse
	for _, r := range a.routes {
		for _, p := range r.Paths {
			if p.bytes > 0 {
				use = append(use, PathUse{p.Sites, p.bytes})
			}
		}
	}
	return use
}

// LeastWorth is the bytes that a share must have had time for between two scouts, two hellos, or two polls of far relays.
// That holds each, with its answer, to about a twentieth.
const LeastWorth = 10e3

// ShareTime returns how long bytes take this site's share of the shortest path to another; 0 if there is none.
func (a *Atlas) ShareTime(now time.Time, to mesh.Site, bytes float64) time.Duration {
	if shortest := a.Route(now, to).Shortest; shortest != nil {
		return Seconds(bytes / shortest.Share)
	}
	return 0
}
