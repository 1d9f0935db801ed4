package rate

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// A probe sends faster than the link is thought to carry. Its lead-in starts a queue,
	// and the rest shows the capacity, if it is slowed to slowedShare of its rate.
	slowedShare = 0.85
	// All lanes have reported it once wholeShare of its bytes are accounted for.
	wholeShare = 0.98
	// Of a link that is not known, each part takes a slot, at firstGain times what has been found.
	firstGain = 2.5
	// But once that is all that the trunk is sized for, the lead-in is longLeadIn. Where each machine has a
	// bucket, every lane that short probes bring in lets more through, and they would never fill the link.
	longLeadIn = 5 * mesh.SlotTime
	// New links take firstTurns turns, which is about as long as each waits for a probe's result.
	firstTurns = 6
	// Of a link that is known, the two parts are as short as the lanes' timers allow.
	probeLeadIn = 3 * time.Millisecond
	probeLength = 10 * time.Millisecond
	leastProbe  = 16 * packetSize
	// A probe finds no more than the last if the lanes were changing, or their machines are the limit.
	mostFailures = 4

	// The plan starves a link whose capacity has slumped below slumpShare of its peak, so only a probe will see it recover.
	slumpShare = 0.5
	// Such probes are probeEvery apart, and restRatio times as long as the link took to carry the last.
	// A link that has always been very slow waits slowProbeEvery more, or probes would swamp it.
	probeEvery     = time.Second
	restRatio      = 8
	slowProbeEvery = 5 * time.Second
	restProbeEvery = 20 * time.Second

	// A link is not probed while it has ampleGain times its even part of an uplink.
	ampleGain = 1.2

	// Work earns paddingShare of its bytes. The budget holds what the last longMemory or so of work has earned.
	paddingShare = 0.028
)

// Budget is the bytes that all of a site's links may yet spend on probes. A new link's first probes
// are free: there has been no work, and the first step should not start blind. One that is believed very slow may overdraw it.
type Budget struct {
	bytes float64
	at    time.Duration

	askedAt time.Duration
	answer  bool
}

// Earn takes bytes of chunks that the site has sent.
func (b *Budget) Earn(clock time.Duration, work float64) {
	if work > 0 { // a rest takes nothing from it, since the probes before the next step need it most
		b.bytes = b.bytes*(1-weight(min(max(clock-b.at, 0), slowMemory), longMemory)) + paddingShare*work
	}
	b.at = clock
}

// Forgive cancels any debt.
func (b *Budget) Forgive() { b.bytes = max(b.bytes, 0) }

// affords gives one answer to all the links that ask at a moment, so that a site's last ones are not always refused. Later work pays the debt.
func (b *Budget) affords(clock time.Duration) bool {
	if clock != b.askedAt {
		b.askedAt, b.answer = clock, b.bytes >= 0
	}
	return b.answer
}

// probe is the state of measuring a link by a burst.
type probe struct {
	mesh.Probe // the last
	budget     *Budget
	again      bool          // the last found more than was believed, and did not fill the link
	atRest     bool          // the link had no work when the last was ordered
	begun      bool          // a new link has had its first
	failures   int           // of a new link's
	wake       int64         // the slots before this met what it left in a slow link's queue
	next       time.Duration // no other is due before this
	spare      time.Duration // nor before this, while work keeps the link fed

	joint *jointResult // where to put what the last finds, if it was sent with the site's other links
}

// leadSlots returns how many slots the lead-in touches.
func (p *probe) leadSlots() int64 { return max(int64(p.LeadIn/mesh.SlotTime), 1) }

func (p *probe) covers(slot int64) bool { return slot >= p.Slot-p.leadSlots() && slot <= p.Slot }

// Probing reports whether the link is waiting for a probe's result, which should be hurried.
func (l *Link) Probing() bool { return l.mode == starting || l.probe.again || l.awaitsProbe() }

func (l *Link) awaitsProbe() bool { return uint64(l.probe.Slot-l.history.next) < pastSlots }

// probeIsIn reports whether the lanes have accounted for a probe, or never will. At rest
// they report seldom, so the lead may not know of them all, and counts bytes instead.
func (l *Link) probeIsIn() bool {
	p, h := &l.probe, &l.history
	late, enough := time.Duration(h.now-p.Slot)*mesh.SlotTime-l.trunk.RTT, slowedShare
	if late < 3*decideTime { // what a lane reports after the verdict would pass for a trickle that overflowed
		enough = wholeShare
	}
	return late > probeEvery/4 || h.at(p.Slot-1).Sent+h.at(p.Slot).Sent >= enough*p.Rate*(min(p.LeadIn, mesh.SlotTime)+p.Length).Seconds()
}

// considerProbe orders a probe, if one is due.
func (l *Link) considerProbe() {
	p := &l.probe
	if !l.hasWork() && l.trunk.Clock-l.fullAt > probeEvery && l.capacity < leastPulsing { // the work that the last one held up is over
		p.next = min(p.next, l.trunk.Clock)
	}
	if l.trunk.Soon && l.mode == testing { // the last step ended before its pulses had found anyone
		l.become(own)
	}
	switch {
	case l.awaitsProbe(), l.bloat.since != 0, l.trunk.Gauged:
		return
	case l.mode == starting:
		p.Probe = l.firstProbe()
	case l.climbDue():
		p.Probe, p.again = l.shortProbe(l.climb.rate), false
		p.budget.bytes -= max(p.Rate-max(proofGain*l.peak, l.capacity), 0) * (p.LeadIn + p.Length).Seconds()
	case p.again || l.probeDue():
		p.Probe, p.atRest = l.laterProbe(), !p.again && !l.hasWork()
		p.budget.bytes -= p.Rate * (p.LeadIn + p.Length).Seconds()
	default:
		return
	}
	p.joint = nil
	l.scheduleProbe()
}

// scheduleProbe puts the probe off until the lanes have heard of it.
func (l *Link) scheduleProbe() {
	l.probe.Slot += l.history.now + int64(decideTime/mesh.SlotTime) + l.probe.leadSlots()
}

func (l *Link) firstProbe() mesh.Probe {
	next := mesh.Probe{LeadIn: mesh.SlotTime, Length: mesh.SlotTime, Rate: firstGain * l.capacity}
	if l.trunk.Sized > 0 && next.Rate >= l.trunk.Sized {
		next.LeadIn, next.Rate = longLeadIn, l.trunk.Sized
	}
	next.Rate = l.limited(next.Rate)
	if !l.probe.begun { // all links begin together, and would each find only a part of the uplink
		next.Slot, l.probe.begun = 2*int64(l.trunk.Turn%firstTurns), true
	}
	return next
}

func (l *Link) laterProbe() mesh.Probe {
	// A link that has slumped most often comes right back, but one that has collapsed would take seconds over such a probe.
	next := l.shortProbe(min(max(l.best()*3/2, mostGain*l.capacity), 3*mostGain*l.capacity))
	next.Slot = int64(l.trunk.Turn)
	return next
}

func (l *Link) shortProbe(rate float64) mesh.Probe {
	rate = l.limited(max(rate, leastProbe/mesh.SlotTime.Seconds()))
	length := min(max(probeLength+3*l.jitter, seconds(leastProbe/rate)), mesh.SlotTime)
	return mesh.Probe{LeadIn: probeLeadIn, Length: length, Rate: rate}
}

// best returns what the link may come back to. One that has always been slow may be new to being fast.
func (l *Link) best() float64 { return l.limited(max(l.peak, mesh.AssumedCapacity)) }

func (l *Link) hasWork() bool { return l.trunk.Busy || l.trunk.Clock-l.restedAt > probeEvery }

// probeDue reports whether work would gain from the link's being measured again.
func (l *Link) probeDue() bool {
	now := l.trunk.Clock
	// Work measures a link that it fills. A probe would find no room in the queue, and take the little that passed for its rate.
	if now < l.probe.next || l.flooded() || (l.longQueue() && now-l.fullAt < probeEvery) {
		return false
	}
	if now < l.probe.spare && l.restedAt < l.probe.next-probeEvery {
		return false
	}
	// A link that is believed too slow for pulses or haste would stay so, and hold up even control frames.
	// So if it has anything to send it is probed, whatever the budget or bucket: at once if it has been faster, and else seldom.
	if l.capacity < l.limited(leastPulsing) && l.hasWork() {
		wasFaster := leastPulsing < slumpShare*l.peak && !l.spare()
		return wasFaster || now >= l.probe.next+slowProbeEvery
	}
	// At rest too, since tables and plans are cut down to fit it.
	if l.capacity < l.limited(leastPulsing) && now >= l.probe.next+restProbeEvery {
		return true
	}
	starved := l.trunk.Busy && l.capacity < slumpShare*l.best()
	if l.pulsing() || now-l.fullAt <= probeEvery || l.ample() || (l.trunk.Narrowest > 0 && l.trunk.Busy) {
		return false
	}
	return (l.trunk.Soon || (starved && !l.hasBucket())) && l.probe.budget.affords(now)
}

// learnProbe takes the last slot of a probe.
func (l *Link) learnProbe(s *slot) {
	p, before := &l.probe, l.capacity
	l.sample = sample{}
	rate, filled := l.measureProbe(s)
	if p.joint != nil {
		p.joint.sent = min(s.Sent/p.Length.Seconds()*l.yield, p.joint.offered)
		p.joint.arrived, p.joint.slowed = rate*l.yield, filled || s.Lost > s.Sent/2
		p.next = max(p.next, l.trunk.Clock+probeEvery/4) // its queue is no tenant's
		return
	}
	if l.climb.rate > 0 && l.mode == own {
		l.learnClimb(s, rate, filled)
		return
	}
	switch {
	case l.peak > 0 && s.Sent+l.history.at(p.Slot-1).Sent == 0: // the link has carried work, and a stopped machine has slept through this
	case !s.Timed && l.mode == starting: // the lead-in alone was too much for the link, or even took its lane down
		l.setCapacity(l.capacity / (firstGain * firstGain))
	case !filled && s.Sent+l.history.at(p.Slot-1).Sent < leastSample: // the rest may still be in a very slow link's queue
	case (!filled || l.trunk.Narrowest > 0) && l.mode != starting: // a relay may be what slowed it
		l.setCapacity(max(l.capacity, l.credible(rate)))
	case !filled: // so this is only the least that it carries
		l.setCapacity(max(l.capacity, rate))
	case l.mode == starting:
		l.setCapacity(rate)
		if s.Queue < longQueue && l.loss.excessive(s.Sent, s.Lost) {
			l.dropping = longMemory
		}
		l.learnBucket(p.Slot-p.leadSlots(), p.Slot-1, l.history.at(p.Slot-1).Queue)
	default:
		l.level.probed(rate)
		l.setCapacity(l.capacity + (rate-l.capacity)*weight(p.Length, l.jitter))
	}
	if filled && l.mode != starting && p.Rate < 3*l.capacity { // a bucket would have let it through, so the link had only shrunk
		l.bucketUntil = 0
	}
	if filled {
		l.peak = max(l.peak, l.capacity)
	}
	grew := l.capacity > before*(1+pulseDepth)
	if !grew {
		p.failures++
	}
	p.again = l.mode != starting && grew && !filled && l.capacity < mostGain*l.best()
	p.next = l.trunk.Clock + max(probeEvery, restRatio*s.Queue)
	if l.mode != starting && l.capacity < leastPulsing && p.atRest { // it held up nothing, and must not put off one that work will need
		p.next = l.trunk.Clock + max(probeEvery, s.Queue)
	}
	if lost := s.Lost + l.history.at(p.Slot-1).Lost; l.capacity < leastPulsing && (!s.Timed || lost > 0) { // its queue may be too short to show that
		p.spare = l.trunk.Clock + min(seconds(2*leastProbe/l.capacity), 2*slowProbeEvery)
		p.wake = p.Slot + int64(probeEvery/mesh.SlotTime)
	}

	measured := l.capacity > l.whole || (filled && l.mode != shared)
	if l.mode == starting {
		measured = filled || p.LeadIn == longLeadIn || p.failures >= mostFailures
	}
	if measured {
		l.become(own)
	}
}

// measureProbe returns the rate at which a probe arrived, and whether the link was what slowed it.
func (l *Link) measureProbe(s *slot) (rate float64, filled bool) {
	if !s.Timed {
		return 0, false
	}
	p, leadIn := &l.probe, l.history.at(l.probe.Slot-1)
	if p.LeadIn == longLeadIn {
		return l.measureLongProbe()
	}
	sending := max(mesh.SlotTime-s.Early, p.Length) + leadIn.Early // the timed lane may have lost its last packets
	growth := s.Queue - cmp.Or(leadIn.Queue, l.jitter)
	// What the lead-in sent after its timed packet is in that growth too.
	behind := min(leadIn.Early.Seconds()/min(p.LeadIn, mesh.SlotTime).Seconds(), 1) * l.loss.passed(s.Sent, s.Lost) / max(s.Sent, 1) * l.leadInSent(leadIn)
	rate = (l.loss.passed(s.Sent, s.Lost) + behind) / (sending + max(growth, 0)).Seconds()
	// If a new link's bucket ran out only after the lead-in, part of that rate was tokens.
	primed := l.mode != starting || leadIn.Queue > noQueue || l.loss.excessive(leadIn.Sent, leadIn.Lost)
	return rate, primed && rate*sending.Seconds() < slowedShare*(s.Sent+behind)
}

// leadInSent returns the bytes of a probe's lead-in. In the midst of work, its slot has others before them.
func (l *Link) leadInSent(leadIn *slot) float64 {
	if !l.trunk.Busy {
		return leadIn.Sent
	}
	return min(leadIn.Sent, l.probe.Rate*l.probe.LeadIn.Seconds())
}

// measureLongProbe goes by the probe's second half. Most of it may be lost, and one slot's survivors are then too few.
func (l *Link) measureLongProbe() (rate float64, filled bool) {
	const sending = (longLeadIn + mesh.SlotTime) / 2
	h, last := &l.history, l.probe.Slot
	before := last - int64(sending/mesh.SlotTime)
	var sent, passed float64
	for n := before + 1; n <= last; n++ {
		s := h.at(n)
		sent, passed = sent+s.Sent, passed+l.loss.passed(s.Sent, s.Lost)
	}
	rate = passed / (sending + max(h.at(last).Queue-h.at(before).Queue, 0)).Seconds()
	return rate, rate*sending.Seconds() < slowedShare*sent
}

// ample reports whether the link has far more capacity than uplinks leave it, so that a probe would change no plan.
func (l *Link) ample() bool { return l.part.even > 0 && l.capacity > ampleGain*l.part.even }
