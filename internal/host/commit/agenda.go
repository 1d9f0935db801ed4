package commit

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// keepTime is how long the members keep a state for a site that has fallen silent while it
// catches up. With the job's patience here, each short pause would make it fetch all again.
const keepTime = 30 * time.Second

// applicants sums up the sites that are catching up.
type applicants struct {
	level   []Seat       // of those that hold the present state, and ask for one
	awaited mesh.SiteSet // those, and any that will not draw level unless the members wait
	wants   uint64       // the least record.kept that is of use to all; zero if there are none
}

func (d *delegate) applicants() (all applicants) {
	e, members := d.host, d.host.record.sites()
	for _, c := range e.post.remotes {
		// A site asks for nothing while one of its hosts starts again. Were the state dropped for that, the site
		// could fetch it before it had heard so, and then find no results to replay.
		if e.post.now.Sub(c.wantedAt) < keepTime && !members.Has(c.host.Site) {
			all.wants = max(all.wants, 1)
		}
		// The last notice will do for what a site wants, though this host has since become another incarnation.
		n := c.last
		if n == nil || e.post.now.Sub(c.lastAt) >= keepTime || n.record.job != e.record.job || members.Has(c.host.Site) {
			continue
		}
		all.wants = max(all.wants, n.standing.wants)
		ended := n.offer.id == c.ended || n.offer.id == c.parted // it would be seated and left out again without end
		ended = ended || n.offer.mends.seat != 0                 // its hosts have yet to hear that they have lost their seat
		if !e.post.hears(c) || n.offer.id == 0 || ended || !n.standing.ready || all.awaited.Has(c.host.Site) {
			continue
		}
		level := n.standing.holds == e.Commits()+1
		if level {
			all.level = append(all.level, n.offer)
		}
		if level || n.outrun {
			all.awaited = all.awaited.With(c.host.Site)
		}
	}
	return all
}

// agree plays this delegate's part in choosing the next record, and returns that once it is chosen.
func (d *delegate) agree(a *assembly) (next record, chosen bool) {
	decree := decree[record]{voters: a.voters, proposer: &d.proposer}
	for _, m := range a.members {
		decree.acceptors[m.seat.Site()] = &m.acceptor
	}
	decree.acceptors[a.self] = &d.acceptor
	next, chosen = decree.agree(a.now, d.motion(a))
	return next, chosen
}

// motion returns what this delegate would have the present round decide.
//
// A site is seated only if it holds the state after every commit, so never along with a commit. The members
// pause for it by not committing their open step, which is then run again with it. A caller's deadline ends the pause.
func (d *delegate) motion(a *assembly) motion[record] {
	r, applicants := *a.record, d.applicants()
	d.addMending(a, &applicants)
	fault := a.complaint()
	if !fault.exists() {
		fault = d.stall(a, len(applicants.level))
	}
	leave := d.losses(a, len(applicants.level))
	leave &^= d.spared(a, leave)
	paused := applicants.awaited != 0 && !fault.exists()

	// Callers look between steps whether their state is wanted, so kept changes only with an outcome.
	keep := func(next record) record {
		if applicants.wants == 0 {
			next.kept = 0
		} else if applicants.wants > r.kept {
			next.kept = next.steps.commits + 1
		}
		return next
	}
	m := motion[record]{unanimous: a.unanimous() && !paused, commit: r.committed()}
	var next record
	switch {
	case m.unanimous:
		next = keep(m.commit).reseated(a.resigned()&leave, nil)
	case fault.exists():
		if d.host.cfg.ExcludeLate {
			leave |= a.overdue(fault, leave)
		}
		next, m.needsLeader = keep(r.aborted(fault)).reseated(leave, applicants.level), true
	case leave != 0, len(applicants.level) > 0:
		next, m.needsLeader = r.undecided().reseated(leave, applicants.level), true
	}
	m.value = func(ballot) (record, bool) { return next, next.exists() }

	// Shut the fast ballot as soon as a plain commit will not do. One that is begun
	// when a member falls quiet is a round trip ahead if that has to be left out.
	wary := !d.openedAt.IsZero() && a.audible != a.all
	if !d.acceptor.led() && (wary || paused || leave != 0 || keep(m.commit).kept != r.kept) {
		m.needsLeader = true
	}
	return m
}

// losses returns the members to leave out, if so many others are admitted. A silent one is given up at once
// only if a step waits for it, and the job can then go on. But it never keeps its seat for longer than
// keepTime: that is a share of the majority, and the job would not survive the next restart.
func (d *delegate) losses(a *assembly, admitted int) mesh.SiteSet {
	lost := a.resigned() | a.silent()
	if d.openedAt.IsZero() || (a.all&^lost).Len()+admitted < a.minSites {
		return a.resigned() | (a.silent() & d.longSilent)
	}
	return lost
}

// stall returns why the open step cannot commit, once it has waited for the job's patience.
// Aborting it lets callers come round their loop, and hand their state to a site that would help.
func (d *delegate) stall(a *assembly, admitted int) Fault {
	if d.openedAt.IsZero() || a.now.Sub(d.openedAt) < d.host.cfg.Patience {
		return Fault{}
	}
	lost := a.resigned() | a.silent()
	left := (a.all &^ lost).Len() + admitted
	if left >= a.minSites {
		return Fault{}
	}
	f := Fault{a.self, TooFew, fmt.Sprintf("%d of the %d sites needed can take part", left, a.minSites)}
	if lost != 0 {
		f.Site = lost.Sites()[0]
	} else if exits := a.record.exits; len(exits) > 0 {
		f.Site = exits[len(exits)-1].site()
	}
	return f
}
