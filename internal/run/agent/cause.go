package agent

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/commit"
)

// A reason is why this host wants an abort. The zero value means that it wants none.
type reason struct {
	Cause  braid.Cause
	Detail string
}

func (r reason) exists() bool { return r.Cause != 0 }

func (r reason) abort(s *braid.Step) { s.AbortAs(r.Cause, r.Detail) }

// causeOf returns zero for an outcome that is no abort.
func causeOf(outcome error) braid.Cause {
	if aborted, ok := errors.AsType[*braid.AbortedError](outcome); ok {
		return aborted.Cause
	}
	return 0
}

func isDeparture(outcome error) bool { return causeOf(outcome) == braid.Left }
func isDeath(outcome error) bool     { return causeOf(outcome) == braid.Restarted }
func isFinish(outcome error) bool    { return causeOf(outcome) == braid.Ended }

func (j *job) isPause(outcome error) bool { return j.spec.Outlasts && causeOf(outcome) == braid.Paused }

func (j *job) pauseReason() reason {
	return reason{braid.Paused, fmt.Sprintf("the agent of %v is being restarted", j.self)}
}

// whoHasGone returns what a departure says, such as "local rank 0 of paris/2 died", and "" for any other outcome.
func whoHasGone(outcome error) string {
	if aborted, ok := errors.AsType[*braid.AbortedError](outcome); ok && aborted.Cause == braid.Left {
		return cmp.Or(aborted.Detail, "a rank of "+aborted.Site+" left")
	}
	return ""
}

// compareLabelsLocked is for a step in which every local rank has voted. The library compares the hosts.
func (s *step) compareLabelsLocked() {
	for rank := range len(s.labels) {
		if s.labels[rank] != s.labels[0] {
			s.abortLocked(reason{braid.Mislabelled, fmt.Sprintf(`at host %d, local rank %d has "%s", but 0 has "%s"`,
				s.job.self.Host, rank, commit.Abridge(s.labels[rank]), commit.Abridge(s.labels[0]))})
			return
		}
	}
}
