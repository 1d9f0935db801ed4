package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// part is a site's stepState, and what its delegate adds to that.
type part struct {
	stepState
	stage    stage
	suspect  Fault
	missed   mesh.SiteSet
	voters   mesh.SiteSet
	acceptor acceptor[Fault] // no fault means commit
}

// round is all that is known of the current step. It holds only what members of
// the view said, and keeps that when they restart: a vote stays cast.
type round struct {
	*neighbourhood
	own      stepState
	openedAt time.Time // when any host was first known to have opened it
	refused  Fault     // see refusal.go

	// A delegate's.
	hosts     []part       // as locals
	parts     []part       // as remotes, with this site's filled in
	overdue   Fault        // who was to blame when a host of this site expired
	brokenAt  time.Time    // when a restart was noticed
	settledAt time.Time    // when the seals first allowed a settlement
	begun     mesh.SiteSet // the positions at which every host is known to have begun the step
	checking  bool         // it has asked its relays whether the run still has its name
	unchecked Fault        // why that has yet to pass, if it is slow
	proposer
}

func (r *round) reset() {
	if r.parts == nil {
		r.hosts, r.parts = make([]part, len(r.locals)), make([]part, len(r.remotes))
	}
	clear(r.hosts)
	clear(r.parts)
	*r = round{neighbourhood: r.neighbourhood, hosts: r.hosts, parts: r.parts}
}

func (r *round) noteOpen(now time.Time)              { firstTime(&r.openedAt, now) }
func (r *round) noteBreak(now time.Time) time.Time   { return firstTime(&r.brokenAt, now) }
func (r *round) noteSettled(now time.Time) time.Time { return firstTime(&r.settledAt, now) }

// firstTime sets a time, unless it has been, and returns it.
func firstTime(t *time.Time, now time.Time) time.Time {
	if t.IsZero() {
		*t = now
	}
	return *t
}

// record notes what a delegate's neighbour says of the current step.
func (r *round) record(p *peer, msg *message) {
	var slot *part
	switch {
	case p.local && r.enrolled(p):
		slot = &r.hosts[p.index]
	case !p.local && r.view.entries[p.index].delegate == p.incarnation:
		slot = &r.parts[p.index]
	default:
		return
	}
	*slot = part{msg.stepState, msg.stage, msg.suspect, msg.missed, msg.held, msg.acceptor}
	if msg.opened {
		r.noteOpen(r.now)
	}
}

// readyToCheck reports whether this site's hosts have voted, and every other host has begun the step.
func (r *round) readyToCheck() bool {
	for i, s := range r.parts {
		if i == r.site || s.voted || s.stage.begun() {
			r.begun = r.begun.With(mesh.Site(i))
		}
	}
	return r.begun.Len() == len(r.parts) && r.own.voted && !slices.ContainsFunc(r.hosts, func(h part) bool { return !h.voted })
}

// tally sums up this site's hosts, and casts its vote if it may.
func (r *round) tally(mayVote bool) {
	site := &r.parts[r.site]
	sum := r.own
	for _, h := range r.hosts {
		sum.add(r.cfg.Self.Site, h.stepState)
	}
	if sum.voted && !site.voted && mayVote && !r.refused.exists() {
		site.voted, site.digest, site.labels = true, sum.digest, sum.labels
	}
	for i, s := range r.parts {
		if s.voted {
			site.voters = site.voters.With(mesh.Site(i))
		}
	}
	site.opened = sum.opened
	site.stage, _ = r.straggler()
	r.noteMissed()
	if sum.expired && !r.overdue.exists() {
		r.overdue = r.fair(r.suspect())
	}
	diverged := divergence(r.sites.Sites(), func(i int) *stepState { return &r.parts[i].stepState })
	site.complaint = r.restart().or(sum.complaint).or(diverged).or(r.silence()).or(r.overdue)
}

// unanimous reports whether every site is known to have voted, with one digest and the same labels.
func (r *round) unanimous() bool {
	all := true
	for _, s := range r.parts {
		if s.acceptor.accepted != 0 && !s.acceptor.value.exists() {
			return true
		}
		all = all && s.voted && s.digest == r.parts[0].digest && s.labels == r.parts[0].labels
	}
	return all
}

// complaint returns the best reason that any site has to abort.
func (r *round) complaint() Fault {
	f := r.parts[r.site].complaint
	for _, s := range r.parts {
		f = f.or(s.complaint)
	}
	return f
}

// voters returns the view's delegates, by position.
func (r *round) voters() voters {
	return voters{self: mesh.Site(r.site), all: 1<<len(r.remotes) - 1, audible: r.audible()}
}

// agree plays this delegate's part in deciding the step, and returns why it aborts, if it does.
func (r *round) agree() (value Fault, decided bool) {
	d := decree[Fault]{voters: r.voters(), proposer: &r.proposer}
	for i := range r.parts {
		d.acceptors[i] = &r.parts[i].acceptor
	}
	unanimous, complained := r.unanimous(), r.complaint().exists()
	value, decided = d.agree(r.now, motion[Fault]{unanimous: unanimous, needsLeader: complained, value: func(b ballot) (Fault, bool) {
		if unanimous {
			return Fault{}, true
		}
		f := r.verdict(b)
		return f, f.exists()
	}})
	r.wakeAt(r.turnAt)
	return value, decided
}

// accepted returns the sites whose delegates are known to have accepted anything.
func (r *round) accepted() (sites mesh.SiteSet) {
	for i, s := range r.parts {
		if s.acceptor.accepted != 0 {
			sites = sites.With(r.cfg.Hosts[i][0].Site)
		}
	}
	return sites
}

// lacksMajority reports whether a restart has left too few delegates to decide the step.
func (r *round) lacksMajority() bool {
	site, gone := &r.parts[r.site], r.gone(r.view)
	if gone == 0 || r.voters().quorum(r.audible()) || (site.complaint.Cause != Restarted && site.acceptor.accepted == 0) {
		return false
	}
	return 2*gone.Len() >= len(r.remotes) || r.heardOut()
}

// heardOut reports whether the delegates have had time to be heard. A site that has just been reconnected may hear of a restart first.
func (r *round) heardOut() bool {
	return r.reachedOrWakeAt(r.noteBreak(r.now).Add(r.cfg.quietTime()))
}
