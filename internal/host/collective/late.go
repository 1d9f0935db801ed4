package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/commit"
)

// overdue reports whether the others would do better without this site: a deadline has ended the step, the abort names
// the site, and this host's caller had not even come to wait. Only that one site goes, or too few might keep the state.
func (e *Elastic) overdue(step uint64) bool {
	j := e.job
	if !j.cfg.ExcludeLate || !e.seen.member || e.Members().Len() <= j.cfg.MinSites {
		return false
	}
	outcome, decided := e.ledger.Outcome(step)
	if !decided || outcome.Fault.Cause != commit.Late || outcome.Fault.Site != j.engine.transport.Self().Site {
		return false
	}
	return j.step == nil || j.step.number != step || !j.step.callerWaits()
}

func (s *Step) callerWaits() bool { return s.sealed || s.watched || s.awaited }

// Await is Observe for a caller that may now wait for the result. It is then not the one that is late.
func (o *Op) Await(now time.Time) {
	o.Observe()
	if s := o.step; s.job.cfg.ExcludeLate && !o.complete && !s.awaited {
		s.awaited = true
		s.job.settle(now)
	}
}

// Block says that the caller of a fixed job waits for the result. Until it has that, it is not the one that is late.
func (o *Op) Block(now time.Time) {
	if s := o.step; !o.complete && s.job.elastic == nil {
		s.blocker = o
		s.job.settle(now)
	}
}
