package rate

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/xp"
)

// A lane's packets also wait, and are lost, in the relays at its ends. A link that took that for its own would
// shrink, or find tenants, and its trunk would narrow onto fewer relays. The relays measure their queues on the LAN.

var (
	// Their queue comes and goes, so its peak is kept for endsMemory.
	endsMemory = time.Duration(xp.F("EM", 300) * 1e6)
	// From overflowQueue on, they may be what loses packets.
	overflowQueue                   = time.Duration(xp.F("OQ", 48) * 1e6)
	endsGain, floorChunks, lowShare = xp.F("EG", 0.5), xp.F("FC", 2), xp.F("LOWQ", 0.2)
	capGrow                         = xp.F("CG", 1)
)

// ends is what a link knows of those relays.
type ends struct {
	queue time.Duration
	noise time.Duration // what they may add to a packet's delay, beyond the queue that they have told of
	// News of a far relay's queue comes after the packets that met it, so a fall in capacity can be undone for a while.
	before  float64
	pulsing bool // it had tenants then
	until   time.Duration
}

func (e *ends) follow(t Trunk, elapsed time.Duration) {
	e.queue = max(t.Ends, scale(e.queue, 1-weight(max(elapsed, 0), endsMemory)))
	e.noise = scale(e.queue, endsGain)
	if t.Narrowest > 0 {
		e.noise = max(e.noise, min(seconds(floorChunks*wire.ChunkSize/t.Narrowest), longQueue))
	}
}

func (e *ends) queued() bool { return e.queue > longQueue }

// excuse takes out of a sample what the relays may have done to it.
func (l *Link) excuse(s sample) sample {
	e := &l.ends
	s.queue -= min(e.noise, max(s.queue, 0))
	if e.queue > overflowQueue {
		s.lost = min(s.lost, l.loss.chance*s.sent)
	}
	switch recent := l.trunk.Clock <= e.until; {
	case e.queued() && recent:
		l.setCapacity(max(l.capacity, e.before))
		if l.pulsing() && !e.pulsing {
			l.become(own)
		}
	case !e.queued() && (!recent || l.capacity > e.before):
		e.before, e.pulsing, e.until = l.capacity, l.mode == shared, l.trunk.Clock+slowMemory
	}
	return s
}

// ceiling returns how far the capacity may grow for want of a queue. One that has been excused may have been the link's after all.
func (l *Link) ceiling() float64 {
	if l.ends.queue < targetQueue || capGrow == 0 {
		return math.Inf(1)
	}
	return max(l.capacity, l.ends.before, l.peak)
}

// typical returns the share of a slot's bytes that met less of a queue than the link is taken to have.
// The link's is common to all lanes, and a relay's only adds to it.
func (l *Link) typical() float64 {
	if l.ends.noise > noQueue {
		return lowShare
	}
	return 0.5
}

var lagGain = xp.F("LAG", 0)

func (l *Link) lag() time.Duration {
	if l.trunk.Narrowest == 0 {
		return 0
	}
	return scale(l.ends.queue+seconds(4*wire.ChunkSize/l.trunk.Narrowest), lagGain)
}
