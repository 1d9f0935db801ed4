package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A probe costs about 25 ms of a link's capacity, and users pay for bytes. So
// probes are earned by work, and spent when the next step is about to begin.
const (
	probesPerBusySecond = 2
	maxProbes           = 8
	probeLead           = 900 * time.Millisecond // for the result to reach the controller, and its plan everyone
	probeEvery          = 700 * time.Millisecond
	blindProbeEvery     = 4 * time.Second // with no rhythm to go by
	newTrunkProbes      = 4
	// A gap shorter than this is a pause within a step.
	minGap = time.Second
)

// prober decides when a site measures its idle trunks.
type prober struct {
	budget    float64
	owed      []int // by far site: probes that a new or widened trunk is yet to get
	widths    []uint8
	probed    []time.Time
	settled   []time.Time // when it was last either full or little used
	last      time.Time   // of the last run
	busySince time.Time
	busyUntil time.Time
	gap       time.Duration // between the last two steps
	next      time.Time     // of the next probe of every trunk
}

func newProber(sites int) prober {
	return prober{budget: maxProbes, owed: make([]int, sites), widths: make([]uint8, sites),
		probed: make([]time.Time, sites), settled: make([]time.Time, sites)}
}

// run advances the counters of the trunks to probe now, and returns when it
// next wants to run, or zero.
func (p *prober) run(now time.Time, table mesh.Table, site mesh.Site, peak []float64, counters []uint8) time.Time {
	busy := table.Busy()
	all := p.due(now, busy)
	for to, l := range table[site].Links {
		if !l.Up {
			continue
		}
		if l.Capacity == 0 {
			p.owed[to] = newTrunkProbes
		} else if l.Width > p.widths[to] {
			p.owed[to] = max(p.owed[to], newTrunkProbes/2)
		}
		p.widths[to] = l.Width
		// The plan starves a link that has collapsed, so only a probe will see it recover.
		slumped := busy && l.Capacity < peak[to]/2
		// Nor is one ever full that the plan feeds just as much as it is thought to carry.
		if l.Full || l.Rate < l.Capacity/2 {
			p.settled[to] = now
		}
		untested := now.Sub(p.settled[to]) > probeEvery
		if since := now.Sub(p.probed[to]); all || (since >= probeEvery && (p.owed[to] > 0 || untested)) || (since >= probeEvery/2 && slumped) {
			p.owed[to], p.probed[to] = max(p.owed[to]-1, 0), now
			counters[to]++
		}
	}
	if busy || p.budget < 1 {
		return time.Time{}
	}
	return p.next
}

// due follows the rhythm of the work, and reports whether to probe every trunk now.
func (p *prober) due(now time.Time, busy bool) bool {
	elapsed := min(now.Sub(p.last), time.Second)
	p.last = now
	if busy {
		if gap := now.Sub(p.busyUntil); gap >= minGap {
			p.busySince = now
			if !p.busyUntil.IsZero() {
				p.gap = gap
			}
		} else {
			p.budget = min(p.budget+probesPerBusySecond*elapsed.Seconds(), maxProbes)
		}
		p.busyUntil, p.next = now, now.Add(blindProbeEvery)
		if p.gap > 0 {
			p.next = now.Add(max(p.gap-probeLead, probeEvery))
		}
		return false
	}
	if p.next.IsZero() {
		p.next = now.Add(blindProbeEvery)
	}
	if now.Before(p.next) || p.budget < 1 {
		return false
	}
	p.budget--
	p.next = now.Add(blindProbeEvery)
	if p.gap > 0 && now.Sub(p.busyUntil) < p.gap+2*probeEvery {
		p.next = now.Add(probeEvery)
	}
	return true
}
