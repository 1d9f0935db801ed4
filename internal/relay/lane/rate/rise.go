package rate

import "time"

const surpriseGain = 1.5

type rise struct {
	top    float64
	moved  bool
	found  float64 // by the last probe, if nothing slowed it
	urgent bool
	sureAt time.Duration
}

func (l *Link) surprised() {
	l.rise.moved, l.probe.budget.movedAt = true, l.trunk.Clock
}

func (l *Link) swinging() bool {
	return l.probe.budget.movedAt != 0 && l.trunk.Clock-l.probe.budget.movedAt < longMemory/4
}

func (l *Link) plain() bool {
	return l.mode == own && (!l.hasBucket() || l.rise.urgent) && l.open()
}

func (l *Link) open() bool {
	return !l.shallow() && !l.spare() && l.part.allowed == 0 && l.trunk.Narrowest == 0 && l.capacity >= leastPulsing && !l.flooded()
}

func (l *Link) riseDue() bool {
	now, r := l.trunk.Clock, &l.rise
	r.top = max(r.top, l.capacity, l.peak)
	r.urgent = false
	if !xRise || !l.trunk.Busy || !l.open() || !l.empty() || (r.moved && l.capacity > r.top/surpriseGain && l.calm < 3*xCalm) {
		return false
	}
	calm := 2 * xCalm
	if l.swinging() {
		calm = xCalm
	}
	if l.mode != own {
		calm *= 2
	}
	if l.calm >= calm && l.tokens < noQueue && now-r.sureAt > l.feedbackTime()/2 && (l.mode == own || l.swinging()) {
		r.urgent = true
		l.become(own)
		return true
	}
	return l.plain() && l.swinging() && !l.level.wavers() && now-max(l.fullAt, r.sureAt) > xEvery && (xBudget || l.probe.budget.affords(now))
}
