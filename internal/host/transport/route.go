package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// maxPaths is how many paths to one site are remembered before idle ones go.
const maxPaths = 64

const (
	// Queues share their paths' windows, and the first served takes what room there
	// is. One that has seen maxPassed chunks of others go is served first.
	maxPassed = 8
	// A message refused this often may be for ever, and goes behind all others.
	maxRefusals = 10
)

// route is all that is bound for one site, and the ways there.
type route struct {
	to     mesh.Site
	queues [backgroundRank + 1][Modes]queue
	paths  []*path // every one lately used
	pass   float64 // the weighted round robin's clock

	yield      yield
	control    [controlKinds]controlWindow
	mostRelays int // that the site's row has listed

	stale    bool
	shortest *path   // nil if the site cannot be reached
	planned  []*path // the plan's working paths
	detours  []*path // working paths through one other site
}

func (m *Message) dead() bool { return m.done || (!m.Lasting && m.epoch != m.peer.epoch) }

func (t *Transport) enqueue(now time.Time, m *Message) {
	switch {
	case m.dead():
		t.Cancel(m)
	case !m.peer.ready():
		m.peer.parked.add(m)
		t.attend(now, m.peer)
	case m.Class == wire.Control:
		t.addControl(m)
		t.dirty = true
	default:
		t.routes[m.To.Site].queues[rank(m.Class, m.Background)][m.Mode].add(m)
		t.dirty = true
	}
}

// serve sends one message of each of a route's queues, and reports whether it moved any.
func (t *Transport) serve(now time.Time, r *route) (moved bool) {
	moved = t.serveControl(now, r)
	for _, overdue := range [...]bool{true, false} {
		for class := range r.queues {
			for mode := range r.queues[class] {
				if q := &r.queues[class][mode]; q.Len() > 0 && (q.passed >= maxPassed) == overdue {
					moved = t.serveQueue(now, r, q) || moved
				}
			}
		}
	}
	return moved
}

func (t *Transport) serveQueue(now time.Time, r *route, q *queue) (moved bool) {
	m := q.messages[0]
	if m.dead() || !m.peer.ready() {
		t.enqueue(now, m)
		return true
	}
	if t.holdBack(now, m) {
		return true
	}
	choose := t.choose
	if m.Background {
		choose = t.chooseBackground
	} else if m.Class == wire.Control {
		choose = t.chooseForControl
	}
	w := choose(now, t.route(now, r.to), q)
	if w.relay == nil {
		return false
	}
	q.take(m)
	if m.Class != wire.Control {
		for class := range r.queues {
			for mode := range r.queues[class] {
				other := &r.queues[class][mode]
				other.passed += min(other.Len(), 1)
			}
		}
	}
	q.passed = 0
	t.transmit(now, m, w)
	return true
}

// route returns the route to a site, with its paths up to date.
func (t *Transport) route(now time.Time, to mesh.Site) *route {
	r, self := t.routes[to], t.cfg.Self.Site
	if !r.stale {
		return r
	}
	r.stale, r.shortest, r.planned, r.detours = false, nil, r.planned[:0], r.detours[:0]
	if len(r.paths) > maxPaths {
		r.paths = slices.DeleteFunc(r.paths, func(p *path) bool { return p.flights.Len() == 0 && now.Sub(p.used) > time.Minute })
	}
	for _, p := range r.paths {
		if p.flights.Len() > 0 { // it matters even if it is no longer planned
			p.survey(t.Access.Table, &t.crowds, t.cfg.Hosts[self])
		}
	}
	if sites := t.Access.PathTo(to); sites != nil {
		r.shortest = t.path(r, sites)
	}
	if to == self {
		return r
	}
	for via := range mesh.Site(len(t.routes)) {
		if via != self && via != to && t.Access.LinkUp(self, via) && t.Access.LinkUp(via, to) {
			r.detours = append(r.detours, t.path(r, []mesh.Site{self, via, to}))
		}
	}
	if t.cfg.Multipath {
		r.avoidCrawl()
	}
	for _, planned := range t.plannedPaths(to) {
		sites := append(append([]mesh.Site{self}, planned.Via...), to)
		if planned.Rate > 0 && t.working(sites) {
			p := t.path(r, sites)
			p.setRate(planned.Rate / float64(t.cfg.Hosts[self]))
			r.planned = append(r.planned, p)
		}
	}
	return r
}

// avoidCrawl lets a far wider detour stand in for a shortest path that crawls. Control messages and acknowledgements
// follow no plan, and those for what a detour carries would be more than such a link can.
func (r *route) avoidCrawl() {
	const wide = 4 * access.Crawl // the least that can be clear
	if r.shortest == nil || !r.shortest.crawls() {
		return
	}
	for _, p := range r.detours {
		if p.capacity >= wide && (r.shortest.crawls() || p.rtt < r.shortest.rtt) {
			r.shortest = p
		}
	}
}

func (t *Transport) plannedPaths(to mesh.Site) []mesh.Path {
	if plan := t.Access.Plan.Plan; plan != nil {
		for _, r := range plan.Routes {
			if r.From == t.cfg.Self.Site && r.To == to {
				return r.Paths
			}
		}
	}
	return nil
}

func (t *Transport) working(sites []mesh.Site) bool {
	for i := 1; i < len(sites); i++ {
		if !t.Access.LinkUp(sites[i-1], sites[i]) {
			return false
		}
	}
	return true
}

// path finds or adds a path, and brings it up to date with the table.
func (t *Transport) path(r *route, sites []mesh.Site) *path {
	i := slices.IndexFunc(r.paths, func(p *path) bool { return slices.Equal(p.sites, sites) })
	if i < 0 {
		i, r.paths = len(r.paths), append(r.paths, &path{sites: slices.Clone(sites)})
	}
	r.paths[i].survey(t.Access.Table, &t.crowds, t.cfg.Hosts[t.cfg.Self.Site])
	return r.paths[i]
}

// other returns the n'th of all the working paths, counting round.
func (r *route) other(n int) *path {
	n %= len(r.detours) + 1
	if n < len(r.detours) {
		return r.detours[n]
	}
	return r.shortest
}

// PathUse is how much has been sent along one path.
type PathUse struct {
	Sites []mesh.Site // both ends included
	Bytes uint64
}

// Paths returns the use of every path that has carried chunks.
func (t *Transport) Paths() []PathUse {
	var use []PathUse
	for _, r := range t.routes {
		for _, p := range r.paths {
			if p.bytes > 0 {
				use = append(use, PathUse{p.sites, p.bytes})
			}
		}
	}
	return use
}

// Idle reports whether a chunk for a site would leave at once by its own link, and take nothing from any other link.
func (t *Transport) Idle(to mesh.Site) bool {
	self, table := t.cfg.Self.Site, t.Access.Table
	if !table.Up(self, to) || table[self].Links[to].Wait > calmWait || table[self].Uplink.Out > 0 ||
		t.routes[to].queues[wire.Collective][Edge].Len() > 0 {
		return false
	}
	_, room := t.Access.Pick(to, wire.Collective, nil)
	return room
}

// Wait returns how long the collectives' chunks that are queued for a site's own link will take to leave.
func (t *Transport) Wait(to mesh.Site) time.Duration {
	bytes := 0
	for _, q := range t.routes[to].queues[wire.Collective] {
		bytes += q.bytes
	}
	return seconds(float64(bytes) / max(t.Access.Rate(to), 1))
}
