package rate

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// newsTime is how long other sites' rows may take to show that a step has begun.
const newsTime = 200 * time.Millisecond

// Site is what a site's links have in common: an uplink in each direction. The zero value is that of a new lead.
type Site struct {
	out, in    uplink
	joint      jointProbe
	at         time.Duration // on the site's clock; 0 before the first decision
	working    bool
	relayQueue time.Duration                // for which a queue that all links meet may yet be one of its relays'
	beganAt    time.Duration                // its present work
	far        [mesh.MaxSites]time.Duration // for which each site's inbound queue has been long
}

// part is what a link is told of the uplinks at its two ends.
type part struct {
	allowed float64       // 0 if they are no limit
	even    float64       // what it would have of them if all links had like work
	queue   time.Duration // theirs, which its packets meet too
	many    bool          // so many links share them that probes of single packets would use up a machine
	pressed bool          // one of them is so loaded that it may have a queue of which the table has yet to tell
}

// Share brings the uplink in the site's own row up to date, and allots the links their parts. Call it between their Describe and their Pace.
// The stated uplink is in the table's unit. Links are by far site, and nil where there is none.
func (s *Site) Share(clock time.Duration, table mesh.Table, site mesh.Site, stated mesh.Uplink, links []*Link) {
	row, busy := &table[site], table.Busy()
	if s.at == 0 {
		s.out.resume(row.Uplink.Out, stated.Out, table.Outbound(site))
		s.in.resume(row.Uplink.In, stated.In, table.Inbound(site))
	}
	elapsed := min(max(clock-s.at, 0), slowMemory)
	s.at = clock
	s.relayQueue = max(s.relayQueue-elapsed, 0)
	if slices.ContainsFunc(row.Loads, func(l mesh.RelayLoad) bool { return l.Queue > longQueue }) {
		s.relayQueue = 2 * slowMemory
	}
	s.out.observe(table.Outbound(site), elapsed, s.relayQueue > 0)
	s.in.observe(table.Inbound(site), elapsed, s.relayQueue > 0)
	s.probeJointly(row, links, !busy && stated.Out == 0 && len(row.Loads) == 0) // one weak relay would slow every link's part
	row.Uplink = mesh.Uplink{Out: s.out.within(stated.Out), In: s.in.within(stated.In)}

	var pressed mesh.SiteSet
	waits := make([]queues, len(table))
	for i := range mesh.Site(len(table)) {
		in, known := table.Inbound(i), table[i].Uplink
		waits[i], s.far[i] = queues{queueOf(table.Outbound(i), known.Out), queueOf(in, known.In)}, lasted(s.far[i], elapsed, in, known.In)
		if presses(in.Rate, known.In) {
			pressed = pressed.With(i)
		}
	}
	if working := row.Work.Busy(); !working || !s.working {
		s.beganAt, s.working = clock, working
	}
	if s.working && clock-s.beganAt < newsTime {
		table = alike(table, site)
	}
	rates, holds := allot(table, site, waits)
	s.out.relent(holds.out, waits[site].out, elapsed)
	s.in.relent(holds.in, waits[site].in, elapsed)
	for to, l := range links {
		if l == nil {
			continue
		}
		l.part.allowed = rates[to] / cmp.Or(l.yield, mesh.ChunkShare)
		l.part.queue = excused(waits[site].out, row.Uplink.Out, s.out.queued) + excused(waits[to].in, table[to].Uplink.In, s.far[to])
		l.part.pressed = busy && (pressed.Has(mesh.Site(to)) || presses(s.out.quick, row.Uplink.Out) || (l.part.allowed > 0 && l.part.allowed < l.capacity))
		l.part.many = len(links) > sureWitnesses
		if !busy {
			l.part.even = restUse * l.part.allowed
		}
	}
}

// queueOf returns the queue of an uplink. It takes more witnesses to show one that is not known.
func queueOf(load mesh.Load, known float64) time.Duration {
	if known > 0 {
		return load.Met
	}
	return load.Queue
}

func presses(rate, uplink float64) bool { return uplink > 0 && rate > uplink/2 }

// alike returns the table with the site's own tree edges at each site that has shown no work yet.
// All begin a step together, and each would otherwise think that it had the receivers' uplinks to itself.
func alike(table mesh.Table, site mesh.Site) mesh.Table {
	edges := make([]mesh.Backlog, len(table))
	for to := range edges {
		edges[to].Tree = table[site].Work.To[to].Tree
	}
	table = slices.Clone(table)
	for i := range table {
		if !table[i].Work.Busy() {
			table[i].Work.To = edges
		}
	}
	return table
}

// excused returns a queue that all links meet if it is to be put down to an uplink: one that is known, or is about to be.
func excused(queue time.Duration, uplink float64, long time.Duration) time.Duration {
	if uplink > 0 || (long > 0 && long <= quietTime) {
		return queue
	}
	return 0
}

// awaitsSiblings takes a sample that took span to arrive, and reports whether its queue may yet prove an uplink's. A link meets
// that long before the table shows it, and would take its part of the uplink for its own capacity. One that has collapsed, or is nearly full itself, does not wait.
func (l *Link) awaitsSiblings(s sample, span time.Duration, overflowed bool) bool {
	const patience, collapsed = 3 * newsTime / 2, 0.6
	if l.queue < l.part.queue+targetQueue/2 {
		l.alone = max(l.alone-2*s.span, 0)
	} else {
		l.alone = min(l.alone+s.span, 2*patience)
	}
	keepsUp := l.loss.passed(s.sent, s.lost)*s.span.Seconds() > collapsed*s.sent*span.Seconds()
	roomy := s.sent < slowedShare*l.capacity*s.span.Seconds()
	return l.part.pressed && roomy && l.alone < patience && keepsUp && (!overflowed || l.longQueue()) && !l.pulsing()
}

// allotted returns the link's part of its uplinks, corrected by the queue that it has met since the table's news of theirs.
func (l *Link) allotted() float64 {
	return l.part.allowed * min(uplinkGain(max(l.queue, 0), 0)/uplinkGain(l.part.queue, 0), 1+deepHaste)
}
