package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/custody"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// assembly is what one delegate knows, at one moment, of the members in the present round.
type assembly struct {
	commit.Voters
	gone     mesh.SiteSet // whose delegates have restarted, or been replaced
	givenUp  mesh.SiteSet // see delegate.giveUp
	now      time.Time
	record   *record
	minSites int
	members  []attendee    // as record.seats
	table    custody.Table // once delegate.table has been called
}

// attendee is one member. Its news is empty unless it has spoken in this round.
type attendee struct {
	*news
	seat    Seat
	suspect commit.Fault // its slowest host
}

var noNews news

func (d *delegate) assembly() *assembly {
	e := d.host
	a := &assembly{Voters: commit.Voters{Self: e.cfg.Self.Site, All: e.record.sites()}, now: e.post.now, record: &e.record, minSites: e.cfg.MinSites}
	for _, seat := range e.record.seats {
		m := attendee{news: &noNews, seat: seat}
		c := e.post.remote(seat.Hosts[0])
		switch {
		case seat.delegate == e.post.incarnation:
			m.news, m.suspect = &d.site, d.localSuspect()
			a.Audible = a.Audible.With(seat.Site())
		case e.post.outlived(seat), d.revival.founding != nil: // one that wakes amid a revival is too late
			a.gone = a.gone.With(seat.Site())
		case c == nil || c.latest == nil || c.Incarnation != seat.delegate:
		case c.latest.failure == commit.Healthy:
			if e.post.hears(c) {
				a.Audible = a.Audible.With(seat.Site())
			}
			if c.latest.record.round == e.record.round {
				m.news, m.suspect = &c.latest.news, c.latest.suspect
			}
		}
		a.members = append(a.members, m)
	}
	a.givenUp = d.giveUp(a)
	return a
}

// giveUp returns the silent members that are no longer waited for. That is so once most sites have long been
// able to talk, though restarts have left too few of them with their seats to decide anything.
func (d *delegate) giveUp(a *assembly) mesh.SiteSet {
	p := d.host.post
	if a.enough(a.Audible) || !d.hearsMostSites(a) {
		d.outnumberedAt = time.Time{}
		return 0
	}
	since := commit.FirstTime(&d.outnumberedAt, a.now)
	return a.where(func(m attendee) bool {
		c := p.remote(m.seat.Hosts[0])
		return c != nil && a.now.Sub(commit.Later(c.heard, since)) >= keepTime
	})
}

// hearsMostSites counts those too whose delegates have restarted.
func (d *delegate) hearsMostSites(a *assembly) bool {
	return a.Quorum(a.Audible | (a.gone & a.where(func(m attendee) bool { return d.host.post.speaker(m.seat.Site()) != nil })))
}

// enough reports whether these members may go on without the rest. Half may only if some member has gone:
// of two halves that are merely cut off from each other, neither has the better right.
func (a *assembly) enough(set mesh.SiteSet) bool {
	return a.Quorum(set) || (2*set.Len() == a.All.Len() && a.gone != 0)
}

func (a *assembly) mostHaveGone() bool { return a.Quorum(a.gone) }

// outnumbered reports whether the members that are left must end the step with no majority.
func (a *assembly) outnumbered() bool { return a.Quorum(a.gone | a.givenUp) }

// where returns the members of which something is true.
func (a *assembly) where(match func(attendee) bool) mesh.SiteSet {
	var set mesh.SiteSet
	for _, m := range a.members {
		if match(m) {
			set = set.With(m.seat.Site())
		}
	}
	return set
}

func (a *assembly) opened() bool {
	return a.where(func(m attendee) bool { return m.stepState.Opened }) != 0
}

func (a *assembly) allVoted() bool {
	return a.where(func(m attendee) bool { return m.stepState.Voted }) == a.All
}

// unanimous reports whether the step may commit: every member has voted, with one digest.
func (a *assembly) unanimous() bool {
	enough := len(a.members) >= a.minSites
	return enough && a.allVoted() && !a.divergence().Exists()
}

func (a *assembly) divergence() commit.Fault {
	return commit.Divergence(a.All.Sites(), func(i int) *commit.StepState { return &a.members[i].stepState })
}

// complaint returns the best reason that any member has to abort.
func (a *assembly) complaint() commit.Fault {
	f := a.divergence()
	for _, m := range a.members {
		f = f.Or(m.stepState.Complaint)
	}
	if slices.ContainsFunc(a.members, func(m attendee) bool { return m.stepState.Expired }) {
		f = f.Or(a.suspect())
	}
	return f
}

// suspect returns the member that is furthest behind.
func (a *assembly) suspect() commit.Fault {
	worst, suspect := commit.Finished, commit.Fault{Site: a.Self, Cause: commit.Late, Detail: "the sites have not agreed yet"}
	for _, m := range a.members {
		s, f := m.stage, m.suspect
		if !a.Audible.Has(m.seat.Site()) {
			s, f = commit.Absent, commit.Fault{}
		}
		if commit.Suspicion[s] > commit.Suspicion[worst] {
			worst, suspect = s, f
			if !f.Exists() {
				suspect = s.Fault(m.seat.Hosts[0])
			}
		} else if worst == commit.Finished && f.Cause == commit.Silent && suspect.Cause != commit.Silent { // it waits for relays, and the first knows best
			suspect = f
		}
	}
	if awaited := a.All &^ (a.Audible | a.gone); awaited != 0 && a.gone.Has(suspect.Site) { // nobody waits for one that has gone
		seat, _ := a.record.seatOf(awaited.Sites()[0])
		return commit.Absent.Fault(seat.Hosts[0])
	}
	if away := a.roots() &^ a.All; away != 0 && worst != commit.Absent {
		return commit.Fault{Site: away.Sites()[0], Cause: commit.Late, Detail: "it is a broadcast's root, and has yet to come back"}
	}
	return suspect
}

// overdue returns the site that a deadline is put down to, if its caller has not even come to wait, and enough that are fit stay.
// That is decided with the abort. Hosts that each withdrew when they heard of one could leave too few with the state.
func (a *assembly) overdue(f commit.Fault, leaving mesh.SiteSet) mesh.SiteSet {
	late := a.where(func(m attendee) bool {
		return f.Cause == commit.Late && f.Site == m.seat.Site() && m.news != &noNews && (m.stage == commit.Unopened || m.stage == commit.Working)
	})
	if (a.where(a.isFit) &^ (late | leaving | a.silent())).Len() < a.minSites {
		return 0
	}
	return late
}

// resigned returns the members that can take part in no more steps.
func (a *assembly) resigned() mesh.SiteSet {
	return a.gone | a.givenUp | a.where(func(m attendee) bool { return m.standing.health == resigned })
}

// silent returns the members that lack a host, or that have used up the patience of enough others.
// One site's word is not enough: it may be the one that is cut off.
func (a *assembly) silent() mesh.SiteSet {
	return a.where(func(m attendee) bool {
		accusers := a.where(func(other attendee) bool { return other.unheard.Has(m.seat.Site()) })
		return m.standing.health == missingHost || a.enough(accusers&a.Audible)
	})
}
