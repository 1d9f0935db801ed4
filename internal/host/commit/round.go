package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/plant"
)

// stagger is how long each delegate leaves a ballot to the one before it. It
// covers the two round trips of a ballot on the longest links, and is stretched
// by each ballot that fails, so that proposers do not keep overtaking each other.
const stagger = time.Second

// maxStretch bounds that stretching, so that a long bad spell does not slow the recovery.
const maxStretch = 8

// ballot numbers an attempt to decide a step. Zero is none.
type ballot uint64

// fast is the first ballot. Nobody leads it, and it can only carry commit.
const fast ballot = 1

func (b ballot) attempt() int64 { return int64(b / mesh.MaxSites) }
func (b ballot) leader() int    { return int(b % mesh.MaxSites) }

// after returns the given leader's first ballot of a later attempt.
func (b ballot) after(leader int) ballot { return (b/mesh.MaxSites+1)*mesh.MaxSites + ballot(leader) }

// acceptor is a delegate's Paxos state. Gossiping it does the work of all four
// Paxos messages: a leader's promise is its prepare, and its acceptance is its
// request that others accept.
type acceptor struct {
	promised, accepted ballot
	value              Fault // none means commit
}

func (a acceptor) valid() bool {
	return a.accepted <= a.promised && (a.accepted > fast || !a.value.exists())
}

// part is one host's or one site's share in a step.
type part struct {
	opened, voted, expired bool
	digest                 Digest
	complaint              Fault

	// Of sites only.
	stage    stage
	suspect  Fault
	missed   mesh.SiteSet
	voters   mesh.SiteSet
	acceptor acceptor
}

// round is all that is known of the current step. It holds only what members of
// the view said, and keeps that when they restart: a vote stays cast.
type round struct {
	own      part
	openedAt time.Time // when any host was first known to have opened it

	// A delegate's.
	hosts    []part    // as Member.locals
	sites    []part    // as Member.remotes, with this site's filled in
	overdue  Fault     // who was to blame when a host of this site expired
	brokenAt time.Time // when a restart was noticed
	stirred  time.Time // when a ballot became needed, or the last one began
	ledAt    time.Time // when this delegate began its own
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
	case !m.inView() || !msg.veteran || msg.view.id != m.view.id || msg.ledger.next != m.ledger.next:
		return
	case p.local && m.enrolled(p):
		slot = &m.round.hosts[p.index]
	case !p.local && m.view.seats[p.index].delegate == p.incarnation:
		slot = &m.round.sites[p.index]
	default:
		return
	}
	*slot = part{msg.opened, msg.voted, msg.expired, msg.digest, msg.complaint, msg.stage, msg.suspect, msg.missed, msg.voters, msg.acceptor}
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
		sum.voted = sum.voted && h.voted
		sum.opened = sum.opened || h.opened
		sum.expired = sum.expired || h.expired
		sum.digest = Digest{sum.digest[0] + h.digest[0], sum.digest[1] + h.digest[1]}
		sum.complaint = sum.complaint.or(h.complaint)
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
	site.complaint = m.restart().or(sum.complaint).or(m.divergence()).or(m.silence()).or(r.overdue)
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

// quorum reports whether the delegates at these positions may decide. More than
// half may, and so may exactly half if the rest have restarted: that half meets
// every majority, and the other half can never act again. So a job of two sites
// survives either's restart.
func (m *Member) quorum(set mesh.SiteSet) bool {
	n := len(m.remotes)
	return 2*set.Len() > n || (2*set.Len() == n && (set|m.gone(m.view)).Len() == n)
}

func (r *round) acceptors(match func(acceptor) bool) mesh.SiteSet {
	var set mesh.SiteSet
	for i, s := range r.sites {
		if match(s.acceptor) {
			set = set.With(mesh.Site(i))
		}
	}
	return set
}

// agree plays this delegate's roles in Paxos, and returns the value once chosen.
func (m *Member) agree() (value Fault, decided bool) {
	r := &m.round
	m.accept()
	m.prepare()
	m.propose()
	if plant.On(plant.NoQuorum) && r.sites[m.site].voted &&
		(r.unanimous() || m.complaint().exists() || m.audible().Len() < len(r.sites)) {
		return Fault{}, true
	}
	for _, s := range r.sites {
		b := s.acceptor.accepted
		if b != 0 && m.quorum(r.acceptors(func(a acceptor) bool { return a.accepted == b })) {
			return s.acceptor.value, true
		}
	}
	return Fault{}, false
}

// accept takes up whatever ballots the others have begun or accepted.
func (m *Member) accept() {
	r := &m.round
	own := &r.sites[m.site].acceptor
	before := own.promised
	if own.promised == 0 && r.unanimous() {
		*own = acceptor{promised: fast, accepted: fast}
	}
	for _, s := range r.sites {
		if a := s.acceptor; a.accepted > own.accepted && a.accepted >= own.promised {
			*own = acceptor{a.accepted, a.accepted, a.value}
		}
	}
	for _, s := range r.sites {
		own.promised = max(own.promised, s.acceptor.promised)
	}
	if own.promised != before {
		r.stirred = time.Time{}
	}
}

// prepare begins a ballot if one is needed and it is this delegate's turn.
func (m *Member) prepare() {
	r := &m.round
	own := &r.sites[m.site].acceptor
	led := own.promised > fast
	if led && own.promised.leader() == m.site {
		return
	}
	// Once a led ballot has shut the fast one, even a commit needs a leader.
	needed := m.complaint().exists() || (led && (r.unanimous() ||
		slices.ContainsFunc(r.sites, func(s part) bool { return s.acceptor.accepted != 0 })))
	audible := m.audible()
	if !needed || !m.quorum(audible) {
		r.stirred = time.Time{}
		return
	}
	if r.stirred.IsZero() {
		r.stirred = m.now
	}
	turn := (audible & (1<<m.site - 1)).Len()
	if led && audible.Has(mesh.Site(own.promised.leader())) {
		turn++
	}
	stretch := min(max(own.promised.attempt(), 1), maxStretch)
	if m.reached(r.stirred.Add(stagger * time.Duration(int64(turn)*stretch))) {
		own.promised, r.ledAt = own.promised.after(m.site), m.now
	}
}

// propose gives this delegate's ballot its value, once a quorum has promised. If
// there is no reason to abort by then, the ballot waits for one, or for the votes.
func (m *Member) propose() {
	r := &m.round
	own := &r.sites[m.site].acceptor
	b := own.promised
	if b <= fast || b.leader() != m.site || own.accepted == b ||
		!m.quorum(r.acceptors(func(a acceptor) bool { return a.promised == b })) {
		return
	}
	var latest acceptor
	for _, s := range r.sites {
		if s.acceptor.promised == b && s.acceptor.accepted > latest.accepted {
			latest = s.acceptor
		}
	}
	if latest.accepted == 0 && !r.unanimous() {
		latest.value = m.verdict(b)
		if !latest.value.exists() {
			return
		}
	}
	*own = acceptor{b, b, latest.value}
}
