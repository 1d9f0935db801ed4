package commit

import (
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
	ledger ledger
}

// memory is what a restart wipes. Only members that have been in a view have
// any. A new delegate passes on its neighbours' but keeps none of it, so that a
// job's past ends with the last host that took part in it.
type memory struct {
	hasJoined bool
	view      view // the last one entered
	ledger    ledger
	refused   Fault // see refusal.go
	viewNews
	whole *panel.View `wire:"-"` // see appendView
}

// inView reports whether the view is still open.
func (k *memory) inView() bool { return k.hasJoined && k.ledger.closedAt <= k.view.first }

func (k *memory) next() uint64 { return untold(&k.ledger, k.refused) }

func (m *Member) inView() bool { return m.hasJoined && m.ledger.closedAt <= m.view.first }

func (m *Member) memory() memory {
	return memory{m.hasJoined, m.view, m.ledger, m.round.refused, m.views.viewNews, &m.views.present}
}

// pooled returns a delegate's own memory, or if it has none the latest of the given peers'. It is sealed only if that host is.
func (m *Member) pooled(peers []*peer) (k memory) {
	if m.hasJoined {
		return m.memory()
	}
	for _, p := range peers {
		switch s := p.state; {
		case s == nil || !s.hasJoined || s.failure == replaced || (k.hasJoined && s.run != k.run):
		case s.stamp.View > k.stamp.View:
			k = s.memory
		case s.stamp.View == k.stamp.View:
			l := k.ledger.merged(s.ledger)
			if !k.sealed {
				k = s.memory
			}
			k.ledger = l
		}
	}
	v := &m.views
	if k.hasJoined && k.run != v.run {
		return k
	}
	if k.hasJoined && v.stamp.View > k.stamp.View { // the relays have told of it
		k = memory{hasJoined: true, view: m.hearsay.view, ledger: m.hearsay.ledger, viewNews: viewNews{stamp: v.stamp}, whole: &v.present}
	}
	k.run, k.secret, k.refused, k.fenced, k.voters = v.run, v.secret, Fault{}, v.fenced, v.voters
	k.sealing = k.sealing || (v.sealing && k.sameView(&v.viewNews))
	return k
}

// borrow has a delegate with no past take up the run of which its neighbours tell, for as long as they do.
func (m *Member) borrow() {
	switch k, v := m.pooled(m.neighbours), &m.views; {
	case k.whole == nil:
		*v = views{}
	case k.run != v.run || k.stamp != v.stamp:
		v.enter(&m.cfg, k.run, k.secret, *k.whole)
		m.hearsay = stored{k.view, k.ledger}
	}
}

// free reports whether this member has done with its view, and would be in another.
func (m *Member) free() bool {
	return (!m.inView() || m.views.sealed) && !m.leaving && m.failure == healthy
}

// learn takes in a later view as relays keep it, and reports whether that has changed anything.
func (m *Member) learn(run panel.RunID, secret Secret, whole panel.View) bool {
	s, err := wire.Decode[stored](whole.State)
	k := memory{hasJoined: true, view: s.view, ledger: s.ledger, viewNews: viewNews{run: run, stamp: whole.Stamp(), secret: secret}, whole: &whole}
	if err != nil || !k.fits(m.sites) {
		return false
	}
	m.remember(&k)
	if !m.hasJoined {
		m.views.enter(&m.cfg, run, secret, whole)
		m.hearsay = stored{k.view, k.ledger}
	}
	return true
}

// remember takes in what another host knows of the job's past. Whatever was once true of a view stays true.
func (m *Member) remember(k *memory) {
	v := &m.views
	switch {
	case m.hasJoined && k.run != v.run:
		return
	case !k.hasJoined || k.whole == nil || (m.hasJoined && k.stamp.View <= v.stamp.View):
	case m.gathering.named[k.view.id] && (m.hasJoined || !m.delegate || !m.gathering.founding.Quit(k.run)):
		m.enter(k)
	case m.hasJoined:
		m.Dismiss() // every view names some process of each host
	}
	if !m.hasJoined || m.failure != healthy {
		return
	}
	if k.hasJoined && k.view.id == m.view.id {
		m.adopt(k.ledger)
		if k.ledger.next == m.ledger.next {
			m.refuse(k.refused)
		}
	}
	v.hear(&k.viewNews, k.whole)
}

func (m *Member) enter(k *memory) {
	if m.hasJoined {
		m.adopt(k.ledger)
		if m.failure != healthy {
			return
		}
	} else {
		m.ledger, m.first = k.ledger, k.view.first
		m.history.extend(k.view.first, k.ledger)
	}
	m.hasJoined, m.view, m.gathering.offers, m.roster = true, k.view, offers{}, nil
	m.views.enter(&m.cfg, k.run, k.secret, *k.whole)
	m.views.sealed = !m.inView()
	if m.delegate && k.view.entries[m.site].roster == m.rosterHash() {
		m.roster = make([]uint64, len(m.locals))
		for i, p := range m.locals {
			m.roster[i] = p.incarnation
		}
	}
	m.round.reset()
}

// mix folds a word into a hash, with the SplitMix64 finaliser.
func mix(h, word uint64) uint64 {
	h = (h + 0x9e3779b97f4a7c15) ^ word
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}
