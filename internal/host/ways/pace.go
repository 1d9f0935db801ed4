package ways

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A bounce asks for another way, and there may be none. Where many paths share a thin link, even their least windows
// are more than its relay will queue. Chunks then cross several links only to be bounced, and those that have
// furthest to go never arrive. So a path that keeps bouncing a chunk gets a pace, and in return relays let its chunks wait.

const (
	// A pace is halved by chunks that queue for over pacedWait at third sites, and otherwise gains the path's capacity in paceRise.
	pacedWait = 2 * time.Second
	paceRise  = 200 * time.Second
	// A pace begins at firstPace of the capacity, and is at least a chunk every sixteen seconds.
	firstPace = 1.0 / 32
	leastPace = wire.ChunkSize / 16
)

// pace spaces one class's chunks on a path. The zero value holds none back.
type pace struct {
	rate    float64 // bytes a second, or 0
	changed time.Time
	cut     time.Time
	sent    time.Time // the last chunk
	size    int       // of that
}

func (p *pace) allows(now time.Time) bool {
	return p.rate == 0 || now.Sub(p.sent) >= Seconds(float64(p.size+controlAhead)/p.rate)
}

// spend notes a chunk, and reports whether it is paced.
func (p *pace) spend(now time.Time, size int) bool {
	p.sent, p.size = now, size
	return p.rate > 0
}

// Slow begins the pace of a flight's class, or halves it, once for each round trip's worth of bad news.
func (p *Path) Slow(now time.Time, class wire.Class, sent time.Time) {
	pace := &p.paces[class]
	if sent.Before(pace.cut) {
		return
	}
	if pace.rate == 0 {
		pace.rate = p.Capacity * firstPace
	} else {
		pace.rate = min(pace.rate/2, wire.ChunkSize/now.Sub(sent).Seconds())
	}
	pace.rate, pace.cut, pace.changed = max(pace.rate, leastPace), now, now
}

// AdjustPace learns from a paced flight that queued for wait at third sites.
func (p *Path) AdjustPace(now time.Time, class wire.Class, sent time.Time, wait time.Duration) {
	switch pace := &p.paces[class]; {
	case pace.rate == 0:
	case wait < transitWait:
		pace.rate = 0
	case wait > pacedWait:
		p.Slow(now, class, sent)
	default:
		pace.rate, pace.changed = pace.rate+p.Capacity*now.Sub(pace.changed).Seconds()/paceRise.Seconds(), now
		if pace.rate*now.Sub(sent).Seconds() > 2*MinWindow || pace.rate > p.Capacity { // the window can take over
			pace.rate = 0
		}
	}
}
