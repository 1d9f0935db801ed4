package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// A client that stops reporting has moved home: its work soon stops
	// counting, and later it gets no more tables.
	workLife = 5 * access.BusyPeriod
	homeLife = 3 * access.IdlePeriod

	// defectLife joins the defects of one burst of traffic into one report.
	defectLife = 4 * time.Second
	// startGrace lets a new relay find its siblings and its lanes their
	// partners, before it takes the lead and reports the site as cut off.
	startGrace = 500 * time.Millisecond
	// aloneAfter is three missed reports or bulletins.
	aloneAfter = 3 * access.IdlePeriod
	// aloneAge is added to the age of the row of a relay that is alone, so that the row
	// from the rest of its site, if there is one, is always the younger.
	aloneAge = 2 * access.IdlePeriod
)

// member is every relay's part in its site: it reports to the lead, and passes bulletins and plans on to its clients.
type member struct {
	*view
	fw      *Forwarder
	lead    *lead // this relay's own, whether or not it leads
	records *records
	widen   func(sites int) // see Relay.Widen

	started   time.Time
	plan      mesh.HeldPlan
	planHeld  bool          // it has yet to be passed on
	leader    *access.Relay // nil if this relay leads
	reported  time.Time
	informed  time.Time     // when the lead's last bulletin came
	leadAlone bool          // as that said
	rival     *access.Relay // a sibling that also sends bulletins, since it cannot hear the lead
	rivalAt   time.Time
	busy      bool // some site has work
	urgent    bool // report now
	parting   parting
	scratch   []byte
}

// alone reports whether the relay has siblings, yet hears no node of its site, or only relays
// that are cut off from all its hosts. It may be cut off from its LAN, so other sites should send it nothing
// while they have a choice; or it may be the last one alive, so it carries on.
func (m *member) alone(now time.Time) bool {
	stranded := m.leadAlone
	if m.leader == nil {
		stranded = len(m.parting.beyond) > 0
	}
	return len(m.cfg.Relays) > 1 && (stranded || now.Sub(m.heard) > aloneAfter)
}

// fromSibling borrows a bulletin or a plan.
func (m *member) fromSibling(now time.Time, id uint8, f *wire.Frame) (err error) {
	switch {
	case f.Kind() == wire.KindBulletin && m.siblings.Nth(0) == m.siblings.Relay(id): // two may lead, if they cannot hear each other
		err = m.takeBulletin(now, id, f.Body())
		m.informRival(now, id, wire.TableOfBulletin(f.Body()))
	case f.Kind() == wire.KindBulletin:
		m.rival, m.rivalAt = m.siblings.Relay(id), now
		m.mediate(now, id, wire.KindGossip, wire.TableOfBulletin(f.Body()))
		m.sharePlan(now, m.siblings.Relay(id))
	case f.Kind() == wire.KindPlan:
		m.mediate(now, id, wire.KindPlan, f.Body())
		err = m.takePlan(now, f.Body(), reportingSiblings)
	}
	return err
}

// sharePlan gives the plan to a rival of the lead, on whose own lanes none may come.
func (m *member) sharePlan(now time.Time, rival *access.Relay) {
	if f := m.planFrame(now, []mesh.Site{m.cfg.Site}); f != nil {
		m.fw.pass(now, rival, f)
	}
}

// informRival gives the lead's table to a rival, which may have the only lane to some site.
func (m *member) informRival(now time.Time, lead uint8, table []byte) {
	rival := m.rival
	if rival == nil || now.Sub(m.rivalAt) > homeLife || rival.ID <= lead || m.leader == nil {
		return
	}
	if f := wire.With(wire.Header{Kind: wire.KindGossip, Route: []mesh.Site{m.cfg.Site}}, table); f != nil {
		m.fw.pass(now, rival, f)
	}
}

// mediate passes on to the lead what a rival, who cannot hear it, has had from other sites.
func (m *member) mediate(now time.Time, from uint8, kind wire.Kind, body []byte) {
	if lead := m.leader; lead != nil && lead.ID < from {
		if f := wire.With(wire.Header{Kind: kind, Route: []mesh.Site{m.cfg.Site}}, body); f != nil {
			m.fw.pass(now, lead, f)
		}
	}
}

func (m *member) takeWork(now time.Time, c *Client, body []byte) error {
	work, err := wire.DecodeWork(body, m.cfg.Sites)
	if err != nil {
		return err
	}
	if c.role == Host { // nothing narrows a table again, so an operator's key must not widen it
		m.widen(len(work.To))
	}
	if now.Sub(c.workAt) > homeLife {
		m.sendPlan(now, c)
		m.urgent = true
	}
	builds := work.Builds
	switch c.role { // only hosts have work, and a watcher reports only to be sent tables
	case Controller:
		work = mesh.Work{Diagnoses: work.Diagnoses, Revision: work.Revision}
	case Watcher:
		work = mesh.Work{}
	}
	work.Builds = c.claim(builds)
	if !work.SameJobs(c.work) || (work.Soon && !c.work.Soon) {
		m.hurry(now)
	}
	c.ownLag = mesh.Lag{}
	if len(work.Lags) > 0 { // which goes no further until it has been weighed
		c.ownLag, work.Lags = work.Lags[0], nil
	}
	c.work, c.workAt = work, now
	if work.Busy() && !m.busy {
		m.busy = true
		m.tickBy(now)
	}
	return nil
}

// claim puts a client's name to the build that it reports. A watcher is no node.
func (c *Client) claim(reported []mesh.Build) []mesh.Build {
	if len(reported) == 0 || c.role == Watcher {
		return nil
	}
	build := mesh.Build{Release: reported[0].Release, Protocol: reported[0].Protocol, Controller: c.role == Controller}
	if c.role == Host {
		build.Hosts.Add(c.id)
	}
	return []mesh.Build{build}
}

// hurry makes the next report or bulletin go out at once.
func (m *member) hurry(now time.Time) {
	m.urgent = true
	m.tickBy(now.Add(busyTick))
}

// reportNow does so without waiting for a tick.
func (m *member) reportNow(now time.Time) {
	m.urgent = true
	m.tickBy(now)
}

func (m *member) takeBulletin(now time.Time, from uint8, body []byte) error {
	bulletin, err := wire.DecodeBulletin(body, m.cfg.Sites)
	if err != nil {
		return err
	}
	m.widen(len(bulletin.Table))
	for i, row := range bulletin.Table {
		m.rows[i], m.written[i] = row, now.Add(-row.Age)
	}
	m.informed, m.leadAlone = now, m.rows[m.cfg.Site].Age >= aloneAge
	m.parting.noteOwnRow(now, m.rows[m.cfg.Site])
	m.clock.follow(now, bulletin.Clock)
	m.lead.follow(bulletin.Paces)
	// As the lead passes from a sick relay and back, two may each rely on the other.
	// A bulletin can go round only by passing to a lower ID, so there it stops.
	if from > m.cfg.ID {
		m.publishBulletin(now, body, noSiblings)
	} else {
		m.publishBulletin(now, body, reportingSiblings)
	}
	return nil
}

// publishBulletin acts on the table, and passes the bulletin on to those who rely on this relay for it.
func (m *member) publishBulletin(now time.Time, bulletin []byte, to audience) {
	m.fw.follow(now, m.lead.paces)
	m.busy = m.Table(now).Busy()
	if m.busy {
		m.tickBy(now.Add(busyTick))
	}
	held := m.planHeld
	m.planHeld = false
	for _, c := range m.fw.clients {
		if held && relies(now, c, to) && c.role != Controller {
			m.sendPlan(now, c)
		}
		if relies(now, c, to) && send(c, wire.With(wire.Header{Kind: wire.KindBulletin}, bulletin)) && c.role == Sibling {
			c.owed = c.owed && (m.fw.stats.Queued > 0 || c.roll != m.fw.roll) // the bulletin answers its report
		}
	}
}

// audience says which siblings get a bulletin or a plan, besides the clients whose home this is.
type audience uint8

const (
	noSiblings        audience = iota
	reportingSiblings          // those that report here because they cannot reach the lead
	allSiblings
)

func relies(now time.Time, c *Client, to audience) bool {
	if c.role == Sibling {
		return to == allSiblings || (to == reportingSiblings && now.Sub(c.reportAt) <= homeLife)
	}
	return now.Sub(c.workAt) <= homeLife
}

func (m *member) takePlan(now time.Time, body []byte, to audience) error {
	plan, age, err := wire.DecodePlan(body)
	old := m.plan
	if err != nil || !m.plan.Offer(now, plan, age) {
		return err
	}
	// At rest a routine plan goes with the next bulletin, which halves the lead's writes.
	m.planHeld = to == allSiblings && m.leader == nil && !m.busy && old.Live(now) && old.Controller == plan.Controller &&
		len(old.Packings) == len(plan.Packings) && now.Sub(m.lead.movedAt) > mesh.SoonTime
	if m.planHeld {
		return nil
	}
	for _, c := range m.fw.clients {
		if relies(now, c, to) && c.role != Controller {
			send(c, wire.With(wire.Header{Kind: wire.KindPlan}, body))
		}
	}
	return nil
}

func (m *member) sendPlan(now time.Time, c *Client) {
	send(c, m.planFrame(now, nil))
}

// planFrame returns nil if there is no plan.
func (m *member) planFrame(now time.Time, route []mesh.Site) *wire.Frame {
	p := m.plan
	if p.Plan == nil {
		return nil
	}
	return wire.With(wire.Header{Kind: wire.KindPlan, Route: route}, wire.AppendPlan(nil, p.Plan, now.Sub(p.Published)))
}

// ownReport describes this relay's lanes, and the work of the clients whose home it is.
func (m *member) ownReport(now time.Time) wire.Report {
	row, lanes := mesh.NewRow(m.cfg.Sites), make([]mesh.Feedback, m.cfg.Sites)
	for to, o := range m.fw.outlets {
		s := o.state
		row.Links[to] = mesh.Link{Up: o.status().Up, Full: s.Full || s.Mending, RTT: s.RTT, Wait: o.wait(), Rate: o.delivered.read(now)}
		lanes[to] = o.takeFeedback(now)
		if now.Sub(o.defectAt) < defectLife {
			row.Links[to].Inbound = o.defects
		}
	}
	ended, ages := m.records.ended(now)
	row.Spent = mesh.MoneyOf(m.fw.stats.Spent)
	row.Sent, row.Ended, row.Wills = m.fw.stats.Link, ended, m.records.wills(now)
	row.Restarted = m.records.restarted()
	row.Work.Diagnoses, row.Work.Revision = m.Findings.Standing(now), m.Revision
	row.Work.Builds = []mesh.Build{wire.OwnBuild()}
	row.Work.Builds[0].Relays.Add(uint16(m.cfg.ID))
	for _, c := range m.fw.clients {
		if now.Sub(c.workAt) < workLife {
			row.Work.Add(c.work)
		} else if now.Sub(c.workAt) < homeLife {
			row.Work.Add(c.work.AtRest())
		}
		if c.lag.Wait > 0 || c.lag.Choked {
			row.Work.Lags = mesh.MergeLags(row.Work.Lags, c.lag)
		}
		if c.role == Host && now.Sub(c.workAt) < access.HostLife {
			row.Hosts.Add(c.id)
		}
	}
	return wire.Report{Row: row, Lanes: lanes, EndedAgo: ages, Load: m.gauge.Load()}
}

// reportDue returns when the next report is due, or the lead's next bulletin.
//
// A report goes just before a bulletin is expected. So the lead wakes once for all
// its siblings, decides on the freshest news, and the bulletin is its answer to each.
func (m *member) reportDue() time.Time {
	period := access.IdlePeriod
	if m.busy {
		period = access.BusyPeriod
	}
	if m.leader == nil {
		return m.reported.Add(period)
	}
	latest := m.reported.Add(period + access.AnswerTime)
	if cue := m.informed.Add(period - access.AnswerTime/4); cue.After(m.reported) {
		return minTime(cue, latest)
	}
	return latest
}

// outranks reports whether this relay, rather than a sibling, should lead: the lowest that is well does.
func (m *member) outranks(sibling *access.Relay) bool {
	if m.Sick() != sibling.Sick() {
		return sibling.Sick()
	}
	return m.cfg.ID < sibling.ID
}

func (m *member) tick(now time.Time) {
	lead := m.siblings.Nth(0)
	if lead != nil && m.outranks(lead) {
		lead = nil
	}
	if lead == m.leader && !m.urgent && now.Before(m.reportDue()) {
		return
	}
	if lead == nil && now.Sub(m.started) < startGrace {
		m.tickBy(m.started.Add(startGrace))
		return
	}
	m.leader, m.urgent, m.reported = lead, false, now
	if lead == nil {
		m.lead.leadSite(now)
		return
	}
	m.scratch = wire.AppendReport(m.scratch[:0], m.ownReport(now))
	lead.Send(now, wire.With(wire.Header{Kind: wire.KindReport}, m.scratch))
}

// passReport gives the lead a copy of the report of a sibling that cannot reach it.
func (m *member) passReport(now time.Time, f *wire.Frame) {
	if lead := m.leader; lead != nil && lead.Alive() {
		m.fw.pass(now, lead, f.Clone())
	}
}

// reportBy brings the next bulletin forward, at rest.
func (m *member) reportBy(at time.Time) {
	if !m.busy {
		m.reported = minTime(m.reported, at.Add(-access.IdlePeriod))
		m.tickBy(at)
	}
}
