package udp

import (
	"time"

	"github.com/braid-net/braid/internal/lane"
)

const (
	// targetQueue is the delay that a busy lane keeps on its link. It hides the
	// sender's jitter, and shows at once any change in capacity.
	targetQueue = 15 * time.Millisecond
	// Less than noQueue may be the lane's own batch, or a busy machine.
	noQueue = 6 * time.Millisecond
	// ownQueue is what each lane keeps queued on top of that, in bytes, so that
	// lanes on one link drift towards equal shares.
	ownQueue = 4 << 10

	sampleTime = 20 * time.Millisecond
	// After idleTime the link may be anything. The lane opens with openTime at
	// twice the old rate: the queue that this builds measures the link in one round trip.
	idleTime = 250 * time.Millisecond
	openTime = 12 * time.Millisecond
	// A delay that grows by stallTime from one packet to the next is no ordinary queue.
	stallTime = 2 * sampleTime

	firstRate = 2.5e6
	minRate   = lane.MinRate
	maxRate   = 12.5e9
	minProbe  = 24 * 1500
	maxBoost  = 6
	maxProbes = 10 // in a row, while each finds that there is more
	firstRest = 4 * time.Second
)

// mark is one packet's journey, as its acknowledgement tells it.
type mark struct {
	sent, arrived           time.Duration // on the two ends' clocks
	sentBytes, arrivedBytes uint64        // all the lane's, up to this packet
	starved                 uint32
	pacing                  float64
	probing                 bool
}

// rateControl estimates a lane's share of its link, in bytes a second as the link counts them.
//
// While the link has a queue, packets arrive at exactly that share, whatever is
// lost at random. So the lane sends at the rate at which packets have arrived,
// a little faster or slower to hold the queue at its target. Every rule is a
// ratio, so forty lanes on a link behave as one does.
type rateControl struct {
	capacity float64
	measured bool
	peak     float64
	limit    float64 // the operator's; 0 for none

	inFlight int // bytes
	queue    time.Duration
	full     time.Duration // when a queue was last seen
	calm     time.Duration // since when sending flat out has met no queue; 0 if it has

	start, last mark          // of the sample being taken
	opening     bool          // the sample is the first of a burst
	leastQueue  time.Duration // during it
	arrivalRate float64
	sampled     time.Duration
	held        time.Duration // the queue that a stall seemed to be, until half of it has gone

	boost      float64 // the gain until boostUntil
	boostUntil time.Duration
	probes     int // still allowed in this series
	probed     int // probes ever sent
	probeAt    time.Duration
	probeUntil time.Duration // the ping that follows it, before this, belongs to a probe
	rested     time.Duration // what the last probe had to wait, after the one before

	floor
	late lateSpell
	lossControl
}

func newRateControl(epoch time.Time) rateControl {
	return rateControl{capacity: firstRate, floor: floor{phase: time.Duration(epoch.UnixNano()) % checkEvery},
		lossControl: lossControl{loss: firstLoss, weight: firstWeight}}
}

// gain returns the ratio of the sending rate to the capacity.
func (r *rateControl) gain(now time.Duration) float64 {
	if now < r.boostUntil {
		return r.boost
	}
	// Acting over one and a half round trips keeps the loop well damped.
	horizon := (r.rtt*3/2 + 30*time.Millisecond).Seconds()
	gain := 1 + ((targetQueue-r.presentQueue()).Seconds()+ownQueue/r.capacity)/horizon
	switch {
	case now < r.check.until:
		gain = min(gain, checkGain)
	case r.policed > 0:
		gain = min(gain, 1)
	case !r.measured && r.queue < noQueue:
		gain = 2
	case r.calm != 0:
		gain = max(gain, min(1.1+0.2*float64(now-r.calm)/float64(r.rtt+sampleTime), 1.5))
	}
	return min(max(gain, 0.25), 2)
}

// presentQueue is the queue as it is now, not as it was a round trip ago. After
// a fall in capacity the two differ by all that the lane has since held back.
func (r *rateControl) presentQueue() time.Duration {
	if r.queue <= 2*targetQueue {
		return r.queue
	}
	implied := time.Duration(float64(r.inFlight)/r.capacity*float64(time.Second)) - r.rtt
	return min(r.queue, max(implied, 2*targetQueue))
}

func (r *rateControl) pacing(now time.Duration) float64 {
	if rate := min(r.capacity*r.gain(now), r.ceiling.allows(now)); r.limit == 0 || rate < r.limit {
		return rate
	}
	return r.limit
}

// timeFor returns how long the lane's share of the link takes to carry bytes.
func (r *rateControl) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) / r.capacity * float64(time.Second))
}

// window bounds the bytes in flight, for when acknowledgements stop.
func (r *rateControl) window() int {
	return int(2*r.capacity*(r.rtt+4*targetQueue).Seconds()) + 2*MaxBatch
}

// open begins a burst after idleness.
func (r *rateControl) open(now time.Duration) {
	r.boost, r.boostUntil, r.calm = 2, now+openTime, 0
}

func (r *rateControl) askProbe(now time.Duration) { r.probes, r.probeAt = maxProbes, now }

// probe returns the bytes of padding to send, if a probe is due.
func (r *rateControl) probe(now time.Duration) int {
	if r.probeAt == 0 || now-r.probeAt > idleTime || r.probes == 0 || now-r.full < idleTime/2 {
		return 0
	}
	// On a very slow link even the smallest probe is long, and must be rare. But only
	// a probe will show that the link is no longer slow, so they become rare by degrees.
	rest := min(8*(r.timeFor(minProbe)-4*openTime), max(2*r.rested, firstRest))
	if r.measured && now-r.probeUntil < rest {
		return 0
	}
	r.rested = rest
	if r.boost = 2; !r.measured {
		r.boost = 3
	} else if r.probes < maxProbes || r.capacity < r.peak/2 {
		// A link that has slumped most often comes right back. The smallest probe costs the same at any speed.
		r.boost = min(max(r.peak/r.capacity, 2), max(maxBoost, r.timeFor(minProbe).Seconds()/openTime.Seconds()))
	}
	r.measured = r.measured || r.probed > maxProbes // a guess is better than no figure at all
	r.probed++
	r.probes, r.probeAt, r.boostUntil = r.probes-1, 0, now+time.Second
	rate := r.pacing(now)
	bytes := max(rate*openTime.Seconds(), minProbe)
	r.boostUntil = now + time.Duration(bytes/rate*float64(time.Second))
	r.probeUntil = r.boostUntil + 4*tailPing
	return int(bytes)
}

func (r *rateControl) adopt(capacity float64) {
	r.set(capacity)
	r.measured, r.peak = true, max(r.peak, r.capacity)
}

func (r *rateControl) set(capacity float64) {
	if r.capacity = min(max(capacity, minRate), maxRate); r.limit > 0 {
		r.capacity = min(r.capacity, r.limit)
	}
}

// observe takes the newest packet of an acknowledgement.
func (r *rateControl) observe(now time.Duration, m mark) {
	queue := r.measureQueue(now, m)
	r.endRound(now, m, queue)

	if r.stalls(m, queue) || r.breaks(m) {
		r.sample(now)
		r.start, r.last, r.opening, r.leastQueue, r.queue, r.calm = m, m, true, queue, min(r.queue, queue), 0
		return
	}
	r.last, r.leastQueue = m, min(r.leastQueue, queue)
	if m.arrived-r.start.arrived >= sampleTime && m.sentBytes-r.start.sentBytes >= minBurst {
		r.sample(now)
		r.start, r.opening, r.leastQueue = m, false, queue
	}
}

// breaks reports whether a packet begins a new burst: after a gap in the
// sending, after an outage, or where a probe starts or ends.
func (r *rateControl) breaks(m mark) bool {
	gap := m.sent - r.last.sent
	sparse := float64(m.sentBytes-r.last.sentBytes) < r.capacity/5*gap.Seconds()
	return sparse && (gap > 2*burstTime || m.starved != r.last.starved) ||
		min(gap, m.arrived-r.last.arrived) > idleTime || m.probing != r.last.probing
}

// stalls reports whether a packet is the first to arrive after a standstill. That
// may be a link that has collapsed, or a far machine that was not running, and
// must not be measured until it is known which. If it was the machine, the
// delay vanishes at once; if not, the next packet is as slow, and counts.
func (r *rateControl) stalls(m mark, queue time.Duration) bool {
	if queue < r.held/2 {
		r.held = 0
	}
	waited := m.arrived - r.last.arrived - (m.sent - r.last.sent)
	if r.held > 0 || waited < stallTime+4*r.timeFor(int(m.sentBytes-r.last.sentBytes)) {
		return false
	}
	r.held = queue
	return true
}

// sample learns from the packets between start and last.
func (r *rateControl) sample(now time.Duration) {
	from, to := r.start, r.last
	span, bytes := to.arrived-from.arrived, float64(to.sentBytes-from.sentBytes)
	if span < openTime/3 || bytes < minBurst {
		return
	}
	sending := bytes / max(to.sent-from.sent, 1).Seconds()
	// Packets lost at random took their turn on the link; those lost to overflow did not.
	arriving := min(bytes, float64(to.arrivedBytes-from.arrivedBytes)*1.03/(1-r.loss)) / span.Seconds()
	endQueue := to.arrived - to.sent - r.baseDelay
	starved := to.starved != from.starved
	slowed := arriving < 0.85*sending && endQueue > noQueue/2
	queued := r.leastQueue > noQueue || slowed
	r.arrivalRate, r.sampled = arriving, now
	if r.queue = (r.leastQueue + endQueue) / 2; !queued {
		r.queue = r.leastQueue
	}

	weight := float64(span) / float64(span+30*time.Millisecond)
	if r.opening {
		weight = float64(span) / float64(span+3*time.Millisecond)
	}
	before := r.capacity
	switch {
	case slowed || queued && !starved:
		// What a stalled machine lets through all at once is not the link's doing.
		r.set(before + weight*(min(arriving, 1.3*max(sending, before))-before))
		r.measured, r.full, r.calm = true, now, 0
	case arriving > before && r.policed == 0 && to.probing:
		r.set(max(min(arriving, sending), before))
	case arriving > before && r.policed == 0:
		r.set(before + max(weight, 0.5)*max(min(arriving, sending)-before, 0))
	case !starved && !to.probing && sending < 0.7*min(from.pacing, to.pacing): // this machine is the limit
		r.set(before + weight/4*(arriving-before))
		r.measured = true
	}
	if starved || queued || to.probing {
		r.calm = 0
	} else if r.calm == 0 {
		r.calm = now
	} else if r.capacity < 0.75*r.peak && now > r.probeUntil+r.rtt && r.policed == 0 {
		r.askProbe(now)
	}
	if to.probing {
		if !queued && r.capacity > 1.3*before {
			r.probeAt = now
		} else {
			r.measured = true
		}
	}
	r.peak = max(r.peak*(1-span.Seconds()/60), r.capacity)
	r.followDrain(now, span, slowed || starved)
}

// state describes the lane. yield is the share of the link's bytes that are frames delivered.
func (r *rateControl) state(now time.Duration, yield float64) lane.State {
	const recent = 5 * sampleTime
	s := lane.State{RTT: r.rtt, Loss: r.loss, Full: now-r.full < recent}
	if r.measured {
		s.Capacity = r.capacity * yield
	}
	if now-r.sampled < recent && !r.last.probing {
		s.Rate = r.arrivalRate * yield
	}
	if now-r.last.sent < r.rtt+2*r.queue+recent {
		s.Queue = r.queue
	}
	return s
}
