package rate

import "time"

const (
	// slot is how long a sample lasts, and a pulse. It is several batches of
	// packets, and two slots are less than a busy link's round trip.
	slot = 25 * time.Millisecond
	// A sample has at least leastSample bytes, so on a slow link it takes many slots.
	leastSample    = 6 * 1500
	leastHalfPulse = 1500
	longestSample  = 400 * time.Millisecond
	// A shorter span than this is mostly the timers' error.
	leastSpan = 4 * time.Millisecond
	// A lane that sends less than sparseShare of its capacity for pauseTime has paused.
	sparseShare = 0.2
	pauseTime   = slot
	// A delay that grows by stallTime from one packet to the next is no ordinary queue.
	stallTime = 40 * time.Millisecond
)

// Stamp is what the lane was doing when it sent a packet.
type Stamp struct {
	Starved  uint32 // counts the times that it had room and nothing to send
	Probing  bool   // the packet is part of a probe
	draining bool
	pulse    int8    // 1 or -1 in the high and the low half of a pulse
	rate     float32 // that it meant to send at, pulses aside
	gain     float32 // that rate over the capacity
}

// Mark is one packet's journey, as its acknowledgement tells it.
type Mark struct {
	Stamp
	Sent, Arrived           time.Duration // on the two ends' clocks
	SentBytes, ArrivedBytes uint64        // all the lane's, up to this packet
}

// delay is offset by the difference between the two clocks.
func (m Mark) delay() time.Duration { return m.Arrived - m.Sent }

// sample is the packets after one mark and up to another.
type sample struct {
	from, to   Mark
	leastDelay time.Duration
	opening    bool // it is the first after a pause
}

func newSample(m Mark, opening bool) sample { return sample{m, m, m.delay(), opening} }

func (s *sample) extend(m Mark) { s.to, s.leastDelay = m, min(s.leastDelay, m.delay()) }

func (s *sample) sent() float64           { return float64(s.to.SentBytes - s.from.SentBytes) }
func (s *sample) arrived() float64        { return float64(s.to.ArrivedBytes - s.from.ArrivedBytes) }
func (s *sample) sendSpan() time.Duration { return max(s.to.Sent-s.from.Sent, 1) }
func (s *sample) span() time.Duration     { return max(s.to.Arrived-s.from.Arrived, 0) }
func (s *sample) sending() float64        { return s.sent() / s.sendSpan().Seconds() }
func (s *sample) starved() bool           { return s.to.Starved != s.from.Starved }

// enough reports whether the sample has the bytes to mean something. A pulse's must end with its slot.
func (s *sample) enough() bool {
	brief := s.from.pulse != 0 || s.sendSpan() >= longestSample
	return s.sent() >= leastSample || (brief && s.sent() >= leastHalfPulse)
}

// withheld returns how much shorter the lane meant to make the queue.
func (s *sample) withheld() time.Duration {
	return scale(s.sendSpan(), float64(1-max(s.from.gain, s.to.gain)))
}

// lost returns the share of the bytes that did not arrive.
func (s *sample) lost() float64 { return max(1-s.arrived()/s.sent(), 0) }

// Observe takes the newest packet of an acknowledgement.
func (c *Control) Observe(now time.Duration, m Mark) {
	s := &c.sample
	c.delay.observe(now, s.to, m, c.TimeFor(int(m.SentBytes-s.to.SentBytes)))
	c.observeRest(now, m)
	c.listen(now, m)
	c.followEasing(now, m)
	c.followCrawl(now, m)
	stalled := c.noteStall(m)
	if stalled || c.beginsBurst(m) {
		c.learn(now)
		c.delay.queue = min(c.delay.queue, c.delay.queueOf(m.delay()))
		c.sample, c.calmSince = newSample(m, true), 0
		return
	}
	s.extend(m)
	turned := c.slotOf(m.Sent) != c.slotOf(s.from.Sent) && s.sendSpan() >= slot/2
	if turned && !m.Probing && s.enough() {
		c.learn(now)
		c.sample = newSample(m, false)
	}
}

// beginsBurst reports whether a packet follows a pause in the sending or a
// long outage, or is where a probe starts or ends.
func (c *Control) beginsBurst(m Mark) bool {
	last := c.sample.to
	gap := m.Sent - last.Sent
	sparse := float64(m.SentBytes-last.SentBytes) < sparseShare*c.capacity*gap.Seconds()
	paused := sparse && (gap > pauseTime || m.Starved != last.Starved)
	return paused || min(gap, m.Arrived-last.Arrived) > IdleTime || m.Probing != last.Probing
}

// noteStall reports whether a packet is the first to arrive after a standstill. That
// may be a link that has collapsed, or a far machine that was not running, and
// must not be measured until it is known which. If it was the machine, the
// delay vanishes at once; if not, the next packet is as slow, and counts.
func (c *Control) noteStall(m Mark) bool {
	const slowest = 4 // times what the link should take, which is still no standstill
	last, queue := c.sample.to, c.delay.queueOf(m.delay())
	if queue < c.stall/2 {
		c.stall = 0
	}
	usual := slowest*c.TimeFor(int(m.SentBytes-last.SentBytes)) + c.delay.jitter()
	if c.stall > 0 || m.delay()-last.delay() < stallTime+usual {
		return false
	}
	c.stall = queue
	return true
}

// weight returns how far something that lasted for span moves an average with the given memory.
func weight(span, memory time.Duration) float64 { return float64(span) / float64(span+memory) }

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
