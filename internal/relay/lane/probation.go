package lane

import "time"

// A firewall that lets only a little UDP through keeps the preferred lane up, or brings it up again and
// again, and it delivers next to nothing. It is then put on probation, during which the second lane carries if it can.

const (
	// It begins at the relapses'th fall in a row.
	relapses = 3
	// Or when, in poorPeriods in a row and with no queue to explain it, the lane has lost poorLoss of its packets and delivered
	// less than trickle bytes a second, or heavyLoss and less than poorRate. A policer that
	// lets more through is left to the lead, which also tries more ports: see package rate.
	poorPeriods = 3
	poorLoss    = 0.1
	trickle     = 64e3
	heavyLoss   = 0.55
	poorRate    = 150e3
	poorPeriod  = time.Second
	periodBytes = 8 << 10 // a period lasts until it has so many
	// UDP may also be shaped to a trickle, which looks just like a slow link. Only trying tells, so a Slow lane that has
	// had more than it could send for fullPeriods is put on probation too. Unless the second doubles its rate, that rests for slowRest.
	fullPeriods = 10
	slowRest    = 10 * time.Minute
	// Each probation is twice as long as the last, until the lane has done well.
	firstProbation = 6 * time.Second
	mostProbation  = 48 * time.Second
	// If the second lane does no better, the link is to blame, and loss begins no probation for lossRest.
	lossRest = time.Minute
)

// probation judges the preferred lane by what it delivers. The zero value trusts it.
type probation struct {
	until, restUntil time.Time
	length           time.Duration // of the last; 0 if the lane has done well since
	falls            Falls

	since      time.Time // of the period
	sent, lost float64
	poor       int     // periods in a row
	rate       float64 // that it delivered
	wasFull    bool    // in this one
	crawled    int     // periods in a row in which it was

	onlySlow      bool // was the reason for this probation
	slowRestUntil time.Time

	// Of the second lane, in this probation.
	running, full bool
	delivered     int
}

// notePreferred takes a report of the preferred lane, and whether it has just gone down.
func (p *probation) notePreferred(now time.Time, s State, fell bool) {
	if now.Before(p.until) { // with no work, staying up proves nothing
		if fell {
			p.until = now.Add(p.length)
		}
		return
	}
	if p.running {
		p.end(now, p.delivered == 0 || p.full, p.length)
	}
	for _, slot := range s.Feedback.Slots {
		p.sent, p.lost = p.sent+slot.Sent, p.lost+slot.Lost
	}
	failing, slow := p.falls.Note(now, s) >= relapses, false
	p.wasFull = p.wasFull || s.Full
	switch elapsed := now.Sub(p.since); {
	case elapsed >= poorPeriod && p.sent >= periodBytes:
		p.rate = (p.sent - p.lost) / elapsed.Seconds()
		starved := (p.lost > poorLoss*p.sent && p.rate < trickle) || (p.lost > heavyLoss*p.sent && p.rate < poorRate)
		p.poor++
		if !starved || s.Queued() {
			p.poor = 0
		}
		failing = failing || (p.poor >= poorPeriods && !now.Before(p.restUntil))
		slow = p.crawls(now)
		if p.rate >= poorRate {
			p.length = 0
		}
		p.since, p.sent, p.lost = now, 0, 0
	case elapsed > firstProbation: // it is at rest
		p.since, p.sent, p.lost, p.crawled = now, 0, 0, 0
	}
	if failing || slow {
		p.onlySlow = !failing
		p.length = min(max(2*p.length, firstProbation), mostProbation)
		p.until, p.running, p.full, p.delivered = now.Add(p.length), true, false, 0
	}
}

// crawls ends a period, and reports whether the lane has been slow and full for long enough to try the second.
func (p *probation) crawls(now time.Time) bool {
	p.crawled++
	if !p.wasFull || p.rate >= Slow {
		p.crawled = 0
	}
	p.wasFull = false
	return p.crawled >= fullPeriods && !now.Before(p.slowRestUntil)
}

// noteSecond takes a report of the second lane, and whether it has just gone down while the preferred one is up.
func (p *probation) noteSecond(now time.Time, s State, fell bool) {
	p.delivered, p.full = p.delivered+s.Delivered, p.full || s.Full
	if fell && now.Before(p.until) {
		p.until, p.length, p.restUntil = now, 0, now.Add(firstProbation)
		p.end(now, false, 0)
		p.falls = Falls{}
	}
}

// end leaves the preferred lane one step from the next probation, unless the second was tested for so long and did no better.
func (p *probation) end(now time.Time, tested bool, lasted time.Duration) {
	p.running, p.since, p.sent, p.lost, p.falls = false, now, 0, 0, Falls{count: relapses - 1}
	if tested && float64(p.delivered) < p.rate*lasted.Seconds()/2 {
		p.restUntil, p.length = now.Add(lossRest), 0
	}
	if p.onlySlow && (lasted == 0 || (tested && float64(p.delivered) < 2*p.rate*lasted.Seconds())) {
		p.slowRestUntil, p.length = now.Add(slowRest), 0
	}
}
