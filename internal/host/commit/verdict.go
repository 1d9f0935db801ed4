package commit

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A complaint is made from one site's news of the others, which may be old. The
// leader of a ballot has better: what a delegate says with its promise is newer
// than the need for the ballot. So the leader picks the reason for an abort.

// verdict returns the reason that this delegate's ballot gives for an abort. It
// returns none if there is no reason, or none yet.
func (m *Member) verdict(b ballot) Fault {
	var upheld, deaf Fault
	for n := range m.round.sites {
		i := (m.site + n) % len(m.round.sites) // a tie goes to this site's own
		f := m.round.sites[i].complaint
		if m.refuted(b, i, f) {
			deaf = deaf.or(m.deafness(i))
		} else {
			upheld = upheld.or(f)
		}
	}
	switch {
	case upheld.Cause == Late:
		return m.lateness(b, upheld.Site)
	case upheld.exists():
		return upheld
	}
	return deaf
}

func (m *Member) deafness(position int) Fault {
	return hostFault(m.cfg.Hosts[position][0], Silent, "cannot hear a site that others hear")
}

// refuted reports whether f charges a delegate with silence, though a third has heard it all along.
func (m *Member) refuted(b ballot, accuser int, f Fault) bool {
	accused := slices.IndexFunc(m.cfg.Hosts, func(hosts []mesh.Host) bool { return f == absent.fault(hosts[0]) })
	if accused < 0 {
		return false
	}
	return slices.ContainsFunc(m.vouchers(b, accused).Sites(), func(i mesh.Site) bool { return int(i) != accuser })
}

// vouchers returns the others who have promised the ballot, and heard a delegate all through the step.
func (m *Member) vouchers(b ballot, position int) mesh.SiteSet {
	var set mesh.SiteSet
	for i, s := range m.round.sites {
		if i != position && s.acceptor.promised == b && !s.missed.Has(mesh.Site(position)) {
			set = set.With(mesh.Site(i))
		}
	}
	return set
}

// lateness returns whom a step was waiting for when a deadline passed. A site is
// called late only on its own word, since anyone else may have missed its vote.
// The site that was charged only settles a tie.
func (m *Member) lateness(b ballot, charged mesh.Site) Fault {
	admitted, unanswered := m.unvoted(b)
	// A site that everyone has lost comes first: the rest may only lack its data.
	for _, i := range unanswered {
		p := m.remotes[i]
		if m.vouchers(b, i) == 0 && m.reachedOrWakeAt(p.heard.Add(m.missTime())) {
			return absent.fault(p.host)
		}
	}
	// In this time an answer or the last vote arrives, or the vouchers find that they have lost the site.
	unsure := len(unanswered) > 0 || len(admitted) == 0
	if unsure && !m.reachedOrWakeAt(m.round.ledAt.Add(m.cfg.quietTime())) {
		return Fault{}
	}
	if len(admitted) > 0 {
		return m.furthestBehind(admitted, charged)
	}
	// Nobody is behind, so the step waits for a path. If this delegate still hears a
	// site that does not answer, then that site is the one that does not hear.
	for _, i := range unanswered {
		if !m.quiet(m.remotes[i]) {
			return m.deafness(i)
		}
	}
	return m.deafness(m.site)
}

// unvoted returns the positions whose votes no delegate is known to hold: those
// that have promised the ballot, and those that have not.
func (m *Member) unvoted(b ballot) (admitted, unanswered []int) {
	var voters mesh.SiteSet
	for _, s := range m.round.sites {
		voters |= s.voters
	}
	for i, s := range m.round.sites {
		switch {
		case voters.Has(mesh.Site(i)):
		case s.acceptor.promised == b:
			admitted = append(admitted, i)
		default:
			unanswered = append(unanswered, i)
		}
	}
	return admitted, unanswered
}

// furthestBehind returns what the slowest of these sites says of itself.
func (m *Member) furthestBehind(positions []int, charged mesh.Site) Fault {
	sites, worst := m.round.sites, positions[0]
	for _, i := range positions {
		lag := suspicion[sites[i].stage] - suspicion[sites[worst].stage]
		if lag > 0 || (lag == 0 && m.cfg.Hosts[i][0].Site == charged) {
			worst = i
		}
	}
	if worst == m.site {
		return m.localSuspect()
	}
	return m.ownWord(worst)
}
