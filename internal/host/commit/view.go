package commit

import (
	"cmp"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A view forms in two exchanges among the delegates. Each says that its site is
// ready: all its hosts are free, and those with a ledger have the same one. Each
// that sees all sites ready proposes the view their reports add up to, and one
// that sees all propose the same installs it.
//
// A restart changes the proposal, but every delegate sees the changes in the
// same order, and stops proposing when it installs. So two views that share a
// living member never start at the same step, and a delegate that moved on from
// a proposal can still enter that view when it hears it was installed.

// view names the incarnations that run the steps from first on.
type view struct {
	id      uint64
	first   uint64
	origin  uint64  // when the job began, by the latest of its delegates' clocks: it tells runs of one name apart, and orders them
	entries []entry // by position; never modified
}

// entry is one site's place in a view.
type entry struct {
	delegate uint64 // its incarnation
	roster   uint64 // a hash of the other hosts'
}

// memory is what a restart wipes. Only members that have been in a view have
// any. A new delegate passes on its neighbours' but keeps none of it, so that a
// job's past ends with the last host that took part in it.
type memory struct {
	hasJoined bool
	view      view // the last one entered
	ledger    ledger
}

// inView reports whether the view is still open. A member outside one is free.
func (k *memory) inView() bool { return k.hasJoined && k.ledger.closedAt <= k.view.first }

// pooled adds to a delegate's memory those of the given peers. One that has been in a view has
// taken in all that matters as it arrived.
func (m *Member) pooled(peers []*peer) memory {
	k := m.memory
	if m.hasJoined {
		return k
	}
	for _, p := range peers {
		if s := p.state; s != nil && s.hasJoined {
			if !k.hasJoined || s.view.first > k.view.first {
				k.view = s.view
			}
			k.hasJoined, k.ledger = true, k.ledger.merged(s.ledger)
		}
	}
	return k
}

func (m *Member) free() bool { return !m.inView() && !m.leaving && m.failure == healthy && m.vetted() }

func (m *Member) siteReady() bool {
	return m.free() && allReady(m.locals, m.pooled(m.locals).ledger.next)
}

func allReady(peers []*peer, next uint64) bool {
	return !slices.ContainsFunc(peers, func(p *peer) bool {
		return p.state == nil || !p.state.ready || (p.state.hasJoined && p.state.ledger.next != next)
	})
}

func (m *Member) rosterHash() uint64 {
	var h uint64
	for _, p := range m.locals {
		h = mix(h, p.incarnation)
	}
	return h
}

func (m *Member) birth() uint64 { return uint64(max(m.born.UnixMicro(), 1)) }

// candidate returns the view that the sites' reports add up to, if all are ready.
func (m *Member) candidate() view {
	if !m.free() {
		return view{}
	}
	past := m.pooled(m.neighbours)
	v := view{first: max(past.ledger.next, m.leastStep)}
	if !allReady(m.neighbours, v.first) || !m.mayInherit(past) {
		return view{}
	}
	v.id, v.origin = mix(m.settings, v.first), m.birth()
	for _, p := range m.remotes {
		s := entry{m.cfg.Incarnation, m.rosterHash()}
		if p != nil {
			s, v.origin = entry{p.incarnation, p.state.roster}, max(v.origin, p.state.birth)
		}
		v.entries = append(v.entries, s)
		v.id = mix(mix(v.id, s.delegate), s.roster)
	}
	v.id = max(v.id, 1)
	v.origin = cmp.Or(past.view.origin, v.origin)
	return v
}

// proposal returns the view that this delegate would install: the candidate, once
// all its hosts have noted the offer (offer.go).
func (m *Member) proposal() view {
	v := m.candidate()
	if v.id == 0 || slices.ContainsFunc(m.locals, func(p *peer) bool { return !p.state.covers(v) }) {
		return view{}
	}
	return v
}

// formView installs the proposal if every delegate has made it.
func (m *Member) formView() bool {
	m.noteOffer(m.candidate())
	v := m.proposal()
	if v.id == 0 || slices.ContainsFunc(m.remotes, func(p *peer) bool { return p != nil && p.state.proposal != v.id }) {
		return false
	}
	m.enter(v, m.skippedToLeastStep(m.pooled(m.neighbours).ledger))
	return m.inView()
}

// invitedBy reports whether a neighbour speaks of a new view with a place for
// this member.
func (m *Member) invitedBy(msg *message) bool {
	if m.inView() || !msg.inView() || (m.hasJoined && msg.view.first <= m.view.first) {
		return false
	}
	if m.delegate {
		return msg.view.entries[m.site].delegate == m.cfg.Incarnation
	}
	return msg.admitted
}

func (m *Member) enter(v view, l ledger) {
	if m.hasJoined {
		m.adopt(l)
	} else {
		m.ledger, m.first = l, v.first
		m.history.extend(v.first, l)
	}
	m.hasJoined, m.view, m.offers, m.roster = true, v, offers{}, nil
	if m.delegate && v.entries[m.site].roster == m.rosterHash() {
		m.roster = make([]uint64, len(m.locals))
		for i, p := range m.locals {
			m.roster[i] = p.incarnation
		}
	}
	m.resetRound()
}

// enrolled reports whether one of a delegate's hosts is still the incarnation
// that its view names.
func (m *Member) enrolled(p *peer) bool {
	return m.roster != nil && m.roster[p.index] == p.incarnation
}

// gone returns the positions whose delegates in v are known to have restarted.
func (m *Member) gone(v view) mesh.SiteSet {
	var set mesh.SiteSet
	for i, p := range m.remotes {
		// One that was in the view has heard the seated incarnation, so any other is later. A
		// newcomer can be sure of that only of one that has heard the newcomer.
		if (p == nil && v.entries[i].delegate != m.cfg.Incarnation) ||
			(p != nil && v.entries[i].delegate != p.incarnation && (m.hasJoined || p.state != nil)) {
			set = set.With(mesh.Site(i))
		}
	}
	return set
}

// mix folds a word into a hash, with the SplitMix64 finaliser.
func mix(h, word uint64) uint64 {
	h = (h + 0x9e3779b97f4a7c15) ^ word
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}
