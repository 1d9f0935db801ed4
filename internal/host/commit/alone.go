package commit

import (
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Two kinds of decision need no majority, so the relays are their witnesses (witness.go). No timer has a part in their safety.
//
// Half of the members decide a round alone if the other half seems to have gone. But that half may live, and think the same of
// this one. So a delegate first leaves its claim with its own relays and the other half's, and then asks again whether they keep
// another. Of two that do so, the one that asks last finds the other's, unless the relays have forgotten. So it needs its own relays'
// answers, or all the other half's, to come from lives that it knew before the other half could have claimed: that half has said so, by vouching for them.
// If there are too few of those, the job is lost. model/fence.pml checks this.
//
// A sole member asks its site's relays before each commit whether they still keep its mark. It goes on if they have forgotten all marks.

// panel is the relays of its site that a delegate counts on, and that others must reach to go on without it. One that has
// fallen silent is dropped. Until the other members are known to have heard so, the delegate needs half of both panels.
type panel struct {
	relays mesh.HostSet
	epoch  uint64
}

func (p panel) ids() (ids []uint8) {
	for id := range uint16(mesh.MaxRelays) {
		if p.relays.Has(id) {
			ids = append(ids, uint8(id))
		}
	}
	return ids
}

// missedInquiries is how many a relay may leave unanswered, and stay on the panel.
const missedInquiries = 2

// voucher is what another delegate has said.
type voucher struct {
	panel panel
	acked uint64 // the last of this one's epochs that it heard of before it had claimed this round or a later
}

func (p *post) noteVoucher(n *notice) {
	v := p.vouchers[n.incarnation]
	if n.epoch >= v.panel.epoch {
		v.panel = panel{n.panel, n.epoch}
	}
	if n.echo == p.incarnation && (n.claimed == 0 || (n.record.job == p.record.job && n.claimed < p.record.round)) {
		v.acked = max(v.acked, n.acked)
	}
	p.vouchers[n.incarnation] = v
}

func (p *post) forgetVouchers() {
	maps.DeleteFunc(p.vouchers, func(incarnation uint64, _ voucher) bool {
		return !slices.ContainsFunc(p.record.seats, func(s Seat) bool { return s.delegate == incarnation }) &&
			!slices.ContainsFunc(p.remotes, func(c *contact) bool { return c.incarnation == incarnation })
	})
}

// vouched returns the last epoch that all these members have vouched for.
func (p *post) vouched(members mesh.SiteSet) uint64 {
	epoch := p.epoch
	for _, s := range p.record.seats {
		if members.Has(s.Site()) && s.delegate != p.incarnation {
			epoch = min(epoch, p.vouchers[s.delegate].acked)
		}
	}
	return epoch
}

// reviewPanel makes the panel of the relays that have answered lately, but takes on none whose life has yet to be vouched for.
// It waits while the last change or a claim still rests on the panel, or some member might not hear.
func (d *delegate) reviewPanel() {
	p, w, own := d.host.post, &d.witnesses, d.halfOfOwn()
	vouched := p.vouched(p.record.sites())
	var live mesh.HostSet
	for i, answer := range d.answers(own) {
		if id := uint16(own.ids[i]); answer.number+missedInquiries > w.number && (answer.epoch <= vouched || p.panel.relays.Has(id)) {
			live.Add(id)
		}
	}
	unheard := slices.ContainsFunc(p.record.seats, func(s Seat) bool {
		c := p.remote(s.Hosts[0])
		return c != nil && (!p.hears(c) || c.incarnation != s.delegate)
	})
	settled := vouched >= p.panel.epoch && !unheard && (d.bid.round == 0 || d.bid.round != p.record.round)
	if live != nil && settled && !slices.Equal(live, p.panel.relays) {
		p.epoch++
		p.panel, p.formerPanel = panel{live, p.epoch}, p.panel
	}
}

// bid is a delegate's attempt to decide a round by half.
type bid struct {
	round         uint64
	half          mesh.SiteSet
	began         time.Time
	written, read uint64 // the first inquiry that carried its claim, and the first after enough relays had that
	sure, beaten  bool
}

func (d *delegate) claimNote() wire.Note {
	return wire.Note{Key: claimKey(d.host.record.job), Round: d.bid.round, Sites: d.bid.half}
}

// reassure finds whether this delegate may decide with no majority, and stops it if it has been replaced.
func (d *delegate) reassure(a *assembly) {
	e, p, b := d.host, d.host.post, &d.bid
	d.setMark(!p.leaving, a.all.Len() > 1 && 2*a.audible.Len() > a.all.Len())
	byHalf := a.unsure && 2*a.gone.Len() == a.all.Len()
	if (byHalf || a.all.Len() == 1) && d.superseded() {
		e.Dismiss()
	}
	p.claim.stuck = false
	if !byHalf {
		return
	}
	if half := a.all &^ a.gone; b.round != e.record.round || b.half != half {
		*b = bid{round: e.record.round, half: half, began: p.now, written: d.witnesses.askAgain()}
		p.claim.claimed = b.round
	}
	if !b.sure && !d.findRivalClaim(a.self) {
		d.pursueBid(a)
	}
	a.unsure = !b.sure || e.failure != healthy
	// Though it may not decide, its job has a better right to its name than one that was founded meanwhile.
	p.claim.established = !b.beaten && !p.claim.stuck && p.presence.lasted(b.began) >= askTime && a.audible|a.gone == a.all
}

// findRivalClaim reports whether the bid is beaten. The other half claims only once this one has a successor.
func (d *delegate) findRivalClaim(own mesh.Site) bool {
	b, claim := &d.bid, d.claimNote()
	for _, w := range d.witnesses.answers {
		if n := w.note(claim.Key); n.Round >= claim.Round && n != claim {
			b.beaten = true
			if !n.Sites.Has(own) || b.half.Len() == 1 { // otherwise another of its half may just be a round ahead
				d.host.Dismiss()
			}
		}
	}
	return b.beaten
}

func (d *delegate) pursueBid(a *assembly) {
	p, b := d.host.post, &d.bid
	vouched := p.vouched(a.gone)
	if vouched < p.formerPanel.epoch {
		vouched = 0 // they may count on a panel that this delegate no longer knows
	}
	own, others := d.panels(a, vouched)
	lack := func(panels []relays, match func(witness) bool, advice string) (f Fault) {
		for _, r := range panels {
			f = f.or(d.lack(r, match, "half of the members go on alone"+advice))
		}
		return f
	}
	// remembered returns what is lacking to have enough answers, from an inquiry on, of relays that cannot have forgotten.
	remembered := func(inquiry uint64) Fault {
		const advice = "; mend the way to those that do not, since the job is lost if they have stopped"
		match := func(w witness) bool { return w.answered() && w.epoch <= vouched && w.number >= inquiry }
		near, far := lack(own, match, advice), lack(others, match, advice)
		if !far.exists() && !slices.ContainsFunc(others, func(r relays) bool { return len(r.ids) == 0 }) {
			return Fault{}
		}
		return near
	}
	var listed []relays
	for _, r := range slices.Concat(own, others) {
		for _, id := range r.ids {
			if d.removed(r.site, id) {
				delete(d.witnesses.answers, relayName{r.site, id}) // it is as good as restarted
			}
		}
		r.ids = slices.DeleteFunc(slices.Clone(r.ids), func(id uint8) bool { return d.removed(r.site, id) })
		listed = append(listed, r)
	}
	if b.read == 0 {
		d.awaited = lack(listed, func(w witness) bool { return w.number >= b.written }, anyLife)
		if !d.awaited.exists() {
			b.read = d.witnesses.askAgain()
		}
	}
	if b.read != 0 {
		d.awaited = remembered(b.read)
		b.sure = !d.awaited.exists()
	}
	p.claim.stuck = remembered(0).exists()
}

// panels returns those that the other half may take this delegate to have, and that half's own.
func (d *delegate) panels(a *assembly, vouched uint64) (own, others []relays) {
	p := d.host.post
	own = append(own, relays{a.self, p.panel.ids(), true})
	if vouched < p.panel.epoch {
		own = append(own, relays{a.self, p.formerPanel.ids(), true})
	}
	for _, m := range a.members {
		if a.gone.Has(m.seat.Site()) {
			others = append(others, relays{m.seat.Site(), p.vouchers[m.seat.delegate].panel.ids(), false})
		}
	}
	return own, others
}

// neverSure reports whether this delegate's half waits to decide alone, and nothing can come of that.
func (d *delegate) neverSure(a *assembly) bool {
	p := d.host.post
	stuck := a.where(func(m attendee) bool {
		if c := p.remote(m.seat.Hosts[0]); c != nil {
			return p.hears(c) && c.latest.stuck && c.latest.claimed == p.record.round
		}
		return p.claim.stuck
	})
	return d.awaited.exists() && a.unsure && ((a.resigned() == a.all && !d.mendable(a)) || stuck|a.gone == a.all)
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
	d.awaited = d.lack(d.halfOfOwn(), func(w witness) bool { return w.number >= d.confirming && d.keepsMark(w) }, "a sole member commits"+anyLife)
	return !d.awaited.exists()
}

// neverReplaced reports whether no later process of this host has voted. It would have left its mark at some relay, and after the
// members that have gone last vouched for that one's life. If that cannot be known, the job is lost.
func (d *delegate) neverReplaced(a *assembly) bool {
	e, all := d.host, d.halfOfOwn()
	if d.confirming == 0 {
		d.confirming = d.witnesses.askAgain()
	}
	vouched, answered := e.post.vouched(a.gone), true
	for _, w := range d.answers(all) {
		fresh := w.number >= d.confirming
		if !w.answered() || w.epoch > vouched || (fresh && !d.keepsMark(w)) || (!fresh && a.now.Sub(d.hopelessAt) >= keepTime) {
			e.failure = lost
		}
		answered = answered && fresh
	}
	d.awaited = Fault{a.self, Silent, "all its relays must answer before the job goes on without most of its members"}
	return answered && e.failure == healthy
}
