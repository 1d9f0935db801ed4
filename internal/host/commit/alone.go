package commit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Two kinds of decision need no majority, so the relays are their witnesses (witness.go). No timer has a part in their safety.
//
// Half of the members decide a round alone if the other half seems to have gone. But that half may live, and think the same of
// this one. So each of its delegates first leaves their claim with its own relays and the other half's, and once all have, asks again whether
// they keep another. Of two halves that do so, the one that asks last finds the other's, unless the relays have forgotten. So it needs one site's
// answers to come from lives that it knew before the other half could have claimed. That half has said so, by vouching for them; or half
// of its own relays have, by keeping no such claim. If there are too few of those, the job is lost. model/fence.pml checks this.
//
// For a sole member, see sole.go.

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
	if d.isSole() {
		vouched = d.reign.vouched
	}
	var live mesh.HostSet
	for i, answer := range d.answers(own) {
		// A sole member may ask very often, and is lost with the last relay of its panel.
		lately := answer.number+missedInquiries > w.number || (d.isSole() && p.now.Sub(answer.heard) < awayTime)
		if id := uint16(own.ids[i]); lately && (answer.epoch <= vouched || p.panel.relays.Has(id)) {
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
	round        uint64
	half         mesh.SiteSet
	began        time.Time
	read         uint64 // the first inquiry after all of its half had left their claim with enough relays
	sure, beaten bool
}

func (d *delegate) claimNote() wire.Note {
	r := &d.host.record
	key := claimKeys(r.job)[0]
	if d.bid.half.Has(r.seats[0].Site()) {
		key = claimKeys(r.job)[1]
	}
	return wire.Note{Key: key, Round: d.bid.round, Sites: d.bid.half}
}

func (d *delegate) claimQuestions() []wire.Note {
	keys := claimKeys(d.host.record.job)
	return []wire.Note{{Key: keys[0]}, {Key: keys[1]}}
}

// rivalClaims returns those that a relay keeps for this round or a later, other than this delegate's.
func (d *delegate) rivalClaims(w witness) (rivals []wire.Note) {
	r := &d.host.record
	for _, key := range claimKeys(r.job) {
		if n := w.note(key); n.Round >= r.round && (d.bid.round != r.round || n != d.claimNote()) {
			rivals = append(rivals, n)
		}
	}
	return rivals
}

// unrivalled reports whether a relay has been asked for claims, and keeps no rival's.
func (d *delegate) unrivalled(w witness) bool {
	return w.index(claimKeys(d.host.record.job)[1]) >= 0 && len(d.rivalClaims(w)) == 0
}

// vouchAgainstClaims lets the site's relays vouch for each other, as they restart in turn while the other members are away. A claim counts
// from a moment at which most of them kept it. If half, in lives from before then, keep none, that moment came after they were asked.
func (d *delegate) vouchAgainstClaims() {
	p, w := d.host.post, &d.witnesses
	vouched := p.vouched(p.record.sites())
	if vouched < p.formerPanel.epoch || d.unclaimed == w.epoch {
		return
	}
	clear := func(a witness) bool {
		return a.number == w.number && a.epoch <= max(vouched, d.unclaimed) && d.unrivalled(a) && !d.displaced(a)
	}
	if !slices.ContainsFunc(d.ownPanels(vouched), func(r relays) bool { return !d.enough(r, clear) }) {
		d.unclaimed = w.epoch
	}
}

// reassure finds whether this delegate may decide with no majority, and stops it if it has been replaced.
func (d *delegate) reassure(a *assembly) {
	e, p, b := d.host, d.host.post, &d.bid
	d.setMark(!p.leaving, d.isCurrent(a))
	halved := a.unsure && 2*a.gone.Len() == a.all.Len()
	if (halved || a.all.Len() == 1) && d.superseded() {
		e.Dismiss()
	}
	d.reviewReign()
	p.claim.stuck = false
	if !halved {
		return
	}
	if rest := a.all &^ a.gone; b.round != e.record.round || b.half != rest {
		*b = bid{round: e.record.round, half: rest, began: p.now}
		p.claim.claimed, p.claim.recorded = b.round, 0
		d.witnesses.askAgain()
	}
	if !b.sure && !d.findRivalClaim(a.self, false) {
		d.pursueBid(a)
	}
	a.unsure = !b.sure || e.failure != healthy
	// Though it may not decide, its job has a better right to its name than one that was founded meanwhile.
	p.claim.established = !b.beaten && !p.claim.stuck && p.presence.lasted(b.began) >= askTime && a.audible|a.gone == a.all
}

// findRivalClaim reports whether the bid is beaten. The other half claims only once this one has a successor.
// A claim of this round that only other sites keep may have come to nothing, which this site's relays can show unless they have forgotten.
func (d *delegate) findRivalClaim(own mesh.Site, forgotten bool) bool {
	b := &d.bid
	for name, w := range d.witnesses.answers {
		for _, n := range d.rivalClaims(w) {
			if name.site != own && !forgotten && n.Round == b.round && n.Sites&b.half == 0 {
				continue
			}
			b.beaten = true
			if n == endOf(d.host.record.job) {
				d.host.failure = cmp.Or(d.host.failure, lost)
			} else if !n.Sites.Has(own) || b.half.Len() == 1 { // otherwise another of its half may just be a round ahead
				d.host.Dismiss()
			}
		}
	}
	return b.beaten
}

const byHalf = "half of the members go on alone"

func (d *delegate) pursueBid(a *assembly) {
	p, b := d.host.post, &d.bid
	vouched, ownVouched := p.vouched(a.gone), max(p.vouched(a.gone), d.unclaimed)
	if vouched < p.formerPanel.epoch {
		vouched, ownVouched = 0, 0 // they may count on a panel that this delegate no longer knows
	}
	own, others := d.ownPanels(vouched), d.panelsOfTheGone(a)
	listed := d.withoutRemoved(slices.Concat(own, others))
	// near returns what is lacking to have enough answers, from an inquiry on, of this site's relays that cannot have forgotten.
	near := func(inquiry uint64) (f Fault) {
		for _, r := range own {
			f = f.or(d.lack(r, func(w witness) bool {
				return w.answered() && w.epoch <= ownVouched && w.number >= inquiry && !d.displaced(w)
			}, byHalf+sameLife))
		}
		return f
	}
	// farLack is the same for another site's. They may know that their site, or this one, has since been in another founding.
	farLack := func(r relays, inquiry uint64) Fault {
		clear := func(w witness) bool {
			return w.answered() && w.epoch <= vouched && w.number >= inquiry && len(d.rivalClaims(w)) == 0 && !d.ofAnotherFounding(w) && !d.keepsLaterTrace(w)
		}
		// A founder knows no panel, and leaves its trace with half of all the site's.
		return d.lack(r, clear, byHalf+sameLife).or(d.lack(d.mostOf(r.site), clear, byHalf+sameLife))
	}
	// far returns the first of others that lacks none, or -1.
	far := func(inquiry uint64) int {
		return slices.IndexFunc(others, func(r relays) bool { return len(r.ids) > 0 && !farLack(r, inquiry).exists() })
	}
	forgotten := near(0).exists()
	if d.findRivalClaim(a.self, forgotten) {
		return
	}
	if b.read == 0 {
		d.awaited = d.recordClaim(a, listed)
	}
	if b.read != 0 {
		switch {
		case far(b.read) >= 0:
		case forgotten && far(0) >= 0: // only those can still help
			d.awaited = farLack(others[far(0)], b.read)
		default:
			d.awaited = near(b.read)
		}
		b.sure = !d.awaited.exists()
	}
	if b.sure {
		d.reign.vouched = p.epoch
	}
	p.claim.stuck = forgotten && far(0) < 0
}

// recordClaim asks for the relays to be read, once all of this half have left their claim. Until then it returns what is lacking.
func (d *delegate) recordClaim(a *assembly, panels []relays) (f Fault) {
	p, b, claim := d.host.post, &d.bid, d.claimNote()
	if p.claim.recorded == 0 {
		for _, r := range panels {
			f = f.or(d.lackAtOnce(everywhere(claim.Key), func(w witness) bool { return w.note(claim.Key) == claim }, byHalf+anyLife, r))
		}
		if f.exists() {
			return f
		}
		p.claim.recorded = b.half
		for _, c := range p.remotes {
			c.sent = time.Time{}
		}
	}
	for _, m := range a.members {
		c := p.remote(m.seat.Hosts[0])
		if c == nil || !b.half.Has(c.host.Site) {
			continue
		}
		if n := c.latest; n == nil || c.incarnation != m.seat.delegate || n.claimed != b.round || n.recorded != b.half {
			return Fault{c.host.Site, Silent, "it must reach half of its relays, and most of the other half's, before " + byHalf}
		}
	}
	b.read = d.witnesses.askAgain()
	return Fault{}
}

// withoutRemoved leaves out the relays that have left the cluster file. They are as good as restarted.
func (d *delegate) withoutRemoved(panels []relays) (listed []relays) {
	for _, r := range panels {
		for _, id := range r.ids {
			if d.removed(r.site, id) {
				delete(d.witnesses.answers, relayName{r.site, id})
			}
		}
		r.ids = slices.DeleteFunc(slices.Clone(r.ids), func(id uint8) bool { return d.removed(r.site, id) })
		listed = append(listed, r)
	}
	return listed
}

// ownPanels returns those that others, who have vouched for an epoch, may take this delegate to have.
func (d *delegate) ownPanels(vouched uint64) []relays {
	p, site := d.host.post, d.host.cfg.Self.Site
	own := []relays{{site, p.panel.ids(), half}}
	if vouched < p.panel.epoch {
		own = append(own, relays{site, p.formerPanel.ids(), half})
	}
	return own
}

func (d *delegate) panelsOfTheGone(a *assembly) (others []relays) {
	for _, m := range a.members {
		if a.gone.Has(m.seat.Site()) {
			others = append(others, relays{m.seat.Site(), d.host.post.vouchers[m.seat.delegate].panel.ids(), most})
		}
	}
	return others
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
