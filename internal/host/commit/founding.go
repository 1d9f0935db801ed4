package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A job may have grown beyond the sites that its founders list. So before they found one they ask every other
// host of the cluster whether it is running. A host that does not answer is most likely not running at all, and
// cannot be waited for. So its site's relays must answer for it: they have the mark of any that has a seat (witness.go), and that one
// is waited for. If they have forgotten, other sites' marks may still name that site. If all have, and it was only cut off,
// there are two jobs, and the younger ends as soon as they meet.

// askTime is how long hosts have to answer, once there is a path to their site: several tries on the longest links.
const askTime = 3 * time.Second

// roll is a question to hosts that are not contacts.
type roll struct {
	token                  uint32
	began, asked, askedAll time.Time
	over                   bool // the silent have had their time, and are asked less often: there may be hundreds
	answered               map[mesh.Host]bool
	busy                   map[mesh.Host]bool // by its last answer, it is in some job of this name
	reachable              map[mesh.Site]time.Time
}

// callRoll asks some of the cluster's hosts, now and then, and returns those that have yet to answer.
func (d *delegate) callRoll(called func(mesh.Host) bool) (silent []mesh.Host) {
	e, p, r := d.host, d.host.post, &d.roll
	if r.token != p.token() {
		*r = roll{token: p.token(), began: p.now, answered: map[mesh.Host]bool{}, busy: map[mesh.Host]bool{}, reachable: map[mesh.Site]time.Time{}}
	}
	for site, count := range e.cfg.Cluster.Hosts() {
		for id := range count {
			if h := (mesh.Host{Site: mesh.Site(site), ID: uint16(id)}); h != e.cfg.Self && !r.answered[h] && called(h) {
				silent = append(silent, h)
			}
		}
	}
	if p.now.Sub(r.asked) >= p.interval(false) {
		r.asked, p.scratch = p.now, wire.Append(p.scratch[:0], wire.Newest, e.news())
		all := !r.over || p.now.Sub(r.askedAll) >= askTime
		if all {
			r.askedAll = p.now
		}
		for _, h := range silent {
			if _, running := r.answered[h]; all || running {
				p.send(h, address{asks: true}, p.scratch)
			}
		}
	}
	return silent
}

// noteAnswer takes in an answer to the present roll call.
func (d *delegate) noteAnswer(from mesh.Host, n *notice) {
	self := d.host.cfg.Self
	if i := slices.Index(d.unasked, from); i >= 0 && d.host.Knows() {
		d.unasked = slices.Delete(d.unasked, i, i+1)
		if n.record.job != d.host.record.job && d.host.related(from, n) {
			for _, s := range n.record.seats {
				d.host.post.meet(s.Hosts[0])
			}
		}
	}
	if r := &d.roll; r.token == n.read && r.answered != nil {
		knowsOfThis := slices.Contains(n.replaces, self.ID) || slices.Contains(n.record.delegates, d.host.ownFirst())
		contends := from.Site == self.Site && n.place == 0 && !n.vacant && n.failure == healthy && knowsOfThis
		runsIt := !d.host.Knows() && d.host.related(from, n) && !n.leaving && n.failure == healthy
		r.answered[from] = !contends && !runsIt && d.count(from, n)
		r.busy[from] = n.record.exists() && !n.vacant && !n.leaving && n.failure == healthy
	}
}

// askedEveryone reports whether the hosts that this one does not list have answered, or had their time.
func (d *delegate) askedEveryone() bool {
	e, p := d.host, d.host.post
	silent := d.callRoll(func(h mesh.Host) bool { return !e.given(h) })
	d.unasked = silent
	all := true
	for _, site := range sitesOf(silent).Sites() {
		reachable := d.roll.reachable
		if !e.cfg.Cluster.Reaches(site) {
			delete(reachable, site)
		} else if reachable[site].IsZero() {
			reachable[site] = p.now
		}
		// After an outage, the way to a site may come back well after this host has.
		since, ok := reachable[site]
		all = all && ((ok && p.presence.lasted(since) >= askTime) || p.presence.lasted(d.roll.began) >= keepTime)
		d.awaited = d.awaited.or(d.mayRunAt(site, silent))
	}
	d.roll.over = all
	return all && !d.awaited.exists()
}

// mayRunAt returns why the job may be running at a site. Another founder looks at its own.
func (d *delegate) mayRunAt(site mesh.Site, silent []mesh.Host) Fault {
	e := d.host
	if d.site.listed.Has(site) && site != e.cfg.Self.Site {
		return Fault{}
	}
	if answers := d.answers(d.mostOf(site)); site != e.cfg.Self.Site && len(answers) > 0 && !slices.ContainsFunc(answers, witness.answered) {
		return d.mayRunOutOfReach(site)
	}
	last := d.lastMark(site)
	if h := (mesh.Host{Site: site, ID: last.Host}); last.Round != 0 && !last.Over && !d.hasEnded(last) && slices.Contains(silent, h) && !slices.Contains(e.cfg.Replaces, h) {
		return hostFault(h, Silent, "had a seat in a job of this name, and may still run it; start an agent there, take it out of the cluster file, or use another name")
	}
	if site != e.cfg.Self.Site && d.named().Has(site) && (last.Round == 0 || d.namedSince(site, last)) {
		return Fault{site, Silent, "it had a seat in a job of this name, and its relays have forgotten at which host; " +
			"start an agent on each of its hosts, take them out of the cluster file, or use another name"}
	}
	return Fault{}
}

// mayRunOutOfReach is mayRunAt for a site whose relays are silent too. The job can have got there only from this site, by way of members that
// named the next in their marks. So it has not, if that trail is whole and leads elsewhere; or if this site's relays have run since that one had no seat.
func (d *delegate) mayRunOutOfReach(site mesh.Site) Fault {
	named := d.named()
	if named.Has(site) {
		return Fault{site, Silent, "it cannot be reached, and had a seat in a job of this name; take it out of the cluster file, or use another name"}
	}
	trail := named.With(d.host.cfg.Self.Site)
	whole := !slices.ContainsFunc(trail.Sites(), func(s mesh.Site) bool { return d.lastMark(s).Round == 0 })
	if whole || d.enough(d.halfOfOwn(), func(w witness) bool { return w.without.Has(site) }) {
		return Fault{}
	}
	return Fault{site, Silent, "it cannot be reached, and the job may be running there; if it is gone for good, take it out of the cluster file"}
}

// named returns the sites that any site's last mark names, unless its founding is known to have ended.
func (d *delegate) named() (sites mesh.SiteSet) {
	for site := range mesh.Site(len(d.host.cfg.Cluster.Hosts())) {
		if last := d.lastMark(site); !d.hasEnded(last) {
			sites |= last.Sites
		}
	}
	return sites
}

// hasEnded reports whether any relay knows that a mark's founding has no members left.
func (d *delegate) hasEnded(mark wire.Note) bool {
	end := endOf(mark.Founding)
	for _, w := range d.witnesses.answers {
		if w.note(end.Key) == end {
			return true
		}
	}
	return false
}

// namedSince reports whether another site's mark tells of a seat that a site's own last mark does not. A relay that has slept keeps an old one.
// Every founding in this founder's place has left a mark at its site, so those from before the last there do not count.
func (d *delegate) namedSince(site mesh.Site, last wire.Note) bool {
	own := d.lastMark(d.host.cfg.Self.Site)
	for other := range mesh.Site(len(d.host.cfg.Cluster.Hosts())) {
		n := d.lastMark(other)
		outdated := n.Founding != own.Founding && n.Round < own.Round
		if n.Sites.Has(site) && !outdated && !d.hasEnded(n) && (n.Founding != last.Founding || (last.Over && last.Progress < n.Progress)) {
			return true
		}
	}
	return false
}

// bygones are the marks that earlier foundings have left at sites which have no part in a new one. The sites that they name have been
// looked into. So its founders strike those names out, or every later founder would have to tell them from news.
type bygones struct {
	founding uint64
	marks    [mesh.MaxSites][]wire.Note
	sent     int
}

func (d *delegate) noteBygones() {
	d.bygones = &bygones{founding: d.site.founding}
	for _, site := range (d.otherSites() &^ d.site.listed).Sites() {
		if last := d.lastMark(site); last.Sites != 0 {
			last.Sites = 0
			d.bygones.marks[site] = []wire.Note{last}
			// A process that has been passed over may yet wake, and reads only its own key. One that answered from another job needs that.
			if h := (mesh.Host{Site: site, ID: last.Host}); !last.Over && !d.hasEnded(last) && !d.roll.busy[h] {
				later := wire.Note{Key: markKey(h), Round: last.Round + 1, Host: last.Host, Process: d.host.cfg.Process, Founding: d.site.founding}
				d.bygones.marks[site] = append(d.bygones.marks[site], later)
			}
		}
	}
}

// strikeOutBygones does so a few times, once the job has been founded. It needs no answer.
func (d *delegate) strikeOutBygones() {
	b := d.bygones
	if b == nil || b.founding != d.host.record.job {
		return
	}
	for site, marks := range b.marks {
		if marks != nil {
			d.host.cfg.Inquire(mesh.Site(site), wire.Inquiry{Notes: marks})
		}
	}
	b.sent++
	if b.sent > renewals {
		d.bygones = nil
	}
}

// foundersQuestions asks for the marks and traces in this founder's place, and whether the foundings that those are of have ended.
func (d *delegate) foundersQuestions() []wire.Note {
	notes := []wire.Note{{Key: d.ownMark().Key}, {Key: d.trace().Key}}
	for site := range mesh.Site(len(d.host.cfg.Cluster.Hosts())) {
		if job := d.lastMark(site).Founding; job != 0 && !slices.Contains(notes, wire.Note{Key: endOf(job).Key}) {
			notes = append(notes, wire.Note{Key: endOf(job).Key})
		}
	}
	return notes
}

// notePartners finds the sites, outside this founding, that were members beside an earlier process in this founder's place.
// That one may yet go on by half, on the word of their relays alone, so those must have this founder's trace.
func (d *delegate) notePartners() {
	self, hosts := d.host.cfg.Self.Site, d.host.cfg.Cluster.Hosts()
	own := d.lastMark(self)
	var running mesh.SiteSet
	for site := range mesh.Site(len(hosts)) {
		n := d.lastMark(site)
		left := own.Over && (own.Founding == n.Founding || (own.Founding != 0 && n.Round < own.Round)) // that founding, or one since
		if n.Founding != 0 && n.Sites.Has(self) && !left && !d.hasEnded(n) {
			d.partners |= n.Sites
		}
		if hosts[site] > 0 {
			running = running.With(site)
		}
	}
	d.partners &= running &^ d.site.listed
}

// takesPlace reports whether this founder can be sure that no earlier process in its place commits alone any more.
func (d *delegate) takesPlace() bool {
	e, site := d.host, d.host.cfg.Self.Site
	last := d.lastMark(site)
	panel := d.panelOfTheLast()
	d.notePartners()
	d.succeeds = d.succeeds || d.partners != 0 || (last.Round != 0 && !last.Over) || e.cfg.Self != e.ownFirst() || len(panel.ids) > 0 || d.tracedAt() != 0
	const purpose = "a job is founded" + anyLife
	d.awaited = d.lack(d.halfOfOwn(), witness.answered, purpose)
	if !d.awaited.exists() && d.succeeds {
		d.setMark(true, true)
		d.awaited = d.lack(d.mostOf(site), d.keepsMark, purpose)
		if !d.awaited.exists() {
			d.awaited = d.lack(panel, d.keepsMark, "a sole member is replaced; start these, take them out of the cluster file, or use another name")
		}
		if !d.awaited.exists() {
			d.awaited = d.lackAtOnce(everywhere(d.ownMark().Key), d.keepsMark, purpose, d.mostOf(site), panel)
		}
		if !d.awaited.exists() {
			d.awaited = d.lackOfTrace(d.mostOf(site), panel)
		}
		for _, partner := range d.partners.Sites() {
			r := relays{partner, d.mostOf(partner).ids, half}
			d.awaited = d.awaited.or(d.lack(r, d.keepsTrace, "a job is founded without it, where the last had it"+anyLife))
		}
	}
	return !d.awaited.exists()
}

// askOn asks one more of the hosts that had not answered when the job was founded. An older
// founding may never have heard of this host, and the two would then never meet.
func (d *delegate) askOn() {
	e, p := d.host, d.host.post
	if len(d.unasked) == 0 || !e.Knows() || p.claim.seated == 0 || p.leaving || p.now.Sub(d.askedOn) < idleRepeat {
		return
	}
	d.askedOn, p.scratch = p.now, wire.Append(p.scratch[:0], wire.Newest, e.news())
	d.turns++
	p.send(inTurn(d.unasked, d.turns), address{asks: true}, p.scratch)
}

// related reports whether a notice is of this host's job: it is from a host that this one was given,
// or the two jobs have listed the same host first at some site; and they have at every site that both list.
func (e *Elastic) related(from mesh.Host, n *notice) bool {
	shared := slices.ContainsFunc(n.record.delegates, func(h mesh.Host) bool {
		return slices.Contains(e.cfg.Firsts, h) || slices.Contains(e.record.delegates, h)
	})
	differs := slices.ContainsFunc(e.cfg.Firsts, func(h mesh.Host) bool {
		return sitesOf(n.record.delegates).Has(h.Site) && !slices.Contains(n.record.delegates, h)
	})
	return n.record.exists() && (e.given(from) || shared) && !differs
}

func (e *Elastic) given(h mesh.Host) bool {
	return slices.ContainsFunc(e.cfg.Hosts, func(hosts []mesh.Host) bool { return slices.Contains(hosts, h) })
}

// closing reports whether a notice is of a job that this host has left, and that has done nothing since but say that it is
// finished. Its members may be about to close it too, and this host to be the first of the next. They would need a step to take it back.
func (e *Elastic) closing(n *notice) bool {
	last, r := e.cfg.Previous, &n.record
	return r.job == last.Founding && !r.sites().Has(e.cfg.Self.Site) && (r.steps.next <= last.Next || r.steps.lastFault(0).finishes())
}

func (e *Elastic) ownFirst() mesh.Host { return e.cfg.Firsts[e.cfg.position()] }

// believes reports whether a delegate that knows of no job is to take this one for it. If the sender's cannot
// decide, it may be left over from before a later founding, whose members get time to be heard.
func (d *delegate) believes(n *notice) bool {
	p := d.host.post
	if !d.hesitates() {
		d.sightedFirst = p.now
	}
	d.sightedLast = p.now
	seat, _ := n.record.seatOf(d.host.cfg.Self.Site)
	if n.established && d.host.closing(n) {
		d.sightedFirst = p.now
		return false
	}
	return n.established || seat.delegate == p.incarnation || p.now.Sub(d.sightedFirst) >= askTime
}

// hesitates reports whether it has lately heard of a job, and not believed in it yet.
func (d *delegate) hesitates() bool {
	return !d.host.Knows() && d.host.post.now.Sub(d.sightedLast) < quietAfter
}

// passOnLater gives a notice's sender any later record of its job that this host has heard, though it believes
// in neither yet. The sender may have been replaced, and be about to decide without this site.
func (p *post) passOnLater(to mesh.Host, n *notice) {
	for _, c := range p.contacts() {
		if c.last != nil && c.last.record.job == n.record.job && c.last.record.round > n.record.round {
			p.answer(to, address{}, news{record: c.last.record})
			return
		}
	}
}

// meetFounding takes in a notice of another founding than this host's, and ends this one if that is to go on.
// An older one that cannot decide is no reason to: it may be all that is left of a job that was given up.
func (e *Elastic) meetFounding(n *notice) {
	p := e.post
	alive := func(c *contact) bool {
		return p.hears(c) && c.latest.established && c.latest.record.job == e.record.job
	}
	misled := p.claim.seated == 0 && !slices.ContainsFunc(p.remotes, alive) && p.now.Sub(e.learnt) >= askTime
	// One of two members can decide as soon as this host, having lost its own job, succeeds the other.
	seat, ok := n.record.seatOf(e.cfg.Self.Site)
	viable := n.established || (ok && len(n.record.seats) == 2 && n.standing.seat != 0 && seat.Hosts[0] != e.cfg.Self)
	switch {
	case n.leaving || n.failure != healthy:
	case e.delegate == nil && !p.leftOver(n): // its site has gone over to the other
		e.failure = second
	case viable && (n.age > p.age() || misled):
		e.failure = second
	}
}

// found returns the first record, once every site has proposed the same one.
//
// A site proposes only while none of its hosts knows of any job, and a proposal names
// every incarnation. So when all have made one, no host of an earlier job is left among them.
// Were some sites enough, those that restart behind a partition would found a second.
func (d *delegate) found() (first record, chosen bool) {
	e := d.host
	var seats []Seat
	var proposals []uint64
	job := e.post.settings
	d.listFounders()
	if e.post.leaving || !d.askedEveryone() || d.hesitates() {
		return record{}, false
	}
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
	if !d.takesPlace() {
		return record{}, false
	}
	d.site.founding = max(job, 1)
	d.noteBygones()
	if slices.ContainsFunc(proposals, func(id uint64) bool { return id != d.site.founding }) {
		return record{}, false
	}
	return record{job: d.site.founding, round: 1}.reseated(0, seats), true
}

// listFounders finds the sites that this one lists, and any more that those do, and meets them. One
// that restarts may have been given a longer list, and the two would never agree.
func (d *delegate) listFounders() {
	p := d.host.post
	for _, hosts := range d.host.cfg.Hosts {
		d.site.listed = d.site.listed.With(hosts[0].Site)
		if c := p.speaker(hosts[0].Site); c != nil {
			d.site.listed |= c.latest.listed
			for _, h := range c.latest.heads {
				if !slices.ContainsFunc(p.remotes, func(c *contact) bool { return c.host.Site == h.Site }) {
					p.meet(h)
				}
			}
		}
	}
	for _, site := range d.site.listed.Sites() {
		if c := p.speaker(site); c != nil {
			d.site.heads = append(d.site.heads, c.host)
		}
	}
}
