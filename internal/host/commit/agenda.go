package commit

import (
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// idleAdmission is how long a round must have gone without a step before a site is admitted
	// between two. Steps that follow each other faster admit it with a commit, and none begins twice.
	idleAdmission = time.Second
	// paceWindow is how far behind the job a site may be when it is admitted, give or take as
	// much again. Its news is a round trip old, so it would never look level with fast steps.
	paceWindow = 500 * time.Millisecond
)

// pace remembers how many steps had committed a moment ago.
type pace struct {
	earlier, latest uint64
	noted           time.Time
}

func (p *pace) note(now time.Time, commits uint64) {
	if now.Sub(p.noted) >= paceWindow {
		p.earlier, p.latest, p.noted = p.latest, commits, now
	}
}

// agenda is what a delegate would have the present round decide.
type agenda struct {
	// special means that a plain commit will not do, so that the round needs a leader.
	special bool
	next    record // empty while there is nothing to decide yet
}

// applicant is a site that is catching up.
type applicant struct {
	standing
	offer Seat
}

func (d *delegate) applicants() []applicant {
	e, seen := d.host, d.host.record.sites()
	var all []applicant
	for _, c := range e.post.remotes {
		n := c.latest
		if n == nil || e.post.outwaited(c) || n.record.job != e.record.job || seen.Has(c.host.Site) {
			continue
		}
		if n.offer.id != 0 && n.standing.learning {
			all, seen = append(all, applicant{n.standing, n.offer}), seen.With(c.host.Site)
		}
	}
	return all
}

// level returns the seats of the applicants that have applied at least so many commits.
func level(applicants []applicant, commits uint64) (seats []Seat) {
	for _, a := range applicants {
		if a.ready && a.applied >= commits {
			seats = append(seats, a.offer)
		}
	}
	return seats
}

func (d *delegate) agenda(a *assembly) agenda {
	r, applicants := *a.record, d.applicants()
	near, abreast := d.admissible(applicants), level(applicants, r.steps.commits)
	fault := a.complaint()
	if !fault.exists() {
		fault = d.stall(a, len(abreast))
	}
	leave := d.losses(a, len(abreast))
	idle := d.openedAt.IsZero() && a.now.Sub(d.begunAt) >= idleAdmission
	short := len(a.members) < a.minSites

	// Callers look between steps whether their state is wanted, so kept changes only with an outcome.
	keep := func(next record) record {
		next.kept = kept(&r, &next, applicants)
		return next
	}
	// A ballot that is begun when a member falls quiet is a round trip ahead if it has to be left out.
	wary := !d.openedAt.IsZero() && a.audible != a.sites
	plan := agenda{special: wary || leave != 0 || len(near) > 0 || keep(r.committed()).kept != r.kept}
	switch {
	case a.unanimous():
		plan.next = keep(r.committed().reseated(a.resigned(), near))
	case fault.exists():
		plan.special, plan.next = true, keep(r.aborted(fault).reseated(leave, abreast))
	case leave != 0, len(abreast) > 0 && (idle || short):
		plan.special, plan.next = true, r.undecided().reseated(leave, abreast)
	}
	return plan
}

// losses returns the members to leave out, if so many others are admitted. A silent one
// is given up only while a step waits for it, and only if the job can then go on.
func (d *delegate) losses(a *assembly, admitted int) mesh.SiteSet {
	all := a.resigned() | a.silent()
	if d.openedAt.IsZero() || (a.sites&^all).Len()+admitted < a.minSites {
		return a.resigned()
	}
	return all
}

// stall returns why the open step cannot commit, once it has waited for the job's patience.
// Aborting it lets callers come round their loop, and hand their state to a site that would help.
func (d *delegate) stall(a *assembly, admitted int) Fault {
	if d.openedAt.IsZero() || a.now.Sub(d.openedAt) < d.host.cfg.Patience {
		return Fault{}
	}
	left := (a.sites &^ a.resigned() &^ a.silent()).Len() + admitted
	if left >= a.minSites {
		return Fault{}
	}
	f := Fault{a.self, TooFew, fmt.Sprintf("%d of the %d sites needed can take part", left, a.minSites)}
	if lost := a.silent() | a.resigned(); lost != 0 {
		f.Site = lost.Sites()[0]
	} else if exits := a.record.exits; len(exits) > 0 {
		f.Site = exits[len(exits)-1].site
	}
	return f
}

// kept returns the next record's field of that name. The state is given up only with
// a commit that admits nobody: every member has then voted, and so has caught up.
func kept(now, next *record, applicants []applicant) uint64 {
	unserved := func(a applicant) bool { return !next.sites().Has(a.offer.Site()) && a.wants > now.kept }
	switch {
	case slices.ContainsFunc(applicants, unserved):
		return next.steps.commits + 1
	case len(applicants) == 0 && next.steps.commits > now.steps.commits:
		return 0
	}
	return now.kept
}
