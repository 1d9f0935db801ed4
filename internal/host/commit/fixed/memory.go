package fixed

import (
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// view names the incarnations that run the steps from first on.
type view struct {
	id      uint64
	first   uint64
	entries []entry `most:"32"` // by position; never modified
}

// entry is one site's place in a view.
type entry struct {
	delegate uint64 // its incarnation
	roster   uint64 // a hash of the other hosts'
	process  uint32 // the delegate's
}

// stored is what relays keep of a view.
type stored struct {
	view   view
	ledger commit.Ledger
}

// memory is what a restart wipes. Only members that have been in a view have
// any. A new delegate passes on its neighbours' but keeps none of it, so that a
// job's past ends with the last host that took part in it.
type memory struct {
	hasJoined bool
	view      view // the last one entered
	ledger    commit.Ledger
	refused   commit.Fault // see refusal.go
	commit.ViewNews
	whole *panel.View `wire:"-"` // see AppendView
}

// inView reports whether the view is still open.
func (k *memory) inView() bool { return k.hasJoined && k.ledger.ClosedAt <= k.view.first }

func (k *memory) next() uint64 { return untold(&k.ledger, k.refused) }

func (m *Member) inView() bool { return m.hasJoined && m.ledger.ClosedAt <= m.view.first }

func (m *Member) memory() memory {
	return memory{m.hasJoined, m.view, m.ledger, m.round.refused, m.views.ViewNews, &m.views.Present}
}

// pooled returns a delegate's own memory, or if it has none the latest of the given peers'. It is sealed only if that host is.
func (m *Member) pooled(peers []*peer) (k memory) {
	if m.hasJoined {
		return m.memory()
	}
	for _, p := range peers {
		switch s := p.state; {
		case s == nil || !s.hasJoined || s.failure == commit.Replaced || (k.hasJoined && s.Run != k.Run):
		case s.Stamp.View > k.Stamp.View:
			k = s.memory
		case s.Stamp.View == k.Stamp.View:
			l := k.ledger.Merged(s.ledger)
			if !k.Sealed {
				k = s.memory
			}
			k.ledger = l
		}
	}
	v := &m.views
	if k.hasJoined && k.Run != v.Run {
		return k
	}
	if k.hasJoined && v.Stamp.View > k.Stamp.View { // the relays have told of it
		k = memory{hasJoined: true, view: m.hearsay.view, ledger: m.hearsay.ledger, ViewNews: commit.ViewNews{Stamp: v.Stamp}, whole: &v.Present}
	}
	k.Run, k.Secret, k.refused, k.Fenced, k.Voters = v.Run, v.Secret, commit.Fault{}, v.Fenced, v.Voters
	k.Sealing = k.Sealing || (v.Sealing && k.SameView(&v.ViewNews))
	return k
}

// borrow has a delegate with no past take up the run of which its neighbours tell, for as long as they do.
func (m *Member) borrow() {
	switch k, v := m.pooled(m.neighbours), &m.views; {
	case k.whole == nil:
		*v = commit.Views{}
	case k.Run != v.Run || k.Stamp != v.Stamp:
		v.Enter(&m.cfg, k.Run, k.Secret, *k.whole)
		m.hearsay = stored{k.view, k.ledger}
	}
}

// free reports whether this member has done with its view, and would be in another.
func (m *Member) free() bool {
	return (!m.inView() || m.views.Sealed) && !m.leaving && m.failure == commit.Healthy
}

// learn takes in a later view as relays keep it, and reports whether that has changed anything.
func (m *Member) learn(run panel.RunID, secret commit.Secret, whole panel.View) bool {
	s, err := wire.DecodeStored[stored](whole.State)
	k := memory{hasJoined: true, view: s.view, ledger: s.ledger, ViewNews: commit.ViewNews{Run: run, Stamp: whole.Stamp(), Secret: secret}, whole: &whole}
	if err != nil || !k.fits(m.sites) {
		return false
	}
	m.remember(&k)
	if !m.hasJoined {
		m.views.Enter(&m.cfg, run, secret, whole)
		m.hearsay = stored{k.view, k.ledger}
	}
	return true
}

// remember takes in what another host knows of the job's past. Whatever was once true of a view stays true.
func (m *Member) remember(k *memory) {
	v := &m.views
	switch {
	case m.hasJoined && k.Run != v.Run:
		return
	case !k.hasJoined || k.whole == nil || (m.hasJoined && k.Stamp.View <= v.Stamp.View):
	case m.gathering.named[k.view.id] && (m.hasJoined || !m.delegate || !m.gathering.founding.Quit(k.Run)):
		m.enter(k)
	case m.hasJoined:
		m.Dismiss() // every view names some process of each host
	}
	if !m.hasJoined || m.failure != commit.Healthy {
		return
	}
	if k.hasJoined && k.view.id == m.view.id {
		m.adopt(k.ledger)
		if k.ledger.Next == m.ledger.Next {
			m.refuse(k.refused)
		}
	}
	v.Hear(&k.ViewNews, k.whole)
}

func (m *Member) enter(k *memory) {
	if m.hasJoined {
		m.adopt(k.ledger)
		if m.failure != commit.Healthy {
			return
		}
	} else {
		m.ledger, m.first = k.ledger, k.view.first
		m.history.Extend(k.view.first, k.ledger)
	}
	m.hasJoined, m.view, m.gathering.offers, m.roster = true, k.view, offers{}, nil
	m.views.Enter(&m.cfg, k.Run, k.Secret, *k.whole)
	m.views.Sealed = !m.inView()
	if m.delegate && k.view.entries[m.site].roster == m.rosterHash() {
		m.roster = make([]uint64, len(m.locals))
		for i, p := range m.locals {
			m.roster[i] = p.Incarnation
		}
	}
	m.round.reset()
}
