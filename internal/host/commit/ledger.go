package commit

import (
	"slices"
	"sort"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// maxRuns bounds the faults a ledger carries. Of more distinct faults than this
// in a row, the middle ones are blurred into one.
const maxRuns = 6

// farBehind is the detail of a fault that has been forgotten. Only a host that
// missed all those steps, and can ask nobody (reasons.go), is ever told it. Its own site is named.
const farBehind = "this host fell too far behind to be told why"

// blurred returns a fault that is true of the steps of both f and g.
func blurred(f, g Fault) Fault {
	if f.Site == g.Site && f.Cause == g.Cause && !f.forgotten() {
		return Fault{Site: f.Site, Cause: f.Cause}
	}
	return Fault{f.Site, Forgotten, farBehind}
}

func (f Fault) forgotten() bool { return f.Cause == Forgotten }

// era is more steps than any majority could abort while a host is not listening.
const era = 1_000_000_000

func nextEra(step uint64) uint64 { return (step/era + 1) * era }

// Jumps reports whether some numbers between two steps have been passed over.
func Jumps(from, to uint64) bool { return to >= nextEra(from) }

// ledger sums up the decided steps. Ledgers share their runs, which are
// therefore never modified.
type ledger struct {
	next     uint64 // the first undecided step
	commits  uint64
	since    uint64 // the step after the last commit; all from here to next aborted
	closedAt uint64 // the step after the last final abort
	runs     []run  // why they aborted
}

// run gives the fault of the steps from one number up to the next run's.
type run struct {
	from  uint64
	fault Fault
}

func (l ledger) committed() ledger {
	return ledger{next: l.next + 1, commits: l.commits + 1, since: l.next + 1, closedAt: l.closedAt}
}

// decided returns the ledger after a fixed job's decree on a step. No fault means a commit, and a restart is final.
func (l ledger) decided(f Fault) ledger {
	if f.exists() {
		return l.aborted(f, f.Cause == Restarted)
	}
	return l.committed()
}

func (l ledger) lastCommit() (step uint64, ok bool) { return max(l.since, 1) - 1, l.commits > 0 }

// aborted returns the ledger after one more abort. A final one ends the view.
func (l ledger) aborted(f Fault, final bool) ledger {
	if n := len(l.runs); n == 0 || l.runs[n-1].fault != f {
		l.runs = append(slices.Clone(l.runs), run{l.next, f})
		if n == maxRuns {
			l.runs[1].fault = blurred(l.runs[1].fault, l.runs[2].fault)
			l.runs = slices.Delete(l.runs, 2, 3)
		}
	}
	l.next++
	if final {
		l.closedAt = l.next
	}
	return l
}

// abandoned returns the ledger after a final abort that no quorum took part in.
// One may have aborted any number of later steps, and then forgotten them, so
// the job goes on from the next era, whose numbers nobody can have used.
func (l ledger) abandoned(f Fault) ledger { return l.skippedTo(nextEra(l.next), f) }

// skippedTo returns the ledger with every step before next aborted, and its view ended.
func (l ledger) skippedTo(next uint64, f Fault) ledger {
	l = l.aborted(f, true)
	l.next, l.closedAt = next, next
	return l
}

// pastSkip returns the start of the next era if l shows that a skip passed over
// the step, and otherwise the step.
func (l ledger) pastSkip(step uint64) uint64 {
	start := nextEra(step)
	if l.next < start || l.since > step ||
		slices.ContainsFunc(l.runs, func(r run) bool { return step <= r.from && r.from < start }) {
		return step
	}
	return start
}

func (l ledger) merged(other ledger) ledger {
	closedAt := max(l.closedAt, other.closedAt)
	if other.next > l.next {
		l = other
	}
	l.closedAt = closedAt
	return l
}

// lastFault returns why the last step aborted, or else blames the given site.
func (l ledger) lastFault(site mesh.Site) Fault {
	if len(l.runs) == 0 {
		return Fault{Site: site, Cause: Restarted}
	}
	return l.runs[len(l.runs)-1].fault
}

// Valid implements wire.Limited.
func (l ledger) Valid() bool {
	if l.next > maxCounter || len(l.runs) > maxRuns || l.since > l.next || l.commits > l.since || l.closedAt > l.next {
		return false
	}
	if len(l.runs) == 0 {
		return l.since == l.next
	}
	for i, r := range l.runs {
		if !r.fault.exists() || r.from >= l.next || (i > 0 && r.from <= l.runs[i-1].from) {
			return false
		}
	}
	return l.runs[0].from == l.since
}

// history holds the outcomes that one member has seen, as runs in which no
// fault means committed. It grows only when an outcome differs from the last.
type history []run

// extend records what l says of the steps from the given one on.
func (h *history) extend(from uint64, l ledger) {
	if from < l.since {
		h.add(run{from: from})
	}
	for i, r := range l.runs {
		end := l.next
		if i+1 < len(l.runs) {
			end = l.runs[i+1].from
		}
		if end > from {
			h.add(run{max(r.from, from), r.fault})
		}
	}
}

// add replaces what a will, or its correction, has said of the steps from there on.
func (h *history) add(r run) {
	*h = (*h)[:sort.Search(len(*h), func(i int) bool { return (*h)[i].from >= r.from })]
	if n := len(*h); n == 0 || (*h)[n-1].fault != r.fault {
		*h = append(*h, r)
	}
}

// index returns that of the run that holds a step, or -1.
func (h history) index(step uint64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].from > step }) - 1
}

// runStart returns the first step of the run that holds a step.
func (h history) runStart(step uint64) uint64 {
	i := h.index(step)
	if i < 0 {
		return 0
	}
	return h[i].from
}

// outcome looks up a step, if it comes before the first that is undecided. A reason that has been forgotten names self.
func (h history) outcome(step, undecided uint64, self mesh.Site) (Outcome, bool) {
	i := h.index(step)
	if i < 0 || step >= undecided {
		return Outcome{}, false
	}
	f := h[i].fault
	if f.forgotten() {
		f.Site = self
	}
	return Outcome{Committed: !f.exists(), Fault: f}, true
}
