package rate

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A lane's packets also wait, and are lost, in the relays at its ends. A link that took that for its own would
// shrink, or find tenants, and its trunk would narrow onto fewer relays. The relays measure their queues on the LAN.

const (
	// Their queue comes and goes, so its peak is kept for endsMemory.
	endsMemory = 300 * time.Millisecond
	// From overflowQueue on, they may be what loses packets.
	overflowQueue = 2 * longQueue
	// A packet may at any time find burstChunks ahead of it at a relay that has been full.
	burstChunks = 2
	// A chunk passes each relay's card twice.
	cardPasses = 4
)

// ends is what a link knows of those relays.
type ends struct {
	queue time.Duration
	noise time.Duration // what they may add to a packet's delay, beyond the queue that they have told of
	// News of a relay's queue comes after the packets that met it. So the link as it was in this period and the one before is kept, to go back to.
	before    [2]belief
	until     time.Duration
	wasQueued bool
}

// belief is what a queue can change of a link.
type belief struct {
	capacity, peak float64
	shared         bool
	bucketUntil    time.Duration
}

func (e *ends) follow(t Trunk, elapsed time.Duration) {
	e.queue = max(t.Ends, scale(e.queue, 1-weight(max(elapsed, 0), endsMemory)))
	e.noise = e.queue / 2
	if t.Narrowest > 0 {
		e.noise = max(e.noise, min(seconds(burstChunks*wire.ChunkSize/t.Narrowest), longQueue))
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
	if e.queued() && !e.wasQueued { // they tell of less than the whole of it at first
		e.until = l.trunk.Clock + 2*slowMemory
	}
	e.wasQueued = e.queued()
	switch now := l.trunk.Clock; {
	case e.queued() && now <= e.until:
		l.restore(e.before[1])
	case !e.queued() && now > e.until:
		present := belief{l.capacity, l.peak, l.mode == shared, l.bucketUntil}
		if now > e.until+slowMemory {
			e.before[0] = present
		}
		e.before, e.until = [2]belief{present, e.before[0]}, now+slowMemory
	}
	return s
}

func (l *Link) restore(b belief) {
	l.setCapacity(max(l.capacity, b.capacity, l.ends.before[0].capacity))
	l.peak, l.bucketUntil = max(l.peak, b.peak), min(l.bucketUntil, b.bucketUntil)
	if l.pulsing() && !b.shared {
		l.become(own)
	}
}

// ceiling returns how far the capacity may grow for want of a queue. One that has been excused may have been the link's after all.
func (l *Link) ceiling() float64 {
	if l.ends.queue < targetQueue {
		return math.Inf(1)
	}
	return max(l.capacity, l.peak)
}

// typical returns the share of a slot's bytes that met less of a queue than the link is taken to have.
// The link's is common to all lanes, and a relay's only adds to it.
func (l *Link) typical() float64 {
	if l.ends.noise > noQueue {
		return 0.2
	}
	return 0.5
}

// lag returns what the relays add to a chunk's way. Unless the plan allows for that, too few slices are under way to fill them.
func (l *Link) lag() time.Duration {
	if l.trunk.Narrowest == 0 {
		return 0
	}
	return l.ends.queue + seconds(cardPasses*wire.ChunkSize/l.trunk.Narrowest)
}
