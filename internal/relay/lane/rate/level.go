package rate

import "time"

// The capacity follows the last few slots, and the last probe. That is right where links change. But a cloud's shaper can be passed for
// a moment, and then takes that back, so there it swings by a third about a steady truth. A link therefore also keeps its level, which is a
// mean over seconds. Once it has seemed to carry far more and then come back to that, it wavers, and its capacity is held
// to the level until it has really carried more, or less, for a while. See journal/shapers.md.

const (
	// The level is over levelMemory for which the link was pressed, and counts from leastLevel on.
	levelMemory = 2 * time.Second
	leastLevel  = 200 * time.Millisecond
	// A capacity of over bluffGain times the level is a bluff if the link is next full at its level.
	// It wavers after one large bluff or two small ones, since any link's first probes may be a little wrong.
	bluffGain, enoughBluffs = 1.2, 0.4
	// The capacity of a link that wavers is within levelBand of its level.
	levelBand = 0.04
	// It has really changed once it is mostAstray behind the level, or ahead of it, not counting differences of up to levelSlack.
	mostAstray = 150 * time.Millisecond
	levelSlack = 0.1
	// Or once it seems to have changed collapse times over.
	collapse = 3
)

// level is what a link has carried over seconds. The zero value knows nothing.
type level struct {
	rate          float64
	span          time.Duration // that it is a mean over
	behind, ahead time.Duration

	claim   float64 // the most that the capacity has been since the link was last full at its level
	bluffs  float64 // their sum, as shares of the level
	changed bool    // the link has, so until there is a level again any claim is of the time before
}

func (v *level) wavers() bool { return v.bluffs >= enoughBluffs }

// observe takes the rate that a link carried for a span.
func (v *level) observe(rate float64, span time.Duration) {
	if v.span >= leastLevel {
		v.behind = max(v.behind+scale(span, 1-levelSlack-rate/v.rate), 0)
		v.ahead = max(v.ahead+scale(span, rate/v.rate-1-levelSlack), 0)
	}
	if max(v.behind, v.ahead) > mostAstray {
		*v = level{changed: true}
	}
	v.rate = max(v.rate+(rate-v.rate)*weight(span, v.span), leastRate)
	v.span = min(v.span+span, levelMemory)
}

// hold returns how much to believe of a new capacity. No shaper takes back so much that a link seems to have collapsed.
func (v *level) hold(capacity float64) float64 {
	if capacity < v.rate/collapse {
		*v = level{changed: true}
	}
	v.claim = max(v.claim, capacity)
	if !v.wavers() {
		return capacity
	}
	return min(max(capacity, (1-levelBand)*v.rate), (1+levelBand)*v.rate)
}

// learnLevel takes a sample that took span to arrive.
func (l *Link) learnLevel(s sample, span time.Duration, full bool) {
	v := &l.level
	if l.mode == shared || l.mode == starting || l.spare() || l.capacity < leastPulsing {
		*v = level{changed: l.mode != starting}
		return
	}
	span = max(span, s.span/mostGain)
	if rate := l.loss.passed(s.sent, s.lost) / span.Seconds(); full || (v.span >= leastLevel && rate > v.rate) {
		v.observe(rate, span)
	}
	v.claim = max(v.claim, l.capacity)
	if full && v.span >= leastLevel && l.capacity < (1+levelBand)*v.rate {
		if v.claim > bluffGain*v.rate && !v.changed {
			v.bluffs += v.claim/v.rate - 1
		}
		v.claim, v.changed = 0, false
	}
}

// probed takes the rate of a probe that the link slowed. A shaper would have let more pass, so far less is a real change.
func (v *level) probed(rate float64) {
	if rate < fallenShare*v.rate {
		*v = level{changed: true}
	}
}

// climbed takes the rate of a probe in the midst of work. A shaper has little allowance left then.
func (v *level) climbed(rate float64) {
	if rate > collapse*v.rate {
		*v = level{changed: true}
	}
}
