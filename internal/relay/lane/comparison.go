package lane

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// An outage, loss or a queue may be the link's, or may hold back UDP alone. So while UDP meets one, a TCP connection
// sends pings beside it. Only what those do not meet counts against UDP.

const (
	// The pings go on for watchTime after UDP's last trouble.
	watchTime = 10 * time.Second
	// They are fastPing apart while UDP meets a queue, or as far as pingBytes take, and otherwise slowPing.
	fastPing  = 40 * time.Millisecond
	slowPing  = 100 * time.Millisecond
	pingBytes = 4000
	// One that takes lateBy longer than the quickest has been lost, or has waited for one that was.
	lateBy = 120 * time.Millisecond
	// A failure is UDP's own if no ping was late from failureReach before it until half as long after, and a round trip more.
	failureReach = 500 * time.Millisecond
	// UDP is blocked once such failures lead the others by ownFailures.
	ownFailures = 2

	// It fails when it goes down. So it does when in a period, and with no queue to explain it, it loses poorLoss of its packets
	// and delivers less than trickle bytes a second, or heavyLoss and less than poorRate. A policer that lets more through is left to the lead.
	poorLoss    = 0.1
	trickle     = 64e3
	heavyLoss   = 0.55
	poorRate    = 150e3
	poorPeriod  = time.Second
	periodBytes = 8 << 10 // a period lasts until it has so many

	// Pings pass a firewall that work does not, so only work can show that it has gone. TCP carries
	// for firstBlock, and then for twice as long each time, until UDP has done well.
	firstBlock = 6 * time.Second
	mostBlock  = 48 * time.Second

	// Pings are compared with a queue of leastQueue or more, once chunks have met one for queueOnset.
	// A Slow lane waits for slowOnset, since a handshake is dear to it.
	leastQueue = 6 * time.Millisecond
	queueOnset = 150 * time.Millisecond
	slowOnset  = 10 * time.Second
	queueLife  = 60 * time.Millisecond // for which a reading of it holds, beyond its own length
	// The queue is UDP's own, or the link's, once the pings that say so lead by clearLead.
	clearLead = 5

	// A question that has been answered is not asked again for restTime.
	restTime = time.Minute
)

// comparison measures UDP against TCP. The zero value trusts UDP.
type comparison struct {
	// Of UDP.
	up         bool
	rtt        time.Duration
	capacity   float64
	reportedAt time.Time
	since      time.Time // of the period
	sent, lost float64
	rate       float64 // that it delivered in the last

	// Of TCP's pings.
	quickest          time.Duration
	heardAt, steadyAt time.Time // none has been late since steadyAt

	failingUntil time.Time // the pings go on until then
	failedAt     time.Time // of a failure that has yet to be judged
	failures     int       // the lead of UDP's own
	blockedUntil time.Time
	block        time.Duration // the last; 0 if UDP has done well since
	blockedAt    time.Time     // zero once that has been reviewed
	carried      int           // by TCP since then
	full         bool          // TCP had more to send at some time
	failureRest  time.Time

	queue, queuedFor time.Duration
	queuedAt         time.Time
	queuedUntil      time.Time // likewise
	passed           int       // the lead of the pings that did not meet it
	bypassedUntil    time.Time
	queueRest        time.Time
}

// blocked reports whether UDP fails where TCP does not, so that TCP is to carry.
func (c *comparison) blocked(now time.Time) bool { return now.Before(c.blockedUntil) }

// bypassed reports whether TCP gets past a queue in which UDP waits. It may still be no faster.
func (c *comparison) bypassed(now time.Time) bool { return now.Before(c.bypassedUntil) }

// pingEvery returns how often TCP is to ping, or 0 if there is nothing to compare.
func (c *comparison) pingEvery(now time.Time) time.Duration {
	switch {
	case now.Before(c.failingUntil):
		return slowPing
	case !now.Before(c.queuedUntil):
		return 0
	}
	every := slowPing
	if now.Sub(c.queuedAt) < failureReach {
		every = fastPing
	}
	return max(every, time.Duration(min(pingBytes/max(c.capacity, 1), 1)*float64(time.Second)))
}

// noteUDP takes a report of the UDP lane, and its part of the link.
func (c *comparison) noteUDP(now time.Time, s State, capacity float64) {
	fell, elapsed := c.up && !s.Up && !s.Queued(), min(now.Sub(c.reportedAt), poorPeriod)
	c.up, c.rtt, c.capacity, c.reportedAt = s.Up, s.RTT, capacity, now
	if c.blocked(now) { // with no work, staying up proves nothing
		if fell {
			c.blockedUntil = now.Add(c.block)
		}
		return
	}
	if !c.blockedAt.IsZero() {
		c.review(now)
	}
	if (c.starved(now, s) || fell) && !now.Before(c.failureRest) {
		c.failingUntil = now.Add(watchTime)
		if c.failedAt.IsZero() || now.Sub(c.failedAt) > watchTime {
			c.failedAt = now
		}
	}
	if !now.Before(c.queueRest) {
		c.noteQueue(now, s, elapsed)
	}
}

// starved reports whether a period has just ended in which UDP failed by loss.
func (c *comparison) starved(now time.Time, s State) (starved bool) {
	for _, slot := range s.Feedback.Slots {
		c.sent, c.lost = c.sent+slot.Sent, c.lost+slot.Lost
	}
	switch elapsed := now.Sub(c.since); {
	case elapsed > firstBlock: // it has been at rest
	case elapsed >= poorPeriod && c.sent >= periodBytes:
		c.rate = (c.sent - c.lost) / elapsed.Seconds()
		starved = (c.lost > poorLoss*c.sent && c.rate < trickle) || (c.lost > heavyLoss*c.sent && c.rate < poorRate)
		if c.rate >= poorRate {
			c.block, c.failures = 0, 0
		}
	default:
		return false
	}
	c.since, c.sent, c.lost = now, 0, 0
	return starved && !s.Queued()
}

func (c *comparison) noteQueue(now time.Time, s State, elapsed time.Duration) {
	for _, slot := range s.Feedback.Slots {
		if slot.Timed {
			c.queue, c.queuedAt = slot.Queue, now
		}
	}
	if c.queue < leastQueue {
		c.queuedAt = time.Time{}
	}
	if !c.queued(now) || (s.Sent[mesh.First] == 0 && !s.Full) {
		return
	}
	onset := queueOnset
	if c.capacity < Slow {
		onset = slowOnset
	}
	c.queuedFor += min(elapsed, queueLife+c.queue)
	if c.queuedFor >= onset {
		c.queuedUntil = now.Add(watchTime)
	}
}

func (c *comparison) queued(now time.Time) bool { return now.Sub(c.queuedAt) < queueLife+c.queue }

// review follows a block. It leaves UDP one failure from the next, unless TCP did no better: small pings pass a policer of all traffic too.
func (c *comparison) review(now time.Time) {
	if (c.full || c.carried == 0) && float64(c.carried) < c.rate*now.Sub(c.blockedAt).Seconds() {
		c.failureRest, c.block, c.failures = now.Add(restTime), 0, 0
	} else {
		c.failures, c.failingUntil = ownFailures-1, now.Add(watchTime)
	}
	c.blockedAt, c.since, c.sent, c.lost = time.Time{}, now, 0, 0
}

// noteTCP takes a report of the TCP lane, and whether it has just gone down.
func (c *comparison) noteTCP(now time.Time, s State, fell bool) {
	if c.blocked(now) {
		c.carried, c.full = c.carried+s.Delivered, c.full || s.Full
		if fell && c.up {
			c.blockedUntil, c.blockedAt, c.block, c.failures = now, time.Time{}, 0, 0
		}
		return
	}
	if s.Ping > 0 {
		if c.quickest == 0 || s.Ping < c.quickest || now.Sub(c.heardAt) > watchTime {
			c.quickest = s.Ping
		}
		if s.Ping > c.quickest+lateBy || c.silent(now) {
			c.steadyAt = now
		}
		c.heardAt = now
		c.judgeQueue(now, s.Ping)
	}
	if !c.failedAt.IsZero() && now.Sub(c.failedAt) > failureReach/2+c.rtt {
		c.judgeFailure(now)
	}
}

func (c *comparison) silent(now time.Time) bool { return now.Sub(c.heardAt) > slowPing+lateBy }

func (c *comparison) judgeFailure(now time.Time) {
	own := !c.silent(now) && c.failedAt.Sub(c.steadyAt) > failureReach+c.rtt
	c.failedAt = time.Time{}
	if !own {
		c.failures = max(c.failures-1, 0)
		return
	}
	c.failures++
	if c.failures >= ownFailures {
		c.block = min(max(2*c.block, firstBlock), mostBlock)
		c.blockedUntil, c.blockedAt, c.carried, c.full = now.Add(c.block), now, 0, false
	}
}

// judgeQueue takes a ping's round trip. A queue on the way back, or a longer route, can only make UDP's seem the link's.
func (c *comparison) judgeQueue(now time.Time, ping time.Duration) {
	if !c.queued(now) || now.Before(c.queueRest) {
		return
	}
	if ping < c.rtt+c.queue/2 {
		c.passed++
	} else {
		c.passed--
	}
	switch c.passed {
	case clearLead:
		c.bypassedUntil = now.Add(watchTime)
	case -clearLead:
		c.queuedUntil = now
	default:
		return
	}
	c.passed, c.queuedFor, c.queueRest = 0, 0, now.Add(restTime)
}
