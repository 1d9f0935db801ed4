package rate

import (
	"cmp"
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// targetQueue is the delay that a busy link is kept at. It hides the lanes' timers, and shows at once any change in capacity.
	targetQueue = 12 * time.Millisecond
	// Less than noQueue may be a batch or two, or a busy machine.
	noQueue = 5 * time.Millisecond
	// Nor is the time that ownQueue bytes take. On a slow link that is the packets' own, and it lets a
	// cluster that has less of a link bear a longer queue than one that has more, so that they draw level.
	ownQueue = 2 * packetSize
	// A link that overflows with less than longQueue is shallow.
	longQueue = 2 * targetQueue
	// decideTime is about how long a slot takes to end, be reported, and be answered.
	decideTime = 2 * mesh.SlotTime

	// The capacity is averaged over capacityMemory, and figures that are noisier over slowMemory.
	// What changes seldom is remembered for longMemory.
	capacityMemory = 30 * time.Millisecond
	slowMemory     = 500 * time.Millisecond
	longMemory     = time.Minute
	// A link is fed if the lanes sent fedShare of what they were allowed.
	fedShare = 0.7
	// Haste grows only while they use pressedShare of it. Otherwise it would be untried, and the next burst of work would overflow.
	pressedShare = 0.9
	// It is at rest if they sent less than restShare.
	restShare = 0.1

	// The rate is the capacity times a gain, from 1/mostGain to mostGain.
	mostGain = 2.0
	// overflowGain empties a queue that is too short to show as delay.
	overflowGain = 0.92
	// Haste starts at one of these, and doubles each time that a fed link is heard not to be full.
	// A shallow link gives no warning before it overflows.
	deepHaste    = 0.1
	shallowHaste = 0.02

	// mostBucket is the most that a bucket is believed to hold, as time at the link's capacity.
	mostBucket = 300 * time.Millisecond

	// A link that is never at rest is drained for drainTime in each basePeriod, so that its lanes see
	// their delay with no queue. That goes by the clock, or another cluster would fill the gap.
	drainTime = 80 * time.Millisecond

	// A batch is batchTime of the whole link: large enough to be cheap, and small beside the queue. A full or
	// shallow queue takes of each batch only what has come free since the one before, so there it is shortBatch.
	batchTime  = 2 * time.Millisecond
	shortBatch = 350 * time.Microsecond
	// All lanes may send at the same moment, which must come to no more than togetherLanes such batches.
	togetherLanes = 5

	// lookEvery is longer than a probe keeps an uplink full.
	lookEvery = 100 * time.Millisecond

	leastRate = 4e3
)

type mode uint8

const (
	starting mode = iota // probes are measuring it for the first time
	own                  // nobody else is known to press on it
	testing              // its capacity has fallen, and pulses are finding out why
	shared               // other tenants fill it
)

// Trunk is what the lead knows of a link's lanes when it decides.
type Trunk struct {
	mesh.Policy
	Clock     time.Duration // the site's
	Through   int64         // the first slot that some lane has yet to finish
	RTT       time.Duration
	Arrivals  Arrivals
	Ends      time.Duration // the mean queue in the relays at their ends. Each lane's own has been taken off its slots
	Narrowest float64       // the least capacity of those relays; 0 unless one has been full
	Behind    bool          // this machine has lately been too busy to keep time, which lengthens every round trip
	Stalled   bool          // it has just been stopped for a while, which passes for a queue
	Sized     float64       // the rate that all its lanes together are meant for; 0 if that is not known
	Busy      bool          // some site has work
	Soon      bool          // a step is about to begin
	Gauged    bool          // another link measures its haul
	Turn      int           // the slots by which to put off a probe, so that it measures this link and not the site's uplink
}

// Link is the rate control of one direction between two sites. Make it with NewLink.
type Link struct {
	trunk   Trunk // as last told
	history history
	sample  sample // being gathered
	mode    mode

	capacity float64       // the rate at which the link serves Braid when it is full
	averaged time.Duration // the time that it is an average over; 0 if the link has just filled
	whole    float64       // the same, with no other tenants
	peak     float64       // of the capacity, lately
	fullAt   time.Duration
	restedAt time.Duration // when it was last not fed
	idleAt   time.Duration // when no site last had work
	calm     time.Duration // for which it has been fed, and not full

	reported, growth time.Duration // the queue that the lanes last saw, and how it had changed
	queue, jitter    time.Duration // smoothed

	bucket, tokens time.Duration // as time at the capacity
	ahead          time.Duration // what the last look found of it
	bucketUntil    time.Duration // it is taken to have one of a slot or more, though later looks may miss it
	unused         time.Duration // the tokens of the largest bucket that it might have, which a rest fills
	settled        bool          // the lanes have given way since the last such rest, so the capacity is no longer tokens
	dropping       time.Duration // for which it has overflowed since it last had a long queue

	part      part    // as the Site has it
	yield     float64 // the share of its bytes that the table counts
	carried   bool    // the kernel paces its lanes
	undo      float64 // the capacity before a fall that may yet be put down to an uplink
	undoUntil time.Duration
	alone     time.Duration // for which it has met a longer queue than its uplinks are said to have

	sightings int // see lookAtRest
	lookedAt  time.Duration
	mustered  int // see Muster

	ends  ends
	climb climb
	proof proof
	level level
	slump slump
	loss  loss
	flood flood
	bloat bloat
	share share
	probe probe
	ways  ways
}

// NewLink returns the control of a link. known is what the table says of it, if anything.
func NewLink(known mesh.Link, budget *Budget) *Link {
	l := &Link{capacity: mesh.AssumedCapacity, ahead: mostBucket, loss: loss{chance: firstLoss, weight: firstWeight}, probe: probe{budget: budget}}
	if known.Capacity > 0 {
		l.setCapacity(known.Capacity)
		l.peak, l.proof.most = l.capacity, l.capacity
		l.become(own)
	}
	if known.Shared() {
		l.whole = known.Whole
		l.become(shared)
	}
	return l
}

// Muster takes the number of lanes at a site that has yet to do any work, and measures the link again if that has grown. Relays that start
// together each lead for a moment, and probe at once. What one of them has found by then is a part of the link, or only the first guess.
func (l *Link) Muster(lanes int) {
	if lanes > l.mustered && !l.pulsing() && l.capacity >= leastPulsing {
		l.become(starting)
	}
	l.mustered = max(l.mustered, lanes)
}

// become changes the mode.
func (l *Link) become(next mode) {
	if l.mode == starting {
		l.proof.most = l.capacity
	}
	switch {
	case next == starting:
		l.dropping, l.probe.failures, l.probe.begun, l.level = 0, 0, false, level{}
	case next == own:
		l.whole = l.capacity
	case !l.pulsing():
		l.share.begin(l.whole, l.loss.recent)
	}
	l.mode = next
}

func (l *Link) pulsing() bool { return l.mode == testing || l.mode == shared }
func (l *Link) shallow() bool { return l.queueless() && l.mode != shared }

// queueless reports whether the link drops packets where another would queue them. An outage looks the same, but is over sooner.
func (l *Link) queueless() bool { return l.dropping > overflowSamples*mesh.SlotTime }

func (l *Link) hasBucket() bool { return l.trunk.Clock < l.bucketUntil }

func (l *Link) setCapacity(capacity float64) {
	l.capacity = l.limited(max(l.level.hold(capacity), leastRate))
}

func (l *Link) limited(rate float64) float64 {
	if l.trunk.Cap > 0 {
		return min(rate, l.trunk.Cap)
	}
	return rate
}

// feedbackTime returns how long a change of rate takes to show in the samples.
func (l *Link) feedbackTime() time.Duration {
	return l.trunk.RTT + decideTime + l.blur()
}

// blur returns the time within which jitter, or a slow link's few packets, hide a change.
func (l *Link) blur() time.Duration { return 3*l.jitter + seconds(leastSample/l.capacity) }

// Learn takes in all that the lanes have reported.
func (l *Link) Learn(t Trunk) {
	if back := l.trunk.Clock - t.Clock; back > probeEvery { // the lead's clock has been set back
		for _, at := range []*time.Duration{&l.probe.next, &l.probe.spare, &l.fullAt, &l.restedAt, &l.idleAt, &l.bucketUntil} {
			*at -= back
		}
		l.slump = slump{}
	}
	l.resume(t.Clock)
	l.ends.follow(t, t.Clock-l.trunk.Clock)
	l.trunk, l.carried = t, false
	l.history.advance(mesh.SlotAt(t.Clock))
	l.setCapacity(l.capacity)
	before, known := l.capacity, l.mode != starting
	l.learnArrivals()
	l.judge(t.Through)
	// Where leads keep stalling they keep changing, and each new one takes what the last believed for the link's peak. So no wrong fall would be undone.
	if t.Stalled && known && !l.loss.overflowing {
		l.setCapacity(max(l.capacity, before))
	}
	l.watchRoundTrip()
	l.considerProbe()
}

// Pace decides the link's rate, and returns the part of each of so many lanes.
func (l *Link) Pace(width int) mesh.Pace {
	rate, lanes := l.limited(max(l.capacity*l.gain(), l.claim())), float64(max(width, 1))
	capacity, held := l.capacity, l.part.allowed > 0 && l.part.allowed < rate
	if held {
		rate = max(l.allotted(), min(rate, leastPulsing))
		capacity = min(capacity, rate)
	}
	if l.bloat.since != 0 {
		rate = min(rate, leastRate)
	}
	batch := rate * batchTime.Seconds()
	switch {
	case l.Probing():
		probing := max(rate, l.probe.Rate)
		batch = probing * shortBatch.Seconds()
		if l.part.many {
			batch = max(batch, min(leastSample/2, probing*batchTime.Seconds()*3/4))
		}
	case l.shallow(), l.pulsing():
		batch = rate * shortBatch.Seconds()
	case l.part.allowed > 0: // a small part of an uplink would cost a write, a wake and a read for each packet
		batch = max(batch, min(leastSample, l.capacity*noQueue.Seconds()*3/4, rate*targetQueue.Seconds()/2))
	}
	present := l.history.at(l.history.now)
	present.order = order{rate, rate < l.capacity, l.pulsing(), held && rate < l.capacity}
	pace := mesh.Pace{Rate: rate / lanes, Capacity: capacity / lanes, Batch: batch * min(1, togetherLanes/lanes), Jitter: l.jitter,
		Loss: l.loss.chance, Shared: l.mode == shared, Pulsing: l.pulsing(), Yields: l.yields(), Probe: l.probe.Probe, Way: l.ways.present}
	pace.Probe.Rate /= lanes
	if l.mode == shared {
		pace.Loss = min(l.loss.recent, 2*mostChance)
	}
	return pace
}

// gain returns the ratio of rate to capacity.
func (l *Link) gain() float64 {
	target, now := targetQueue, l.trunk.Clock
	trips := float64(l.calm) / float64(l.feedbackTime())
	// If the link is full after all, the first round adds no more than the target to its queue.
	haste := deepHaste*(math.Exp2(trips)-1) + min(deepHaste, float64(targetQueue)/float64(l.feedbackTime()))
	switch {
	case l.mode == shared && l.share.vacant < 2:
		target, haste = 0, 0
	case l.shallow():
		target, haste = 0, shallowHaste*(math.Exp2(float64(l.calm)/float64(slowMemory))-1.5)
	}
	queue := max(l.queue-l.part.queue-l.withheld(), 0)
	// Acting over one and a half times the feedback's delay keeps the loop well damped.
	gain := 1 + float64(target+l.jitter/3-queue)/float64(l.feedbackTime()*3/2)
	switch {
	case l.loss.overflowing:
		gain = min(gain, overflowGain)
	case now-l.restedAt > basePeriod && now%basePeriod < drainTime:
		gain /= 2
	case !l.empty():
	case l.mode == starting:
		return mostGain
	default:
		gain += haste
	}
	return min(max(gain, 1/mostGain), mostGain)
}

// empty reports whether the last samples met no queue to speak of.
func (l *Link) empty() bool { return l.queue-l.part.queue < noQueue+l.jitter/3 }

func (l *Link) longQueue() bool { return l.queue > longQueue+l.jitter/3 }

// learn takes a sample.
func (l *Link) learn(s sample) {
	if s.sent > 0 && s.lost == s.sent {
		return // an outage says nothing of the link that returns
	}
	s = l.excuse(s)
	wasEmpty := l.empty()
	span := s.span + l.learnQueue(s)
	if !wasEmpty && l.empty() {
		l.noteVanishing(s)
	}
	overflowed := l.learnLoss(s)
	l.testSlump(s)
	// Where nobody else is known, bursts that overflow show the limit even if there are gaps between them.
	bursting := overflowed && l.mode != shared && s.sent > 2*restShare*s.ordered
	// Otherwise a trickle's arrivals are no measure of the link.
	full := bursting || (s.fed() && (overflowed || (!wasEmpty && !l.empty())))
	// But a link that has shrunk is full at far less than its old rate, and what was known of it is then worth little.
	// A relay that stalls leaves just such a queue.
	if l.mode == own && l.queue > l.part.queue+2*longQueue+l.jitter && l.ends.noise < noQueue {
		full = full || (!wasEmpty && s.sent > 2*restShare*s.ordered)
		if full && l.growth > s.span+3*l.jitter {
			l.averaged = s.span
		}
	}
	// What holds a link below its capacity is an uplink, and so is its queue, unless that is far longer than its siblings'.
	if s.held && l.queue < l.part.queue+longQueue+l.jitter/3 && (!overflowed || l.longQueue()) {
		full = false
	}
	if l.awaitsSiblings(s, span, overflowed) {
		full = false
	}
	if full && s.held && l.trunk.Clock > l.undoUntil {
		l.undo, l.undoUntil = l.capacity, l.trunk.Clock+followMemory
	}
	if full {
		l.learnFull(s, span, overflowed)
	} else {
		l.learnSpare(s, span)
	}
	l.learnLevel(s, span, full)
	if l.trunk.Clock <= l.undoUntil && l.part.queue > noQueue && l.queue < l.part.queue+targetQueue {
		l.setCapacity(max(l.capacity, l.undo))
		l.whole, l.undoUntil = max(l.whole, l.capacity), 0
	}
	if l.mode == testing && l.part.queue > longQueue {
		l.become(own)
	}
	if !s.fed() {
		l.restedAt = l.trunk.Clock
	}
	if l.trunk.Busy { // a rest says nothing against it
		l.peak *= 1 - weight(s.span, longMemory)
	}
	l.proof.observe(l.loss.passed(s.sent, s.lost), s.span, l.trunk.Busy)
	if s.timed && s.sent < restShare*s.ordered {
		l.lookAtRest()
	}
}

// learnLoss takes a sample's loss, and reports whether the link overflowed.
func (l *Link) learnLoss(s sample) (overflowed bool) {
	pressing := l.pulsing() || (l.shallow() && (l.loss.chance > usualChance || (s.fed() && !s.gaveWay)))
	overflowed = l.loss.observe(s, l.longQueue(), pressing)
	if overflowed && !l.longQueue() {
		l.dropping += s.span
	}
	return overflowed
}

// memory returns the time over which the capacity is averaged.
func (l *Link) memory() time.Duration { return capacityMemory + 2*l.blur() }

// learnFull takes a sample that found the link full, and that took span to arrive.
func (l *Link) learnFull(s sample, span time.Duration, overflowed bool) {
	// Late reports of earlier slots have been counted in this one. The link would seem several times as fast, and its tenants be driven off.
	if l.pulsing() && s.sent > mostGain*s.ordered+leastProbe {
		return
	}
	served := s.sent // packets that chance loses have taken their turn
	if overflowed || l.pulsing() {
		served = l.loss.passed(s.sent, s.lost)
	}
	// With no queue to show that others want more, only giving way by much leaves it to them.
	if overflowed && l.queueless() && l.spare() {
		served *= l.aim()
	}
	before := scale(cmp.Or(l.averaged, l.memory()+s.span), 1-weight(s.span, l.memory()))
	l.averaged = before + max(span, 0)
	// Tenants' overflow goes on however little is sent. But a link is no slower than its packets' delay shows.
	least := min(packetSize/(l.reported+1).Seconds(), leastPulsing, l.peak*slumpShare, l.capacity*(1+deepHaste))
	if l.loss.recent > leastDelivered { // no tenant presses so hard
		least = 0
	}
	l.setCapacity(max((l.capacity*before.Seconds()+served)/l.averaged.Seconds(), least))
	l.fullAt, l.calm, l.tokens, l.unused = l.trunk.Clock, 0, 0, 0

	// Until the lanes have given way, the capacity may still be falling from what a bucket made it seem.
	if s.gaveWay && !s.held && !l.settled && !l.pulsing() && l.part.queue == 0 && l.ends.noise < noQueue {
		l.learnBucket(l.history.now-pastSlots+1, l.history.next, l.reported)
	}
	l.settled = l.settled || s.gaveWay
	if l.settled {
		l.peak = max(l.peak, l.capacity)
	}

	switch {
	case l.mode == starting:
		l.become(own)
	case l.mode != own:
	case l.capacity > l.whole*fallenShare:
		l.whole = max(l.whole, l.capacity)
	case s.held: // it has not been sending enough for anyone to press it
		l.whole = l.capacity
	case s.gaveWay:
		l.whole = min(l.whole, l.capacity*heldShare/max(l.aim(), mesh.DefaultShare))
		l.become(testing)
	}
}

// learnSpare takes a sample that did not find the link full. What its bucket does not explain, its capacity must.
func (l *Link) learnSpare(s sample, span time.Duration) {
	span = max(span, s.span)
	spent := seconds(min(l.loss.passed(s.sent, s.lost), s.ordered)/l.capacity) - span
	l.tokens = min(l.tokens-spent, l.bucket)
	if l.tokens < 0 {
		l.setCapacity(min(l.capacity*(1-float64(l.tokens)/float64(span+l.memory()/2)), l.ceiling()))
		l.tokens = 0
	}
	l.unused = min(max(l.unused-spent, 0), mostBucket)
	l.settled = l.settled && l.unused < mostBucket

	l.calm, l.averaged = max(l.calm-s.span, 0), 0
	if s.sent >= pressedShare*s.ordered && l.empty() && !s.held {
		l.calm += 2 * s.span
	}
}

// learnBucket finds the most by which the link has run ahead of its capacity, and of its queue, in the slots from first to last.
func (l *Link) learnBucket(first, last int64, queue time.Duration) {
	var ahead, most time.Duration
	for n := last; n >= first; n-- {
		s := l.history.at(n)
		ahead += seconds(l.loss.passed(s.Sent, s.Lost)/l.capacity) - mesh.SlotTime
		most = max(most, ahead-queue)
	}
	if most > 3*mostBucket {
		return // the link has shrunk
	}
	if l.mode != starting { // a link that has shrunk by less looks like a bucket, but seldom twice
		most, l.ahead = min(most, l.ahead), most
	}
	l.bucket = min(most, mostBucket)
	switch {
	case most < noQueue+2*l.blur(), most < longQueue && !l.shallow(): // only the error of measuring it
		l.bucket = 0
	case most >= mesh.SlotTime:
		// A probe or a pulse that a bucket lets through shows nothing, and any more that probes have found was tokens.
		l.peak, l.whole, l.bucketUntil = l.capacity, l.capacity, l.trunk.Clock+longMemory
		l.proof.most = min(l.proof.most, l.capacity)
	}
}

// lookAtRest takes a queue that a trickle has met. A long one is not Braid's, so a step can claim its share from the start.
func (l *Link) lookAtRest() {
	// Other links' probes fill an uplink for a moment, and their work for longer.
	if (l.trunk.Clock-l.lookedAt).Abs() < lookEvery || (l.trunk.Busy && (l.part != part{} || l.ends.noise > noQueue)) {
		return
	}
	l.sightings, l.lookedAt = max(l.sightings-1, 0), l.trunk.Clock
	if l.queue > targetQueue+noQueue+l.jitter && l.trunk.Clock > max(l.fullAt+probeEvery/2, l.probe.next) && !l.Probing() {
		l.sightings += 3
	}
	if l.sightings > 4 && l.mode != shared { // two in a row, or nearly
		l.whole, l.sightings = max(l.whole, l.capacity), 0
		l.setCapacity(l.aim() * l.whole)
		l.become(shared)
	}
}

// learnQueue takes a sample's delay, and returns by how much the queue has grown.
func (l *Link) learnQueue(s sample) (growth time.Duration) {
	switch {
	case s.timed:
		growth = s.queue - l.reported
	case s.sent == 0:
		growth = -min(s.span, l.reported)
	}
	if s.timed && s.fed() && !l.pulsing() {
		// A queue grows or shrinks steadily, and jitter does not. A machine that stalls once is no jitter either.
		jump := min(2*min(growth.Abs(), (growth-l.growth).Abs()), 3*(l.jitter+noQueue), stallTime)
		l.jitter = max(l.jitter+scale(jump-noQueue/2-l.jitter, weight(mesh.SlotTime, slowMemory)), 0)
	}
	l.reported, l.growth = l.reported+growth, growth
	l.queue += scale(l.reported-l.jitter-seconds(ownQueue/l.capacity)-l.queue, weight(s.span, 3*l.jitter))
	if l.longQueue() {
		l.dropping = 0
	}
	return growth
}

// Carried takes the rate that lanes which the kernel paces have delivered, and whether they had more to send.
func (l *Link) Carried(t Trunk, rate float64, full bool) {
	const firstGuess = 10e6 // TCP offers no cheap probe
	elapsed := min(max(t.Clock-l.trunk.Clock, 0), slowMemory)
	l.trunk, l.carried, l.level = t, true, level{}
	if l.mode == starting {
		l.capacity = firstGuess
	}
	if full {
		l.capacity += (rate - l.capacity) * weight(elapsed, slowMemory)
		l.fullAt = t.Clock
	}
	l.setCapacity(max(l.capacity, rate))
	l.peak, l.probe.again = l.capacity, false
	l.become(own)
}

// Describe returns the link as the table has it, given the share of its bytes that are frames.
func (l *Link) Describe(payload float64) mesh.Link {
	yield := payload * (1 - l.loss.chance)
	link := mesh.Link{Up: true, Full: l.trunk.Clock-l.fullAt < 2*decideTime, Lag: l.jitter + l.lag(), Loss: l.loss.chance, Capacity: l.capacity * yield}
	l.yield, link.QueueMs = yield, uint8(min(max(l.queue-l.jitter/3, 0).Milliseconds(), math.MaxUint8))
	if link.Full {
		link.Wait = max(l.queue, 0)
	}
	if l.mode == shared {
		link.Whole = max(l.whole*yield, link.Capacity)
		link.Lag += l.share.lag
	}
	return link
}

// Gross undoes what a new link's Describe does to the rates. Otherwise each change of lead would take the packets' headers off again.
func Gross(link mesh.Link, payload float64) mesh.Link {
	yield := cmp.Or(payload, 1) * (1 - firstLoss)
	link.Capacity, link.Whole = link.Capacity/yield, link.Whole/yield
	return link
}
