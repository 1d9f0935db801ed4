package elastic

import (
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/custody"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A site that is left out gives up the state at all its hosts. If every member has lost a host, those may be the only
// ones to hold some parts. So a site of several hosts is left out only once another member has shown that it is whole,
// or if there is no hope of making one. Until then it keeps its seat, steps abort, and its other hosts serve their parts.
//
// Meanwhile the hosts that have lost the state catch up as a team, as those of a site without a seat do. The site is then
// given a new seat, to which its other hosts move with the state that they have. No rule of voting changes.

// wounds is what a host says of the members' troubles.
type wounds struct {
	// outlived has the members that are in trouble. A delegate tells its hosts, who say it back;
	// it then tells the other sites, which so learn that this one was whole after those troubles began.
	outlived mesh.SiteSet
	mending  bool // no member is whole, so a host without the state is to catch up without waiting to be left out
}

// troubled returns the members of several hosts that cannot be heard, or are not fit.
func (a *assembly) troubled() mesh.SiteSet {
	silent := a.silent()
	return a.where(func(m attendee) bool { return len(m.seat.Hosts) > 1 && (!a.isFit(m) || silent.Has(m.seat.Site())) })
}

func (a *assembly) isFit(m attendee) bool {
	return (a.Audible &^ a.gone).Has(m.seat.Site()) && m.standing.health == fit
}

// keepsSeat reports whether a host of this site still has a seat, and the state that goes with it.
func keepsSeat(c *contact, seat uint64) bool {
	return c.latest != nil && c.latest.failure == commit.Healthy && c.latest.standing.seat == seat && c.latest.standing.health != resigned
}

// sumUpWounds finds what to tell the other sites, and this one's hosts.
func (d *delegate) sumUpWounds(a *assembly) {
	d.wounds = wounds{}
	if d.host.standing.seat == 0 {
		return
	}
	d.wounds = wounds{outlived: a.troubled(), mending: a.where(a.isFit) == 0 && d.remedy(a) == mendMember}
	d.site.wounds = d.wounds
	for _, c := range d.hosts() {
		if c.latest == nil {
			d.site.wounds.outlived = 0
		} else {
			d.site.wounds.outlived &= c.latest.wounds.outlived
		}
	}
}

// remedy is what can be done for a job that has no whole member.
type remedy uint8

const (
	endJob     remedy = iota
	mendMember        // whose first host has its seat and its part
	reviveJob         // see revival.go
)

func (d *delegate) remedy(a *assembly) remedy {
	headed := func(m attendee) bool { return d.table(a).Row(m.seat.Site()).Words[0] != custody.Lacks }
	switch survives := d.verdict(a).Survives(); {
	case survives && (a.Audible&^a.gone)&a.where(headed) != 0:
		return mendMember
	case a.record.steps.Finished():
		return endJob
	case survives, d.host.post.leaving && slices.ContainsFunc(d.host.post.remotes, d.catchesUp): // it cannot wait to hear how far they have come
		return reviveJob
	}
	return endJob
}

// donors returns the sites that are to keep their seats for now, of those that are lost.
func (d *delegate) donors(a *assembly, lost mesh.SiteSet) mesh.SiteSet {
	several := lost & a.where(func(m attendee) bool { return len(m.seat.Hosts) > 1 })
	if several == 0 {
		return 0
	}
	donors := several & a.where(func(m attendee) bool { return d.table(a).Row(m.seat.Site()).HasAny() })
	whole := a.where(func(m attendee) bool { return a.isFit(m) && donors&^m.wounds.outlived == 0 })
	if whole&^lost != 0 || d.remedy(a) != mendMember {
		return 0
	}
	return donors
}

// sumUpMending finds how far the hosts of a member have caught up that have lost the state.
func (d *delegate) sumUpMending() {
	e := d.host
	if e.standing.health != resigned && d.presentSeatID() != e.standing.seat {
		d.offerToMend(mend{e.standing.seat, hostList{e.cfg.Self}}, nil)
	}
}

// mendsItsSite is sumUpMending for a delegate that is one of those. It reports whether its site is to be mended.
func (d *delegate) mendsItsSite() bool {
	e := d.host
	seat, seated := e.record.seatOf(e.cfg.Self.Site)
	if !seated || !d.calledToMend() || !slices.ContainsFunc(d.hosts(), func(c *contact) bool { return keepsSeat(c, seat.id) }) {
		return false
	}
	d.offerToMend(mend{seat: seat.id}, []standing{e.standing})
	return true
}

func (d *delegate) calledToMend() bool {
	p := d.host.post
	return slices.ContainsFunc(p.remotes, func(c *contact) bool {
		return p.hears(c) && c.latest.record.job == p.record.job && c.latest.wounds.mending
	})
}

// stepsAside gives up the seat of a delegate that has lost the state, so that it can be mended as one that has restarted is.
func (d *delegate) stepsAside() bool {
	e := d.host
	if e.standing.health != resigned || e.own.Voted || e.post.leaving || !d.calledToMend() ||
		!slices.ContainsFunc(d.hosts(), func(c *contact) bool { return keepsSeat(c, e.standing.seat) }) {
		return false
	}
	e.giveUpSeat()
	return true
}

// offerToMend adds the site's other hosts to those that stay, or to the team.
func (d *delegate) offerToMend(m mend, team []standing) {
	var newcomers []*contact
	for _, c := range d.hosts() {
		if !keepsSeat(c, m.seat) {
			newcomers = append(newcomers, c)
		} else if d.host.post.hears(c) {
			m.staying = append(m.staying, c.host)
		}
	}
	lacking := len(team) + len(newcomers)
	if lacking > 0 && d.sumUpTeam(team, newcomers) && len(m.staying)+lacking == 1+len(d.hosts()) {
		d.site.offer = d.presentSeat()
		d.site.offer.mends = m
	}
}

// addMending adds the members that are being mended to those that want a state or a seat.
func (d *delegate) addMending(a *assembly, all *applicants) {
	for _, m := range a.members {
		n := m.news
		if c := d.host.post.remote(m.seat.Hosts[0]); c != nil && c.latest != nil && c.latest.standing.seat == m.seat.id {
			all.wants = max(all.wants, c.latest.standing.wants) // even if it has yet to hear of this round
		}
		if c := d.host.post.speaker(m.seat.Site()); a.gone.Has(m.seat.Site()) && c != nil && c.latest.offer.mends.seat == m.seat.id {
			n = &c.latest.news
		}
		all.wants = max(all.wants, n.standing.wants)
		if n.offer.mends.seat == m.seat.id && n.standing.ready && n.standing.holds == d.host.Commits()+1 {
			all.level = append(all.level, n.offer)
		}
	}
}

// mend names the seat that another follows at the same site, and the hosts that move from that one with their state.
type mend struct {
	seat    uint64
	staying hostList
}

func (m mend) moves(h mesh.Host, from uint64) bool {
	return from != 0 && m.seat == from && slices.Contains(m.staying, h)
}

// followMend moves this host to the seat that has followed its own, even if that has been lost since.
func (e *Member) followMend(next *record) {
	if seat, _ := next.seatOf(e.cfg.Self.Site); seat.mends.moves(e.cfg.Self, e.standing.seat) {
		e.standing.seat, e.post.claim.seated = seat.id, seat.round
	}
	for _, x := range next.exits {
		if x.mends.moves(e.cfg.Self, e.standing.seat) {
			e.standing.seat = x.seat
		}
	}
}

// hearWounds takes in the delegate's word. A host that has voted waits for the round's end, which may be a commit.
func (e *Member) hearWounds(n *notice) {
	e.outlived = n.wounds.outlived
	mended := n.wounds.mending && e.standing.health == resigned && !e.own.Voted
	if n.record.round == e.record.round && e.standing.seat != 0 && mended {
		e.giveUpSeat()
	}
}

// giveUpSeat excludes this host, though the record has yet to.
func (e *Member) giveUpSeat() {
	e.own = commit.StepState{}
	e.exclude(e.record.steps, false)
}
