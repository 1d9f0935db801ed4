package rate

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Haste takes over a second to find that a link has grown sevenfold, and only if work presses it all that time. But a full link tells of a
// rise as soon as of a fall: its queue vanishes, faster than its capacity could have served it. Such a link is probed at once, in the midst of its
// work, and again faster until it slows the probe. So is one that work has found to have more room. See journal/diversions.md.

const (
	// A queue has vanished if vanishedQueue more of it has gone than the capacity explains.
	vanishedQueue = 8 * time.Millisecond
	// A link has long been pressed with no queue after longCalm.
	longCalm = 150 * time.Millisecond
	// The first probe is at leastClimb times the capacity, or more if the link has been faster, up to mostClimb.
	leastClimb, mostClimb = 4.0, 9.0
	// A link has risen if it carries risenGain times its capacity.
	risenGain = 1.5
)

// climb is a series of probes of a link that seems to have risen.
type climb struct {
	vanished bool    // its last queue did
	proved   bool    // the probes have shown more than tokens could
	rate     float64 // of the next probe, or of the one that is awaited; 0 if there is none
}

// noteVanishing takes a sample that has ended the link's queue.
func (l *Link) noteVanishing(s sample) {
	explained := s.span - min(seconds(s.sent/l.capacity), s.span)
	l.climb.vanished = s.timed && s.fed() && -l.growth-explained > vanishedQueue
}

// climbs reports whether a probe could show a rise, and do no harm. A shallow link would lose it, and other limits would slow it.
func (l *Link) climbs() bool {
	return l.mode == own && l.trunk.Busy && !l.shallow() && !l.spare() && l.part.allowed == 0 && l.trunk.Narrowest == 0 &&
		l.capacity >= leastPulsing && l.limited(mostGain*l.capacity) > risenGain*l.capacity && !l.flooded()
}

func (l *Link) slumped() bool { return l.capacity < slumpShare*l.peak }

// hasRoom reports whether the link seems to carry far more than its capacity. Only the weaker signs need the budget.
func (l *Link) hasRoom() bool {
	switch vanished := l.climb.vanished; {
	case l.slumped():
		return vanished || l.calm >= longCalm
	case l.calm > mesh.SlotTime && l.capacity > risenGain*l.whole:
		return true
	case !l.probe.budget.affords(l.trunk.Clock):
		return false
	case l.level.wavers(): // a shaper's queue vanishes all the time, but is soon back
		return l.calm >= 2*longCalm
	default:
		return vanished && l.calm >= longCalm/2
	}
}

// climbDue begins a climb or goes on with one, if it should, and reports whether there is one.
func (l *Link) climbDue() bool {
	c, sign := &l.climb, l.hasRoom()
	c.vanished = c.vanished && l.calm > 0 && l.empty()
	switch {
	case !l.climbs():
		c.rate = 0
	case c.rate == 0 && sign && l.empty() && l.tokens < noQueue:
		*c = climb{rate: min(max(proofGain*l.peak, leastClimb*l.capacity), mostClimb*l.capacity)}
	}
	return c.rate > 0
}

// learnClimb takes the rate at which a probe arrived. One that nothing slowed may have spent only tokens, unless work has left none.
func (l *Link) learnClimb(s *slot, rate float64, filled bool) {
	p, c := &l.probe, &l.climb
	ahead := scale(p.LeadIn+p.Length, rate/l.capacity-1)
	*c = climb{proved: c.proved || filled || l.unused < ahead/2 || rate < proofGain*l.peak}
	l.calm, l.unused, l.whole = 0, max(l.unused-max(ahead, 0), 0), max(l.whole, l.capacity)
	if s.Timed {
		l.reported = s.Queue
	}
	if rate < risenGain*l.capacity {
		return
	}
	// Only work raises the peak and the proof, which later probes go by. A shaper can deceive even this one.
	believed := l.credible(rate)
	if c.proved {
		believed, l.bucket, l.bucketUntil = rate, 0, 0
		l.level.climbed(rate)
	}
	l.setCapacity(max(l.capacity, believed))
	l.become(own)
	if next := l.limited(mesh.Lesser(firstGain*rate, risenGain*l.trunk.Sized)); !filled && !l.level.wavers() && next > proofGain*p.Rate {
		c.rate = next
	}
}
