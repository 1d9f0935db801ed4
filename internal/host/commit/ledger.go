package commit

import (
	"slices"
	"sort"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// MaxRuns bounds the faults a ledger carries. Of more distinct faults than this
// in a row, the middle ones are blurred into one.
const MaxRuns = 6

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

// Era is more steps than any majority could abort while a host is not listening.
const Era = 1_000_000_000

func NextEra(step uint64) uint64 { return (step/Era + 1) * Era }

// Jumps reports whether some numbers between two steps have been passed over.
func Jumps(from, to uint64) bool { return to >= NextEra(from) }

// Ledger sums up the decided steps. Ledgers share their runs, which are
// therefore never modified.
type Ledger struct {
	Next     uint64 // the first undecided step
	Commits  uint64
	Since    uint64     // the step after the last commit; all from here to next aborted
	ClosedAt uint64     // the step after the last final abort
	Runs     []FaultRun // why they aborted
}

// FaultRun gives the fault of the steps from one number up to the next run's.
type FaultRun struct {
	From  uint64
	Fault Fault
}

func (l Ledger) Committed() Ledger {
	return Ledger{Next: l.Next + 1, Commits: l.Commits + 1, Since: l.Next + 1, ClosedAt: l.ClosedAt}
}

// Decided returns the ledger after a fixed job's decree on a step. No fault means a commit, and a restart is final.
func (l Ledger) Decided(f Fault) Ledger {
	if f.Exists() {
		return l.Aborted(f, f.Cause == Restarted)
	}
	return l.Committed()
}

func (l Ledger) LastCommit() (step uint64, ok bool) { return max(l.Since, 1) - 1, l.Commits > 0 }

// Aborted returns the ledger after one more abort. A final one ends the view.
func (l Ledger) Aborted(f Fault, final bool) Ledger {
	if n := len(l.Runs); n == 0 || l.Runs[n-1].Fault != f {
		l.Runs = append(slices.Clone(l.Runs), FaultRun{l.Next, f})
		if n == MaxRuns {
			l.Runs[1].Fault = blurred(l.Runs[1].Fault, l.Runs[2].Fault)
			l.Runs = slices.Delete(l.Runs, 2, 3)
		}
	}
	l.Next++
	if final {
		l.ClosedAt = l.Next
	}
	return l
}

// Abandoned returns the ledger after a final abort that no quorum took part in.
// One may have aborted any number of later steps, and then forgotten them, so
// the job goes on from the next era, whose numbers nobody can have used.
func (l Ledger) Abandoned(f Fault) Ledger { return l.SkippedTo(NextEra(l.Next), f) }

// SkippedTo returns the ledger with every step before next aborted, and its view ended.
func (l Ledger) SkippedTo(next uint64, f Fault) Ledger {
	l = l.Aborted(f, true)
	l.Next, l.ClosedAt = next, next
	return l
}

// PastSkip returns the start of the next era if l shows that a skip passed over
// the step, and otherwise the step.
func (l Ledger) PastSkip(step uint64) uint64 {
	start := NextEra(step)
	if l.Next < start || l.Since > step ||
		slices.ContainsFunc(l.Runs, func(r FaultRun) bool { return step <= r.From && r.From < start }) {
		return step
	}
	return start
}

func (l Ledger) Merged(other Ledger) Ledger {
	closedAt := max(l.ClosedAt, other.ClosedAt)
	if other.Next > l.Next {
		l = other
	}
	l.ClosedAt = closedAt
	return l
}

// LastFault returns why the last step aborted, or else blames the given site.
func (l Ledger) LastFault(site mesh.Site) Fault {
	if len(l.Runs) == 0 {
		return Fault{Site: site, Cause: Restarted}
	}
	return l.Runs[len(l.Runs)-1].Fault
}

// Valid implements wire.Limited.
func (l Ledger) Valid() bool {
	if l.Next > MaxCounter || len(l.Runs) > MaxRuns || l.Since > l.Next || l.Commits > l.Since || l.ClosedAt > l.Next {
		return false
	}
	if len(l.Runs) == 0 {
		return l.Since == l.Next
	}
	for i, r := range l.Runs {
		if !r.Fault.Exists() || r.From >= l.Next || (i > 0 && r.From <= l.Runs[i-1].From) {
			return false
		}
	}
	return l.Runs[0].From == l.Since
}

// history holds the outcomes that one member has seen, as runs in which no
// fault means committed. It grows only when an outcome differs from the last.
type history []FaultRun

// extend records what l says of the steps from the given one on.
func (h *history) extend(from uint64, l Ledger) {
	if from < l.Since {
		h.Add(FaultRun{From: from})
	}
	for i, r := range l.Runs {
		end := l.Next
		if i+1 < len(l.Runs) {
			end = l.Runs[i+1].From
		}
		if end > from {
			h.Add(FaultRun{max(r.From, from), r.Fault})
		}
	}
}

// Add replaces what a will, or its correction, has said of the steps from there on.
func (h *history) Add(r FaultRun) {
	*h = (*h)[:sort.Search(len(*h), func(i int) bool { return (*h)[i].From >= r.From })]
	if n := len(*h); n == 0 || (*h)[n-1].Fault != r.Fault {
		*h = append(*h, r)
	}
}

// index returns that of the run that holds a step, or -1.
func (h history) index(step uint64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].From > step }) - 1
}

// RunStart returns the first step of the run that holds a step.
func (h history) RunStart(step uint64) uint64 {
	i := h.index(step)
	if i < 0 {
		return 0
	}
	return h[i].From
}

// Outcome looks up a step, if it comes before the first that is undecided. A reason that has been forgotten names self.
func (h history) Outcome(step, undecided uint64, self mesh.Site) (Outcome, bool) {
	i := h.index(step)
	if i < 0 || step >= undecided {
		return Outcome{}, false
	}
	f := h[i].Fault
	if f.forgotten() {
		f.Site = self
	}
	return Outcome{Committed: !f.Exists(), Fault: f}, true
}

func (l Ledger) Finished() bool {
	return slices.ContainsFunc(l.Runs, func(r FaultRun) bool { return r.Fault.Finishes() })
}
