package elastic

import (
	"cmp"
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A site that is left out gives up the state at all its hosts. If every member has lost a host, those may be the only
// ones to hold some parts. So a site of several hosts is left out only once another member has shown that it is whole,
// or if there is no hope of making one. Until then it keeps its seat, steps abort, and its other hosts serve their parts.
//
// Meanwhile the hosts that have lost the state catch up as a team, as those of a site without a seat do. The site is then
// given a new seat, to which its other hosts move with the state that they have. No rule of voting changes.

// maxDealt is how many groups are looked at, where sites have such different numbers of hosts that the pattern is longer.
const maxDealt = 4096

// wounds is what a host says of the members' troubles.
type wounds struct {
	// outlived has the members that are in trouble. A delegate tells its hosts, who say it back;
	// it then tells the other sites, which so learn that this one was whole after those troubles began.
	outlived mesh.SiteSet
	lacking  hostList // between delegates: the hosts of the site's seat that are known to have lost the state
	mending  bool     // no member is whole, so a host without the state is to catch up without waiting to be left out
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
	e, w := d.host, &d.site.wounds
	d.wounds = wounds{}
	seat, seated := e.record.seatOf(a.Self)
	member := e.standing.seat != 0
	if !member {
		d.site.inReserve = d.inReserve()
	}
	if !seated {
		return
	}
	if !member || e.standing.health == resigned {
		w.lacking = hostList{seat.Hosts[0]}
	}
	w.outlived = a.troubled()
	for place, c := range d.hosts() {
		// A delegate that has restarted may yet hear from a host that has not.
		awaited := !member && c.latest == nil && e.post.now.Sub(c.heard) < keepTime
		if place+1 < len(seat.Hosts) && !keepsSeat(c, seat.id) && !awaited && (!member || d.site.standing.health != fit) {
			w.lacking = append(w.lacking, seat.Hosts[place+1])
		}
		if c.latest == nil {
			w.outlived = 0
		} else {
			w.outlived &= c.latest.wounds.outlived
		}
	}
	if member {
		d.wounds = wounds{outlived: a.troubled(), mending: a.where(a.isFit) == 0 && d.mendable(a)}
		w.mending = d.wounds.mending
	} else {
		w.outlived = 0
	}
}

// mayHold reports whether a member's host in some place may still have the state.
func (d *delegate) mayHold(a *assembly, m attendee, place int) bool {
	p, lacking := d.host.post, m.wounds.lacking
	if site := m.seat.Site(); site == a.Self {
		lacking = d.site.wounds.lacking
	} else if a.gone.Has(site) {
		if c := p.speaker(site); c != nil && c.latest.record.job == a.record.job {
			lacking = c.latest.wounds.lacking
		} else if c := p.remote(m.seat.Hosts[0]); c == nil || a.now.Sub(commit.Later(c.heard, d.reserves[m.seat.Hosts[place]])) >= keepTime {
			return false
		}
	}
	return !slices.Contains(lacking, m.seat.Hosts[place]) && (place != 0 || !a.gone.Has(m.seat.Site()))
}

// mendable reports whether some member that can be heard still has its first host, and every group may have a host that holds its state.
func (d *delegate) mendable(a *assembly) bool {
	if (a.Audible&^a.gone)&a.where(func(m attendee) bool { return d.mayHold(a, m, 0) }) == 0 {
		return false
	}
	reserves := a.record.reserveSites()
	for _, m := range a.members {
		if a.gone.Has(m.seat.Site()) { // its delegate may have died before it told its hosts of the seat
			reserves = append(reserves, m.seat.Hosts)
		}
	}
	return d.host.cfg.everyGroup(d.host.groups, a.record.holders(), func(group int) bool {
		return a.where(func(m attendee) bool { return d.mayHold(a, m, group%len(m.seat.Hosts)) }) != 0 ||
			slices.ContainsFunc(reserves, func(hosts []mesh.Host) bool { return d.mayKeep(hosts, group) })
	})
}

// NoteGroup says that the job has a group.
func (e *Member) NoteGroup(group uint32) { e.groups = max(e.groups, uint64(group)+1) }

// everyGroup reports whether something is true of all. They are dealt to each site's hosts in turn, until all come round together.
// seen is Member.groups. Unless their number was given, each host is taken to have one. Any that nobody has heard of counts once a host asks for its state.
func (c *Config) everyGroup(seen uint64, sites [][]mesh.Host, match func(group int) bool) bool {
	groups := int(min(seen, maxDealt))
	for _, hosts := range sites {
		groups = max(groups, len(hosts))
	}
	for group := range min(groups, cmp.Or(c.Groups, groups)) {
		if group > 0 && !slices.ContainsFunc(sites, func(hosts []mesh.Host) bool { return group%len(hosts) != 0 }) {
			break
		}
		if !match(group) {
			return false
		}
	}
	return true
}

// spared returns the sites that are to keep their seats for now, of those that are lost.
func (d *delegate) spared(a *assembly, lost mesh.SiteSet) mesh.SiteSet {
	if lost == 0 {
		return 0
	}
	donors := lost & a.where(func(m attendee) bool {
		for place := range m.seat.Hosts {
			if len(m.seat.Hosts) > 1 && d.mayHold(a, m, place) {
				return true
			}
		}
		return false
	})
	whole := a.where(func(m attendee) bool { return a.isFit(m) && donors&^m.wounds.outlived == 0 })
	if donors == 0 || whole&^lost != 0 || !d.mendable(a) {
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
