package rate

import "time"

const (
	// The least delay is taken over the last two periods of this length, so that it follows a longer route.
	basePeriod = 5 * time.Second
	// tripPeriod holds two or three of an idle lane's pings.
	tripPeriod = time.Second
	// Jitter is the largest jump in delay in each jitterPeriod, averaged over jitterMemory of them.
	jitterPeriod = 100 * time.Millisecond
	jitterMemory = 8
	// Batches and timers make jumps of up to ownJitter on any path.
	ownJitter = 2 * time.Millisecond
	maxJitter = 40 * time.Millisecond
	// A queue is averaged over queueSmoothing times the jitter.
	queueSmoothing = 3
)

// delay splits a packet's delay into the path's own, jitter, and a queue.
type delay struct {
	base, lately journey // the quickest: of this period and the last, and of this one alone
	periodEnd    time.Duration
	rested       bool          // in this period, the lane has not always had work
	heldUntil    time.Duration // until when other tenants' queues are to be expected, even at rest

	jumps     time.Duration // the average of the largest
	periods   int           // in that average
	jump      time.Duration // the largest since jumpSince
	jumpSince time.Duration

	queue     time.Duration // one way, as the last sample found it
	roundTrip time.Duration // smoothed, queues included

	trips   [2]spread // of the round trips: since tripsAt, and in the tripPeriod before
	tripsAt time.Duration
}

type spread struct{ least, most time.Duration }

// journey is a round trip and a delay one way. The zero value is none yet.
type journey struct{ rtt, delay time.Duration }

func (j journey) least(other journey) journey {
	if j.rtt == 0 {
		return other
	}
	return journey{min(j.rtt, other.rtt), min(j.delay, other.delay)}
}

// observe takes a packet and the one before it. Between them the lane sent what the link serves in service.
func (d *delay) observe(now time.Duration, last, m Mark, service time.Duration) {
	const roundTripMemory = 8 // acknowledgements
	this := journey{max(now-m.Sent, 1), m.delay()}
	if d.base.rtt == 0 {
		d.periodEnd, d.roundTrip = now+basePeriod, this.rtt
	} else {
		d.measureJitter(last, m, service)
	}
	d.base, d.lately = d.base.least(this), d.lately.least(this)
	// One acknowledgement that waited out a pause must not count for much.
	d.roundTrip += (min(this.rtt, 2*d.roundTrip+IdleTime) - d.roundTrip) / roundTripMemory
	if now-d.tripsAt > tripPeriod {
		d.trips, d.tripsAt = [2]spread{{this.rtt, this.rtt}, d.trips[0]}, now
	}
	d.trips[0] = spread{min(d.trips[0].least, this.rtt), max(d.trips[0].most, this.rtt)}
	d.rested = d.rested || m.Starved != last.Starved
	if now >= d.periodEnd {
		d.endPeriod(now)
		d.lately, d.periodEnd, d.rested = this, now+basePeriod, false
	}
}

// endPeriod lets the base rise. A queue that was there all the while must not
// become part of it, or the lane would add its own on top each period. The base
// then rises only by what the round trip does not explain, which is the clocks' drift.
func (d *delay) endPeriod(now time.Duration) {
	if d.rested && now > d.heldUntil {
		d.base = d.lately
		return
	}
	d.base.delay = max(d.base.delay, d.lately.delay-(d.lately.rtt-d.base.rtt))
}

// measureJitter looks at jumps from one packet to the next. A queue cannot
// make those: it grows no faster than bytes enter it.
func (d *delay) measureJitter(last, m Mark, service time.Duration) {
	gap := m.Sent - last.Sent
	jump := m.Arrived - last.Arrived - max(gap, service)
	if gap > jitterPeriod {
		// A lone packet has one draw, where a busy period has the largest of several.
		jump = ((m.delay() - last.delay()).Abs() - service) * 3 / 2
	}
	d.jump = max(d.jump, jump)
	if m.Sent-d.jumpSince < jitterPeriod {
		return
	}
	// A machine that stalls once is not jitter, so no one jump may count for much.
	believed := min(d.jump, 3*(d.jumps+ownJitter), maxJitter)
	d.periods = min(d.periods+1, jitterMemory)
	d.jumps += (believed - d.jumps) / time.Duration(d.periods)
	d.jump, d.jumpSince = 0, m.Sent
}

// jitter returns about how much later than the quickest a packet is, with no queue.
func (d *delay) jitter() time.Duration { return max(d.jumps-ownJitter, 0) }

// queueOf returns the queue that a delay suggests. Under jitter it is often negative.
func (d *delay) queueOf(delay time.Duration) time.Duration { return delay - d.base.delay - d.jitter() }

func (d *delay) measureQueue(s *sample) {
	found := d.queueOf((s.leastDelay + s.to.delay()) / 2)
	d.queue += scale(found-d.queue, weight(s.sendSpan(), queueSmoothing*d.jitter()))
}

// recentTrip returns the least round trip of late, and whether the others were so unlike it that it is no route's.
func (d *delay) recentTrip() (trip time.Duration, unsteady bool) {
	least, most := min(d.trips[0].least, d.trips[1].least), max(d.trips[0].most, d.trips[1].most)
	return least, most-least > least/5+2*targetQueue+4*d.jitter()
}
