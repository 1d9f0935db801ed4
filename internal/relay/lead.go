package relay

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/uplink"
	"github.com/braid-net/braid/internal/proto/wire"
)

// settleTime is how long lanes need to hear of a new width and report their new shares.
const settleTime = 3 * uplink.BusyPeriod

// hurryAge is the age from which a row is passed on at once. Waiting an idle
// period at every site, it would expire before the end of a long chain.
const hurryAge = uplink.IdlePeriod * 3 / 2

// leadState is what only the lead uses. A new lead rebuilds it within a period.
type leadState struct {
	probes  []uint8
	prober  prober
	resized []time.Time // by far site
	peak    []float64   // each trunk's highest recent capacity
	peakAt  time.Time
}

func newLeadState(sites int) leadState {
	return leadState{probes: make([]uint8, sites), prober: newProber(sites),
		resized: make([]time.Time, sites), peak: make([]float64, sites)}
}

// toLead takes gossip or a plan that has reached the site. A sibling that cannot hear the
// lead passes it here, so it may need passing again; but only to a lower ID, so that ends.
func (r *Relay) toLead(now time.Time, f *wire.Frame) {
	switch lead := r.site.lead; {
	case lead != nil && lead.Alive() && (lead.ID < r.cfg.ID || !f.Has(wire.Passed)):
		r.pass(now, lead, f)
	case f.Kind() == wire.KindPlan:
		r.absorbed(now, f, r.takePlan(now, f.Body(), allSiblings))
	default:
		r.absorbed(now, f, r.takeGossip(now, f.Site(0), f.Body()))
	}
}

func (r *Relay) takeReport(now time.Time, c *Client, body []byte) error {
	row, err := wire.DecodeRow(body, r.cfg.Sites)
	if err != nil {
		return err
	}
	r.Widen(row.Width())
	if c.reportAt.IsZero() {
		r.sendPlan(now, c)
	}
	sameUp := func(a, b mesh.Link) bool { return a.Up == b.Up }
	if !slices.EqualFunc(row.Links, c.report.Links, sameUp) || !row.Work.SameJobs(c.report.Work) || (row.Work.Busy() && !r.site.busy) {
		r.hurry(now)
	}
	c.report, c.reportAt = row, now
	return nil
}

// takeGossip keeps the younger of each pair of rows. Ages need no shared clock
// and no sequence number that a restart could reset; a row that was delayed on
// its way passes for younger than it is, but only until the next one comes.
func (r *Relay) takeGossip(now time.Time, from mesh.Site, body []byte) error {
	table, err := wire.DecodeTable(body, r.cfg.Sites)
	if err != nil {
		return err
	}
	if int(from) >= len(table) {
		return wire.ErrMalformed
	}
	r.Widen(len(table))
	s := &r.site
	transit := table[from].Links[r.cfg.Site].RTT/2 + time.Millisecond
	for i, row := range table {
		if mesh.Site(i) == r.cfg.Site {
			// A site whose relays all restarted learns what they had measured.
			for to, l := range row.Links {
				if own := &s.rows[i].Links[to]; own.Capacity == 0 {
					own.Capacity = l.Capacity
				}
			}
		} else if written := now.Add(-row.Age - transit); row.Age < mesh.NeverHeard && written.After(s.written[i]) {
			if !slices.EqualFunc(row.Links, s.rows[i].Links, func(a, b mesh.Link) bool { return a.Up == b.Up }) || !row.Work.SameJobs(s.rows[i].Work) ||
				!slices.Equal(row.Sick, s.rows[i].Sick) || (row.Work.Busy() && !s.busy) || (row.Age > hurryAge && written.Sub(s.written[i]) > uplink.IdlePeriod/2) {
				r.hurry(now)
			}
			s.rows[i], s.written[i] = row, written
		}
	}
	return nil
}

// leadSite writes the site's row, and sends the table to the site and to its neighbours.
func (r *Relay) leadSite(now time.Time) {
	s := &r.site
	s.rows[r.cfg.Site], s.written[r.cfg.Site] = r.siteRow(now), now
	if r.Secluded(now) {
		s.written[r.cfg.Site] = now.Add(-secludedAge)
	}
	r.forgetDamagedRows()
	s.clock.lead()
	table := r.Table(now)
	if next := r.lead.prober.run(now, table, r.cfg.Site, r.lead.peak, r.lead.probes); !next.IsZero() {
		s.reported = minTime(now, next.Add(-uplink.IdlePeriod))
		r.tickBy(next)
	}
	s.scratch = wire.AppendView(s.scratch[:0], wire.View{Probes: r.lead.probes, Clock: s.clock.read(now), Table: table})
	r.publishView(now, s.scratch, allSiblings)
	if s.busy {
		s.reported = now
	}
	for to, l := range table[r.cfg.Site].Links {
		if l.Up {
			r.gossip(now, mesh.Site(to), l.Capacity, wire.TableOfView(s.scratch))
		}
	}
}

// forgetDamagedRows drops the rows that have gone bad in this relay's memory. One
// whose site is dead is never replaced, and would get every table from here rejected.
func (r *Relay) forgetDamagedRows() {
	s := &r.site
	for i, row := range s.rows {
		if row.Sealed != nil && !wire.Intact(row.Sealed) {
			s.rows[i], s.written[i] = mesh.NewRow(r.cfg.Sites), time.Time{}
			r.stats.Dropped[Damaged]++
		}
	}
}

func minTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// siteRow sums the reports of the site's live relays.
func (r *Relay) siteRow(now time.Time) mesh.Row {
	row, own := mesh.NewRow(r.cfg.Sites), r.ownReport(now)
	var reports [mesh.MaxRelays]*mesh.Row
	reports[r.cfg.ID] = &own
	row.Work.Add(own.Work)
	life := homeLife
	if r.site.busy && now.Sub(r.lead.prober.busySince) > uplink.IdlePeriod {
		life = 2 * workLife
	}
	for _, c := range r.clients {
		if age := now.Sub(c.reportAt); c.role == Sibling && age < life && r.siblings.Relay(uint8(c.id)) != nil {
			reports[uint8(c.id)] = &c.report
			if age < workLife {
				row.Work.Add(c.report.Work)
			} else {
				row.Work.Add(c.report.Work.AtRest())
			}
		}
	}
	for id, report := range reports {
		if report != nil {
			row.Relays = append(row.Relays, uint8(id))
			row.Hosts.AddAll(report.Hosts)
			row.Sent.Add(report.Sent)
		}
	}
	row.Sick = r.health.sick
	const peakLife = time.Minute
	decay := math.Exp(-float64(now.Sub(r.lead.peakAt)) / float64(peakLife))
	r.lead.peakAt = now
	for to := range mesh.Site(r.cfg.Sites) {
		var lanes []mesh.Link
		for _, relay := range r.siblings.Trunk(to, func(s *uplink.Relay) bool { return reports[s.ID] != nil && reports[s.ID].Links[to].Up }) {
			lanes = append(lanes, reports[relay.ID].Links[to])
		}
		row.Links[to] = r.sumTrunk(now, to, lanes)
		r.lead.peak[to] = max(r.lead.peak[to]*decay, row.Links[to].Capacity)
	}
	return row
}

// sumTrunk describes a trunk, given its working lanes in the order that they take its traffic.
func (r *Relay) sumTrunk(now time.Time, to mesh.Site, lanes []mesh.Link) mesh.Link {
	last := r.site.rows[r.cfg.Site].Links[to]
	if len(lanes) == 0 {
		return mesh.Link{RTT: last.RTT, Capacity: last.Capacity, Width: last.Width}
	}
	active := lanes[:min(max(int(last.Width), 1), len(lanes))]
	trunk := r.outlets[to].trunk.Sum(active)
	for _, l := range lanes {
		trunk.Rate += l.Rate
		trunk.Inbound |= l.Inbound
	}
	settling := settleTime
	if !r.site.busy {
		settling += uplink.IdlePeriod
	}
	if now.Sub(r.lead.resized[to]) < settling || trunk.Capacity == 0 {
		trunk.Capacity = last.Capacity
	}
	// Few fast lanes batch and measure better than many slow ones. A trunk
	// widens at once, and narrows only when it has long had too many.
	need := func(rate float64) int { return int(math.Ceil(rate / r.cfg.LaneRate)) }
	width := max(need(trunk.Capacity), min(int(last.Width), need(1.5*max(r.lead.peak[to], trunk.Capacity))), 1)
	trunk.Width = uint8(min(width, len(lanes), math.MaxUint8))
	if trunk.Width != max(last.Width, 1) {
		r.lead.resized[to] = now
	}
	return trunk
}
