package worker

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/workload"
)

// attemptWithGrace is attempt for a step that may commit without this site. The lab then moves on, and the host finishes the step by itself.
func (t *trainer) attemptWithGrace(ctx context.Context, step *braid.Step, entry time.Time, finished *workload.Finished) error {
	number, ended := int(t.job.Commits()), make(chan struct{})
	var err error
	go func() {
		defer close(ended)
		t.submit(t.life, step, entry, number)
		err = step.Commit(t.life)
	}()
	select {
	case <-ended:
		if err != nil || slices.Contains(t.ranksOf(step.Members()), t.job.Rank()) {
			return t.conclude(step, err, time.Now, finished)
		}
	case <-ctx.Done():
	}
	t.catchUp(func(a *admission) {
		<-ended
		if _, aborted := errors.AsType[*braid.AbortedError](err); err == nil {
			t.checkReplay(a, step, number, func(i int) []byte { return t.shards[i].dst[number%2] })
		} else if !aborted && !errors.Is(err, braid.ErrExcluded) {
			a.err = err
		}
	}, false)
	return nil
}
