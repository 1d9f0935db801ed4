package collective

import (
	"errors"
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
)

// A result may lie in dst for seconds before its host votes, so each slice is hashed
// again near the end of the step. That starts while the last chunks are on their way
// and the host is idle, and so adds little to the wait.

const (
	// reviewTime is how long before the step's end it starts.
	reviewTime = 700 * time.Millisecond
	// staleReview is how long before the last result a second hash no longer counts, as when a late member has kept the step waiting.
	staleReview = 2 * reviewTime
	// reviewBatch slices are hashed by one task: about 100 µs.
	reviewBatch = 16
	// Until the last result has come there are few such tasks at once, so that they hold up no sum.
	earlyReviews = 2
)

var errChanged = errors.New("a result changed in dst before the step could commit")

// finished names a slice whose result is in dst.
type finished struct {
	op    *Op
	slice int
}

// earlyReview is slices that were hashed again before the last result had come.
type earlyReview struct {
	slices []finished
	at     time.Time
}

// review has some results hashed again, or all that are left once the step has them all.
func (s *Step) review(now time.Time) {
	if s.pending == 0 {
		for _, early := range s.earlyReviews {
			if now.Sub(early.at) > staleReview {
				s.unreviewed = append(s.unreviewed, early.slices...)
			}
		}
		s.earlyReviews = nil
	}
	for s.reviewIsDue() {
		count := min(len(s.unreviewed), reviewBatch)
		t := s.unreviewed[0].op.newTask((*Task).hashAgain, (*Task).reviewed)
		t.review, s.unreviewed = s.unreviewed[:count], s.unreviewed[count:]
		if s.pending > 0 {
			s.earlyReviews = append(s.earlyReviews, earlyReview{t.review, now})
		}
		s.reviewing++
		t.queue()
	}
}

func (s *Step) reviewIsDue() bool {
	switch {
	case !s.sealed || len(s.unreviewed) == 0:
		return false
	case s.pending == 0:
		return true
	}
	return len(s.unreviewed) >= reviewBatch && s.reviewing < earlyReviews && s.endsWithin(reviewTime)
}

// hashAgain leaves in t.review only the slices from the first that has changed.
func (t *Task) hashAgain(*codec.Worker) {
	for ; len(t.review) > 0; t.review = t.review[1:] {
		if !t.review[0].intact() {
			return
		}
	}
}

func (f finished) intact() bool {
	p := f.op.pieces[f.slice]
	return codec.Hash(f.slice, f.op.dst[p.Offset:][:p.Size]) == p.Hash
}

func (t *Task) reviewed(now time.Time) {
	s := t.op.step
	s.reviewing--
	if len(t.review) > 0 {
		t.review[0].op.damaged(now, s.job.rank, t.review[0].slice, errChanged)
	}
}

// LastLook returns checks that a committed step's results are still in dst, for a vote may have waited long for its outcome.
// They need no lock, and may run side by side. They read nothing once the job has closed.
func (s *Step) LastLook() (checks []func() error) {
	for _, o := range s.ops {
		for from := 0; from < len(o.pieces); from += reviewBatch {
			checks = append(checks, func() error { return o.lookAt(from, min(from+reviewBatch, len(o.pieces))) })
		}
	}
	return checks
}

func (o *Op) lookAt(from, to int) error {
	l := &o.step.job.lastLooks
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i := from; i < to && !l.ended; i++ {
		if o.pieces[i].Size > 0 && !(finished{o, i}).intact() {
			return fmt.Errorf("slice %d of operation %d of group %d changed in dst after this host had voted", i, o.name.index, o.name.group)
		}
	}
	return nil
}
