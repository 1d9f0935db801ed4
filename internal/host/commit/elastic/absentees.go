package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Silence does not show that a job is lost. A member's delegate may go on with it, and so may an heir that has ended the old run.
// Those are waited for until they speak, are replaced or removed, or a relay has seen them or their run end.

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

// watchHeir finds whether a silent heir is to be waited for. Once the old run has ended, no other site can take over.
func (d *delegate) watchHeir() {
	e, p := d.host, d.host.post
	d.silentHeir = nil
	if e.standing.seat != 0 || !e.views.Keeper.Ended() {
		return
	}
	i := slices.IndexFunc(p.remotes, func(c *contact) bool {
		return d.saysOrphaned(c.last) && c.last.revives() && p.now.Sub(c.lastAt) >= keepTime && p.speaker(c.host.Site) == nil
	})
	if i < 0 {
		return
	}
	c := p.remotes[i]
	d.watch.Ask(p.now, c.last.word.Run, mesh.SetOf(c.host.Site))
	if d.watch.Awaits(c.host, panel.View{}) {
		d.silentHeir, d.absentee = c, commit.HostFault(c.host, commit.Silent, mayGoOn)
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
