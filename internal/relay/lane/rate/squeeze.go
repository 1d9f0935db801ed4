package rate

import (
	"time"

	"github.com/braid-net/braid/internal/xp"
)

// Slots tell of a link that has shrunk only once all their packets are accounted for, which is after the whole of its buffer, at the new rate.
// But the first packets to meet it already arrive further apart than they were sent, and at just that rate. A lane that sees this is
// squeezed. It waits for what it has in flight, and the lead takes the link's capacity from the lanes' arrivals. See journal/swings.md.

var (
	// Arrivals are timed over spans of at least arrivalSpan, and of two packets.
	arrivalSpan = time.Duration(xp.F("SPAN", 20) * 1e6)
	// A span is stretched if it took stretchGain times as long to arrive as to send. A machine that stalls stretches one, and not two in a row.
	stretchGain     = xp.F("STRETCH", 1.5)
	xSqueeze, xFall = xp.F("SQ", 1), xp.F("FALL", 0.65)
)

const (
	// squeezeQueue is more than the rate control, or its pulses, leave on a link.
	squeezeQueue = 3 * targetQueue
	// mostSqueeze bounds the wait: a queue that lasts longer is someone else's.
	mostSqueeze = time.Second
)

// arrivals is how fast a lane's packets have lately been arriving.
type arrivals struct {
	sent, arrived time.Duration // the last packet of the last span, on this clock and the far one
	newest        struct{ sent, arrived time.Duration }
	bytes         float64 // since then

	rate      float64
	at        time.Duration // when that was measured
	stretched int           // spans in a row

	squeezedAt time.Duration // 0 unless the lane is squeezed
}

// Acked ends an acknowledgement, given the bytes that are still in flight.
func (m *Meter) Acked(now time.Duration, inFlight int) {
	a := &m.arrivals
	took, sending := a.newest.arrived-a.arrived, a.newest.sent-a.sent
	if took.Abs() >= arrivalSpan+3*m.pace.Jitter && a.bytes >= ownQueue {
		a.stretched++
		if took < scale(sending, stretchGain)+m.pace.Jitter {
			a.stretched = 0
		}
		a.rate, a.at = a.bytes/max(took, arrivalSpan).Seconds(), now
		a.sent, a.arrived, a.bytes = a.newest.sent, a.newest.arrived, 0
		if a.squeezedAt == 0 && a.stretched >= 2 && !m.pace.Pulsing && m.delay-m.base > squeezeQueue+3*m.pace.Jitter+m.TimeFor(ownQueue) && xSqueeze > 0 {
			a.squeezedAt = now
		}
	}
	if float64(inFlight) <= a.rate*(m.RTT()+targetQueue).Seconds()+ownQueue || !m.Squeezed(now) {
		a.squeezedAt = 0
	}
}

// Squeezed reports whether the lane has far more in flight than the link now carries, and should send no chunks.
func (m *Meter) Squeezed(now time.Duration) bool {
	return m.arrivals.squeezedAt != 0 && now-m.arrivals.squeezedAt < mostSqueeze
}

// Arriving returns the rate at which the lane's packets arrive just now.
func (m *Meter) Arriving(now time.Duration) float64 {
	if now-m.arrivals.at > 2*(arrivalSpan+3*m.pace.Jitter)+m.TimeFor(2*ownQueue)+decideTime {
		return 0
	}
	return m.arrivals.rate
}

// slump is a fall in a link's capacity that its lanes' arrivals have shown.
type slump struct {
	from    float64 // the capacity before
	at      time.Duration
	looks   float64 // at the arrivals, since
	through int64   // the slots before this met the queue that it left
}

// learnArrivals takes what the lanes say of their arrivals.
func (l *Link) learnArrivals() {
	t, s := &l.trunk, &l.slump
	squeezed, recent := t.Squeezed > t.Arriving/2, (t.Clock-s.at).Abs() < mostSqueeze
	switch {
	case recent && s.through >= l.history.now-lateSlots && squeezed:
		s.looks++
		l.setCapacity(l.capacity + (xBias*t.Arriving-l.capacity)/min(s.looks, 3))
	case recent && s.through >= l.history.now-lateSlots: // if only a machine had stalled, all that waited has now arrived
		if t.Arriving > 2.5*l.capacity && xUndo > 0 {
			l.setCapacity(max(l.capacity, min(t.Arriving, s.from)))
		}
		return
	case squeezed && l.mode == own && t.Arriving < xFall*l.capacity && t.Arriving > leastPulsing && !l.part.pressed && l.part.queue == 0 && l.ends.noise < noQueue:
		*s = slump{from: l.capacity, at: t.Clock, looks: 1}
		l.setCapacity(xBias * t.Arriving)
	default:
		return
	}
	s.through, l.sample = l.history.now+1, sample{}
	l.fullAt, l.calm, l.tokens, l.unused, l.averaged, l.queue = t.Clock, 0, 0, 0, 0, 0
}

var xUndo, xBias = xp.F("UNDO", 1), xp.F("BIAS", 1)
