package collective

import (
	"errors"
	"time"

	"github.com/braid-net/braid/internal/codec"
	"github.com/braid-net/braid/internal/plant"
)

// A result may lie in dst for seconds before its host votes, so each slice is hashed
// again near the end of the step. That starts while the last chunks are on their way
// and the host is idle, and so adds little to the wait.

// reviewBatch slices are hashed at a time: about 100 µs, and many more than arrive meanwhile.
const reviewBatch = 16

var errChanged = errors.New("a result changed in dst before the step could commit")

// finished names a slice whose result is in dst.
type finished struct {
	op    *Op
	slice int
}

// review hashes a batch of results again, or all that are left once the step has them all.
func (s *Step) review(now time.Time) {
	if !s.sealed || plant.On(plant.Unchecked) {
		return
	}
	count := len(s.unreviewed)
	if s.pending > 0 {
		if count == 0 || !s.nearlyDone() {
			return
		}
		count = min(count, reviewBatch)
	}
	for _, f := range s.unreviewed[:count] {
		p := f.op.pieces[f.slice]
		if codec.Hash(f.slice, f.op.dst[p.offset:][:p.size]) != p.hash {
			f.op.damaged(now, s.job.rank, f.slice, errChanged)
		}
	}
	s.unreviewed = s.unreviewed[count:]
}
