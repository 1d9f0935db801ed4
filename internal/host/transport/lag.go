package transport

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
)

// Credit and windows say nothing of the way from the last relay to its host. Once chunks wait there for mostLag, more would only
// lengthen that queue, or cross the link to be bounced. So such a peer may have in flight only what it has taken in that time, which binds even hurried
// chunks. That grows only by what the peer takes. Were it lifted at once, a second of the link's rate would be queued again before the table showed it.
const (
	mostLag = 2 * time.Second
	// A peer that has kept up for lagLife has no window.
	lagLife = time.Minute
)

// lagWindow is a peer's. The zero value holds nothing back.
type lagWindow struct {
	bytes    int
	until    time.Time
	inFlight int     // bytes of chunks
	taken    float64 // bytes, in about the mostLag before takenAt
	takenAt  time.Time
}

func (w *lagWindow) lately(now time.Time) float64 {
	return w.taken * math.Exp(-now.Sub(w.takenAt).Seconds()/mostLag.Seconds())
}

// room returns how many more bytes of chunks may be in flight to a peer that lags by so much.
func (w *lagWindow) room(now time.Time, lag time.Duration) int {
	if lag >= mostLag {
		w.bytes, w.until = max(int(w.lately(now)), ways.MinWindow), now.Add(lagLife)
	}
	if !now.Before(w.until) {
		return math.MaxInt
	}
	return w.bytes - w.inFlight
}

// widen hears that the peer has taken a message.
func (w *lagWindow) widen(now time.Time, lag time.Duration, size int) {
	w.taken, w.takenAt = w.lately(now)+float64(size), now
	switch {
	case !now.Before(w.until):
	case lag < mostLag/4:
		w.bytes += size
	default:
		w.until = now.Add(lagLife)
	}
}

// releaseHeld queues again as many of the chunks that were set aside as the peer has room for.
func (t *Transport) releaseHeld(now time.Time, p *peer) {
	if p.held.Len() == 0 {
		return
	}
	for room := p.window.room(now, t.Access.Table.Lag(p.Host).Wait); p.held.Len() > 0 && room > 0; {
		m := p.held.inTurn()
		room -= m.size
		t.enqueue(now, m)
	}
}
