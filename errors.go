package braid

import (
	"context"
	"errors"
	"fmt"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
)

// Errors of jobs. Test for them with [errors.Is].
var (
	// ErrJobLost means that so many hosts restarted, or relays lost their disks, that nobody can tell
	// how the last step ended. docs/promises.md says how many. The job must start again from a checkpoint. It is also the end
	// of an elastic job that all its members have left, or that was founded beside an older one of the same name, or by sites with different states.
	ErrJobLost = commit.ErrLost
	// ErrJobEnded is the case of [ErrJobLost] in which nothing went wrong: the members of an elastic job
	// had said that it was [Finished] before they left. This site was not among them, and lacks their last state.
	ErrJobEnded = commit.ErrEnded
	// ErrReplaced means that another process has taken this one's place, most likely while it was unreachable:
	// as the same host, or as its spare in an elastic job. It must apply nothing more, and stop. The job goes on.
	// It is a case of [net.ErrClosed], so that a loop which ends on that does not spin.
	ErrReplaced = commit.ErrReplaced
	// ErrExcluded means that this site is not a member of an elastic job: it is new, or the
	// others went on without it. It must apply nothing of the step, and call [Job.CatchUp].
	ErrExcluded = errors.New("this site is not a member of the job, and must catch up")
	// ErrSettings means that the hosts of a job were not all given the same [JobConfig].
	ErrSettings = commit.ErrSettings
	// ErrNoResult means that no peer holds the result that [Job.Fetch] asked for.
	ErrNoResult = transfer.ErrUnavailable
)

// AbortedError says that a step has aborted, at every host. Its inputs are
// intact, its results must not be used, and it can be tried again.
type AbortedError struct {
	Step   uint64
	Site   string // at fault
	Cause  Cause
	Reason string // the cause and its particulars, for people
	Detail string // the particulars alone: what a caller gave, cut to 200 bytes. Empty if only the cause is remembered
}

// Cause is the kind of reason for an abort.
type Cause uint8

// The causes. Trying again cannot help with Mismatch or Mislabelled; with Diverged it may hide a failing machine.
const (
	Restarted = Cause(commit.Restarted) // a host lost its memory
	Mismatch  = Cause(commit.Mismatch)  // members made different calls
	Requested = Cause(commit.Requested) // a host called Abort, made a wrong call or closed the job
	Diverged  = Cause(commit.Diverged)  // results differ, or the check of the sum failed
	Silent    = Cause(commit.Silent)    // a host could not be heard
	Late      = Cause(commit.Late)      // a host had not finished when a caller's context ended
	Regrouped = Cause(commit.Regrouped) // an elastic job's members changed, and the step could not be run again
	TooFew    = Cause(commit.TooFew)    // fewer than MinSites could take part

	Mislabelled = Cause(commit.Mislabelled) // two hosts gave [Step.Label] different texts
	Forgotten   = Cause(commit.Forgotten)   // this host fell so far behind that nobody could tell it the true cause

	// These come only from [Step.AbortAs].
	Left      = Cause(commit.Left)      // a caller has gone, and nobody will take its place
	Paused    = Cause(commit.Paused)    // a host is about to be restarted, and will take the step again
	Ended     = Cause(commit.Ended)     // the job's work is done: see [Finished]
	Announced = Cause(commit.Announced) // a caller has something to tell the others: the Detail is data, for programs
)

func (c Cause) String() string { return commit.Cause(c).String() }

func (e *AbortedError) Error() string {
	return fmt.Sprintf("step %d aborted because of %s: %s", e.Step, e.Site, e.Reason)
}

// InDoubtError says that this host has not learnt how a step ended, because it
// cannot reach a majority of the sites. It must apply nothing until
// Resolve gives the true outcome, and until then [Job.Begin] returns this error again.
type InDoubtError struct {
	Step   uint64
	Site   string // one that the step is waiting for
	Reason string // why, for people; may be empty

	step *Step
}

// Resolve is [Step.Resolve], for a caller that has no [Step], as after [Group.AllReduce].
func (e *InDoubtError) Resolve(ctx context.Context) error {
	if e.step == nil {
		return e
	}
	return e.step.Resolve(ctx)
}

func (e *InDoubtError) Error() string {
	text := fmt.Sprintf("step %d is in doubt", e.Step)
	if e.Site != "" {
		text += ": waiting for " + e.Site
	}
	if e.Reason != "" {
		text += ": " + e.Reason
	}
	return text
}
