package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/drive"
)

// A job whose ranks outlast their agent goes on when one is restarted, and no rank sees an abort:
//
//  1. The agent that stops has every host hold back its results, and aborts a step as Paused (hold.go, pause.go).
//  2. Every agent takes that step back: its ranks go on waiting, and their operations will be started again.
//  3. The agent that stops gives its ranks a ticket, with which they join its successor.
//  4. All take a step of their own, the roll call, until one commits. Ranks see none of these.
//  5. The step that was taken back runs again. If a rank had seen any of it, it aborts instead, in plain sight.
//
// Steps are matched by their order alone, so hosts that disagreed on what their ranks had seen would add up unrelated
// tensors. The roll call's purpose therefore holds the ticket, and it commits only if every host's is the same.

// Each host is asked whether it still has its ranks, first after soonestAsk, and in the end every latestAsk.
const soonestAsk, latestAsk = 2 * time.Second, 8 * time.Second

// A ticket says how far a job's ranks have come.
type ticket struct {
	Outcomes uint64      `json:"outcomes"`        // that they have been told
	Commits  uint64      `json:"commits"`         // among those
	Abort    string      `json:"abort"`           // why their next step must, if it must
	Cause    braid.Cause `json:"cause,omitempty"` // of that abort
	Kept     tally       `json:"kept,omitempty"`  // of that step, if it has been split

	// An elastic job needs only these.
	Founding uint64   `json:"founding,omitempty"`
	Sites    []string `json:"sites,omitempty"` // as the rank numbers them
}

// resumption is a job's part in that. The job's lock guards it.
type resumption struct {
	commits uint64 // as in a ticket
	paused  bool   // from a step's being taken back until a roll call commits
	call    *braid.Step
	holds   map[*line]hold // by who asked; nil for this agent
	changed chan struct{}  // closed and replaced when any of this changes, or operations start

	deserted bool // some host's ranks have gone for good, so there is nothing to hand over

	noVotesFrom uint64 // see order
	voteHolder  *line  // who gave that

	voted bool // in that call

	// At an agent that stops.
	stopping time.Time // since when it has kept out of roll calls, if it does
	pausing  bool      // it aborts every step
}

func (r *resumption) announceLocked() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// overLocked reports whether the job can have no more steps.
func (j *job) overLocked() bool { return isClosed(j.current.decided) }

// noticePause returns a channel that is closed if the library's step ends with a pause.
func (s *step) noticePause() <-chan struct{} {
	if !s.job.spec.Outlasts {
		return nil
	}
	paused, lib := make(chan struct{}), s.lib
	go func() {
		outcome := lib.Resolve(s.job.ctx)
		if s.job.isPause(outcome) {
			close(paused)
		} else if outcome != nil { // ranks that are idle, or held, would never let the driver get to that
			s.job.mu.Lock()
			defer s.job.mu.Unlock()
			s.failed, s.job.deserted = true, s.job.deserted || isDeparture(outcome) || isDeath(outcome)
			s.job.announceLocked()
		}
	}()
	return paused
}

// takeBack makes the step one that has not begun.
func (s *step) takeBack(pause error) {
	j := s.job
	j.log.Info("paused", "why", pause)
	j.mu.Lock()
	defer j.mu.Unlock()
	s.lib, j.paused, j.noVotesFrom = nil, true, 0
	for _, o := range s.operations {
		o.op = nil
	}
	if s.spoiltLocked() {
		s.spoilLocked()
	}
	s.thawLocked()
}

// spoiltLocked reports whether a rank has seen any of the step, or it has been given up.
func (s *step) spoiltLocked() bool {
	return s.seen || s.reason.exists() || (isClosed(s.gathered) && len(s.labels) < len(s.job.places))
}

func (s *step) spoilLocked() {
	if !s.reason.exists() {
		s.reason = reason{braid.Requested, "an agent was restarted in the middle of the step"}
	}
	closeOnce(s.gathered)
}

// callRoll returns nil at once unless the job is paused, and otherwise when it may go on. After an error it never may.
func (s *step) callRoll() error {
	j := s.job
	j.mu.Lock()
	paused, purpose := j.paused, fmt.Sprintf("roll call after %d outcomes and %d commits", s.index, j.commits)
	j.mu.Unlock()
	if !paused {
		return nil
	}
	ctx, stop := j.whileAllHaveRanks(j.ctx)
	defer stop()
	defer context.AfterFunc(s.patient, func() { s.reportDoubt(&braid.InDoubtError{Step: s.index, Reason: "a host's agent is being restarted"}) })()
	for {
		err := j.takeRoll(ctx, purpose)
		aborted, ok := errors.AsType[*braid.AbortedError](err)
		switch {
		case err == nil:
			j.log.Info("resumed")
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case !ok || isDeparture(err):
			return err
		case aborted.Cause == braid.Diverged || aborted.Cause == braid.Mismatch:
			return bereft(aborted.Site, "after an agent's restart, the ranks were not all at the same step")
		}
	}
}

// takeRoll takes one empty step.
func (j *job) takeRoll(ctx context.Context, purpose string) error {
	j.parkWhileStopping(ctx)
	call, err := j.lib.Begin(ctx)
	if err != nil {
		return err
	}
	call.SetPurpose(purpose)
	j.mu.Lock()
	j.call = call
	if j.lastWord.exists() {
		j.lastWord.abort(call)
	} else if !j.stopping.IsZero() {
		j.pauseReason().abort(call)
	}
	j.mu.Unlock()
	stop := drive.Go(ctx, func(ctx context.Context) {
		j.confer(ctx, call.Number())
		j.mu.Lock()
		defer j.mu.Unlock()
		j.voted = ctx.Err() == nil && j.stopping.IsZero()
		if j.voted {
			call.Seal()
		}
	})
	err = call.Resolve(ctx)
	stop()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.call, j.voted, j.paused = nil, false, err != nil
	if err == nil {
		j.resumeLocked()
	}
	j.announceLocked()
	return err
}

// confer waits until each site's first host has said that it is in a roll call, and not stopping. If most of them restarted after the
// other hosts had voted, the job would be lost.
func (j *job) confer(ctx context.Context, call uint64) {
	hosts := slices.CompactFunc(j.others(), func(a, b braid.Addr) bool { return a.Site == b.Site })
	hosts = slices.DeleteFunc(hosts, func(h braid.Addr) bool { return h.Site == j.self.Site && h.Host > j.self.Host })
	each(hosts, func(host braid.Addr) {
		for wait := 20 * time.Millisecond; ; wait = min(2*wait, time.Second) {
			if j.agent.askOnce(ctx, host, question{Job: j.spec.Name, Call: &call}).InCall || !sleep(ctx, wait) {
				return
			}
		}
	})
}

// isInCall reports whether this host takes part in a roll call.
func (j *job) isInCall(number uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.call != nil && j.call.Number() == number && j.stopping.IsZero()
}

// bereft is the last outcome of a job that cannot be resumed.
func bereft(site, why string) error {
	return &braid.AbortedError{Site: site, Cause: braid.Restarted, Reason: braid.Restarted.String() + ": " + why}
}

// whileAllHaveRanks returns a context that ends if some host says that the job's ranks there have gone.
// Without that, ranks that went while their agent was away would be waited for until the timeout.
func (j *job) whileAllHaveRanks(parent context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	for _, host := range j.others() {
		go func() {
			for wait := soonestAsk; sleep(ctx, wait); wait = min(2*wait, latestAsk) {
				if j.agent.askOnce(ctx, host, question{Job: j.spec.Name}).Gone {
					cancel(bereft(host.Site, fmt.Sprintf("the ranks of %v went while an agent was being restarted", host)))
				}
			}
		}()
	}
	return ctx, func() { cancel(nil) }
}

// sleep reports whether ctx lasts so long.
func sleep(ctx context.Context, d time.Duration) bool { return drive.Sleep(ctx, d) == nil }

// waitThroughPauses is wait for an operation that may be taken back, and whose result may be held.
func (r *rank) waitThroughPauses(s *step, o *operation) error {
	j := s.job
	for o != nil {
		j.mu.Lock()
		op, changed := o.op, j.changed
		j.mu.Unlock()
		var done <-chan struct{}
		if op != nil {
			done = op.Done()
		}
		select {
		case <-done:
		case <-s.decided:
		case <-changed:
			continue
		case <-r.ctx.Done():
			return errStepFailed
		}
		if isClosed(s.decided) {
			if s.outcome != nil {
				break
			}
			return nil
		}
		err := op.Wait(j.ctx)
		if !j.isPause(err) && s.show(o, op, err) {
			if err == nil {
				return nil
			}
			s.abort(err.Error())
			break
		}
		select {
		case <-s.decided:
		case <-changed:
		case <-r.ctx.Done():
		}
	}
	return errStepFailed
}

// show reports whether a rank may be told how an operation has ended, and if so notes that it has been.
func (s *step) show(o *operation, op *braid.Op, failure error) bool {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	if o.kept {
		return true
	}
	if o.op != op || (failure == nil && s.heldLocked()) {
		return false
	}
	s.seen = true
	return true
}
