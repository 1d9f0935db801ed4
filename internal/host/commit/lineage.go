package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A delegate that has restarted takes the job's past from the hosts that have not. Those may be old processes, whose own relays
// have forgotten their successors. But no step commits without every site. So each delegate tells its own relays when a view
// first commits, and the next process of that host refuses a past which lacks that commit.

// lineage is what a delegate has told its relays of the job's past, and has been told.
type lineage struct {
	told  wire.Note // of round zero until it has been in a view
	view  uint64    // in which it last saw a commit
	base  uint64    // the commits when it last looked
	last  wire.Note // the highest that any relay has had
	heard bool
	stale time.Time // since when the past on offer has seemed so
}

func (l *lineage) hear(n wire.Note) {
	l.heard = true
	if n.Round > l.last.Round || (n.Round == l.last.Round && n.Founding != l.told.Founding) {
		l.last = n
	}
}

func (m *Member) lineageNote() wire.Note {
	n := m.lineage.told
	n.Key = mix(m.settings, tenureKey(m.cfg.Self))>>2 | 1<<62 // a job of other hosts is another
	return n
}

// extendLineage reports whether there is more to tell. Only a process that has just entered a view or committed has any, so an old one never displaces a later.
func (m *Member) extendLineage() bool {
	l := &m.lineage
	switch {
	case !m.delegate || !m.hasJoined:
		return false
	case l.told.Round == 0:
	case m.Commits() == l.base:
		return false
	case l.view == m.view.id && (l.last.Round < l.told.Round || l.last.Founding == l.told.Founding):
		l.base = m.Commits()
		return false
	default:
		l.view = m.view.id
	}
	l.base = m.Commits()
	l.told = wire.Note{Round: roundAbove(m.now, max(l.told.Round, l.last.Round)), Founding: m.view.origin, Progress: m.Commits()}
	return true
}

// outdates reports whether the relays know of a commit that a past lacks, or of a later job of its name.
func (l *lineage) outdates(past memory) bool {
	if l.last.Founding == past.view.origin {
		return l.last.Progress > past.ledger.commits
	}
	return l.last.Founding > past.view.origin && past.ledger.commits > 0
}

// mayInherit reports whether this delegate may help to form a view with that past.
func (m *Member) mayInherit(past memory) bool {
	if m.hasJoined || !past.hasJoined || m.cfg.Inquire == nil || !m.cfg.Witnessed() {
		return true
	}
	return m.lineage.heard && !m.lineage.outdates(past)
}

// judgeInheritance gives the job up if all its hosts are there, and have only an old past. A relay that missed
// the last job, whose clocks were behind, may have been the first to answer, so the others are asked again, and have time to.
func (m *Member) judgeInheritance() {
	l, past := &m.lineage, m.pooled(m.neighbours)
	if !l.heard || m.mayInherit(past) || !allReady(m.neighbours, max(past.ledger.next, m.leastStep)) {
		l.stale = time.Time{}
		return
	}
	if l.stale.IsZero() {
		l.stale = m.now
	}
	m.tenure.awaited = m.tenure.number + 1
	if m.reachedOrWakeAt(l.stale.Add(handover)) {
		m.failure = lost
	}
}
