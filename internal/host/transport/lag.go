package transport

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
)

// Credit and windows say nothing of the way from the last relay to its host. Once chunks wait there for mostLag, more would only
// lengthen that queue, or cross the link to be bounced. So such a peer gets the least window, which binds even hurried chunks.
// That grows only by what the peer takes. Were it lifted at once, a second of the link's rate would be queued again before the table showed it.
const (
	mostLag = time.Second
	// A peer that has kept up for lagLife has no window.
	lagLife = time.Minute
)

// lagWindow is a peer's. The zero value holds nothing back.
type lagWindow struct {
	bytes int
	until time.Time
}

// roomAt returns how many more bytes of chunks a peer may have in flight.
func (t *Transport) roomAt(now time.Time, p *peer) int {
	if t.Access.Table.Lag(p.Host).Wait >= mostLag {
		p.window = lagWindow{ways.MinWindow, now.Add(lagLife)}
	}
	if !now.Before(p.window.until) {
		return math.MaxInt
	}
	return p.window.bytes - p.inFlight
}

// widen hears that a peer has taken a chunk.
func (t *Transport) widen(now time.Time, p *peer, size int) {
	switch {
	case !now.Before(p.window.until):
	case t.Access.Table.Lag(p.Host).Wait < mostLag/2:
		p.window.bytes += size
	default:
		p.window.until = now.Add(lagLife)
	}
}

// releaseHeld queues again as many of the chunks that were set aside as the peer has room for.
func (t *Transport) releaseHeld(now time.Time, p *peer) {
	if p.held.Len() == 0 {
		return
	}
	for room := t.roomAt(now, p); p.held.Len() > 0 && room > 0; {
		m := p.held.inTurn()
		room -= m.size
		t.enqueue(now, m)
	}
}
