package transport

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Background messages are bulk traffic that gives way. Relays already put collectives first on each lane, but a link's
// part of an uplink is its own, and what waits long in a relay is taken for lost. So they wait here, where that costs nothing:
// while the table shows other work for a link or an uplink on their way, they are paced to a small share of it.

const (
	// backgroundRank is where they wait among a site's queues, after the classes.
	backgroundRank = wire.Classes
	// LongestYield is the most that one waits for the last to the same site, however slow the way.
	LongestYield = 4 * time.Second
	// They go on giving way for yieldTime. A step that followed at once would otherwise meet them until the table showed it.
	yieldTime = 500 * time.Millisecond
)

// yield is how a site's background messages are paced.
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
	for _, r := range t.Parties.ranks {
		if (r == backgroundRank) == background && (background || r.Base() == wire.Bulk) {
			bytes += t.outboxes[to].bytes(r)
		}
	}
	if t.Unqueued != nil {
		bytes += t.Unqueued(to, background)
	}
	return bytes
}

// backgroundDue returns when a background message may go.
func (t *Transport) backgroundDue(now time.Time, o *outbox, r *ways.Route, m *Message) time.Time {
	y := &o.yield
	rate := t.Access.Table.BackgroundRate(r.Shortest.Sites, float64(t.Backlog(r.To, true)))
	if m.Everywhere {
		rate = min(rate, t.Access.Table.RateBesideSteps(r.Shortest.Sites)) / 2
	}
	if !math.IsInf(rate, 1) {
		y.rate, y.until = rate, now.Add(yieldTime)
	}
	if now.Before(y.until) {
		return y.sent.Add(min(ways.Seconds(float64(m.size)/max(y.rate, 1)), LongestYield))
	}
	return now
}

// chooseBackground is choose, for a queue of background messages whose first is due.
func (t *Transport) chooseBackground(now, due time.Time, o *outbox, r *ways.Route, q *queue) ways.Way {
	m := q.messages[0]
	// A detour would take two links that others may want.
	mode := m.Mode
	if mode != Direct && t.Access.Table.Foreground() {
		m.Mode = Direct
	}
	w := t.choose(now, r, q)
	m.Mode = mode
	if w.Relay != nil {
		// It may make up for ticks that were late, and no more.
		o.yield.sent = now.Add(-min(now.Sub(due), 2*busyTick))
	}
	return w
}
