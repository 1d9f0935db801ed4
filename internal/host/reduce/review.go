package reduce

import (
	"errors"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/transfer"
)

// A result may lie in dst for seconds before its host votes, so each slice is hashed
// again near the end of the step. That starts while the last chunks are on their way
// and the host is idle, and so adds little to the wait.

const (
	// reviewTime is how long before the step's end it starts.
	reviewTime = 700 * time.Millisecond
	// staleReview is how long before the last result a second hash no longer counts, as when a late member has kept the step waiting.
	staleReview = 2 * reviewTime
	// ReviewBatch slices are hashed by one task: about 100 µs.
	ReviewBatch = 16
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
func (a *Attempt) review(now time.Time) {
	if a.pending == 0 {
		for _, early := range a.earlyReviews {
			if now.Sub(early.at) > staleReview {
				a.unreviewed = append(a.unreviewed, early.slices...)
			}
		}
		a.earlyReviews = nil
	}
	for a.reviewIsDue() {
		count := min(len(a.unreviewed), ReviewBatch)
		t := a.unreviewed[0].op.newTask((*Task).hashAgain, (*Task).reviewed)
		t.review, a.unreviewed = a.unreviewed[:count], a.unreviewed[count:]
		if a.pending > 0 {
			a.earlyReviews = append(a.earlyReviews, earlyReview{t.review, now})
		}
		a.reviewing++
		t.queue()
	}
}

func (a *Attempt) reviewIsDue() bool {
	switch {
	case !a.sealed || len(a.unreviewed) == 0:
		return false
	case a.pending == 0:
		return true
	}
	return len(a.unreviewed) >= ReviewBatch && a.reviewing < earlyReviews && a.endsWithin(reviewTime)
}

// hashAgain leaves in t.review only the slices from the first that has changed.
func (t *Task) hashAgain(*codec.Worker) {
	for ; len(t.review) > 0; t.review = t.review[1:] {
		if !t.review[0].intact() {
			return
		}
	}
}

func (f finished) intact() bool { return Intact(f.op.dst, f.slice, f.op.pieces[f.slice]) }

// Intact reports whether the result of a slice is still in dst.
func Intact(dst []byte, slice int, p transfer.Piece) bool {
	return codec.Hash(slice, dst[p.Offset:][:p.Size]) == p.Hash
}

func (t *Task) reviewed(now time.Time) {
	a := t.op.attempt
	a.reviewing--
	if len(t.review) > 0 {
		t.review[0].op.damaged(now, a.job.host.sender.Self(), t.review[0].slice, errChanged)
	}
}

// Read has a worker call f, which may read the results. The attempt is not Done until it has.
func (o *Op) Read(f func()) {
	o.attempt.reviewing++
	o.newTask(func(*Task, *codec.Worker) { f() }, (*Task).reviewed).queue()
}
