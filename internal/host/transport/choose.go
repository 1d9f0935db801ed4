package transport

import (
	"slices"
	"time"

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

// choose returns the way for a queue's first message; a nil relay means wait.
func (t *Transport) choose(now time.Time, r *route, q *queue) way {
	m := q.messages[0]
	if r.shortest == nil {
		return way{}
	}
	p, relay := t.choosePath(now, r, q)
	if relay != nil || m.peer.ways.lost == 0 {
		return way{path: p, relay: relay}
	}
	closed := func(p *path) bool {
		relay, _ := t.open(m.peer, p, m.Class, nil)
		return relay == nil
	}
	if !m.hurried() && m.followsPlan(r) && !slices.ContainsFunc(r.planned, closed) {
		return way{}
	}
	if w, room := t.surest(m.peer, r, m.Class); (m.hurried() && m.fits(w.path)) || (w.path.askWindow(now, m.Class) && room) {
		return w
	}
	return way{}
}

// hurried reports whether a message goes without waiting for credit or a window.
func (m *Message) hurried() bool { return m.failures >= distrustAfter || m.Class == wire.Control }

// followsPlan reports whether a message keeps to a route's planned paths. The plan knows nothing of sites to avoid.
func (m *Message) followsPlan(r *route) bool {
	return m.Mode == Planned && len(r.planned) > 0 && m.Avoid == 0
}

// choosePath chooses among the ways that are not lost, as the plan and the table advise.
func (t *Transport) choosePath(now time.Time, r *route, q *queue) (*path, *access.Relay) {
	m := q.messages[0]
	switch bypass := t.bypass(r, m, m.avoidPath); {
	case bypass != nil: // even in haste, which would choose the path that stranded it again
		return bypass, t.room(now, bypass, m)
	case m.hurried():
		return t.chooseInHaste(r, m)
	case m.followsPlan(r):
		return t.choosePlanned(now, r, q)
	}
	if m.Mode != Direct && r.shortest.jammed() {
		if p, relay := t.chooseDetour(now, r, q); relay != nil {
			return p, relay
		}
	}
	if relay := t.room(now, r.shortest, m); relay != nil || m.Mode == Direct || (m.Mode == Edge && now.Before(t.surgeUntil)) {
		return r.shortest, relay
	}
	return t.chooseDetour(now, r, q)
}

// Surge says that all links are about to be full, which the table will not show until then. Every
// detour would look idle, and the chunks that took them would use two links for one.
func (t *Transport) Surge(until time.Time) { t.surgeUntil = until }

// chooseInHaste chooses for a message that is hurried.
func (t *Transport) chooseInHaste(r *route, m *Message) (*path, *access.Relay) {
	for n := range len(r.detours) + 1 {
		p := r.shortest
		if m.failures >= distrustAfter {
			p = r.other(m.failures - distrustAfter + n)
		}
		if m.fits(p) {
			relay, _ := t.first(p, m)
			return p, relay
		}
	}
	return nil, nil
}

// fits reports whether even a hurried message may take a path.
func (m *Message) fits(p *path) bool { return m.Class == wire.Control || !p.brimful() }

// first returns the relay that should take m along p, and whether it has room. A message
// avoids the relays that have failed it, but turns to a sick one only when it has failed many times.
func (t *Transport) first(p *path, m *Message) (*access.Relay, bool) {
	// Where the link crawls, chunks on other lanes would only share it, and each take that much longer.
	if p.crawls() && m.Class != wire.Control && m.failures < desperateAfter {
		relay, room := t.Access.First(p.sites, m.Class, nil)
		if relay != nil && m.peer.ways.onlyLate(t.Access.TableAt, way{path: p, relay: relay}) {
			return relay, room
		}
	}
	relay, room := t.open(m.peer, p, m.Class, m.failedBy)
	if relay == nil && len(m.failedBy) > 1 {
		m.failedBy = m.failedBy[len(m.failedBy)-1:]
		return t.first(p, m)
	}
	if len(m.failedBy) > 0 && (relay == nil || (m.failures < desperateAfter && p.shuns(relay))) {
		return t.open(m.peer, p, m.Class, nil)
	}
	return relay, room
}

// room returns the relay that can take m along p now, or nil.
func (t *Transport) room(now time.Time, p *path, m *Message) *access.Relay {
	if !p.askWindow(now, m.Class) {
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
func (t *Transport) choosePlanned(now time.Time, r *route, q *queue) (best *path, first *access.Relay) {
	m := q.messages[0]
	quickest, rate := r.planned[0], 0.0
	for _, p := range r.planned {
		if quickest == m.avoidPath || (p != m.avoidPath && p.delay < quickest.delay) {
			quickest = p
		}
		rate += p.rate
	}
	latest := quickest.delay + seconds(t.waiting(r.to, q)/rate)
	for _, p := range r.planned {
		if (p != quickest && (p.delay > latest || p.jammed() || p == m.avoidPath)) || (best != nil && p.pass >= best.pass) {
			continue
		}
		if relay := t.room(now, p, m); relay != nil {
			best, first = p, relay
		}
	}
	if best != nil {
		// A path that had no room may catch up by a little, and no more.
		const slack = 0.05
		r.pass = max(r.pass, best.pass)
		best.pass = max(best.pass, r.pass-slack) + float64(m.size)/best.rate
	}
	return best, first
}

// waiting returns the bytes that are in a queue, or will follow at once.
func (t *Transport) waiting(to mesh.Site, q *queue) float64 {
	if m := q.messages[0]; m.Class == wire.Bulk && t.Unqueued != nil {
		return float64(q.bytes + t.Unqueued(to, m.Background))
	}
	return float64(q.bytes)
}

// chooseDetour finds an unplanned path for a queue that its direct link will
// take much longer to clear, counting the work that the detour's links already have.
func (t *Transport) chooseDetour(now time.Time, r *route, q *queue) (best *path, first *access.Relay) {
	if len(r.shortest.sites) < 2 {
		return nil, nil
	}
	rate := min(t.Access.Rate(r.shortest.sites[1]), r.shortest.capacity)
	if table, self := t.Access.Table, t.cfg.Self.Site; table[self].Uplink.Out+table[r.to].Uplink.In > 0 { // which a detour must pass too
		rate = max(rate, r.shortest.capacity/float64(t.cfg.Hosts[self]))
	}
	margin := detourMargin
	if q.messages[0].Mode == Edge {
		margin = edgeMargin
	}
	latest := r.shortest.delay - r.shortest.held + seconds(t.waiting(r.to, q)/max(rate, 1)) - margin
	choosy := q.messages[0].Mode == Edge && !r.shortest.jammed()
	for _, p := range r.detours {
		if arrival := p.delay + p.backlog; arrival < latest && p != r.shortest && !q.messages[0].Avoid.Has(p.sites[1]) && (!choosy || t.hasSpare(now, p.sites[1])) {
			if relay := t.room(now, p, q.messages[0]); relay != nil {
				best, first, latest = p, relay, arrival
			}
		}
	}
	return best, first
}

func seconds(s float64) time.Duration { return time.Duration(min(s, 3600) * float64(time.Second)) }
