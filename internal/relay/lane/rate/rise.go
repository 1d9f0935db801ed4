package rate

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/xp"
)

const surpriseGain = 1.5

type rise struct {
	top    float64
	moved  bool
	what string
	from float64
	drop time.Duration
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

var (
	xDrop  = xp.D("DROP", 8)
	xLeap  = xp.F("LEAP", 0)
	xLong  = xp.D("LONG", 300)
	xStand = xp.D("STAND", 12)
	xSlump = xp.F("SLUMP", 2.5)
	xAny   = xp.B("ANY")
)

func (l *Link) slumped() bool { return l.capacity < l.rise.top/xSlump }

func (l *Link) riseDue() bool {
	now, r := l.trunk.Clock, &l.rise
	r.top = max(r.top, l.capacity, l.peak)
	drop := r.drop > xDrop
	r.urgent, r.drop = false, 0
	if !xRise || !l.trunk.Busy || !l.open() || !l.empty() {
		return false
	}
	calm := xLong
	if l.slumped() {
		calm = xCalm
	}
	if l.mode != own {
		calm *= 2
	}
	drop = drop && l.mode != shared && (l.slumped() || !r.moved || xAny)
	r.from, r.what = l.capacity, fmt.Sprint("urgent slumped=", l.slumped(), " drop=", drop)
	if (drop || l.calm >= calm) && l.tokens < noQueue && now-r.sureAt > l.feedbackTime()/2 && (l.mode == own || l.swinging()) {
		l.become(own)
		if drop && l.slumped() && xLeap > 0 {
			l.level = level{changed: true}
			l.setCapacity(xLeap * r.top)
			l.bucketUntil, l.bucket, l.calm, r.sureAt, r.what = 0, 0, 0, now, ""
			l.surprised()
			if xLeap > 0.7 {
				return false
			}
		}
		r.urgent = true
		return true
	}
	r.what = "idle"
	return l.slumped() && l.plain() && l.swinging() && !l.level.wavers() && now-max(l.fullAt, r.sureAt) > xEvery && (xBudget || l.probe.budget.affords(now))
}
