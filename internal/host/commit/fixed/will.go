package fixed

import (
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Wills sum up the member's ledger, for hosts of its view that it cannot wait to tell.
func (m *Member) Wills() []mesh.Will {
	if f := m.round.refused; f.Exists() {
		return []mesh.Will{m.views.Secret.Will(m.refusers(), m.ledger.Aborted(f, false))}
	}
	return []mesh.Will{m.views.Secret.Will(m.view.id, m.ledger)}
}

// refusers stands for the view in a will whose last abort is only a refusal.
func (m *Member) refusers() uint64 { return commit.Mix(m.view.id, 1) }

// Inherit takes in a will of this member's view as it would its author's ledger: whatever was once true of a view stays true.
// The reasons for aborts are blurred, so it asks for them.
func (m *Member) Inherit(now time.Time, w mesh.Will) {
	m.cfg.Reading.Note(now, w)
	if m.failure != commit.Healthy || !m.inView() || w.Next <= m.ledger.Next || !m.ledger.MayLeadTo(w) {
		return
	}
	refused := w.Next > m.Next() && m.views.IsFor(m.refusers(), w)
	if !refused && !m.views.IsFor(m.view.id, w) {
		return
	}
	l := commit.Ledger{Next: w.Next, Commits: w.Commits, Since: w.Since, ClosedAt: w.ClosedAt}
	if refused {
		l.Next--
	}
	if l.Since < l.Next {
		l.Runs = []commit.FaultRun{{From: w.Since, Fault: commit.FaultIn(w, m.cfg.Self.Site)}}
	}
	if !l.Valid() {
		return
	}
	unheard := max(m.ledger.Next, w.Since)
	m.now = now
	m.adopt(l)
	if refused && m.ledger.Next == l.Next {
		m.refuse(commit.FaultIn(w, m.cfg.Self.Site))
	}
	if unheard < w.Next && m.Next() == w.Next {
		m.history.Want(unheard, w.Next)
	}
	m.Tick(now)
}
