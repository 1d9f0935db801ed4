package elastic

import (
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A silent site keeps its seat for the job's patience, and the open step must then be summed again without it. The others need not
// sit idle for so long. Once none has heard it for a while, or it has not heard one of its hosts, they begin that sum as a *trial*, under the id that
// the next view will have if the site is left out. No host votes on a trial. If that view comes, the sum is simply ahead.
// If the site is heard first, a ruling has all run the step again, since the trial has overwritten their results.

// trial is a host's part in one. It lasts as long as what the host has said of the step.
type trial struct {
	spare  mesh.SiteSet // the sites without which its step could be run again now
	called mesh.SiteSet // at a delegate: those that it has told its hosts to go without
	aside  mesh.SiteSet // those that this host goes without
}

// runID names one running of the steps: among certain seats, after so many changes of members.
func (r *record) runID(view uint64, aside mesh.SiteSet) uint64 {
	id := commit.Mix(commit.Mix(r.job, view), r.reruns)
	for _, s := range r.seats {
		if !aside.Has(s.Site()) {
			id = commit.Mix(id, s.id)
		}
	}
	return id
}

func (t trial) runID(r *record) uint64 {
	if t.aside != 0 {
		return r.runID(r.view+1, t.aside)
	}
	return r.runID(r.view, 0)
}

// Spare says which sites the open step could be run again without, at no cost to the caller.
func (e *Member) Spare(step uint64, sites mesh.SiteSet) {
	if step == e.Next() {
		e.trial.spare = sites
	}
}

// Trying reports whether View and Working are those of a trial. The host must then not vote.
func (e *Member) Trying() bool { return e.trial.aside != 0 }

// Working returns the seats among which the open step is to be summed.
func (e *Member) Working() []Seat {
	return slices.DeleteFunc(slices.Clone(e.record.seats), func(s Seat) bool { return e.trial.aside.Has(s.Site()) })
}

func (e *Member) try(aside mesh.SiteSet) {
	if e.trial.aside == 0 && aside&^e.trial.spare == 0 && !aside.Has(e.cfg.Self.Site) && e.standing.seat != 0 && !e.own.Pending() {
		e.trial.aside = aside
	}
}

// considerTrial says which absent members this site could go without, and calls a trial if all the rest say the same.
// A site that misses a host of its own says that it can be spared itself.
func (d *delegate) considerTrial(a *assembly) {
	e := d.host
	// However long the patience, a trial begins only shortly before its end.
	fading := func(c *contact) bool {
		return c != nil && !e.post.hears(c) && a.now.Add(e.cfg.QuietTime()).Sub(commit.Later(c.heard, d.inTouchSince)) >= e.cfg.Patience
	}
	d.site.spare = e.trial.spare & a.where(func(m attendee) bool { return m.missesHost() || fading(e.post.remote(m.seat.Hosts[0])) })
	for _, c := range d.hosts() {
		if d.stateOf(c).Opened {
			d.site.spare &= c.latest.spare
		} else {
			d.site.spare = 0
		}
	}
	if !d.openedAt.IsZero() && !d.voted && slices.ContainsFunc(d.hosts(), fading) {
		d.site.spare = mesh.SetOf(a.Self)
	}
	away := a.All &^ a.present()
	willing := a.where(func(m attendee) bool { return a.isFit(m) && away&^m.spare == 0 }) &^ away
	if e.trial.called == 0 && willing == a.present() && willing.Has(a.Self) && a.Quorum(willing) && willing.Len() >= a.minSites {
		e.trial.called = away
	}
	d.site.trial = e.trial.called
	e.try(e.trial.called)
}

func (m attendee) missesHost() bool { return m.spare.Has(m.seat.Site()) }

// present returns the members that are heard, and that hear all their hosts.
func (a *assembly) present() mesh.SiteSet { return a.Audible &^ a.where(attendee.missesHost) }

// refuted reports whether some member has gone without a site that is present again.
func (a *assembly) refuted() bool {
	present := a.present()
	return slices.ContainsFunc(a.members, func(m attendee) bool { return m.trial&present != 0 })
}
