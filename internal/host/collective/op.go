package collective

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transfer"
)

// Callers say what they want in the words of package reduce.
type (
	Spec     = reduce.Spec
	Kind     = reduce.Kind
	Schedule = reduce.Schedule
)

// See package reduce.
const (
	AllReduce     = reduce.AllReduce
	ReduceScatter = reduce.ReduceScatter
	Broadcast     = reduce.Broadcast
	AllGather     = reduce.AllGather
	Barrier       = reduce.Barrier
	Reduce        = reduce.Reduce
	Gather        = reduce.Gather
	Scatter       = reduce.Scatter
	AllToAll      = reduce.AllToAll

	Auto  = reduce.Auto
	Ring  = reduce.Ring
	Trees = reduce.Trees

	MaxWeight = reduce.MaxWeight
)

// Op is one operation as its caller sees it, whichever attempt or replay gives its result.
type Op struct {
	step         *Step
	group, index uint32
	asked        Spec
	dst, src     []byte
	shift        uint8 // see Step.SubmitScaled
	input        *reduce.Input
	done         func()
	observed     bool // see Observe

	run      *reduce.Op // in the step's attempt; nil in a replay
	complete bool
	pieces   []transfer.Piece // by slice: where its result is in dst, and what it was
	blob     *transfer.Blob   // the same, once a peer has asked for it
}

// Complete reports whether dst holds the whole result, provisional until the step commits.
func (o *Op) Complete() bool { return o.complete }

func (o *Op) finish(now time.Time) {
	o.complete = true
	o.step.timeResults(now)
	if o.announces() {
		o.end()
	}
}

func (o *Op) end() {
	if o.done != nil {
		o.done()
		o.done = nil
	}
}

func (o *Op) detach() {
	o.src, o.input = nil, nil
	o.end()
}

// LastLook returns checks that a committed step's results are still in dst, for a vote may have waited long for its outcome.
// They need no lock, and may run side by side. They read nothing once the job has closed.
func (s *Step) LastLook() (checks []func() error) {
	for _, o := range s.ops {
		for from := 0; from < len(o.pieces); from += reduce.ReviewBatch {
			checks = append(checks, func() error { return o.lookAt(from, min(from+reduce.ReviewBatch, len(o.pieces))) })
		}
	}
	return checks
}

func (o *Op) lookAt(from, to int) (err error) {
	o.step.job.lastLooks.Do(func() {
		for i := from; i < to && err == nil; i++ {
			if p := o.pieces[i]; p.Size > 0 && !reduce.Intact(o.dst, i, p) {
				err = fmt.Errorf("slice %d of operation %d of group %d changed in dst after this host had voted", i, o.index, o.group)
			}
		}
	})
	return err
}
