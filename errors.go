package braid

import (
	"errors"
	"fmt"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
)

// Errors of jobs. Test for them with [errors.Is].
var (
	// ErrJobLost means that so many hosts restarted that nobody can tell how the
	// last step ended. The job must start again from a checkpoint.
	ErrJobLost = commit.ErrLost
	// ErrExcluded means that this site is not a member of an elastic job: it is new, or the
	// others went on without it. It must apply nothing of the step, and call [Job.CatchUp].
	ErrExcluded = errors.New("this site is not a member of the job, and must catch up")
	// ErrNoResult means that no peer holds the result that [Job.Fetch] asked for.
	ErrNoResult = transfer.ErrUnavailable
)

// AbortedError says that a step has aborted, at every host. Its inputs are
// intact, its results must not be used, and it can be tried again.
type AbortedError struct {
	Step   uint64
	Site   string // at fault
	Reason string
}

func (e *AbortedError) Error() string {
	return fmt.Sprintf("step %d aborted because of %s: %s", e.Step, e.Site, e.Reason)
}

// InDoubtError says that this host has not learnt how a step ended, because it
// cannot reach a majority of the sites. It must apply nothing until
// [Step.Resolve] gives the true outcome.
type InDoubtError struct {
	Step uint64
	Site string // one that the step is waiting for
}

func (e *InDoubtError) Error() string {
	return fmt.Sprintf("step %d is in doubt: waiting for %s", e.Step, e.Site)
}
