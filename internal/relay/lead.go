package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane/rate"
	"github.com/braid-net/braid/internal/relay/load"
)

// hurryAge is the age from which a row is passed on at once. Waiting an idle
// period at every site, it would expire before the end of a long chain.
const hurryAge = access.IdlePeriod * 3 / 2

// lead is the work of the relay that leads its site: it writes the site's row, gossips, and paces the trunks.
// A new lead begins from the table.
type lead struct {
	*view
	fw      *Forwarder
	member  *member
	records *records

	serial   wire.Serial // of the last bulletin that this relay wrote
	lateness lateness
	hearing  []hearing // by far site
	scratch  []byte

	links  []*rate.Link // by far site; nil until it has a lane
	paces  []mesh.Pace  // likewise
	budget rate.Budget
	work   uint64 // the bytes of chunks that the site had sent when the budget last earned
	rhythm rhythm
	soon   bool
	spread spread

	uplinks   rate.Site
	hauls     rate.Hauls
	balance   load.Balance
	shortages load.Shortages
	movedAt   time.Time // when a row last did, at rest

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

func (ld *lead) widen(sites int) {
	ld.links, ld.paces, ld.hearing = mesh.Pad(ld.links, sites), mesh.Pad(ld.paces, sites), mesh.Pad(ld.hearing, sites)
	for _, c := range ld.fw.clients {
		c.report = wire.Report{Row: c.report.Row.Padded(sites), Lanes: mesh.Pad(c.report.Lanes, sites)}
	}
}

// follow takes the paces of another relay that leads. If this one takes over, what it once knew will be out of date.
func (ld *lead) follow(paces []mesh.Pace) {
	copy(ld.paces, paces)
	clear(ld.links)
	ld.uplinks, ld.hauls = rate.Site{}, rate.Hauls{}
}

// toLead takes gossip or a plan that has reached the site. A sibling that cannot hear the
// lead passes it here, so it may need passing again; but only to a lower ID, so that ends.
func (ld *lead) toLead(now time.Time, f *wire.Frame) {
	switch lead := ld.member.leader; {
	case lead != nil && lead.Alive() && (lead.ID < ld.cfg.ID || !f.Has(wire.Passed)):
		ld.fw.pass(now, lead, f)
	case f.Kind() == wire.KindPlan:
		ld.fw.absorbed(now, f, ld.member.takePlan(now, f.Body(), allSiblings))
	default:
		from := f.Site(0)
		err := ld.takeGossip(now, from, f.Body())
		if int(from) < len(ld.fw.outlets) {
			ld.hearing[from].garbling.note(now, err != nil)
		}
		ld.fw.absorbed(now, f, err)
	}
}

func (ld *lead) takeReport(now time.Time, c *Client, body []byte) error {
	report, err := wire.DecodeReport(body, ld.cfg.Sites)
	if err != nil {
		return err
	}
	row, last := report.Row, c.report.Row
	ld.member.widen(row.Width())
	if c.reportAt.IsZero() {
		ld.member.sendPlan(now, c)
	}
	sameUp := func(a, b mesh.Link) bool { return a.Up == b.Up }
	if !slices.EqualFunc(row.Links, last.Links, sameUp) || !row.Work.SameJobs(last.Work) || (row.Work.Busy() && !ld.member.busy) ||
		(row.Work.Soon && !ld.rhythm.told) {
		ld.member.hurry(now)
	}
	ld.takeFeedback(now, uint8(c.id), report.Lanes)
	c.report, c.reportAt = report, now
	return nil
}

// takePassedReport is the other end of that. A report names its relay only beside its build.
func (ld *lead) takePassedReport(now time.Time, body []byte) error {
	report, err := wire.DecodeReport(body, ld.cfg.Sites)
	if err != nil {
		return err
	}
	ld.member.widen(report.Row.Width())
	for _, sibling := range ld.siblings.Relays() {
		wrote := func(b mesh.Build) bool { return b.Relays.Has(uint16(sibling.ID)) }
		if !ld.hears(sibling.ID) && slices.ContainsFunc(report.Row.Work.Builds, wrote) {
			ld.takeFeedback(now, sibling.ID, report.Lanes)
			ld.passed = slices.DeleteFunc(ld.passed, func(p passedReport) bool { return p.from == sibling.ID })
			ld.passed = append(ld.passed, passedReport{report, sibling.ID, now})
		}
	}
	return nil
}

// takeGossip keeps the younger of each pair of rows. Ages need no shared clock
// and no sequence number that a restart could reset; a row that was delayed on
// its way passes for younger than it is, but only until the next one comes.
func (ld *lead) takeGossip(now time.Time, from mesh.Site, body []byte) error {
	table, err := wire.DecodeTable(body, ld.cfg.Sites)
	if err != nil {
		return err
	}
	if int(from) >= len(table) || table[from].Links == nil {
		return wire.ErrMalformed
	}
	ld.member.widen(len(table))
	transit := table[from].Links[ld.cfg.Site].RTT/2 + time.Millisecond
	ld.hearing[from].heardAt = now
	for i, row := range table {
		if row.Links == nil {
			continue
		}
		if mesh.Site(i) == ld.cfg.Site {
			if from == ld.cfg.Site {
				ld.rivalLinks, ld.rivalAt = row.Links, now
			} else {
				ld.noteHearing(now, from, row.Age)
				ld.member.parting.noteOtherRow(ld.rows[i], row)
			}
			// A site whose relays all restarted learns what they had measured.
			for to, l := range row.Links {
				if own := &ld.rows[i].Links[to]; own.Capacity == 0 {
					own.Capacity = l.Capacity
				}
			}
		} else if written := now.Add(-row.Age - transit); row.Age < mesh.NeverHeard && written.After(ld.written[i]) {
			if !slices.EqualFunc(row.Links, ld.rows[i].Links, func(a, b mesh.Link) bool { return a.Up == b.Up }) || !row.Work.SameJobs(ld.rows[i].Work) ||
				!slices.Equal(row.Sick, ld.rows[i].Sick) || (!ld.member.busy && row.Unheard&^ld.rows[i].Unheard != 0) ||
				(ld.isNear(mesh.Site(i)) && !row.SameTrials(&ld.rows[i])) ||
				(row.Work.Busy() && !ld.member.busy) || (row.Age > hurryAge && written.Sub(ld.written[i]) > access.IdlePeriod/2) {
				ld.member.hurry(now)
			}
			ld.noteMove(now, row, ld.rows[i])
			ld.rows[i], ld.written[i] = row, written
			ld.spread.news = ld.spread.news.With(mesh.Site(i))
		}
	}
	return nil
}

// isNear reports whether a site is of this one's metro.
func (ld *lead) isNear(site mesh.Site) bool {
	l := ld.rows[ld.cfg.Site].Links[site]
	return l.Up && l.RTT <= rate.MetroTrip
}

// noteMove hurries a probe's result to the controller. At rest it would wait for a bulletin, and its plan for the next, until the step had begun.
func (ld *lead) noteMove(now time.Time, row, old mesh.Row) {
	if ld.member.busy || !row.Moved(old) {
		return
	}
	ld.movedAt = now
	if slices.ContainsFunc(ld.fw.clients, func(c *Client) bool { return c.role == Controller }) {
		ld.member.reportBy(now.Add(access.BusyPeriod))
	}
}

// leadSite writes the site's row, and sends the table to the site and what they lack of it to its neighbours.
func (ld *lead) leadSite(now time.Time) {
	ld.clock.lead()
	ld.serial = wire.Serial{Life: cmp.Or(ld.serial.Life, uint64(now.UnixNano())<<8|uint64(ld.cfg.ID)), Number: ld.serial.Number + 1}
	row := ld.siteRow(now)
	ld.noteMove(now, row, ld.rows[ld.cfg.Site])
	ld.rows[ld.cfg.Site], ld.written[ld.cfg.Site] = row, now
	ld.member.parting.noteOwnRow(now, ld.rows[ld.cfg.Site])
	if ld.member.alone(now) {
		ld.written[ld.cfg.Site] = now.Add(-aloneAge)
	}
	ld.forgetDamagedRows()
	table := ld.Table(now)
	ld.scratch = wire.AppendBulletin(ld.scratch[:0], wire.Bulletin{Paces: ld.paces, Clock: ld.clock.read(now), Table: table, Serial: ld.serial})
	ld.member.publishBulletin(now, ld.scratch, allSiblings)
	if next := ld.rhythm.next; next.After(now) && !ld.member.busy {
		ld.member.reported = minTime(now, next.Add(-access.IdlePeriod))
	}
	if ld.hauls.Trying() && !ld.member.busy {
		ld.member.reportBy(now.Add(access.BusyPeriod))
	}
	ld.spreadTable(now, table, wire.TableOfBulletin(ld.scratch))
}

// forgetDamagedRows drops the rows that have gone bad in this relay's memory. One
// whose site is dead is never replaced, and would get every table from here rejected.
func (ld *lead) forgetDamagedRows() {
	for i, row := range ld.rows {
		if row.Sealed != nil && !wire.Intact(row.Sealed) {
			ld.rows[i], ld.written[i] = mesh.NewRow(ld.cfg.Sites), time.Time{}
			ld.fw.stats.Dropped[Damaged]++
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
func (ld *lead) siteRow(now time.Time) mesh.Row {
	row, own := mesh.NewRow(ld.cfg.Sites), ld.member.ownReport(now)
	var reports siteReports
	reports[ld.cfg.ID] = &own
	ld.takeFeedback(now, ld.cfg.ID, own.Lanes)
	row.Work.Add(own.Row.Work)
	life := homeLife
	if beat := &ld.rhythm; ld.member.busy && now.Sub(beat.busyUntil) < leastGap && now.Sub(beat.busySince) > access.IdlePeriod {
		life = 2 * workLife
	}
	for _, c := range ld.fw.clients {
		if age := now.Sub(c.reportAt); c.role == Sibling && age < life && ld.siblings.Relay(uint8(c.id)) != nil {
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
			ld.records.copyWills(report.Row.Wills)
			row.Sent.Add(report.Row.Sent)
			row.Spent += report.Row.Spent
		}
	}
	row.Tariff = mesh.TariffOf(ld.cfg.Policies)
	row.Ended, _ = rankEndings(endings)
	// Those that the lead cannot hear are not listed, but their lanes count.
	ld.passed = slices.DeleteFunc(ld.passed, func(p passedReport) bool {
		return now.Sub(p.at) >= life || reports[p.from] != nil || len(p.Lanes) < ld.cfg.Sites
	})
	for i, p := range ld.passed {
		reports[p.from] = &ld.passed[i].Report
	}
	row.Sick, row.Wills, row.Unheard, row.Garbled = ld.sick, own.Row.Wills, ld.unheard(now), ld.garbled(now)
	if ld.rhythm.groping(now) && now.Sub(ld.rhythm.busyUntil) > leastGap {
		ld.budget.Forgive() // those guesses are made once, and later steps must not go unprobed for them
	}
	ld.soon = ld.rhythm.beat(now, ld.member.busy && !ld.Table(now).OnlyBackground(), row.Work.Soon || ld.Table(now).Soon())
	ld.budget.Earn(ld.clock.read(now), float64(row.Sent[mesh.First]-min(ld.work, row.Sent[mesh.First])))
	ld.work = row.Sent[mesh.First]
	relays := ld.weighRelays(now, &row, &reports)
	lanes := make([]pacing, ld.cfg.Sites)
	for to := range mesh.Site(ld.cfg.Sites) {
		row.Links[to], lanes[to] = ld.governTrunk(now, to, &reports)
		// A sibling that hears both leads can pass frames on to the other's lanes.
		if rival := ld.rivalLinks; !row.Links[to].Up && now.Sub(ld.rivalAt) < homeLife && int(to) < len(rival) && rival[to].Width > 0 {
			row.Links[to].Up, row.Links[to].RTT, row.Links[to].Capacity = rival[to].Up, rival[to].RTT, rival[to].Capacity
			row.Links[to].Width = 0 // no lanes of its own, so the rival does not borrow it back
		}
	}
	ld.paceTrunks(now, &row, lanes, relays)
	return row
}
