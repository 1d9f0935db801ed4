package fixed

import (
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// part is a site's StepState, and what its delegate adds to that.
type part struct {
	commit.StepState
	stage    commit.Stage
	suspect  commit.Fault
	missed   mesh.SiteSet
	voters   mesh.SiteSet
	acceptor commit.Acceptor[commit.Fault] // no fault means commit
}

// round is all that is known of the current step. It holds only what members of
// the view said, and keeps that when they restart: a vote stays cast.
type round struct {
	*neighbourhood
	own      commit.StepState
	openedAt time.Time    // when any host was first known to have opened it
	refused  commit.Fault // see refusal.go

	// A delegate's.
	hosts     commit.Tally // this one, and then the locals
	parts     []part       // as remotes, with this site's filled in
	overdue   commit.Fault // who was to blame when a host of this site expired
	brokenAt  time.Time    // when a restart was noticed
	settledAt time.Time    // when the seals first allowed a settlement
	begun     mesh.SiteSet // the positions at which every host is known to have begun the step
	checking  bool         // it has asked its relays whether the run still has its name
	unchecked commit.Fault // why that has yet to pass, if it is slow
	commit.Proposer
}

func (r *round) reset() {
	if r.parts == nil {
		r.parts = make([]part, len(r.remotes))
	}
	r.hosts.Reset(1 + len(r.locals))
	clear(r.parts)
	*r = round{neighbourhood: r.neighbourhood, hosts: r.hosts, parts: r.parts}
}

func (r *round) noteOpen(now time.Time)              { commit.FirstTime(&r.openedAt, now) }
func (r *round) noteBreak(now time.Time) time.Time   { return commit.FirstTime(&r.brokenAt, now) }
func (r *round) noteSettled(now time.Time) time.Time { return commit.FirstTime(&r.settledAt, now) }

// record notes what a delegate's neighbour says of the current step, and reports whether that may call for anything.
func (r *round) record(p *peer, msg *message) (news bool) {
	switch {
	case p.local && r.enrolled(p):
		news = r.hosts.Set(1+p.index, msg.StepState)
	case !p.local && r.view.entries[p.index].delegate == p.Incarnation:
		r.parts[p.index], news = part{msg.StepState, msg.stage, msg.suspect, msg.missed, msg.held, msg.acceptor}, true
	default:
		return true
	}
	if msg.Opened {
		r.noteOpen(r.now)
	}
	return news
}

// muster brings the tally up to date with this host's own state, and with the hosts that have gone or fallen silent.
func (r *round) muster() {
	r.hosts.Set(0, r.own)
	for i, p := range r.locals {
		r.hosts.SetAbsent(1+i, !r.enrolled(p) || r.quiet(p))
	}
}

// readyToCheck reports whether every host has begun the step, and one of this site's has voted. The check then overlaps the others' last chunks.
func (r *round) readyToCheck() bool {
	for i, s := range r.parts {
		if i == r.site || s.Voted || s.stage.Begun() {
			r.begun = r.begun.With(mesh.Site(i))
		}
	}
	return r.begun.Len() == len(r.parts) && r.hosts.Finishing()
}

// tally sums up this site's hosts, and casts its vote if it may.
func (r *round) tally(mayVote bool) {
	site := &r.parts[r.site]
	r.hosts.Set(0, r.own)
	sum := r.hosts.Sum(r.cfg.Self.Site)
	if sum.Voted && !site.Voted && mayVote && !r.refused.Exists() {
		site.Voted, site.Digest, site.Labels = true, sum.Digest, sum.Labels
	}
	for i, s := range r.parts {
		if s.Voted {
			site.voters = site.voters.With(mesh.Site(i))
		}
	}
	site.Opened = sum.Opened
	site.stage, _ = r.straggler()
	r.noteMissed()
	if sum.Expired && !r.overdue.Exists() {
		r.overdue = r.fair(r.suspect())
	}
	diverged := commit.Divergence(r.sites.Sites(), func(i int) *commit.StepState { return &r.parts[i].StepState })
	site.Complaint = r.restart().Or(sum.Complaint).Or(diverged).Or(r.silence()).Or(r.overdue)
}

// unanimous reports whether every site is known to have voted, with one digest and the same labels.
func (r *round) unanimous() bool {
	all := true
	for _, s := range r.parts {
		if s.acceptor.Accepted != 0 && !s.acceptor.Value.Exists() {
			return true
		}
		all = all && s.Voted && s.Digest == r.parts[0].Digest && s.Labels == r.parts[0].Labels
	}
	return all
}

// complaint returns the best reason that any site has to abort.
func (r *round) complaint() commit.Fault {
	f := r.parts[r.site].Complaint
	for _, s := range r.parts {
		f = f.Or(s.Complaint)
	}
	return f
}

// voters returns the view's delegates, by position.
func (r *round) voters() commit.Voters {
	return commit.Voters{Self: mesh.Site(r.site), All: 1<<len(r.remotes) - 1, Audible: r.audible()}
}

// agree plays this delegate's part in deciding the step, and returns why it aborts, if it does.
func (r *round) agree() (value commit.Fault, decided bool) {
	d := commit.Decree[commit.Fault]{Voters: r.voters(), Proposer: &r.Proposer}
	for i := range r.parts {
		d.Acceptors[i] = &r.parts[i].acceptor
	}
	unanimous, complained := r.unanimous(), r.complaint().Exists()
	value, decided = d.Agree(r.now, commit.Motion[commit.Fault]{Unanimous: unanimous, NeedsLeader: complained, Value: func(b commit.Ballot) (commit.Fault, bool) {
		if unanimous {
			return commit.Fault{}, true
		}
		f := r.verdict(b)
		return f, f.Exists()
	}})
	r.wakeAt(r.TurnAt)
	return value, decided
}

// accepted returns the sites whose delegates are known to have accepted anything.
func (r *round) accepted() (sites mesh.SiteSet) {
	for i, s := range r.parts {
		if s.acceptor.Accepted != 0 {
			sites = sites.With(r.cfg.Hosts[i][0].Site)
		}
	}
	return sites
}

// lacksMajority reports whether a restart has left too few delegates to decide the step.
func (r *round) lacksMajority() bool {
	site, gone := &r.parts[r.site], r.gone(r.view)
	if gone == 0 || r.voters().Quorum(r.audible()) || (site.Complaint.Cause != commit.Restarted && site.acceptor.Accepted == 0) {
		return false
	}
	return 2*gone.Len() >= len(r.remotes) || r.heardOut()
}

// HeardOut reports whether the delegates have had time to be heard. A site that has just been reconnected may hear of a restart first.
func (r *round) heardOut() bool {
	return r.reachedOrWakeAt(r.noteBreak(r.now).Add(r.cfg.QuietTime()))
}
