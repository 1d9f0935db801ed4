package rate

import "time"

const (
	// A probe, or the opening of a burst, is probeTime at probeGain times the
	// capacity: the queue that this builds measures the link in one round trip.
	// Under jitter a probe is longer, by probeSmoothing times the jitter.
	probeTime      = 12 * time.Millisecond
	probeSmoothing = 3
	probeGain      = 2
	// The gain is firstGain until anything is known, and up to slumpGain after a slump.
	firstGain  = 3
	slumpGain  = 6
	leastProbe = 24 * 1500
	// A probe that finds a quarter more is followed by another, up to maxProbes in a row.
	probeGrowth = 1.25
	maxProbes   = 10
	// On a very slow link probes are rare: at first firstRest apart, and at most restRatio times their length.
	firstRest = 4 * time.Second
	restRatio = 8
	// crawlRest is between the probes of a busy lane that has fallen too low to pulse.
	crawlRest = 2 * firstRest
	// A ping follows a probe within probeTail, and belongs to it.
	probeTail = 12 * time.Millisecond
	// A shared link is probed by pulsing for sharedProbe, and only below sharedSlump of its peak.
	sharedProbe = 6 * pulseTime
	sharedSlump = 0.3
	// A lane sends no more probes than this, ever.
	lifetimeProbes = 4
)

// probe is the state of measuring a link by a burst.
type probe struct {
	boost      float64 // the gain until boostUntil
	boostUntil time.Duration
	padding    int // bytes of the probe that are still to go

	asked   time.Duration // 0 if none is due
	allowed int           // in this series
	sent    int           // ever
	rested  time.Duration // what the last one had to wait, after the one before
	until   time.Duration // when its ping has gone

	forCrawl, afterCrawl bool // whether followCrawl asked for the next one, and for the last
	// wasFast says that the link has delivered enough to pulse with. The peak may be only the
	// first guess, and on a link that has always been slow those probes would just overflow.
	wasFast bool
}

// Open begins a burst after idleness.
func (c *Control) Open(now time.Duration) {
	c.calmSince = 0
	// A lane whose bursts are each too brief to judge a rival by sinks in every one. Once
	// it has fallen its samples are seconds apart, and to begin the attempt again would silence it for too long.
	if !c.fallen() {
		c.yielding = yielding{}
	}
	if !c.share.on && c.rest.occupied() {
		c.share.begin(c.capacity)
	}
	c.rest, c.squeeze, c.creep = rest{}, squeeze{}, squeeze{}
	if c.share.on {
		c.setCapacity(c.share.aim * c.share.whole)
		c.share.doubt(restedPulses)
		return
	}
	c.probe.boost, c.probe.boostUntil = probeGain, now+probeTime
}

// AskProbe asks for the link to be measured, if it is not full.
func (c *Control) AskProbe(now time.Duration) { c.probe.allowed, c.probe.asked = maxProbes, now }

// Padding returns how many bytes of a probe are still to go. Frames go in their place, as far as there are any.
func (c *Control) Padding() int { return c.probe.padding }

// Spend takes bytes that have been sent off the probe.
func (c *Control) Spend(bytes int) { c.probe.padding = max(c.probe.padding-bytes, 0) }

// Crawling reports whether the lane believes its link so slow that control frames alone may fill it.
func (c *Control) Crawling() bool { return c.TimeFor(leastProbe) > time.Second }

// BeginProbe begins a probe if one is due, and reports whether it did.
func (c *Control) BeginProbe(now time.Duration) bool {
	p := &c.probe
	// One packet at the slumped rate would outlast a fast probe, and one that was crowded out must not bar the next.
	if (now >= p.boostUntil && p.boost > slumpGain) || now >= p.until+firstRest {
		p.padding = 0
	}
	due := p.asked != 0 && now-p.asked <= IdleTime && p.allowed > 0 && p.padding == 0 && p.sent < lifetimeProbes
	inSeries := p.allowed < maxProbes
	if due && c.share.on {
		return c.beginPulses(now)
	}
	if !due || (now-c.fullAt < IdleTime/2 && !inSeries) {
		return false
	}
	// On a very slow link even the smallest probe is long, and must be rare. But only
	// a probe will show that the link is no longer slow, so they become rare by degrees.
	rest := min(restRatio*(c.TimeFor(leastProbe)-4*probeTime), max(2*p.rested, firstRest))
	if p.forCrawl || p.afterCrawl { // the lane's own must not bar the one that finds an idle link restored
		rest = 0
	}
	if c.measured && now-p.until < rest {
		return false
	}
	p.afterCrawl, p.forCrawl = p.forCrawl, false
	p.boost = c.probeBoost()
	c.measured = c.measured || p.sent > maxProbes // a guess is better than no figure at all
	rate := c.limited(c.capacity * p.boost)
	length := probeTime + scale(probeSmoothing*c.delay.jitter(), probeGain/p.boost)
	p.padding = max(int(rate*length.Seconds()), leastProbe)
	p.boostUntil = now + scale(time.Second, float64(p.padding)/rate)
	p.until, p.rested, p.asked = p.boostUntil+probeTail, rest, 0
	p.sent++
	p.allowed--
	return true
}

// beginPulses probes a shared link. The plan feeds a link only what it is believed
// to carry, so a share that has slumped may never be given enough to pulse with.
func (c *Control) beginPulses(now time.Duration) bool {
	p := &c.probe
	p.asked = 0
	if c.share.claim() > sharedSlump*c.peak {
		return false
	}
	p.padding, p.until = int(c.share.claim()*sharedProbe.Seconds()), now
	return true
}

// Probing reports whether a packet that is sent now belongs to a burst that is measured as a whole.
func (c *Control) Probing(now time.Duration, ping bool) bool {
	return !c.share.on && (c.probe.padding > 0 || (ping && now < c.probe.until))
}

func (c *Control) probeBoost() float64 {
	switch {
	case !c.measured:
		return firstGain
	case c.probe.allowed == maxProbes && c.capacity >= c.peak/2:
		return probeGain
	}
	// A link that has slumped most often comes right back. The smallest probe costs the same at any speed.
	most := max(slumpGain, float64(c.TimeFor(leastProbe))/float64(probeTime))
	return min(max(c.peak/c.capacity, probeGain), most)
}

// fallen reports whether the lane is too slow to pulse, though it lately was not.
func (c *Control) fallen() bool {
	return c.capacity < leastClaim && c.probe.wasFast && c.peak > leastClaim
}

// followCrawl asks for a probe now and then, while a busy lane is too slow to pulse. Such a lane
// cannot tell a slow link from a rival's queue, and the slowest never complete a sample. Either
// would stay for good where a storm has left it.
func (c *Control) followCrawl(now time.Duration, m Mark) {
	busy := m.Starved == c.sample.to.Starved && !m.Probing
	c.probe.wasFast = c.probe.wasFast || c.arriving > leastClaim
	if busy && c.fallen() && now > c.probe.until+crawlRest {
		c.probe.allowed, c.probe.asked = maxProbes-1, now // as part of a series, it goes though the link is full
		c.probe.forCrawl = true
	}
}

// followProbe asks for another probe, if a sample suggests that there is more to find.
func (c *Control) followProbe(now time.Duration, s *sample, full bool, before float64) {
	switch {
	case s.to.Probing && (!full || c.Crowded()) && c.capacity > probeGrowth*before:
		c.probe.asked = now
	case s.to.Probing:
		c.measured = true
	}
}
