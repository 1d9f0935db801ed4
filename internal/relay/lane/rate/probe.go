package rate

import (
	"cmp"
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// A probe sends faster than the link is thought to carry. Its lead-in starts a queue,
	// and the rest shows the capacity, if it is slowed to slowedShare of its rate.
	slowedShare = 0.85
	// Of a link that is not known, each part takes a slot, at firstGain times what has been found.
	firstGain = 2.5
	// Of one that is, they are as short as the lanes' timers allow.
	probeGain   = 2
	probeLeadIn = 3 * time.Millisecond
	probeLength = 10 * time.Millisecond
	leastProbe  = 16 * packetSize
	// A probe finds no more than the last if the lanes were changing, or their machines are the limit.
	mostFailures = 4

	// The plan starves a link whose capacity has slumped below slumpShare of its peak, so only a probe will see it recover.
	slumpShare = 0.5
	// Such probes are probeEvery apart, and restRatio times as long as the link took to carry the last.
	probeEvery     = time.Second
	restRatio      = 8
	slowProbeEvery = 5 * time.Second

	// Work earns paddingShare of its bytes. The budget holds what work has earned in the last budgetMemory or so.
	paddingShare = 0.028
	budgetMemory = time.Minute
)

// Budget is the bytes that all of a site's links may yet spend on probes. A new link's first probes
// are free: there has been no work, and the first step should not start blind. One that is believed very slow may overdraw it.
type Budget struct {
	bytes float64
	at    time.Duration
}

// Earn takes bytes of chunks that the site has sent.
func (b *Budget) Earn(clock time.Duration, work float64) {
	b.bytes = b.bytes*(1-weight(max(clock-b.at, 0), budgetMemory)) + paddingShare*work
	b.at = clock
}

// probe is the state of measuring a link by a burst.
type probe struct {
	mesh.Probe // the last
	budget     *Budget
	series     bool          // another is to follow, until one fills the link
	failures   int           // of a new link's
	next       time.Duration // no other is due before this
	fooled     time.Duration // nor this, since a bucket was seen
}

func (p *probe) covers(slot int64) bool { return slot == p.Slot || slot == p.Slot-1 }

// Probing reports whether the link is waiting for a probe's result, which should be hurried.
func (l *Link) Probing() bool { return l.probe.series || l.awaitsProbe() }

func (l *Link) awaitsProbe() bool { return uint64(l.probe.Slot-l.history.next) < pastSlots }

// probeIsIn reports whether the lanes have accounted for a probe, or never will. At rest
// they report seldom, so the lead may not know of them all, and counts bytes instead.
func (l *Link) probeIsIn() bool {
	p, h := &l.probe, &l.history
	overdue := time.Duration(h.now-p.Slot)*mesh.SlotTime > l.trunk.RTT+probeEvery/4
	return overdue || h.at(p.Slot-1).Sent+h.at(p.Slot).Sent >= slowedShare*p.Rate*(p.LeadIn+p.Length).Seconds()
}

// considerProbe orders a probe, if one is due.
func (l *Link) considerProbe() {
	p := &l.probe
	if l.awaitsProbe() || !(p.series || l.probeDue()) {
		return
	}
	next := mesh.Probe{Slot: l.history.now + 3, LeadIn: mesh.SlotTime, Length: mesh.SlotTime, Rate: min(firstGain*l.capacity, l.mostFirst())}
	if l.mode != starting {
		next.Slot += int64(l.trunk.Turn)
		next.Length = min(probeLength+3*l.jitter, mesh.SlotTime)
		// A link that has slumped most often comes right back, but one that has collapsed would take seconds over such a probe.
		next.Rate = max(min(max(l.best()*3/2, probeGain*l.capacity), 3*probeGain*l.capacity), leastProbe/mesh.SlotTime.Seconds())
		next.Length = min(max(next.Length, seconds(leastProbe/next.Rate)), mesh.SlotTime)
		next.LeadIn = probeLeadIn
		p.budget.bytes -= next.Rate * (next.LeadIn + next.Length).Seconds()
	}
	next.Rate = l.limited(next.Rate)
	p.Probe = next
}

// mostFirst bounds a new link's probes. Where each machine has a bucket, every lane
// that they bring in lets more through, and they would go on to many times the capacity.
func (l *Link) mostFirst() float64 { return cmp.Or(l.trunk.Sized, math.Inf(1)) * 3 / 2 }

// best returns what the link may come back to. One that has always been slow may be new to being fast.
func (l *Link) best() float64 { return l.limited(max(l.peak, firstRate)) }

// probeDue reports whether work would gain from the link's being measured again.
func (l *Link) probeDue() bool {
	now := l.trunk.Clock
	// A link that is believed too slow for pulses or haste would stay so, and hold up even control frames. So if it
	// has anything to send it is probed, whatever the budget or bucket: at once if it has been faster, and else seldom.
	wanted := l.trunk.Busy || now-l.restedAt > probeEvery
	wasFaster := leastPulsing < slumpShare*l.peak && l.aim() > mesh.SpareShare
	if wanted && l.capacity < l.limited(leastPulsing) && now >= l.probe.next && (wasFaster || now >= l.probe.next+slowProbeEvery) {
		return true
	}
	if now < max(l.probe.next, l.probe.fooled) {
		return false
	}
	if l.pulsing() && l.capacity > 4*leastPulsing {
		return false
	}
	starved := l.trunk.Busy && max(l.capacity, l.claim()/l.aim()) < slumpShare*l.best()
	return l.probe.budget.bytes >= 0 && now-l.fullAt > probeEvery && (starved || l.trunk.Soon)
}

// learnProbe takes a slot of a probe, and with the second learns from both.
func (l *Link) learnProbe(s *slot) {
	p, leadIn := &l.probe, l.history.at(l.probe.Slot-1)
	if s == leadIn {
		return
	}
	l.sample = sample{}
	before, filled := l.capacity, false
	if s.Timed {
		sending := max(mesh.SlotTime-s.Early+leadIn.Early, p.Length/2)
		growth := s.Queue - cmp.Or(leadIn.Queue, l.jitter)
		// What the lead-in sent after its timed packet is in that growth too.
		behind := min(leadIn.Early.Seconds()/p.LeadIn.Seconds(), 1) * l.loss.passed(s.Sent, s.Lost) / max(s.Sent, 1) * leadIn.Sent
		rate := (l.loss.passed(s.Sent, s.Lost) + behind) / (sending + max(growth, 0)).Seconds()
		// If a new link's bucket ran out only after the lead-in, part of that rate was tokens.
		primed := l.mode != starting || leadIn.Queue > noQueue || l.loss.excessive(leadIn.Sent, leadIn.Lost)
		filled = primed && rate*sending.Seconds() < slowedShare*(s.Sent+behind)
		l.takeProbe(rate, filled, leadIn, s)
	} else if l.mode == starting {
		// The lead-in alone was too much for the link, or even took its lane down.
		l.setCapacity(l.capacity / (firstGain * firstGain))
	}
	grew := l.capacity > before*(1+pulseDepth)
	if !grew {
		p.failures++
	}
	if l.mode == starting {
		p.series = (grew || p.failures < mostFailures) && p.Rate < l.mostFirst()
	} else {
		p.series = grew && !filled && l.capacity < l.best()
	}
	p.next = l.trunk.Clock + max(probeEvery, restRatio*s.Queue)
}

// takeProbe takes the rate at which a probe arrived. Unless it filled the link, that is only the least that it carries.
func (l *Link) takeProbe(rate float64, filled bool, leadIn, s *slot) {
	switch {
	case !filled:
		l.setCapacity(max(l.capacity, rate))
	case l.mode == starting:
		l.setCapacity(rate)
		l.depth = 1
		if s.Queue < longQueue && l.loss.excessive(s.Sent, s.Lost) {
			l.depth = -1
		}
		l.setBucket(seconds(l.loss.passed(leadIn.Sent, leadIn.Lost)/rate) - mesh.SlotTime - leadIn.Queue)
		l.ahead = mostBucket // so short a probe cannot show that there is no bucket
	default:
		l.setCapacity(l.capacity + (rate-l.capacity)*weight(l.probe.Length, l.jitter))
	}
	if filled {
		l.peak = max(l.peak, l.capacity)
	}
	if (l.mode != starting && l.capacity > l.whole) || (filled && l.mode != shared) {
		l.become(own)
	}
}
