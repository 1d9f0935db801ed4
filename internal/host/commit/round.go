package commit

import (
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
	own      stepState
	openedAt time.Time // when any host was first known to have opened it

	// A delegate's.
	hosts    []part    // as Member.locals
	sites    []part    // as Member.remotes, with this site's filled in
	overdue  Fault     // who was to blame when a host of this site expired
	brokenAt time.Time // when a restart was noticed
	proposer
}

func (m *Member) resetRound() {
	r := &m.round
	if r.sites == nil {
		r.hosts, r.sites = make([]part, len(m.locals)), make([]part, len(m.remotes))
	}
	clear(r.hosts)
	clear(r.sites)
	*r = round{hosts: r.hosts, sites: r.sites}
}

func (r *round) noteOpen(now time.Time) {
	if r.openedAt.IsZero() {
		r.openedAt = now
	}
}

// record notes what a delegate's neighbour says of the current step.
func (m *Member) record(p *peer, msg *message) {
	var slot *part
	switch {
	case !m.inView() || !msg.hasJoined || msg.view.id != m.view.id || msg.ledger.next != m.ledger.next:
		return
	case p.local && m.enrolled(p):
		slot = &m.round.hosts[p.index]
	case !p.local && m.view.entries[p.index].delegate == p.incarnation:
		slot = &m.round.sites[p.index]
	default:
		return
	}
	*slot = part{msg.stepState, msg.stage, msg.suspect, msg.missed, msg.voters, msg.acceptor}
	if msg.opened {
		m.round.noteOpen(m.now)
	}
}

// tally sums up this site's hosts.
func (m *Member) tally() {
	r := &m.round
	site := &r.sites[m.site]
	sum := r.own
	for _, h := range r.hosts {
		sum.add(h.stepState)
	}
	if sum.voted && !site.voted {
		site.voted, site.digest = true, sum.digest
	}
	for i, s := range r.sites {
		if s.voted {
			site.voters = site.voters.With(mesh.Site(i))
		}
	}
	site.opened = sum.opened
	site.stage, _ = m.straggler()
	m.noteMissed()
	if sum.expired && !r.overdue.exists() {
		r.overdue = m.fair(m.Suspect(m.now))
	}
	diverged := divergence(m.sites.Sites(), func(i int) *stepState { return &r.sites[i].stepState })
	site.complaint = m.restart().or(sum.complaint).or(diverged).or(m.silence()).or(r.overdue)
}

// unanimous reports whether every site is known to have voted, with one digest.
func (r *round) unanimous() bool {
	all := true
	for _, s := range r.sites {
		if s.acceptor.accepted != 0 && !s.acceptor.value.exists() {
			return true
		}
		all = all && s.voted && s.digest == r.sites[0].digest
	}
	return all
}

// complaint returns the best reason that any site has to abort.
func (m *Member) complaint() Fault {
	f := m.round.sites[m.site].complaint
	for _, s := range m.round.sites {
		f = f.or(s.complaint)
	}
	return f
}

// voters returns the view's delegates, by position.
func (m *Member) voters() voters {
	return voters{self: mesh.Site(m.site), all: 1<<len(m.remotes) - 1, audible: m.audible(), gone: m.gone(m.view)}
}

// agree plays this delegate's part in deciding the step, and returns why it aborts, if it does.
func (m *Member) agree() (value Fault, decided bool) {
	r := &m.round
	d := decree[Fault]{voters: m.voters(), proposer: &r.proposer}
	for i := range r.sites {
		d.acceptors[i] = &r.sites[i].acceptor
	}
	unanimous, complained := r.unanimous(), m.complaint().exists()
	value, decided = d.agree(m.now, motion[Fault]{unanimous: unanimous, needsLeader: complained, value: func(b ballot) (Fault, bool) {
		if unanimous {
			return Fault{}, true
		}
		f := m.verdict(b)
		return f, f.exists()
	}})
	m.wakeAt(r.turnAt)
	return value, decided
}
