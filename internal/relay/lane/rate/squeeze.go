package rate

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Slots tell of a link that has shrunk only once all their packets are accounted for, which is after the whole of its buffer, at the new rate.
// But the first packets to meet it already arrive further apart than they were sent, and at just that rate. A lane that sees this is
// squeezed. It waits for what it has in flight, and the lead takes the link's capacity from the lanes' arrivals. See journal/swings.md.

const (
	// Arrivals are timed over spans of at least arrivalSpan, and of two packets.
	arrivalSpan = 20 * time.Millisecond
	// A span is stretched if it took stretchGain times as long to arrive as to send. A machine that stalls stretches one, and not two in a row.
	stretchGain = 1.5
	// squeezeQueue is more than the rate control leaves on a link.
	squeezeQueue = 3 * targetQueue
	// mostSqueeze bounds the wait: a queue that lasts longer is someone else's.
	mostSqueeze = time.Second
	// Lanes take turns, so the sum of their arrivals may be up to turnsGain times the link's.
	turnsGain = 2.5
)

// passage is when a packet was sent, and when it arrived on the far clock.
type passage struct{ sent, arrived time.Duration }

// arrivals is how fast a lane's packets have lately been arriving.
type arrivals struct {
	last, newest passage // the packet that ended the last span, and the newest since
	bytes        float64 // between them

	rate      float64
	at        time.Duration // when that was measured
	stretched int           // spans in a row

	squeezedAt time.Duration // 0 unless the lane is squeezed
}

func (m *Meter) arrivalSpan() time.Duration { return arrivalSpan + 3*m.pace.Jitter }

// Acked ends an acknowledgement, given the bytes that are still in flight.
func (m *Meter) Acked(now time.Duration, inFlight int) {
	a := &m.arrivals
	if took := a.newest.arrived - a.last.arrived; took.Abs() >= m.arrivalSpan() && a.bytes >= ownQueue {
		a.stretched++
		if took < scale(a.newest.sent-a.last.sent, stretchGain)+m.pace.Jitter {
			a.stretched = 0
		}
		a.rate, a.at, a.last, a.bytes = a.bytes/took.Abs().Seconds(), now, a.newest, 0
		queued := m.delay-m.base > squeezeQueue+3*m.pace.Jitter+m.TimeFor(ownQueue)
		if a.squeezedAt == 0 && a.stretched >= 2 && queued && m.pace.Yields {
			a.squeezedAt = now
		}
	}
	if !m.Squeezed(now) || float64(inFlight) <= a.rate*(m.RTT()+targetQueue).Seconds()+ownQueue {
		a.squeezedAt = 0
	}
}

// Squeezed reports whether the lane has far more in flight than the link now carries, and should send no chunks.
func (m *Meter) Squeezed(now time.Duration) bool {
	return m.arrivals.squeezedAt != 0 && now-m.arrivals.squeezedAt < mostSqueeze
}

// Arriving returns the rate at which the lane's packets arrive just now.
func (m *Meter) Arriving(now time.Duration) float64 {
	if now-m.arrivals.at > 2*m.arrivalSpan()+m.TimeFor(2*ownQueue)+decideTime {
		return 0
	}
	return m.arrivals.rate
}

// Arrivals is the rate at which all of a link's packets arrive. The zero value is that of no lanes.
type Arrivals struct{ all, squeezed float64 }

// Add takes one lane's.
func (a *Arrivals) Add(f mesh.Feedback) {
	a.all += f.Arriving
	if f.Squeezed {
		a.squeezed += f.Arriving
	}
}

// slump is a fall in a link's capacity that its lanes' arrivals have shown.
type slump struct {
	from     float64 // the capacity before
	at       time.Duration
	looks    float64 // at the arrivals, since
	through  int64   // the slots before this met the queue that it left, and teach nothing
	untested bool    // no later slot has been timed
}

// yields reports whether a squeeze would show that the link has shrunk. An uplink or a relay squeezes all the links that
// pass it, and is found by the queue that they meet as work begins. A shaper squeezes a link that wavers all the time.
func (l *Link) yields() bool {
	alone := !l.part.pressed && l.part.queue == 0 && l.ends.noise < noQueue
	return alone && l.mode == own && !l.level.wavers() && l.trunk.Clock-l.idleAt > slowMemory+l.feedbackTime()
}

// learnArrivals takes what the lanes say of their arrivals.
func (l *Link) learnArrivals() {
	const fallen, mostLooks = 1 / stretchGain, 3
	now, arriving, s := l.trunk.Clock, l.trunk.Arrivals.all, &l.slump
	squeezed := l.trunk.Arrivals.squeezed > arriving/2
	lasting := s.looks > 0 && now-s.at < mostSqueeze && s.through >= l.history.now-lateSlots
	if !l.trunk.Busy {
		l.idleAt = now
	}
	switch {
	case lasting && squeezed:
		s.looks = min(s.looks+1, mostLooks)
		l.setCapacity(l.capacity + (arriving-l.capacity)/s.looks)
	case lasting && arriving > turnsGain*l.capacity: // only a machine had stalled, and what waited has now arrived
		l.setCapacity(min(arriving, s.from))
		return
	case squeezed && l.yields() && arriving < fallen*l.capacity && arriving > leastPulsing:
		*s = slump{from: l.capacity, at: now, looks: 1}
		l.setCapacity(arriving)
	default:
		return
	}
	s.through, s.untested, l.sample = l.history.now+1, true, sample{}
	l.fullAt, l.calm, l.tokens, l.unused, l.averaged, l.queue = now, 0, 0, 0, 0, 0
}

// testSlump takes a sample. The lanes have let the link drain, so if it has no queue then, nobody else has taken what it lost.
func (l *Link) testSlump(s sample) {
	if l.slump.untested && s.timed && s.fed() {
		l.slump.untested = false
		if l.mode == own && !l.longQueue() && !l.loss.overflowing {
			l.whole = l.capacity
		}
	}
}
