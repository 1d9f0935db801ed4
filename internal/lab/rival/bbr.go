package rival

import (
	"math/rand/v2"
	"slices"
	"time"
)

// These are those of BBR's first version, which is the one in Linux.
const (
	startupGain   = 2.885
	startupGrowth = 1.25 // startup ends after startupRounds without this
	startupRounds = 3
	windowGain    = 2
	leastWindow   = 4
	rateRounds    = 10
	rttMemory     = 10 * time.Second
	rttProbeTime  = 200 * time.Millisecond
)

var cycleGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

type bbrMode int

const (
	startup bbrMode = iota
	drain
	cruise
)

// bbr sends at the highest rate that it has lately got through, whatever it
// loses, and keeps up to twice that rate's round trip in flight.
type bbr struct {
	random *rand.Rand
	mode   bbrMode
	cwnd   float64

	rates      [rateRounds]float64 // the highest of each recent round
	round      int
	roundEnds  int // with the first packet sent after this many were delivered
	bestRate   float64
	flatRounds int

	rtt, rttAt time.Duration
	probingRTT bool
	probeEnds  time.Duration // 0 until the window has emptied

	phase     int
	phaseAt   time.Duration
	phaseLoss bool
}

func newBBR(random *rand.Rand) *bbr { return &bbr{random: random, cwnd: firstWindow} }

func (b *bbr) rate() float64 { return slices.Max(b.rates[:]) }

// pipe returns the packets that the path holds with no queue.
func (b *bbr) pipe() float64 { return b.rate() * b.rtt.Seconds() }

func (b *bbr) window() float64 {
	if b.probingRTT {
		return leastWindow
	}
	return b.cwnd
}

func (b *bbr) pacing(f *Flow) float64 {
	least := leastWindow / f.roundTrip.Seconds()
	switch b.mode {
	case startup:
		return startupGain * max(b.rate(), firstWindow/f.roundTrip.Seconds())
	case drain:
		return max(b.rate()/startupGain, least)
	}
	return max(b.rate()*cycleGains[b.phase], least)
}

func (b *bbr) lost(*Flow, packet) { b.cwnd, b.phaseLoss = max(b.cwnd-1, leastWindow), true }

func (b *bbr) acked(f *Flow, p packet) {
	now := f.path.Now()
	if p.delivered >= b.roundEnds {
		b.beginRound(f)
	}
	interval := max(now-p.deliveredAt, p.sent-p.firstSent)
	latest := &b.rates[b.round%rateRounds]
	*latest = max(*latest, float64(f.Delivered-p.delivered)/interval.Seconds())
	b.followRTT(f, now)
	b.followPhase(f, now)

	gain := startupGain
	if b.mode == cruise {
		gain = windowGain
	}
	b.cwnd = min(b.cwnd+1, max(gain*b.pipe()+3*leastBurst, firstWindow))
}

func (b *bbr) beginRound(f *Flow) {
	b.roundEnds = f.Delivered
	if b.probingRTT {
		return // it is holding back, so the rate means nothing
	}
	b.flatRounds++
	if b.rate() >= startupGrowth*b.bestRate {
		b.bestRate, b.flatRounds = b.rate(), 0
	}
	if b.mode == startup && b.flatRounds >= startupRounds {
		b.mode = drain
	}
	b.round++
	b.rates[b.round%rateRounds] = 0
}

// followRTT pauses the flow when it has not seen its least round trip for a while.
func (b *bbr) followRTT(f *Flow, now time.Duration) {
	stale := b.rtt != 0 && now-b.rttAt > rttMemory
	if b.rtt == 0 || f.roundTrip < b.rtt || stale {
		b.rtt, b.rttAt = f.roundTrip, now
	}
	switch {
	case stale:
		b.probingRTT, b.probeEnds = true, 0
	case !b.probingRTT:
	case b.probeEnds == 0 && f.inFlight <= leastWindow:
		b.probeEnds = now + rttProbeTime
	case b.probeEnds != 0 && now > b.probeEnds:
		b.probingRTT, b.rttAt = false, now
	}
}

func (b *bbr) followPhase(f *Flow, now time.Duration) {
	inFlight, gain := float64(f.inFlight), cycleGains[b.phase]
	if b.mode == drain && inFlight <= b.pipe() {
		b.mode, b.phase, b.phaseAt = cruise, 2+b.random.IntN(len(cycleGains)-2), now
		return
	}
	over := now-b.phaseAt > b.rtt
	switch {
	case gain > 1:
		over = over && (b.phaseLoss || inFlight >= gain*b.pipe())
	case gain < 1:
		over = over || inFlight <= b.pipe()
	}
	if b.mode == cruise && over {
		b.phase, b.phaseAt, b.phaseLoss = (b.phase+1)%len(cycleGains), now, false
	}
}
