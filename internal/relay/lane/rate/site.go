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
	out, in uplink
	joint   jointProbe
	at      time.Duration // on the site's clock; 0 before the first decision
	working bool
	beganAt time.Duration                // its present work
	far     [mesh.MaxSites]time.Duration // for which each site's inbound queue has been long
}

// part is what a link is told of the uplinks at its two ends.
type part struct {
	allowed float64       // 0 if they are no limit
	even    float64       // what it would have of them if all links had like work
	queue   time.Duration // theirs, which its packets meet too
}

// Share brings the uplink in the site's own row up to date, and allots the links their parts. Call it between their Describe and their Pace.
// The stated uplink is in the table's unit. Links are by far site, and nil where there is none.
func (s *Site) Share(clock time.Duration, table mesh.Table, site mesh.Site, stated mesh.Uplink, links []*Link) {
	row, busy := &table[site], table.Busy()
	if s.at == 0 {
		s.out.resume(row.Uplink.Out, stated.Out)
		s.in.resume(row.Uplink.In, stated.In)
	}
	elapsed := min(max(clock-s.at, 0), slowMemory)
	s.at = clock
	s.out.observe(table.Outbound(site), elapsed)
	s.in.observe(table.Inbound(site), elapsed)
	s.probeJointly(row, links, !busy && stated.Out == 0)
	row.Uplink = mesh.Uplink{Out: s.out.within(stated.Out), In: s.in.within(stated.In)}

	waits := make([]queues, len(table))
	for i := range mesh.Site(len(table)) {
		in := table.Inbound(i)
		waits[i], s.far[i] = queues{table.Outbound(i).Queue, in.Queue}, lasted(s.far[i], elapsed, in, table[i].Uplink.In)
	}
	if working := row.Work.Busy(); !working || !s.working {
		s.beganAt, s.working = clock, working
	}
	if s.working && clock-s.beganAt < newsTime {
		table = alike(table, site)
	}
	rates := allot(table, site, waits)
	for to, l := range links {
		if l == nil {
			continue
		}
		l.part.allowed = rates[to] / cmp.Or(l.yield, mesh.ChunkShare)
		l.part.queue = excused(waits[site].out, row.Uplink.Out, s.out.queued) + excused(waits[to].in, table[to].Uplink.In, s.far[to])
		if !busy {
			l.part.even = restUse * l.part.allowed
		}
	}
}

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
