package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Silence does not show that a job is lost. A member's delegate may go on with it, so it is waited for
// until it speaks, is replaced or removed, or a relay has seen it or its run end.

const mayGoOn = "may go on with the job; if it is gone, start it or a spare, or take it out of the cluster file"

// awaitsMember reports whether some member's site is silent, and its delegate may be alive.
func (d *delegate) awaitsMember(a *assembly) bool {
	p, v := d.host.post, &d.host.views
	silent := a.where(func(m attendee) bool {
		c := p.remote(m.seat.Hosts[0])
		return c != nil && p.speaker(m.seat.Site()) == nil && (c.last == nil || (c.last.failure == commit.Healthy && !c.last.leaving))
	}) &^ a.gone
	if silent == 0 {
		return false
	}
	d.watch.Ask(a.now, v.Run, silent)
	for _, m := range a.members {
		if h := m.seat.Hosts[0]; silent.Has(h.Site) && d.watch.Awaits(h, v.Present) {
			d.absentee = commit.HostFault(h, commit.Silent, mayGoOn)
			return true
		}
	}
	return false
}

// awaitsOutsider reports whether a view with no seats, which ends the job, is to be put off, because a site that
// is catching up may have the whole state. That site must speak for all its hosts, once what was on its way to them has had
// time to come. It gets keepTime for that. A delegate that is leaving cannot wait.
func (d *delegate) awaitsOutsider() bool {
	e, p := d.host, d.host.post
	since := commit.FirstTime(&d.endingAt, p.now)
	if p.leaving || e.record.steps.Finished() || p.now.Sub(since) >= keepTime {
		return false
	}
	return slices.ContainsFunc(p.remotes, func(c *contact) bool {
		answered := p.hears(c) && c.latest.offer.id != 0 && c.heard.Sub(since) >= e.cfg.Patience
		return d.catchesUp(c) && !answered
	})
}

// catchesUp reports whether a site with no seat has lately said so, even if its first host has restarted since.
func (d *delegate) catchesUp(c *contact) bool {
	p, n := d.host.post, c.last
	if p.record.sites().Has(c.host.Site) || (n != nil && (n.failure != commit.Healthy || n.leaving)) {
		return false
	}
	lately := func(then time.Time) bool { return !then.IsZero() && p.presence.lasted(then) < keepTime }
	return lately(c.wantedAt) || (n != nil && n.standing.late && lately(c.lastAt))
}

// watchMembers is for a delegate with no seat. If no member is heard, and relays have seen them all end, it takes them for gone.
func (d *delegate) watchMembers(a *assembly) {
	p := d.host.post
	left := slices.DeleteFunc(slices.Clone(a.members), func(m attendee) bool { return a.gone.Has(m.seat.Site()) })
	if len(left) == 0 || slices.ContainsFunc(left, func(m attendee) bool {
		c := p.remote(m.seat.Hosts[0])
		return c == nil || !p.outwaited(c, time.Time{})
	}) {
		return
	}
	d.watch.Ask(a.now, d.host.views.Run, a.All&^a.gone)
	if slices.ContainsFunc(left, func(m attendee) bool {
		return !d.watch.SawEnd(panel.Process{Host: m.seat.Hosts[0], ID: m.seat.process})
	}) {
		return
	}
	for _, m := range left {
		p.remote(m.seat.Hosts[0]).ended = m.seat.id
	}
	a.gone = a.All
}

// followHeir is for a delegate with no seat, whose run another has ended. Relays then have the first view of any heir, which may
// have died before it told anyone. It reports whether it has taken that up.
func (d *delegate) followHeir() bool {
	e, r := d.host, &d.revival
	if e.standing.seat != 0 || r.founding != nil || !(r.failed || e.views.Keeper.Ended()) {
		return false
	}
	if r.search == nil {
		r.search, r.soughtAt = naming.NewFounding(e.cfg.Naming(commit.AsWatcher), e.record.delegates, func(mesh.Host) bool { return true }), e.post.now
	}
	r.search.Search(e.post.now)
	var heir panel.Record
	latest := e.record.round
	for _, run := range r.search.Unfinished() {
		its, err := wire.DecodeStored[record](run.View.State)
		likely := run.Standing == panel.Open || e.post.now.Sub(r.soughtAt) >= steadyTime // whoever has fenced it may be found too
		follows := err == nil && run.Run != e.views.Run && its.job == e.record.job && commit.Jumps(e.record.round, its.round)
		if follows && likely && (its.round > latest || (its.round == latest && run.Standing == panel.Open)) {
			heir, latest = run, its.round
		}
	}
	if latest == e.record.round {
		return false
	}
	heir.View.Panels = heir.View.Panels[:min(len(heir.View.Panels), 1)] // a move may have been stored, and never announced
	its, _ := wire.DecodeStored[record](heir.View.State)
	d.disclaim(&its)
	return e.learn(heir.Run, e.views.Secret, heir.View)
}

// disclaim is for a record of another run. If that seats this delegate, it is of a founding that it has given up, and must never begin.
func (d *delegate) disclaim(r *record) {
	if seat, _ := r.seatOf(d.host.cfg.Self.Site); seat.delegate == d.host.post.incarnation {
		d.host.post.renew()
	}
}

// knowsBetter reports whether this host has grounds of its own to expect a revival. A loss that another host
// tells it of may only mean that the two could not hear each other. If it is true, this host's delegate will find so too.
func (e *Member) knowsBetter(fromDelegate bool) bool {
	if e.delegate != nil {
		return e.delegate.revival.possible
	}
	level := e.standing.holds == e.Commits()+1 && e.held == e.standing.holds
	return level && !fromDelegate && !e.record.steps.Finished()
}
