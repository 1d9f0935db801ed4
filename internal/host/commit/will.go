package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Will sums up the member's ledger, for hosts of its view that it cannot wait to tell.
func (m *Member) Will() mesh.Will {
	l := m.ledger
	w := mesh.Will{Next: l.next, Commits: l.commits, Since: l.since, ClosedAt: l.closedAt}
	if len(l.runs) == 1 && !l.runs[0].fault.forgotten() {
		w.Site, w.Cause = l.runs[0].fault.Site, uint8(l.runs[0].fault.Cause)
	}
	w.Seal = sealOf(m.view.id, w)
	return w
}

// sealOf ties a will to its view, and to its contents, which a faulty relay might change.
func sealOf(view uint64, w mesh.Will) uint64 {
	for _, word := range []uint64{w.Next, w.Commits, w.Since, w.ClosedAt, uint64(w.Site), uint64(w.Cause)} {
		view = mix(view, word)
	}
	return view
}

// IsHeir reports whether a will is of this member's view, and has outcomes that it lacks.
func (m *Member) IsHeir(w mesh.Will) bool {
	return m.failure == healthy && m.inView() && w.Next > m.ledger.next && w.Seal == sealOf(m.view.id, w)
}

// Inherit takes in such a will as it would its author's ledger: whatever was once true of a view stays true. The reasons for aborts are blurred.
func (m *Member) Inherit(now time.Time, w mesh.Will) {
	l := ledger{next: w.Next, commits: w.Commits, since: w.Since, closedAt: w.ClosedAt}
	if w.Cause != 0 {
		l.runs = []run{{w.Since, Fault{Site: w.Site, Cause: Cause(w.Cause)}}}
	} else if w.Since < w.Next {
		l.runs = []run{{w.Since, Fault{m.cfg.Self.Site, Late, farBehind}}}
	}
	if m.IsHeir(w) && l.Valid() {
		m.now = now
		m.adopt(l)
		m.Tick(now)
	}
}
