package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// delegate is the part of an elastic host that speaks for its site.
type delegate struct {
	host       *Elastic
	site       news      // what it tells the other sites
	openedAt   time.Time // when any member was first known to have opened this round's step
	acceptor   acceptor[record]
	proposer   proposer
	hopelessAt time.Time // since when the round has seemed so

	// A delegate that was paused or cut off has heard nobody, through no fault of theirs.
	// So others' silence counts only since it has been in touch with a quorum without a break.
	inTouchSince, inTouchAt time.Time
	longSilent              mesh.SiteSet // the members that have been so for keepTime

	roll                      roll
	unasked                   []mesh.Host // see askOn
	askedOn                   time.Time
	turns                     int
	sightedFirst, sightedLast time.Time    // see believes
	succeeds                  bool         // as a founder, it may be taking a live process's place
	lastPanel                 mesh.HostSet // and that one may be a sole member, which counts on these relays

	partners   mesh.SiteSet // see notePartners
	bygones    *bygones
	witnesses  witnesses
	bid        bid
	unclaimed  uint64 // the last epoch that its own relays have vouched for: see vouchAgainstClaims
	reign      reign
	confirming uint64 // the inquiry that a sole member's commit, or a revival, waits for
	awaited    Fault  // why it waits for relays, if it does

	// Of this round: see revival.go.
	revival revival
	voted   bool               // the site has, whatever it says now
	cluster [mesh.MaxSites]int // the most hosts that each site has had
	census  census

	wounds wounds // what it tells its hosts

	// While the site is catching up.
	offered  bool   // it has asked for a seat
	teams    uint64 // that have ended because a host gave up
	replayed progress
	chase    chase
}

func (d *delegate) beginRound() {
	d.openedAt, d.hopelessAt, d.acceptor, d.proposer = time.Time{}, time.Time{}, acceptor[record]{}, proposer{}
	d.revival, d.voted, d.cluster, d.census = revival{}, false, [mesh.MaxSites]int{}, census{}
	d.confirming = 0
	d.host.post.forgetVouchers()
	for _, s := range d.host.record.seats {
		d.host.post.meet(s.Hosts[0])
	}
	for _, h := range d.host.record.delegates { // they may found the job again
		d.host.post.meet(h)
	}
}

// work does what is due, and returns the next record once that is chosen.
func (d *delegate) work() (next record, chosen bool) {
	e := d.host
	d.sumUpSite()
	d.awaited = Fault{}
	if e.standing.seat == 0 {
		d.reign = reign{vouched: e.post.epoch}
	}
	if !e.Knows() {
		return d.found()
	}
	d.keepWord()
	a := d.assembly()
	a.gone = d.knownGone(a)
	e.post.claim.established = false
	if e.standing.seat != 0 {
		d.reassure(a)
		e.post.claim.established = e.post.claim.established || a.quorum(a.audible)
		if d.openedAt.IsZero() && a.opened() {
			d.openedAt = e.post.now
		}
		d.noteSilence(a)
	}
	d.sumUpWounds(a)
	if e.standing.seat != 0 {
		next, chosen = d.agree(a)
		chosen = chosen && d.mayAdopt(next)
		d.site.acceptor = d.acceptor
	}
	if chosen || !d.hopeless(a) {
		d.hopelessAt = time.Time{}
		if e.standing.seat != 0 {
			e.cfg.Reading.seen = nil
		}
	} else if d.hopelessAt.IsZero() || !e.cfg.Reading.finish(a.now) {
		d.hopelessAt = a.now
	} else if a.now.Sub(d.hopelessAt) >= e.cfg.Patience { // news of a later round may have been on its way
		return d.revive(a)
	}
	return next, chosen
}

func (d *delegate) hosts() []*contact { return d.host.post.locals[1:] }

// presentSeat returns the seat that the site's present processes would have.
func (d *delegate) presentSeat() Seat {
	e := d.host
	s := Seat{Hosts: []mesh.Host{e.cfg.Self}, Weight: e.cfg.Weight, listed: e.ownFirst().ID, delegate: e.post.incarnation, id: d.presentSeatID()}
	for _, c := range d.hosts() {
		s.Hosts = append(s.Hosts, c.host)
	}
	return s
}

func (d *delegate) presentSeatID() uint64 {
	id := mix(d.teams, d.host.post.incarnation)
	for _, c := range d.hosts() {
		id = mix(id, c.incarnation)
	}
	return max(id, 1)
}

// sumUpSite makes the site's news from its hosts'.
func (d *delegate) sumUpSite() {
	e := d.host
	d.site = e.news()
	if e.standing.seat == 0 {
		d.sumUpOutsider()
	} else {
		d.site.standing = e.standing
		d.sumUpMending()
		d.sumUpMember()
	}
	e.hearSite(siteNews{d.presentSeatID(), d.replayed, d.site.stepState.watched})
}

// sumUpOutsider finds how far the site has caught up. It makes an
// offer if every host is there, and is as new to the job as this one.
func (d *delegate) sumUpOutsider() {
	if d.hesitates() {
		d.site.stage = absent
	}
	if d.sumUpTeam([]standing{d.host.standing}, d.hosts()) {
		d.site.offer = d.presentSeat()
	}
}

// sumUpTeam does so for some hosts, and for this one if all has its standing.
func (d *delegate) sumUpTeam(all []standing, hosts []*contact) (present bool) {
	e, sum := d.host, &d.site.standing
	team, present := d.presentSeatID(), !e.post.leaving
	for _, c := range hosts {
		n := c.latest
		if n == nil && e.post.now.Sub(c.heard) < keepTime {
			d.site.stage = absent // it may know of a round that this delegate has forgotten: see hopeless
		}
		if n == nil || n.leaving || n.failure != healthy || n.standing.seat != 0 || n.record.job != e.record.job ||
			e.post.now.Sub(c.heard) >= keepTime {
			all, present = append(all, standing{}), false
		} else {
			all, present = append(all, n.standing), present && e.post.hears(c)
		}
	}
	holding := !slices.ContainsFunc(all, func(s standing) bool { return s.team != team || s.holds == 0 })
	alike := !slices.ContainsFunc(all, func(s standing) bool { return s.holds != all[0].holds })
	switch {
	case slices.ContainsFunc(all, func(s standing) bool { return s.team == team && s.health == resigned }),
		holding && !alike && d.replayed.team != team: // the members kept a newer state between two hosts' fetches
		d.teams++
		team = d.presentSeatID()
	case holding && alike:
		d.replayed = progress{team, all[0].holds}
	}
	// No state is kept for a site until all its hosts can take it.
	if !slices.ContainsFunc(all, func(s standing) bool { return s.wants == 0 }) {
		sum.wants = slices.MaxFunc(all, func(a, b standing) int { return cmp.Compare(a.wants, b.wants) }).wants
	}
	sum.ready = d.replayed.team == team && !slices.ContainsFunc(all, func(s standing) bool { return !s.ready })
	if sum.ready {
		sum.progress, d.offered = d.replayed, true
		d.chase.note(e.post.now, sum.holds-1, max(sum.holds-1, e.Commits()))
		d.site.outrun = d.chase.needsPause(e.post.now)
	} else {
		d.chase = chase{}
	}
	return present
}

func (d *delegate) sumUpMember() {
	sum, state := d.host.own, &d.site.standing
	if d.presentSeatID() != state.seat { // a host has restarted, or gave up just as the site was seated
		state.health, sum.voted = resigned, false
	}
	for _, c := range d.hosts() {
		sum.add(d.stateOf(c))
		if c.latest != nil {
			state.health = max(state.health, c.latest.standing.health)
		}
	}
	sum.voted, sum.waiting = sum.voted && d.witnessed(), false // the stage tells of that
	if !sum.voted {
		sum.digest = Digest{} // or each host's vote would be news for every site
	}
	d.site.stepState, d.site.acceptor = sum, d.acceptor
	d.site.stage, _ = d.straggler()
}

// noteSilence finds the hosts and members that have used up this delegate's patience.
func (d *delegate) noteSilence(a *assembly) {
	p := d.host.post
	if a.now.Sub(d.inTouchAt) >= p.cfg.quietTime() {
		d.inTouchSince = a.now
	}
	if a.quorum(a.audible) {
		d.inTouchAt = a.now
	}
	since := d.inTouchSince
	if slices.ContainsFunc(d.hosts(), func(c *contact) bool { return p.outwaited(c, since) }) {
		d.site.standing.health = max(d.site.standing.health, missingHost)
	}
	d.longSilent = a.where(func(m attendee) bool {
		c := p.remote(m.seat.Hosts[0])
		return c != nil && a.now.Sub(later(c.heard, since)) >= keepTime
	})
	for _, m := range a.members {
		c := p.remote(m.seat.Hosts[0])
		if c != nil && p.outwaited(c, since) {
			d.site.unheard = d.site.unheard.With(c.host.Site)
		}
	}
}

// stateOf returns what a host of this site has done in this round.
func (d *delegate) stateOf(c *contact) stepState {
	e, n := d.host, c.latest
	if n == nil || n.standing.seat != e.standing.seat || n.record.round != e.record.round {
		return stepState{}
	}
	return n.stepState
}

// straggler returns this site's slowest host, and how far it has come.
func (d *delegate) straggler() (stage, mesh.Host) {
	e := d.host
	worst, who := e.own.progress(), e.cfg.Self
	for _, c := range d.hosts() {
		s := d.stateOf(c).progress()
		if !e.post.hears(c) {
			s = absent
		}
		if suspicion[s] > suspicion[worst] {
			worst, who = s, c.host
		}
	}
	return worst, who
}

func (d *delegate) localSuspect() Fault {
	s, h := d.straggler()
	return s.fault(h)
}

func (d *delegate) suspect() Fault {
	e := d.host
	if d.awaited.exists() {
		return d.awaited
	}
	if e.standing.seat != 0 {
		a := d.assembly()
		if awaited := d.applicants().awaited; awaited != 0 && a.allVoted() {
			return Fault{awaited.Sites()[0], Late, "the members have paused while it catches up"}
		}
		return a.suspect()
	}
	for _, c := range e.post.contacts() {
		if !e.post.hears(c) {
			return absent.fault(c.host)
		}
	}
	return Fault{e.cfg.Self.Site, Late, "the site is not a member yet"}
}

// hopeless reports whether so many members have restarted that no quorum is left, and no site knows of a later round.
// The rest cannot go on alone: the majority may have left them out, and admitted others.
// A site that has been silent for keepTime is not waited for: it may have left for good.
func (d *delegate) hopeless(a *assembly) bool {
	p := d.host.post
	if 2*a.gone.Len() <= a.all.Len() && !d.neverSure(a) {
		return false
	}
	unasked := func(n *news) bool { return n.standing.seat == 0 && n.stage == absent }
	return !unasked(&d.site) && !slices.ContainsFunc(p.remotes, func(c *contact) bool {
		if speaker := p.speaker(c.host.Site); speaker != nil {
			return unasked(&speaker.latest.news)
		}
		return p.presence.lasted(c.heard) < keepTime
	})
}

// gossip tells the other delegates and the site's hosts, and reports whether a round is under way.
func (d *delegate) gossip() (busy bool) {
	e := d.host
	if d.site.record.round != e.record.round { // it has stopped on hearing of this record, and the last was not what failed
		d.site = e.news()
	}
	d.site.failure = e.failure
	pending := d.site.founding != 0 || d.site.stepState.pending() || d.site.acceptor.promised != 0
	e.post.tell(&e.post.wide, e.post.remotes, &d.site, pending, address{suspect: d.localSuspect()})
	if e.standing.seat == 0 && !e.post.leaving {
		e.post.seek(e.cfg.Cluster.Hosts(), e.news())
	} else if e.own.opened && !e.post.claim.established {
		e.post.askAround(e.news(), true)
	}
	d.askOn()
	d.inquire()
	if len(d.hosts()) > 0 {
		n := e.news()
		n.team, n.replayed, n.stepState.watched = e.site.team, e.site.replayed, e.site.watched
		n.wounds = d.wounds
		e.post.tell(&e.post.local, d.hosts(), &n, false, address{suspect: d.suspect()})
	}
	return pending || !d.openedAt.IsZero()
}
