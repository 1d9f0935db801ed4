package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/catchup"
	"github.com/braid-net/braid/internal/host/commit"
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
	if !e.IsAt(l.Commits) || (s != nil && (s.abandoned || !s.rerunnable())) {
		e.BeginLateReserve()
		e.fallBehind(now)
		return
	}
	e.late = lateness{behind: true, aborted: l.Step}
	e.FetchMissed(j.groups)
	if s != nil {
		s.suspend()
		s.renew(now, 0)
		s.replay, s.unserved = new(catchup.Replay), true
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
	s.replay, s.unserved, j.step = new(catchup.Replay), true, s
	j.next++
	j.settle(now)
	return s
}

// serveLate decides what becomes of such a step, once that can be known.
func (e *Elastic) serveLate(now time.Time) {
	s := e.job.step
	if e.HasReplayed() { // its caller may compute for long before it begins the next
		e.ledger.Ready(now)
	}
	if s == nil || !s.unserved {
		return
	}
	due := e.Due(now)
	if due != nil {
		e.late.aborted = max(e.late.aborted, due.Number)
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
	case due != nil && whole && held == e.Applied():
		s.unserved, e.late.behind = false, false
		s.becomeReplay(now, due)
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
