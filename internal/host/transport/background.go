package transport

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Background messages are bulk traffic that gives way. Relays already put collectives first on each lane, but a link's
// part of an uplink is its own, and what waits long in a relay is taken for lost. So they wait here, where that costs nothing:
// while the table shows other work for a link or an uplink on their way, they are paced to a small share of it.

const (
	// backgroundRank is where they wait among a route's queues, after the classes.
	backgroundRank = wire.Classes
	// LongestYield is the most that one waits for the last to the same site, however slow the way.
	LongestYield = 4 * time.Second
	// They go on giving way for yieldTime. A step that followed at once would otherwise meet them until the table showed it.
	yieldTime = 500 * time.Millisecond
)

// yield is how a route's background messages are paced.
type yield struct {
	rate        float64
	until, sent time.Time
}

func rank(class wire.Class, background bool) wire.Class {
	if background {
		return backgroundRank
	}
	return class
}

// Backlog returns the bulk bytes for a site, in the background or not, that are queued or will follow those that are.
func (t *Transport) Backlog(to mesh.Site, background bool) (bytes int) {
	for _, q := range t.routes[to].queues[rank(wire.Bulk, background)] {
		bytes += q.bytes
	}
	if t.Unqueued != nil {
		bytes += t.Unqueued(to, background)
	}
	return bytes
}

// chooseBackground is choose, for a queue of background messages.
func (t *Transport) chooseBackground(now time.Time, r *route, q *queue) way {
	if r.shortest == nil {
		return way{}
	}
	m := q.messages[0]
	y := &r.yield
	rate := t.Access.Table.BackgroundRate(r.shortest.sites, float64(t.Backlog(r.to, true)))
	if m.Everywhere {
		rate = min(rate, t.Access.Table.RateBesideSteps(r.shortest.sites)) / 2
	}
	if !math.IsInf(rate, 1) {
		y.rate, y.until = rate, now.Add(yieldTime)
	}
	due := now
	if now.Before(y.until) {
		due = y.sent.Add(min(seconds(float64(m.size)/max(y.rate, 1)), LongestYield))
	}
	if now.Before(due) {
		t.TickBy(now.Add(busyTick))
		return way{}
	}
	// A detour would take two links that others may want.
	mode := m.Mode
	if mode != Direct && t.Access.Table.Foreground() {
		m.Mode = Direct
	}
	w := t.choose(now, r, q)
	m.Mode = mode
	if w.relay != nil {
		// It may make up for ticks that were late, and no more.
		y.sent = now.Add(-min(now.Sub(due), 2*busyTick))
	}
	return w
}
