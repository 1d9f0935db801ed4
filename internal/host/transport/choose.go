package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// detourMargin is what an unplanned detour must save. It costs two links
	// for one, and what is known of the second is a tenth of a second old.
	detourMargin = 100 * time.Millisecond
	// A tree's edge has no other planned path, and the whole step waits for its last chunk.
	edgeMargin = 40 * time.Millisecond
	// A message that has failed this often stops trusting the table, and tries every way in turn.
	distrustAfter  = 2
	desperateAfter = 2 * distrustAfter
)

// choose returns the way for a queue's first message; a nil relay means wait. The route must have a shortest path.
func (t *Transport) choose(now time.Time, r *ways.Route, q *queue) ways.Way {
	m := q.messages[0]
	p, relay := t.choosePath(now, r, q)
	if relay != nil || !m.peer.ways.AnyLost() {
		return ways.Way{Path: p, Relay: relay}
	}
	closed := func(p *ways.Path) bool {
		relay, _ := m.peer.ways.Open(p, m.Class, nil)
		return relay == nil
	}
	if planned := t.plannedPaths(now, r, m); !m.hurried() && len(planned) > 0 && !slices.ContainsFunc(planned, closed) {
		return ways.Way{}
	}
	if w, room := m.peer.ways.Surest(r, m.Class); (m.hurried() && m.fits(w.Path)) || (w.Path.AskWindow(now, m.Class) && room) {
		return w
	}
	return ways.Way{}
}

// hurried reports whether a message goes without waiting for credit or a window.
func (m *Message) hurried() bool { return m.failures >= distrustAfter || m.Class == wire.Control }

// plannedPaths returns those that a message keeps to, if any. The plan knows nothing of sites to avoid.
func (t *Transport) plannedPaths(now time.Time, r *ways.Route, m *Message) []*ways.Path {
	switch {
	case m.Avoid != 0:
	case m.Mode == Planned && len(r.Planned) > 0:
		return r.Planned
	case m.Edges != nil:
		paths := t.atlas.Edge(now, r, m.Edges)
		if len(paths) == 1 && paths[0] == m.avoidPath && slices.Contains(r.Detours, m.avoidPath) { // it would bounce there until the path got a pace
			return r.Detours
		}
		return paths
	}
	return nil
}

// choosePath chooses among the ways that are not lost, as the plan and the table advise.
func (t *Transport) choosePath(now time.Time, r *ways.Route, q *queue) (*ways.Path, *access.Relay) {
	m := q.messages[0]
	switch bypass := m.bypass(r, m.avoidPath); {
	case bypass != nil: // even in haste, which would choose the path that stranded it again
		return bypass, t.room(now, bypass, m)
	case m.hurried():
		return t.chooseInHaste(r, m)
	}
	if planned := t.plannedPaths(now, r, m); len(planned) > 0 {
		return t.choosePlanned(now, r, planned, q)
	}
	if m.Mode != Direct && r.Shortest.Jammed() {
		if p, relay := t.chooseDetour(now, r, q); relay != nil {
			return p, relay
		}
	}
	if relay := t.room(now, r.Shortest, m); relay != nil || m.Mode == Direct || (m.Mode == Edge && now.Before(t.surgeUntil)) {
		return r.Shortest, relay
	}
	return t.chooseDetour(now, r, q)
}

// bypass returns a clear path that a chunk may take in place of one that crawls, or nil.
func (m *Message) bypass(r *ways.Route, from *ways.Path) *ways.Path {
	if m.Mode == Direct {
		return nil
	}
	return m.peer.ways.Bypass(r, from, m.Class, m.Avoid)
}

// Surge says that all links are about to be full, which the table will not show until then. Every
// detour would look idle, and the chunks that took them would use two links for one.
func (t *Transport) Surge(until time.Time) { t.surgeUntil = until }

// chooseInHaste chooses for a message that is hurried.
func (t *Transport) chooseInHaste(r *ways.Route, m *Message) (*ways.Path, *access.Relay) {
	for n := range len(r.Detours) + 1 {
		p := r.Shortest
		if m.failures >= distrustAfter {
			p = r.Other(m.failures - distrustAfter + n)
		}
		if m.fits(p) {
			relay, _ := t.first(p, m)
			return p, relay
		}
	}
	return nil, nil
}

// fits reports whether even a hurried message may take a path.
func (m *Message) fits(p *ways.Path) bool { return m.Class == wire.Control || !p.Brimful() }

// first returns the relay that should take m along p, and whether it has room. A message
// avoids the relays that have failed it, but turns to a sick one only when it has failed many times.
func (t *Transport) first(p *ways.Path, m *Message) (*access.Relay, bool) {
	// Where the link crawls, chunks on other lanes would only share it, and each take that much longer.
	if p.Crawls() && m.Class != wire.Control && m.failures < desperateAfter {
		relay, room := t.Access.First(p.Sites, m.Class, nil)
		if relay != nil && m.peer.ways.OnlyLate(t.Access.TableAt, ways.Way{Path: p, Relay: relay}) {
			return relay, room
		}
	}
	relay, room := m.peer.ways.Open(p, m.Class, m.failedBy)
	if relay == nil && len(m.failedBy) > 1 {
		m.failedBy = m.failedBy[len(m.failedBy)-1:]
		return t.first(p, m)
	}
	if len(m.failedBy) > 0 && (relay == nil || (m.failures < desperateAfter && p.Shuns(relay))) {
		return m.peer.ways.Open(p, m.Class, nil)
	}
	return relay, room
}

// room returns the relay that can take m along p now, or nil.
func (t *Transport) room(now time.Time, p *ways.Path, m *Message) *access.Relay {
	if !p.AskWindow(now, m.Class) {
		return nil
	}
	if relay, ok := t.first(p, m); ok {
		return relay
	}
	return nil
}

// choosePlanned shares a queue among the planned paths by weight, as far as they
// have room. The last messages of a burst, and resends, go only where they
// arrive no later than by waiting for the quickest path.
func (t *Transport) choosePlanned(now time.Time, r *ways.Route, planned []*ways.Path, q *queue) (best *ways.Path, first *access.Relay) {
	m := q.messages[0]
	var rate float64
	for _, p := range planned {
		rate += p.Rate
	}
	quickest, avoid := planned[0], m.avoidPath
	if avoid != nil && avoid.Rate > rate/2 && !avoid.Jammed() { // the whole queue would wait while its resends took the narrow ones
		avoid = nil
	}
	for _, p := range planned {
		if quickest == avoid || (p != avoid && p.Delay < quickest.Delay) {
			quickest = p
		}
	}
	latest := quickest.Delay + ways.Seconds(t.waiting(r.To, q)/rate)
	usable := func(p *ways.Path) bool { return p == quickest || (p.Delay <= latest && !p.Jammed() && p != avoid) }
	for _, p := range planned {
		// A path that costs money takes only its part, and not what a cheaper one has no room for just now.
		cheaperIsBehind := func(other *ways.Path) bool {
			return other.Price < p.Price && other.Pass < p.Pass && usable(other) && !other.Jammed()
		}
		if !usable(p) || (best != nil && p.Pass >= best.Pass) || (p.Price > 0 && slices.ContainsFunc(planned, cheaperIsBehind)) {
			continue
		}
		if relay := t.room(now, p, m); relay != nil {
			best, first = p, relay
		}
	}
	if best != nil {
		r.Charge(best, m.size)
	}
	return best, first
}

// waiting returns the bytes that are in a queue, or will follow at once.
func (t *Transport) waiting(to mesh.Site, q *queue) float64 {
	if m := q.messages[0]; m.Class.Base() == wire.Bulk && t.Unqueued != nil {
		return float64(q.bytes + t.Unqueued(to, m.Background))
	}
	return float64(q.bytes)
}

// chooseDetour finds an unplanned path for a queue that its direct link will
// take much longer to clear, counting the work that the detour's links already have.
func (t *Transport) chooseDetour(now time.Time, r *ways.Route, q *queue) (best *ways.Path, first *access.Relay) {
	if len(r.Shortest.Sites) < 2 {
		return nil, nil
	}
	rate := min(t.Access.Rate(r.Shortest.Sites[1], q.messages[0].Class), r.Shortest.Capacity)
	if table, self := t.Access.Table, t.cfg.Self.Site; table[self].Uplink.Out+table[r.To].Uplink.In > 0 { // which a detour must pass too
		rate = max(rate, r.Shortest.Capacity/float64(t.cfg.Hosts[self]))
	}
	margin := detourMargin
	if q.messages[0].Mode == Edge {
		margin = edgeMargin
	}
	latest := r.Shortest.Delay - r.Shortest.Held + ways.Seconds(t.waiting(r.To, q)/max(rate, 1)) - margin
	choosy := q.messages[0].Mode == Edge && !r.Shortest.Jammed()
	doubt := 1.0 // where links swing, either of a detour's may slump before its backlog has gone
	if edges := q.messages[0].Edges; edges != nil {
		doubt += edges.Ahead(now).Seconds()
	}
	for _, p := range r.Detours {
		if p.Tied || (p.Price > r.Shortest.Price && !r.Shortest.Jammed()) {
			continue
		}
		if choosy && p.Capacity < r.Shortest.Capacity { // it would take more of a narrower link's time than it saved
			continue
		}
		if arrival := p.Delay + time.Duration(doubt*float64(p.Backlog)); arrival < latest && p != r.Shortest && !q.messages[0].Avoid.Has(p.Sites[1]) && (!choosy || t.atlas.HasSpare(now, p.Sites[1])) {
			if relay := t.room(now, p, q.messages[0]); relay != nil {
				best, first, latest = p, relay, arrival
			}
		}
	}
	return best, first
}
