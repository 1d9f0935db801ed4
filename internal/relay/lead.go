package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane/rate"
)

// hurryAge is the age from which a row is passed on at once. Waiting an idle
// period at every site, it would expire before the end of a long chain.
const hurryAge = access.IdlePeriod * 3 / 2

// leadState is what only the lead uses. A new lead begins from the table.
type leadState struct {
	links  []*rate.Link // by far site; nil until it has a lane
	paces  []mesh.Pace  // likewise
	budget rate.Budget
	work   uint64 // the bytes of chunks that the site had sent when the budget last earned
	rhythm rhythm
	soon   bool
	spread spread

	uplinks rate.Site
	movedAt time.Time // when a row last did, at rest

	// The links as another relay has them that leads too, because the two cannot hear each other.
	rivalLinks []mesh.Link
	rivalAt    time.Time
	passed     []passedReport
}

// passedReport is from a relay that the lead cannot hear.
type passedReport struct {
	wire.Report
	from uint8
	at   time.Time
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
		from := f.Site(0)
		err := r.takeGossip(now, from, f.Body())
		if int(from) < len(r.outlets) {
			r.outlets[from].hearing.garbling.note(now, err != nil)
		}
		r.absorbed(now, f, err)
	}
}

func (r *Relay) takeReport(now time.Time, c *Client, body []byte) error {
	report, err := wire.DecodeReport(body, r.cfg.Sites)
	if err != nil {
		return err
	}
	row, last := report.Row, c.report.Row
	r.Widen(row.Width())
	if c.reportAt.IsZero() {
		r.sendPlan(now, c)
	}
	sameUp := func(a, b mesh.Link) bool { return a.Up == b.Up }
	if !slices.EqualFunc(row.Links, last.Links, sameUp) || !row.Work.SameJobs(last.Work) || (row.Work.Busy() && !r.site.busy) ||
		(row.Work.Soon && !r.lead.rhythm.told) {
		r.hurry(now)
	}
	r.takeFeedback(now, report.Lanes)
	c.report, c.reportAt = report, now
	return nil
}

// passReport gives the lead a copy of the report of a sibling that cannot reach it.
func (r *Relay) passReport(now time.Time, f *wire.Frame) {
	if lead := r.site.lead; lead != nil && lead.Alive() {
		r.pass(now, lead, f.Clone())
	}
}

// takePassedReport is the other end of that. A report names its relay only beside its build.
func (r *Relay) takePassedReport(now time.Time, body []byte) error {
	report, err := wire.DecodeReport(body, r.cfg.Sites)
	if err != nil {
		return err
	}
	r.Widen(report.Row.Width())
	for _, sibling := range r.siblings.Relays() {
		wrote := func(b mesh.Build) bool { return b.Relays.Has(uint16(sibling.ID)) }
		if !r.hears(sibling.ID) && slices.ContainsFunc(report.Row.Work.Builds, wrote) {
			r.takeFeedback(now, report.Lanes)
			r.lead.passed = slices.DeleteFunc(r.lead.passed, func(p passedReport) bool { return p.from == sibling.ID })
			r.lead.passed = append(r.lead.passed, passedReport{report, sibling.ID, now})
		}
	}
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
	if int(from) >= len(table) || table[from].Links == nil {
		return wire.ErrMalformed
	}
	r.Widen(len(table))
	s := &r.site
	transit := table[from].Links[r.cfg.Site].RTT/2 + time.Millisecond
	r.outlets[from].hearing.heardAt = now
	for i, row := range table {
		if row.Links == nil {
			continue
		}
		if mesh.Site(i) == r.cfg.Site {
			if from == r.cfg.Site {
				r.lead.rivalLinks, r.lead.rivalAt = row.Links, now
			} else {
				r.noteHearing(now, from, row.Age)
				r.site.parting.noteOtherRow(s.rows[i], row)
			}
			// A site whose relays all restarted learns what they had measured.
			for to, l := range row.Links {
				if own := &s.rows[i].Links[to]; own.Capacity == 0 {
					own.Capacity = l.Capacity
				}
			}
		} else if written := now.Add(-row.Age - transit); row.Age < mesh.NeverHeard && written.After(s.written[i]) {
			if !slices.EqualFunc(row.Links, s.rows[i].Links, func(a, b mesh.Link) bool { return a.Up == b.Up }) || !row.Work.SameJobs(s.rows[i].Work) ||
				!slices.Equal(row.Sick, s.rows[i].Sick) || (!s.busy && row.Unheard&^s.rows[i].Unheard != 0) ||
				(row.Work.Busy() && !s.busy) || (row.Age > hurryAge && written.Sub(s.written[i]) > access.IdlePeriod/2) {
				r.hurry(now)
			}
			r.noteMove(now, row, s.rows[i])
			s.rows[i], s.written[i] = row, written
			r.lead.spread.news = r.lead.spread.news.With(mesh.Site(i))
		}
	}
	return nil
}

// noteMove hurries a probe's result to the controller. At rest it would wait for a bulletin, and its plan for the next, until the step had begun.
func (r *Relay) noteMove(now time.Time, row, old mesh.Row) {
	s := &r.site
	if s.busy || !row.Moved(old) {
		return
	}
	r.lead.movedAt = now
	if slices.ContainsFunc(r.clients, func(c *Client) bool { return c.role == Controller }) {
		r.reportBy(now.Add(access.BusyPeriod))
	}
}

// leadSite writes the site's row, and sends the table to the site and what they lack of it to its neighbours.
func (r *Relay) leadSite(now time.Time) {
	s := &r.site
	s.clock.lead()
	s.serial = wire.Serial{Life: cmp.Or(s.serial.Life, uint64(now.UnixNano())<<8|uint64(r.cfg.ID)), Number: s.serial.Number + 1}
	row := r.siteRow(now)
	r.noteMove(now, row, s.rows[r.cfg.Site])
	s.rows[r.cfg.Site], s.written[r.cfg.Site] = row, now
	s.parting.noteOwnRow(now, s.rows[r.cfg.Site])
	if r.Alone(now) {
		s.written[r.cfg.Site] = now.Add(-aloneAge)
	}
	r.forgetDamagedRows()
	table := r.Table(now)
	s.scratch = wire.AppendBulletin(s.scratch[:0], wire.Bulletin{Paces: r.lead.paces, Clock: s.clock.read(now), Table: table, Serial: s.serial})
	r.publishBulletin(now, s.scratch, allSiblings)
	if next := r.lead.rhythm.next; next.After(now) && !s.busy {
		s.reported = minTime(now, next.Add(-access.IdlePeriod))
	}
	r.spreadTable(now, table, wire.TableOfBulletin(s.scratch))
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
	var reports siteReports
	reports[r.cfg.ID] = &own
	r.takeFeedback(now, own.Lanes)
	row.Work.Add(own.Row.Work)
	life := homeLife
	if beat := &r.lead.rhythm; r.site.busy && now.Sub(beat.busyUntil) < leastGap && now.Sub(beat.busySince) > access.IdlePeriod {
		life = 2 * workLife
	}
	for _, c := range r.clients {
		if age := now.Sub(c.reportAt); c.role == Sibling && age < life && r.siblings.Relay(uint8(c.id)) != nil {
			reports[uint8(c.id)] = &c.report
			if age < workLife {
				row.Work.Add(c.report.Row.Work)
			} else {
				row.Work.Add(c.report.Row.Work.AtRest())
			}
		}
	}
	var endings []agedEnding
	for id, report := range reports {
		if report != nil {
			row.Relays = append(row.Relays, uint8(id))
			row.Hosts.AddAll(report.Row.Hosts)
			row.Restarted.AddAll(report.Row.Restarted)
			endings = append(endings, endingsOf(report)...)
			r.copyWills(report.Row.Wills)
			row.Sent.Add(report.Row.Sent)
		}
	}
	row.Ended, _ = rankEndings(endings)
	// Those that the lead cannot hear are not listed, but their lanes count.
	r.lead.passed = slices.DeleteFunc(r.lead.passed, func(p passedReport) bool {
		return now.Sub(p.at) >= life || reports[p.from] != nil || len(p.Lanes) < r.cfg.Sites
	})
	for i, p := range r.lead.passed {
		reports[p.from] = &r.lead.passed[i].Report
	}
	row.Sick, row.Wills, row.Unheard, row.Garbled = r.health.sick, own.Row.Wills, r.unheard(now), r.garbled(now)
	if r.lead.rhythm.groping(now) && now.Sub(r.lead.rhythm.busyUntil) > leastGap {
		r.lead.budget.Forgive() // those guesses are made once, and later steps must not go unprobed for them
	}
	r.lead.soon = r.lead.rhythm.beat(now, r.site.busy && !r.Table(now).OnlyBackground(), row.Work.Soon || r.Table(now).Soon())
	r.lead.budget.Earn(r.site.clock.read(now), float64(row.Sent[mesh.First]-min(r.lead.work, row.Sent[mesh.First])))
	r.lead.work = row.Sent[mesh.First]
	lanes := make([]int, r.cfg.Sites)
	for to := range mesh.Site(r.cfg.Sites) {
		row.Links[to], lanes[to] = r.governTrunk(now, to, &reports)
		// A sibling that hears both leads can pass frames on to the other's lanes.
		if rival := r.lead.rivalLinks; !row.Links[to].Up && now.Sub(r.lead.rivalAt) < homeLife && int(to) < len(rival) && rival[to].Width > 0 {
			row.Links[to].Up, row.Links[to].RTT, row.Links[to].Capacity = rival[to].Up, rival[to].RTT, rival[to].Capacity
			row.Links[to].Width = 0 // no lanes of its own, so the rival does not borrow it back
		}
	}
	r.paceTrunks(now, &row, lanes)
	return row
}
