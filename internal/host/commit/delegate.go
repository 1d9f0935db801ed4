package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// delegate is the part of an elastic host that speaks for its site.
type delegate struct {
	host     *Elastic
	site     news      // what it tells the other sites
	openedAt time.Time // when any member was first known to have opened this round's step
	begunAt  time.Time // when it learnt of this round
	decree   decree
	pace     pace
	chases   map[uint64]chase // by the id of the seat on offer
}

func (d *delegate) beginRound() {
	d.openedAt, d.begunAt, d.decree = time.Time{}, d.host.post.now, decree{}
	for _, s := range d.host.record.seats {
		d.host.post.meet(s.Hosts[0])
	}
}

// work does what is due, and returns the next record once that is chosen.
func (d *delegate) work() (next record, chosen bool) {
	e := d.host
	d.sumUpSite()
	if !e.Knows() {
		return d.found()
	}
	d.pace.note(e.post.now, e.Commits())
	d.followChases()
	a := d.assembly()
	if e.standing.seat != 0 {
		if d.openedAt.IsZero() && a.opened() {
			d.openedAt = e.post.now
		}
		next, chosen = d.decree.agree(a, d.agenda(a))
		d.site.acceptor = d.decree.own
	}
	if !chosen && d.hopeless(a) {
		e.failure = lost
	}
	return next, chosen
}

func (d *delegate) hosts() []*contact { return d.host.post.locals[1:] }

// presentSeat returns the seat that the site's present processes would have.
func (d *delegate) presentSeat() Seat {
	e := d.host
	s := Seat{Hosts: []mesh.Host{e.cfg.Self}, Weight: e.cfg.Weight, delegate: e.post.incarnation, id: d.presentSeatID()}
	for _, c := range d.hosts() {
		s.Hosts = append(s.Hosts, c.host)
	}
	return s
}

func (d *delegate) presentSeatID() uint64 {
	id := mix(0, d.host.post.incarnation)
	for _, c := range d.hosts() {
		id = mix(id, c.incarnation)
	}
	return max(id, 1)
}

// sumUpSite makes the site's news from its hosts'.
func (d *delegate) sumUpSite() {
	e := d.host
	d.site = e.news()
	d.site.standing = e.standing
	if e.standing.seat == 0 {
		d.sumUpOutsider()
	} else {
		d.sumUpMember()
	}
}

// sumUpOutsider makes an offer if every host is there, and is as new to the job as this one.
func (d *delegate) sumUpOutsider() {
	e, sum := d.host, d.host.standing
	d.site.standing = standing{}
	for _, c := range d.hosts() {
		n := c.latest
		if !e.post.hears(c) || n.leaving || n.failure != healthy || n.standing.seat != 0 || n.record.job != e.record.job {
			return
		}
		sum.learning, sum.wants = sum.learning || n.standing.learning, max(sum.wants, n.standing.wants)
		sum.ready, sum.applied = sum.ready && n.standing.ready, min(sum.applied, n.standing.applied)
	}
	if !e.post.leaving {
		d.site.standing, d.site.offer = sum, d.presentSeat()
	}
}

func (d *delegate) sumUpMember() {
	e, sum, state := d.host, d.host.own, &d.site.standing
	if d.presentSeatID() != state.seat { // a host has restarted
		state.health, sum.voted = resigned, false
	}
	for _, c := range d.hosts() {
		h := d.shareOf(c)
		sum.opened, sum.voted, sum.expired = sum.opened || h.opened, sum.voted && h.voted, sum.expired || h.expired
		sum.digest = Digest{sum.digest[0] + h.digest[0], sum.digest[1] + h.digest[1]}
		sum.complaint = sum.complaint.or(h.complaint)
		if c.latest != nil {
			state.health = max(state.health, c.latest.standing.health)
		}
		if e.post.outwaited(c) {
			state.health = max(state.health, missingHost)
		}
	}
	if !sum.voted {
		sum.digest = Digest{} // or each host's vote would be news for every site
	}
	d.site.share, d.site.acceptor = sum, d.decree.own
	d.site.stage, _ = d.straggler()
	for _, s := range e.record.seats {
		if c := e.post.remote(s.Hosts[0]); c != nil && e.post.outwaited(c) {
			d.site.unheard = d.site.unheard.With(s.Site())
		}
	}
}

// shareOf returns what a host of this site has done in this round.
func (d *delegate) shareOf(c *contact) share {
	e, n := d.host, c.latest
	if n == nil || n.standing.seat != e.standing.seat || n.record.round != e.record.round {
		return share{}
	}
	return n.share
}

// straggler returns this site's slowest host, and how far it has come.
func (d *delegate) straggler() (stage, mesh.Host) {
	e := d.host
	worst, who := e.own.progress(), e.cfg.Self
	for _, c := range d.hosts() {
		s := d.shareOf(c).progress()
		if !e.post.hears(c) {
			s = absent
		}
		if suspicion[s] > suspicion[worst] {
			worst, who = s, c.host
		}
	}
	return worst, who
}

func (s share) progress() stage { return (&part{opened: s.opened, voted: s.voted}).progress() }

func (d *delegate) localSuspect() Fault {
	s, h := d.straggler()
	return s.fault(h)
}

func (d *delegate) suspect() Fault {
	e := d.host
	if e.standing.seat != 0 {
		return d.assembly().suspect()
	}
	for _, c := range e.post.contacts() {
		if !e.post.hears(c) {
			return absent.fault(c.host)
		}
	}
	return Fault{e.cfg.Self.Site, Late, "the site is not a member yet"}
}

// found returns the first record, once every site has proposed the same one.
//
// A site proposes only while none of its hosts knows of any job, and a proposal names
// every incarnation. So when all have made one, no host of an earlier job is left.
// Were some sites enough, those that restart behind a partition would found a second.
func (d *delegate) found() (first record, chosen bool) {
	e := d.host
	var seats []Seat
	var proposals []uint64
	job := e.post.settings
	d.site.listed = d.founders()
	for _, site := range d.site.listed.Sites() {
		offer := d.site.offer
		if site != e.cfg.Self.Site {
			c := e.post.speaker(site)
			if c == nil || c.latest.record.exists() {
				return record{}, false
			}
			offer, proposals = c.latest.offer, append(proposals, c.latest.founding)
		}
		if offer.id == 0 {
			return record{}, false
		}
		seats, job = append(seats, offer), mix(job, offer.id)
	}
	d.site.founding = max(job, 1)
	if slices.ContainsFunc(proposals, func(id uint64) bool { return id != d.site.founding }) {
		return record{}, false
	}
	return record{job: d.site.founding, round: 1}.reseated(0, seats), true
}

// founders returns the sites that this one lists, and any more that those do. One
// that restarts may have been given a longer list, and the two would never agree.
func (d *delegate) founders() mesh.SiteSet {
	var listed, theirs mesh.SiteSet
	for _, hosts := range d.host.cfg.Hosts {
		listed = listed.With(hosts[0].Site)
		if c := d.host.post.speaker(hosts[0].Site); c != nil {
			theirs |= c.latest.listed
		}
	}
	return listed | theirs
}

// hopeless reports whether so many members have restarted that no quorum is left, and no site knows of a later round.
// The rest cannot go on alone: the majority may have left them out, and admitted others.
func (d *delegate) hopeless(a *assembly) bool {
	e := d.host
	foundedAnew := a.where(func(m attendee) bool {
		c := e.post.speaker(m.seat.Site())
		return c != nil && c.latest.record.exists() && c.latest.record.job != e.record.job
	})
	if a.quorum(a.sites &^ a.gone &^ foundedAnew) {
		return false
	}
	return !slices.ContainsFunc(e.post.remotes, func(c *contact) bool { return e.post.speaker(c.host.Site) == nil })
}

// gossip tells the other delegates and the site's hosts, and reports whether a round is under way.
func (d *delegate) gossip() (busy bool) {
	e := d.host
	d.site.failure = e.failure
	own, share := d.site.acceptor, d.site.share
	pending := d.site.founding != 0 || share.voted || share.expired || share.complaint.exists() || own.promised != 0
	e.post.tell(&e.post.wide, e.post.remotes, &d.site, pending, address{suspect: d.localSuspect()})
	if len(d.hosts()) > 0 {
		a, n := address{suspect: d.suspect()}, e.news()
		if d.presentSeatID() == e.standing.seat {
			a.yourSeat = e.standing.seat
		}
		e.post.tell(&e.post.local, d.hosts(), &n, false, a)
	}
	return pending || !d.openedAt.IsZero()
}
