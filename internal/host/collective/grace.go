package collective

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
)

// A site that is left out of a job with a grace keeps its state (see commit/grace.go). Its caller goes on with the step that it
// was late for, whose operations are only noted until its fate is known. If the members commit that step it turns into a replay,
// and if they abort it, it aborts. If they take the site back first, it runs as any other.

// lateness is how far the caller of such a site has come.
type lateness struct {
	behind  bool   // it has yet to get past that step
	aborted uint64 // every step before this that it has not been told of has aborted
}

// lapse begins to catch up from the caller's own state.
func (e *Elastic) lapse(now time.Time) {
	j, l := e.job, e.seen.lapse
	s := j.step
	if s != nil && j.ledger.AwaitsReason(s.number) {
		s = nil
	}
	if !e.current || e.applied != l.Commits || (s != nil && (s.abandoned || !s.rerunnable())) {
		e.beginLateReserve()
		e.fallBehind(now)
		return
	}
	e.late = lateness{behind: true, aborted: l.Step}
	e.catchUp = &catchUp{elastic: e, groups: slices.Clone(j.groups), loaded: true, own: true, commits: e.applied, asked: e.applied, ahead: 1}
	if s != nil {
		s.suspend()
		s.renew(now, 0)
		s.replay, s.unserved = replay{}, true
	}
}

// beginLate returns the next step of a caller that is behind, and otherwise nil.
func (e *Elastic) beginLate(now time.Time) *Step {
	j := e.job
	if commit.Jumps(j.next, e.late.aborted) {
		j.next = e.late.aborted
	}
	e.late.behind = e.late.behind && (!e.seen.member || j.next < e.late.aborted)
	if !e.late.behind || e.ledger.Err() != nil { // one that has stopped is no member, and may have nothing to catch up from
		return nil
	}
	s := newStep(j, 0, j.next, now)
	s.replay, s.unserved, j.step = replay{}, true, s
	j.next++
	j.settle(now)
	return s
}

// serveLate decides what becomes of such a step, once that can be known.
func (e *Elastic) serveLate(now time.Time) {
	s, c := e.job.step, e.catchUp
	if c != nil && c.own && e.applied > c.commits { // its caller may compute for long before it begins the next
		e.ledger.Ready(now)
	}
	if s == nil || !s.unserved {
		return
	}
	if c != nil && c.unpack(now) {
		e.late.aborted = max(e.late.aborted, c.due.number)
	}
	held, whole := e.ledger.Held()
	switch {
	case s.decided:
	case s.number < e.late.aborted:
		outcome, known := e.ledger.Outcome(s.number)
		if !known {
			outcome.Fault, known = e.ledger.Reason(now, s.number, e.late.aborted)
		}
		if !known {
			return
		}
		if outcome.Fault.Cause == 0 {
			self := e.job.engine.transport.Self().Site
			outcome.Fault = commit.Fault{Site: self, Cause: commit.Forgotten, Detail: "the step aborted after this site had been left out of it"}
		}
		s.replay, s.unserved = nil, false
		s.end(outcome)
	case e.seen.member:
		s.replay, s.unserved, e.late.behind = nil, false, false
		s.resume(now, e.seen.view, s.suspend())
	case c.due != nil && whole && held == e.applied:
		s.unserved, e.late.behind = false, false
		c.serve(now, s)
		s.replaySubmitted(now)
	case s.callerWaits() || s.detached:
		e.ledger.Ready(now)
	}
}

// replaySubmitted does what the caller asked before the results had come.
func (s *Step) replaySubmitted(now time.Time) {
	if s.detached {
		s.failReplay(now)
	}
	for _, o := range s.ops {
		if !s.decided {
			s.replayOp(now, o)
		}
	}
	if s.sealed && !s.decided {
		s.sealReplay(now)
	}
}

// arrears are the results that are owed to late sites, the oldest first. A site keeps them while it is late itself, and adds
// those that it replays, since it may soon be the only member. They have the archive's bound, beyond which the oldest are dropped.
type arrears struct {
	steps []owedStep
	bytes int
}

type owedStep struct {
	commits uint64
	blobs   map[uint32]*transfer.Blob
	bytes   int
}

func newOwedStep(s *Step, commits uint64, blobs map[uint32]*transfer.Blob) owedStep {
	blobs[anyGroup] = transfer.NewBlob(stepHead(s))
	owed := owedStep{commits: commits, blobs: blobs}
	for _, blob := range blobs {
		const overhead = 256 // of a blob, so that the bound holds for steps of nothing too
		owed.bytes += blob.Size() + overhead
	}
	return owed
}

func (a *arrears) add(s owedStep, least int) {
	a.steps, a.bytes = append(a.steps, s), a.bytes+s.bytes
	a.dropWhile(func(owedStep) bool { return a.bytes > max(least, resultsPerState*s.bytes) })
}

func (a *arrears) dropWhile(unwanted func(owedStep) bool) {
	for len(a.steps) > 0 && unwanted(a.steps[0]) {
		a.bytes -= a.steps[0].bytes
		a.steps[0], a.steps = owedStep{}, a.steps[1:]
	}
}

func (a *arrears) find(commits uint64, group uint32) *transfer.Blob {
	i, found := slices.BinarySearchFunc(a.steps, commits, func(s owedStep, commits uint64) int { return int(s.commits - commits) })
	switch {
	case !found:
		return nil
	case a.steps[i].blobs[group] == nil:
		group = anyGroup
	}
	return a.steps[i].blobs[group]
}

// keepReplayed keeps the results of a replay that has just committed, if another site needs them.
func (e *Elastic) keepReplayed(s *Step) {
	fetched := e.catchUp.served
	e.catchUp.served = nil
	if commits, owed := e.ledger.Owed(); owed && commits < e.applied {
		blobs := map[uint32]*transfer.Blob{}
		for group, results := range fetched {
			blobs[group] = transfer.NewBlob(results)
		}
		e.arrears.add(newOwedStep(s, e.applied, blobs), e.job.engine.leastResults)
	}
}

// owes reports whether the results of the next commit are to be kept for a late site.
func (e *Elastic) owes() bool {
	_, owed := e.ledger.Owed()
	return owed
}

// followOwed drops the results that no late site needs.
func (e *Elastic) followOwed() {
	commits, owed := e.ledger.Owed()
	e.arrears.dropWhile(func(s owedStep) bool { return !owed || s.commits <= commits })
}
