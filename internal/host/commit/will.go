package commit

import (
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Will sums up a ledger, sealed for an heir.
func (s Secret) Will(heir uint64, l Ledger) mesh.Will {
	w := mesh.Will{Next: l.Next, Commits: l.Commits, Since: l.Since, ClosedAt: l.ClosedAt}
	if len(l.Runs) == 1 && !l.Runs[0].Fault.forgotten() {
		w.Site, w.Cause = l.Runs[0].Fault.Site, uint8(l.Runs[0].Fault.Cause)
	}
	w.Seal = s.sealOf(heir, w)
	return w
}

// FaultIn returns what a will says of the aborts since its last commit.
func FaultIn(w mesh.Will, self mesh.Site) Fault {
	if w.Cause == 0 {
		return Fault{self, Forgotten, farBehind}
	}
	return Fault{Site: w.Site, Cause: Cause(w.Cause)}
}

// sealOf ties a will to its heir, and to its contents.
func (s Secret) sealOf(heir uint64, w mesh.Will) uint64 {
	text := wire.AppendU64s(nil, heir, w.Next, w.Commits, w.Since, w.ClosedAt, uint64(w.Site), uint64(w.Cause))
	return binary.BigEndian.Uint64(s.sign(forWill, text))
}

// IsFor reports whether one of the run's hosts has left a will for this heir.
func (v *Views) IsFor(heir uint64, w mesh.Will) bool { return v.Secret.sealOf(heir, w) == w.Seal }

// MayLeadTo spares a running job the checking of other jobs' wills, at every tick: no step commits without this host.
func (l *Ledger) MayLeadTo(w mesh.Will) bool {
	return w.Commits == l.Commits || w.Commits == l.Commits+1
}

// Relays show their wills a few at a time. So a job is not given up for want of an outcome while they still show new ones.
const (
	readingPause = 5 * time.Second // over two of their turns
	mostRead     = 1024            // several times what a relay keeps
)

// Reading is what a host has been shown. The zero value is nothing.
type Reading struct {
	shown, news time.Time       // when any will last was, and one that was not in seen
	seen        map[uint64]bool // nil unless the job has seemed lost since it last ran
}

func (r *Reading) Note(now time.Time, w mesh.Will) {
	r.shown = now
	if r.seen != nil && !r.seen[w.Seal] && len(r.seen) < mostRead {
		r.seen[w.Seal], r.news = true, now
	}
}

// Reset says that the job runs, so that a later loss needs a new reading.
func (r *Reading) Reset() { r.seen = nil }

// Finish begins to read them all, unless it has, and reports whether that is over.
func (r *Reading) Finish(now time.Time) bool {
	if r.seen == nil {
		r.seen, r.news = map[uint64]bool{}, r.shown
	}
	return now.Sub(r.news) >= readingPause
}

// HeardOut reports whether a host in doubt, whose run has been fenced, has had the time to learn its step's outcome.
// The fence may reach it before the wills do, or the word of a host that has closed the job. Meanwhile it decides nothing.
func (v *Views) HeardOut(now time.Time, r *Reading) bool {
	return now.Sub(FirstTime(&v.FencedAt, now)) >= readingPause && r.Finish(now)
}
