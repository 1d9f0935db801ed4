package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane/rate"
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

// siteState is what every relay knows of its site and the network.
type siteState struct {
	started   time.Time
	heard     time.Time   // from any other node of the site
	rows      mesh.Table  // their ages are in written
	written   []time.Time // by site, on this clock; zero if never
	plan      mesh.HeldPlan
	planHeld  bool          // it has yet to be passed on
	lead      *access.Relay // nil if this relay leads
	reported  time.Time
	informed  time.Time     // when the lead's last bulletin came
	leadAlone bool          // as that said
	rival     *access.Relay // a sibling that also sends bulletins, since it cannot hear the lead
	rivalAt   time.Time
	busy      bool // some site has work
	urgent    bool // report now
	parting   parting
	clock     siteClock
	serial    wire.Serial // of the last bulletin that this relay wrote
	endings   []ending
	wills     []mesh.Will
	scratch   []byte
}

// Table returns the links as the relay knows them, good until the next call on the relay.
func (r *Relay) Table(now time.Time) mesh.Table {
	for i, t := range r.site.written {
		r.site.rows[i].Age = min(now.Sub(t), mesh.NeverHeard)
	}
	return r.site.rows
}

// Diagnoses returns what the relay has found wrong, and what its site says of it.
func (r *Relay) Diagnoses(now time.Time) []mesh.Diagnosis {
	return r.Findings.Concerning(now, mesh.RelaySubject(r.cfg.Site, r.cfg.ID), r.Table(now)[r.cfg.Site])
}

// Plan returns the last plan that the relay saw.
func (r *Relay) Plan() mesh.HeldPlan { return r.site.plan }

// Alone reports whether the relay has siblings, yet hears no node of its site, or only relays
// that are cut off from all its hosts. It may be cut off from its LAN, so other sites should send it nothing
// while they have a choice; or it may be the last one alive, so it carries on.
func (r *Relay) Alone(now time.Time) bool {
	stranded := r.site.leadAlone
	if r.site.lead == nil {
		stranded = len(r.site.parting.beyond) > 0
	}
	return len(r.cfg.Relays) > 1 && (stranded || now.Sub(r.site.heard) > aloneAfter)
}

// AttachSibling records this relay's connection to another of its site, or with a nil port its end.
func (r *Relay) AttachSibling(now time.Time, id uint8, port access.Port) {
	r.siblings.Attach(id, port)
	r.tickBy(now)
}

// FromSibling takes a frame that came back on a connection to a sibling.
func (r *Relay) FromSibling(now time.Time, id uint8, f *wire.Frame) {
	if r.siblings.Relay(id) == nil { // it has left the cluster file, and its connection is about to close
		f.Release()
		return
	}
	r.site.heard = now
	r.health.examiner.Heard(now, id)
	err := f.Validate()
	if err == nil {
		err = r.siblings.Heard(now, id, f)
		r.Widen(r.siblings.Sites())
	}
	switch {
	case err != nil:
	case f.Kind() == wire.KindCheckup:
		err = r.takeAnswer(now, id, f.Body())
	case f.Kind() == wire.KindAccused:
		r.followVerdict(now)
	case f.Kind() == wire.KindBulletin && r.siblings.Nth(0) == r.siblings.Relay(id): // two may lead, if they cannot hear each other
		err = r.takeBulletin(now, id, f.Body())
		r.informRival(now, id, wire.TableOfBulletin(f.Body()))
	case f.Kind() == wire.KindBulletin:
		r.site.rival, r.site.rivalAt = r.siblings.Relay(id), now
		r.mediate(now, id, wire.KindGossip, wire.TableOfBulletin(f.Body()))
		r.sharePlan(now, r.siblings.Relay(id))
	case f.Kind() == wire.KindPlan:
		r.mediate(now, id, wire.KindPlan, f.Body())
		err = r.takePlan(now, f.Body(), reportingSiblings)
	}
	r.absorbed(now, f, err)
}

// sharePlan gives the plan to a rival of the lead, on whose own lanes none may come.
func (r *Relay) sharePlan(now time.Time, rival *access.Relay) {
	if f := r.planFrame(now, []mesh.Site{r.cfg.Site}); f != nil {
		r.pass(now, rival, f)
	}
}

// informRival gives the lead's table to a rival, which may have the only lane to some site.
func (r *Relay) informRival(now time.Time, lead uint8, table []byte) {
	rival := r.site.rival
	if rival == nil || now.Sub(r.site.rivalAt) > homeLife || rival.ID <= lead || r.site.lead == nil {
		return
	}
	if f := wire.With(wire.Header{Kind: wire.KindGossip, Route: []mesh.Site{r.cfg.Site}}, table); f != nil {
		r.pass(now, rival, f)
	}
}

// mediate passes on to the lead what a rival, who cannot hear it, has had from other sites.
func (r *Relay) mediate(now time.Time, from uint8, kind wire.Kind, body []byte) {
	if lead := r.site.lead; lead != nil && lead.ID < from {
		if f := wire.With(wire.Header{Kind: kind, Route: []mesh.Site{r.cfg.Site}}, body); f != nil {
			r.pass(now, lead, f)
		}
	}
}

func (r *Relay) takeWork(now time.Time, c *Client, body []byte) error {
	work, err := wire.DecodeWork(body, r.cfg.Sites)
	if err != nil {
		return err
	}
	if c.role == Host { // nothing narrows a table again, so an operator's key must not widen it
		r.Widen(len(work.To))
	}
	if now.Sub(c.workAt) > homeLife {
		r.sendPlan(now, c)
		r.site.urgent = true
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
		r.hurry(now)
	}
	c.ownLag = mesh.Lag{}
	if len(work.Lags) > 0 { // which goes no further until it has been weighed
		c.ownLag, work.Lags = work.Lags[0], nil
	}
	c.work, c.workAt = work, now
	if work.Busy() && !r.site.busy {
		r.site.busy = true
		r.tickBy(now)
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
func (r *Relay) hurry(now time.Time) {
	r.site.urgent = true
	r.tickBy(now.Add(busyTick))
}

func (r *Relay) takeBulletin(now time.Time, from uint8, body []byte) error {
	bulletin, err := wire.DecodeBulletin(body, r.cfg.Sites)
	if err != nil {
		return err
	}
	r.Widen(len(bulletin.Table))
	for i, row := range bulletin.Table {
		r.site.rows[i], r.site.written[i] = row, now.Add(-row.Age)
	}
	r.site.informed, r.site.leadAlone = now, r.site.rows[r.cfg.Site].Age >= aloneAge
	r.site.parting.noteOwnRow(now, r.site.rows[r.cfg.Site])
	r.site.clock.follow(now, bulletin.Clock)
	copy(r.lead.paces, bulletin.Paces)
	clear(r.lead.links) // if this relay takes the lead, what it once knew will be out of date
	r.lead.uplinks = rate.Site{}
	// As the lead passes from a sick relay and back, two may each rely on the other.
	// A bulletin can go round only by passing to a lower ID, so there it stops.
	if from > r.cfg.ID {
		r.publishBulletin(now, body, noSiblings)
	} else {
		r.publishBulletin(now, body, reportingSiblings)
	}
	return nil
}

// publishBulletin acts on the table, and passes the bulletin on to those who rely on this relay for it.
func (r *Relay) publishBulletin(now time.Time, bulletin []byte, to audience) {
	own := r.site.rows[r.cfg.Site]
	r.siblings.SetWidths(own)
	for far, o := range r.outlets {
		o.checkAiling(now)
		o.noteRow(now)
		o.back = r.site.rows[far].Links[r.cfg.Site]
		o.follow(int(own.Links[far].Width), r.lead.paces[far])
	}
	r.site.busy = r.Table(now).Busy()
	if r.site.busy {
		r.tickBy(now.Add(busyTick))
	}
	held := r.site.planHeld
	r.site.planHeld = false
	for _, c := range r.clients {
		if held && relies(now, c, to) && c.role != Controller {
			r.sendPlan(now, c)
		}
		if relies(now, c, to) && send(c, wire.With(wire.Header{Kind: wire.KindBulletin}, bulletin)) && c.role == Sibling {
			c.owed = c.owed && (r.stats.Queued > 0 || c.roll != r.roll) // the bulletin answers its report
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

func (r *Relay) takePlan(now time.Time, body []byte, to audience) error {
	plan, age, err := wire.DecodePlan(body)
	old := r.site.plan
	if err != nil || !r.site.plan.Offer(now, plan, age) {
		return err
	}
	// At rest a routine plan goes with the next bulletin, which halves the lead's writes.
	r.site.planHeld = to == allSiblings && r.site.lead == nil && !r.site.busy && old.Live(now) && old.Controller == plan.Controller &&
		len(old.Packings) == len(plan.Packings) && now.Sub(r.lead.movedAt) > mesh.SoonTime
	if r.site.planHeld {
		return nil
	}
	for _, c := range r.clients {
		if relies(now, c, to) && c.role != Controller {
			send(c, wire.With(wire.Header{Kind: wire.KindPlan}, body))
		}
	}
	return nil
}

func (r *Relay) sendPlan(now time.Time, c *Client) {
	send(c, r.planFrame(now, nil))
}

// planFrame returns nil if there is no plan.
func (r *Relay) planFrame(now time.Time, route []mesh.Site) *wire.Frame {
	p := r.site.plan
	if p.Plan == nil {
		return nil
	}
	return wire.With(wire.Header{Kind: wire.KindPlan, Route: route}, wire.AppendPlan(nil, p.Plan, now.Sub(p.Published)))
}

// Noticed records what the link from a site has just done to packets.
func (r *Relay) Noticed(now time.Time, from mesh.Site, defects mesh.Defects) {
	if len(r.site.rows[from].Sick) > 0 {
		return // a late relay's packets overtake each other as it recovers, and the link is innocent
	}
	o := r.outlets[from]
	if now.Sub(o.defectAt) >= defectLife {
		o.defects = 0
	}
	o.defects, o.defectAt = o.defects|defects, now
}

// ownReport describes this relay's lanes, and the work of the clients whose home it is.
func (r *Relay) ownReport(now time.Time) wire.Report {
	row, lanes := mesh.NewRow(r.cfg.Sites), make([]mesh.Feedback, r.cfg.Sites)
	for to, o := range r.outlets {
		s := o.state
		row.Links[to] = mesh.Link{Up: o.status().Up, Full: s.Full || s.Mending, RTT: s.RTT, Wait: o.wait(), Rate: o.delivered.read(now)}
		lanes[to] = o.takeFeedback(now)
		if now.Sub(o.defectAt) < defectLife {
			row.Links[to].Inbound = o.defects
		}
	}
	ended, ages := r.ended(now)
	row.Sent, row.Ended, row.Wills = r.stats.Link, ended, r.wills(now)
	row.Restarted = r.restarted()
	row.Work.Diagnoses, row.Work.Revision = r.Findings.Standing(now), r.Revision
	row.Work.Builds = []mesh.Build{wire.OwnBuild()}
	row.Work.Builds[0].Relays.Add(uint16(r.cfg.ID))
	for _, c := range r.clients {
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
	return wire.Report{Row: row, Lanes: lanes, EndedAgo: ages}
}

// reportDue returns when the next report is due, or the lead's next bulletin.
//
// A report goes just before a bulletin is expected. So the lead wakes once for all
// its siblings, decides on the freshest news, and the bulletin is its answer to each.
func (s *siteState) reportDue() time.Time {
	period := access.IdlePeriod
	if s.busy {
		period = access.BusyPeriod
	}
	if s.lead == nil {
		return s.reported.Add(period)
	}
	latest := s.reported.Add(period + access.AnswerTime)
	if cue := s.informed.Add(period - access.AnswerTime/4); cue.After(s.reported) {
		return minTime(cue, latest)
	}
	return latest
}

// outranks reports whether this relay, rather than a sibling, should lead: the lowest that is well does.
func (r *Relay) outranks(sibling *access.Relay) bool {
	if r.Sick() != sibling.Sick() {
		return sibling.Sick()
	}
	return r.cfg.ID < sibling.ID
}

func (r *Relay) tickSite(now time.Time) {
	s := &r.site
	lead := r.siblings.Nth(0)
	if lead != nil && r.outranks(lead) {
		lead = nil
	}
	if lead == s.lead && !s.urgent && now.Before(s.reportDue()) {
		return
	}
	if lead == nil && now.Sub(s.started) < startGrace {
		r.tickBy(s.started.Add(startGrace))
		return
	}
	s.lead, s.urgent, s.reported = lead, false, now
	if lead == nil {
		r.leadSite(now)
		return
	}
	s.scratch = wire.AppendReport(s.scratch[:0], r.ownReport(now))
	lead.Send(now, wire.With(wire.Header{Kind: wire.KindReport}, s.scratch))
}
