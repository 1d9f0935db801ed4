package fixed

import (
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A complaint is made from one site's news of the others, which may be old. The
// leader of a ballot has better: what a delegate says with its promise is newer
// than the need for the ballot. So the leader picks the reason for an abort.

// verdict returns the reason that this delegate's ballot gives for an abort. It
// returns none if there is no reason, or none yet.
func (r *round) verdict(b commit.Ballot) commit.Fault {
	var upheld, deaf commit.Fault
	for n := range r.parts {
		i := (r.site + n) % len(r.parts) // a tie goes to this site's own
		f := r.parts[i].Complaint
		if r.refuted(b, i, f) {
			deaf = deaf.Or(r.deafness(i))
		} else {
			upheld = upheld.Or(f)
		}
	}
	switch {
	case upheld.Cause == commit.Late:
		return r.lateness(b, upheld.Site)
	case upheld.Exists():
		return upheld
	}
	return deaf
}

func (r *round) deafness(position int) commit.Fault {
	return commit.HostFault(r.cfg.Hosts[position][0], commit.Silent, "cannot hear a site that others hear")
}

// refuted reports whether f charges a delegate with silence, though a third has heard it all along.
func (r *round) refuted(b commit.Ballot, accuser int, f commit.Fault) bool {
	accused := slices.IndexFunc(r.cfg.Hosts, func(hosts []mesh.Host) bool { return f == commit.Absent.Fault(hosts[0]) })
	if accused < 0 {
		return false
	}
	return slices.ContainsFunc(r.vouchers(b, accused).Sites(), func(i mesh.Site) bool { return int(i) != accuser })
}

// vouchers returns the others who have promised the ballot, and heard a delegate all through the step.
func (r *round) vouchers(b commit.Ballot, position int) mesh.SiteSet {
	var set mesh.SiteSet
	for i, s := range r.parts {
		if i != position && s.acceptor.Promised == b && !s.missed.Has(mesh.Site(position)) {
			set = set.With(mesh.Site(i))
		}
	}
	return set
}

// lateness returns whom a step was waiting for when a deadline passed. A site is
// called late only on its own word, since anyone else may have missed its vote.
// The site that was charged only settles a tie.
func (r *round) lateness(b commit.Ballot, charged mesh.Site) commit.Fault {
	admitted, unanswered := r.unvoted(b)
	// A site that everyone has lost comes first: the rest may only lack its data.
	for _, i := range unanswered {
		p := r.remotes[i]
		if r.vouchers(b, i) == 0 && r.reachedOrWakeAt(p.heard.Add(r.missTime())) {
			return commit.Absent.Fault(p.host)
		}
	}
	// In this time an answer or the last vote arrives, or the vouchers find that they have lost the site.
	unsure := len(unanswered) > 0 || len(admitted) == 0
	if unsure && !r.reachedOrWakeAt(r.LedAt.Add(r.cfg.QuietTime())) {
		return commit.Fault{}
	}
	if len(admitted) > 0 {
		return r.furthestBehind(admitted, charged)
	}
	// Nobody is behind, so the step waits for a path. If this delegate still hears a
	// site that does not answer, then that site is the one that does not hear.
	for _, i := range unanswered {
		if !r.quiet(r.remotes[i]) {
			return r.deafness(i)
		}
	}
	return r.deafness(r.site)
}

// unvoted returns the positions whose votes no delegate is known to hold: those
// that have promised the ballot, and those that have not.
func (r *round) unvoted(b commit.Ballot) (admitted, unanswered []int) {
	var voters mesh.SiteSet
	for _, s := range r.parts {
		voters |= s.voters
	}
	for i, s := range r.parts {
		switch {
		case voters.Has(mesh.Site(i)):
		case s.acceptor.Promised == b:
			admitted = append(admitted, i)
		default:
			unanswered = append(unanswered, i)
		}
	}
	return admitted, unanswered
}

// furthestBehind returns what the slowest of these sites says of itself.
func (r *round) furthestBehind(positions []int, charged mesh.Site) commit.Fault {
	sites, worst := r.parts, positions[0]
	for _, i := range positions {
		lag := commit.Suspicion[sites[i].stage] - commit.Suspicion[sites[worst].stage]
		if lag > 0 || (lag == 0 && r.cfg.Hosts[i][0].Site == charged) {
			worst = i
		}
	}
	if worst == r.site {
		return r.localSuspect()
	}
	return r.ownWord(worst)
}
