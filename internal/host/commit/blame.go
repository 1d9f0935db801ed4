package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// reprieve is how long a step may go on after the restart of a host that had
// voted. The others may be about to vote too, or may be waiting for its data.
const reprieve = 2 * time.Second

// stage is how far the slowest host of a site has come.
type stage uint8

const (
	unopened stage = iota
	absent         // silent or restarted
	working
	finished
	waiting // it has not finished, but its caller is not what it waits for
)

// suspicion orders the stages from the most to blame.
var suspicion = [...]int{absent: 4, unopened: 3, working: 2, waiting: 1, finished: 0}

// Valid implements wire.Limited.
func (s stage) Valid() bool { return s <= waiting }

func (s stage) fault(h mesh.Host) Fault {
	switch s {
	case absent:
		return hostFault(h, Silent, "cannot be heard")
	case unopened:
		return hostFault(h, Late, "has not begun the step")
	case working, waiting:
		return hostFault(h, Late, "has not finished the step")
	}
	return Fault{h.Site, Late, "the sites have not agreed yet"}
}

// Await says whether this host's caller is waiting for the step, so that a deadline is put down to one that is not.
func (m *Member) Await(now time.Time, step uint64, waiting bool) {
	if m.round.own.waiting != waiting {
		m.act(now, step, func(s *stepState) { s.waiting = waiting })
	}
}

// Suspect returns whom the job is waiting for: a host that is silent or has
// restarted, else one that has not opened the step, else one that has not voted.
func (m *Member) Suspect(now time.Time) Fault {
	m.now = now
	if f, ok := m.clash.suspect(now); ok && !m.hasJoined {
		return f
	}
	switch {
	case m.delegate && m.inView():
		return m.suspectInView()
	case m.delegate:
		return m.suspectWhileFree()
	case m.quiet(m.head) || m.head.state == nil || !m.head.state.suspect.exists():
		return absent.fault(m.head.host)
	}
	return m.head.state.suspect
}

func (m *Member) suspectInView() Fault {
	if gone := m.gone(m.view); gone != 0 {
		return m.restartOf(gone)
	}
	// On a tie another site is blamed: this one's hosts are the ones waiting.
	worst, suspect := finished, Fault{}
	for i, p := range m.remotes {
		if p == nil {
			continue
		}
		s, f := m.round.sites[i].stage, m.ownWord(i)
		if m.quiet(p) {
			s, f = absent, absent.fault(p.host)
		}
		if suspicion[s] > suspicion[worst] {
			worst, suspect = s, f
		}
	}
	if s, _ := m.straggler(); !suspect.exists() || suspicion[s] > suspicion[worst] {
		return m.localSuspect()
	}
	return suspect
}

// ownWord returns what another site last said of its slowest host.
func (m *Member) ownWord(position int) Fault {
	site := &m.round.sites[position]
	if site.suspect.exists() {
		return site.suspect
	}
	return site.stage.fault(m.cfg.Hosts[position][0])
}

func (m *Member) suspectWhileFree() Fault {
	for _, p := range m.neighbours {
		if p.state == nil || m.quiet(p) {
			return absent.fault(p.host)
		}
	}
	for _, p := range m.neighbours {
		if !p.state.ready {
			return Fault{p.host.Site, Late, "a host has not joined"}
		}
	}
	return finished.fault(m.cfg.Self)
}

// straggler returns this site's slowest host, with nil for the delegate itself.
func (m *Member) straggler() (stage, *peer) {
	worst, who := m.round.own.progress(), (*peer)(nil)
	for i, p := range m.locals {
		s := m.round.hosts[i].progress()
		if !m.enrolled(p) || m.quiet(p) {
			s = absent
		}
		if suspicion[s] > suspicion[worst] {
			worst, who = s, p
		}
	}
	return worst, who
}

func (m *Member) localSuspect() Fault {
	s, p := m.straggler()
	switch {
	case p == nil:
		return s.fault(m.cfg.Self)
	case !m.enrolled(p):
		return m.localRestart(p)
	}
	return s.fault(p.host)
}

func (m *Member) localRestart(p *peer) Fault {
	if m.roster == nil {
		return Fault{p.host.Site, Restarted, "a host restarted while joining"}
	}
	return hostFault(p.host, Restarted, "restarted")
}

// restartOf blames the first of the delegates at these positions.
func (m *Member) restartOf(gone mesh.SiteSet) Fault {
	return hostFault(m.cfg.Hosts[gone.Sites()[0]][0], Restarted, "restarted")
}

// restart returns a restart that calls for the final abort now.
func (m *Member) restart() Fault {
	r := &m.round
	var f Fault
	voted := true
	if gone := m.gone(m.view); gone != 0 {
		f = m.restartOf(gone)
		for _, i := range gone.Sites() {
			voted = voted && r.sites[i].voted
		}
	}
	for i, p := range m.locals {
		if !m.enrolled(p) {
			f, voted = f.or(m.localRestart(p)), voted && r.hosts[i].voted
		}
	}
	if !f.exists() {
		return f
	}
	if r.brokenAt.IsZero() {
		r.brokenAt = m.now
	}
	if voted && !m.reachedOrWakeAt(r.brokenAt.Add(min(reprieve, m.cfg.Patience))) {
		return Fault{}
	}
	return f
}

// silence blames a neighbour that has used up its Patience.
func (m *Member) silence() Fault {
	for _, p := range m.neighbours {
		if m.silent(p) {
			return m.fair(absent.fault(p.host))
		}
	}
	return Fault{}
}

func (m *Member) silent(p *peer) bool {
	opened := m.round.openedAt
	return !opened.IsZero() && m.reachedOrWakeAt(later(opened, p.heard).Add(m.cfg.Patience))
}

// fair turns a charge of silence on this site if it is the one cut off.
func (m *Member) fair(f Fault) Fault {
	if f.Cause == Silent && 2*m.audible().Len() < len(m.remotes) {
		return Fault{m.cfg.Self.Site, Silent, "cut off from most sites"}
	}
	return f
}

// missTime is half the silence that a charge takes, so that a true charge finds it already noted.
func (m *Member) missTime() time.Duration { return m.cfg.quietTime() / 2 }

// noteMissed records the delegates that this one cannot vouch for in this step.
func (m *Member) noteMissed() {
	for i, p := range m.remotes {
		if p != nil && m.reachedOrWakeAt(p.heard.Add(m.missTime())) {
			site := &m.round.sites[m.site]
			site.missed = site.missed.With(mesh.Site(i))
		}
	}
}

// audible returns the positions of the view's delegates heard lately, and this one's.
func (m *Member) audible() mesh.SiteSet {
	var set mesh.SiteSet
	for i, p := range m.remotes {
		if p == nil || !m.quiet(p) {
			set = set.With(mesh.Site(i))
		}
	}
	return set &^ m.gone(m.view)
}
