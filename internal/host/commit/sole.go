package commit

import (
	"cmp"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A sole member has nobody to tell it that a founder has taken its place, so it asks its site's relays before each commit.
// Half of them must keep its mark. But those may have restarted, and forgotten the founder's. So its mark names its panel, and a
// founder must have its own kept by every relay of that, at one moment. The member then needs just one of them, in a life from before
// that moment. Each such answer vouches for the lives that it had heard of when it asked, so relays may restart in turn.
// Half of all the site's will do too, since the founder needs most. If the whole panel restarts at once, and no such half is left, the job is lost.
// The founder bears the stricter rule because it has no state to lose. model/sole.pml checks this.
//
// A site's only relay has no other to vouch for it. So a founder there also leaves a trace with half of the relays of some other site, at that same
// moment. After its relay's restart, the member needs most of those of every other site, which have kept its own trace since before then.

// reign is what a delegate needs to be a sole member.
type reign struct {
	vouched uint64 // the last epoch that is known to have begun before any founder took its place
	// declared is set once half of its panel have kept a mark that names it. Until then a founder needs only most relays.
	declared  bool
	overtaken uint64 // the highest round of another founding's in its place

	far mesh.SiteSet // the other sites, at one of which a founder would have left its trace
}

func (d *delegate) isSole() bool { return d.host.standing.seat != 0 && len(d.host.record.seats) == 1 }

// counted returns the relays that can vouch for a sole member: its panel, or the former until that has kept a mark that names the new.
func (d *delegate) counted() relays {
	panels := d.ownPanels(d.reign.vouched)
	r := panels[len(panels)-1]
	if d.reign.declared {
		r.need = anyOne
	}
	return r
}

// vouchedBy reports whether something is true of enough relays to meet a founder's. Those that have left the panel count too, if they make half of the site's.
func (d *delegate) vouchedBy(match func(witness) bool) bool {
	return d.enough(d.counted(), match) || d.enough(d.halfOfOwn(), match)
}

// mayVouch reports whether a relay still could, if it answered.
func (d *delegate) mayVouch(w witness) bool {
	return w.answered() && w.epoch <= d.reign.vouched && !d.displaced(w)
}

// declaredPanel returns what a founder must reach. It is empty unless this is a sole member.
func (d *delegate) declaredPanel() string {
	var all mesh.HostSet
	if d.isSole() && !d.witnesses.mark.Over {
		for _, r := range d.ownPanels(d.reign.vouched) {
			for _, id := range r.ids {
				all.Add(uint16(id))
			}
		}
		for _, site := range d.reign.far.Sites() {
			all.Add(placeInPanel(site))
		}
	}
	return string(all)
}

// placeInPanel returns what stands for another site, beyond any relay's number.
func placeInPanel(site mesh.Site) uint16 { return mesh.MaxRelays + uint16(site) }

// vouches reports whether a relay shows that no founder had taken this member's place when an inquiry was sent.
func (d *delegate) vouches(inquiry uint64) func(witness) bool {
	return func(w witness) bool {
		return w.number >= inquiry && w.epoch <= d.reign.vouched && d.keepsMark(w) && w.note(d.ownMark().Key).Panel != ""
	}
}

// ofAnotherFounding reports whether a relay keeps the mark of a seat in one.
func (d *delegate) ofAnotherFounding(w witness) bool {
	n := w.note(d.ownMark().Key)
	return n.Founding != 0 && n.Founding != d.host.record.job
}

// vouchAgainstFounders takes in the change in what one of this site's relays has said.
func (d *delegate) vouchAgainstFounders(was, is witness) {
	w := &d.witnesses
	d.noteOvertaken(d.ownMark(), was, is)
	if d.isSole() && d.vouchedBy(d.vouches(w.number)) {
		d.reign.vouched, d.reign.declared, d.reign.far = max(d.reign.vouched, w.epoch), true, d.reign.far&d.otherSites()
	}
}

// hasOneRelay reports whether the site has just one in the cluster file; or had, and no second has answered since.
func (d *delegate) hasOneRelay() bool {
	own, w := d.halfOfOwn(), &d.witnesses
	heard := len(slices.DeleteFunc(d.answers(own), func(a witness) bool { return !a.answered() }))
	w.single = len(own.ids) == 1 || (w.single && heard <= 1)
	return w.single
}

// trace returns the note that a delegate leaves with other sites' relays, in case its own forget.
func (d *delegate) trace() wire.Note {
	n := d.foundersTrace()
	if d.host.Knows() && n.Round != 0 {
		n.Round, n.Founding = n.Round+1, d.host.record.job
	}
	return n
}

// foundersTrace names this process, in place of a founding.
func (d *delegate) foundersTrace() wire.Note {
	mark := d.ownMark()
	return wire.Note{Key: mark.Key | 1<<33 | uint64(d.host.cfg.Self.Site)<<40, Round: mark.Round, Founding: 1<<32 | uint64(mark.Process)}
}

func (d *delegate) keepsTrace(w witness) bool {
	n := w.note(d.trace().Key)
	return n.Round != 0 && (n == d.trace() || n == d.foundersTrace())
}

func (d *delegate) keepsLaterTrace(w witness) bool {
	return w.note(d.trace().Key).Round > d.ownMark().Round && !d.keepsTrace(w)
}

// otherSites returns those that have relays.
func (d *delegate) otherSites() (sites mesh.SiteSet) {
	cfg := &d.host.cfg
	for site := range mesh.Site(len(cfg.Cluster.Hosts())) {
		if site != cfg.Self.Site && len(cfg.Cluster.RelaysOf(site)) > 0 {
			sites = sites.With(site)
		}
	}
	return sites
}

// noteOvertaken finds whether a relay has just come to keep a later founding's note in place of one of this delegate's.
// One that it had when it was first asked may be an earlier founding's, whose clock was ahead.
func (d *delegate) noteOvertaken(own wire.Note, was, is witness) {
	n := is.note(own.Key)
	if n.Founding != 0 && n.Founding != d.host.record.job && was.index(own.Key) >= 0 && was.note(own.Key).Founding != n.Founding {
		d.reign.overtaken = max(d.reign.overtaken, n.Round)
		d.noteRival(n.Round)
	}
}

// leavesTrace reports whether a site's relays are to be sent it at once.
func (d *delegate) leavesTrace(site mesh.Site) bool {
	return !slices.ContainsFunc(d.answers(d.mostOf(site)), func(w witness) bool { return w.note(d.trace().Key).Round >= d.trace().Round })
}

// unheardSite returns one that has too few relays, of which something is true, to show that no founder has left its trace there.
func (d *delegate) unheardSite(match func(witness) bool) Fault {
	for _, site := range d.reign.far.Sites() {
		far := d.mostOf(site)
		if len(far.ids) == 0 {
			return Fault{site, Silent, "it has left the cluster file"}
		}
		known := func(w witness) bool { return w.traced != 0 && w.traced <= d.reign.vouched && match(w) }
		if f := d.lack(far, known, "a sole member commits, as it may know of a successor"+sameLife); f.exists() {
			return f
		}
	}
	return Fault{}
}

// awaitedSite returns one that has yet to show that, since this site's relay began its present life.
func (d *delegate) awaitedSite() Fault {
	var since uint64
	for _, w := range d.answers(d.halfOfOwn()) {
		since = max(since, w.began)
	}
	return d.unheardSite(func(w witness) bool { return w.number > since && d.keepsTrace(w) })
}

// askOtherSites has them vouch for the present life of this site's only relay. It reports whether they have, or still may.
func (d *delegate) askOtherSites() bool {
	r, lives := &d.reign, d.answers(d.halfOfOwn())
	if !d.hasOneRelay() || r.far == 0 || d.unheardSite(witness.answered).exists() {
		return false
	}
	d.awaited = d.awaitedSite()
	for _, w := range lives {
		if !d.awaited.exists() {
			r.vouched = max(r.vouched, w.epoch)
		}
	}
	return true
}

// reviewReign takes in what the other members vouch for, and ends a sole member's job if no relay can vouch for it any more.
func (d *delegate) reviewReign() {
	e, p := d.host, d.host.post
	if d.reign.overtaken > d.witnesses.mark.Round { // the members that answer it may all have been replaced too
		e.Dismiss()
	}
	if !d.isSole() {
		d.reign.far = 0
	}
	if d.hasOneRelay() {
		d.reign.far |= d.otherSites()
	}
	if !d.isSole() {
		d.reign.declared = false
		for _, s := range p.record.seats { // no job is founded beside a member that answers
			d.reign.vouched = max(d.reign.vouched, p.vouchers[s.delegate].acked)
		}
		return
	}
	if len(d.halfOfOwn().ids) == 0 {
		d.reign.vouched = p.epoch
		return
	}
	r := d.counted()
	d.withoutRemoved([]relays{r})
	switch {
	case p.leaving || d.vouchedBy(d.mayVouch):
	case slices.ContainsFunc(d.answers(r), d.displaced):
		e.Dismiss()
	case !d.askOtherSites():
		e.failure = cmp.Or(e.failure, lost)
	}
}

// mayAdopt holds back a sole member's commit, or its seating of another, until the relays have said, since that was chosen, that nobody has taken its place.
func (d *delegate) mayAdopt(next record) bool {
	e := d.host
	if len(e.record.seats) > 1 || (next.steps.commits == e.Commits() && next.sites()&^e.record.sites() == 0) {
		return true
	}
	if d.confirming == 0 {
		d.confirming = d.witnesses.askAgain()
	}
	const purpose = "a sole member commits"
	d.awaited = d.lack(d.halfOfOwn(), func(w witness) bool { return w.number >= d.confirming && d.keepsMark(w) }, purpose+anyLife)
	switch {
	case d.awaited.exists():
	case d.vouchedBy(d.vouches(d.confirming)):
	case d.hasOneRelay() && !d.vouchedBy(d.mayVouch):
		d.awaited = d.awaitedSite()
		return false
	case d.enough(d.counted(), d.mayVouch):
		d.awaited = d.lack(d.counted(), d.vouches(d.confirming), purpose+sameLife)
	default:
		d.awaited = d.lack(d.halfOfOwn(), d.vouches(d.confirming), purpose+sameLife)
	}
	// A founder that found no mark may have left its own at only some relays. So one that has just been away gives them all a moment.
	if all := d.counted(); !d.awaited.exists() && e.post.now.Sub(e.post.presence.began) < steadyTime {
		all.need = every
		d.awaited = d.lack(all, func(w witness) bool { return w.number >= d.confirming }, purpose+" just after an absence")
	}
	return !d.awaited.exists() && e.failure == healthy
}

// panelOfTheLast returns the relays, still in the cluster file, that an earlier sole member in this founder's place may count on.
func (d *delegate) panelOfTheLast() relays {
	r := d.halfOfOwn()
	all := &d.lastPanel // the relays may forget it while this founder waits
	for _, w := range d.answers(r) {
		all.AddAll(mesh.HostSet(w.note(d.ownMark().Key).Panel))
	}
	return relays{r.site, slices.DeleteFunc(slices.Clone(r.ids), func(id uint8) bool { return !all.Has(uint16(id)) }), every}
}

// tracedAt returns the sites, at one of which this founder must leave its trace: those that the last sole member asks, or any might.
func (d *delegate) tracedAt() (sites mesh.SiteSet) {
	for _, site := range d.otherSites().Sites() {
		if d.lastPanel.Has(placeInPanel(site)) {
			sites = sites.With(site)
		}
	}
	if sites == 0 && d.hasOneRelay() {
		return d.otherSites()
	}
	return sites
}

// lackOfTrace returns what this founder lacks to have its trace at another site, at one moment with its mark at these relays.
func (d *delegate) lackOfTrace(own ...relays) (f Fault) {
	const purpose = "a site of one relay founds a job, unless another site's do" + anyLife
	keyAt := func(site mesh.Site) uint64 {
		if site == d.host.cfg.Self.Site {
			return d.ownMark().Key
		}
		return d.trace().Key
	}
	keeps := func(w witness) bool { return d.keepsMark(w) || d.keepsTrace(w) }
	for _, site := range d.tracedAt().Sites() {
		lack := d.lackAtOnce(keyAt, keeps, purpose, append([]relays{{site, d.mostOf(site).ids, half}}, own...)...)
		if !lack.exists() {
			return lack
		}
		f = f.or(lack)
	}
	return f
}
