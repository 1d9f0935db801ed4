package reduce

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/codec"
)

// A slice of src may wait seconds for its turn, so all of src is hashed as soon as it is
// given, and each slice is held to that once it has been read.

const (
	// inputBlock bytes have one hash. Blocks are not slices, which are cut anew when an elastic job's members change.
	inputBlock = 8 << 10
	// inputBatch bytes are hashed by one task: about 100 µs.
	inputBatch = 1 << 20
)

var errInputChanged = errors.New("src changed after the call")

// Input is an operation's src, and what it was when first read. Tasks and attempts may share it.
type Input struct {
	src    []byte
	hashes []atomic.Uint64 // by block; 0 until some task has read it
}

// NewInput borrows src.
func NewInput(src []byte) *Input {
	return &Input{src, make([]atomic.Uint64, (len(src)+inputBlock-1)/inputBlock)}
}

// takeInput hashes an input of one block at once, and has a larger one hashed before any of it is summed.
func (o *Op) takeInput() {
	in := o.input
	if len(in.src) <= inputBlock {
		in.holds(0, len(in.src))
		return
	}
	for at := 0; at < len(in.src); at += inputBatch {
		o.newTask(func(*Task, *codec.Worker) { in.holds(at, inputBatch) }, func(*Task, time.Time) {}).queue()
	}
}

// holds reports whether the blocks that a range touches are as they were when it was first asked.
func (in *Input) holds(offset, size int) bool {
	same := true
	for at := offset / inputBlock * inputBlock; at < min(offset+size, len(in.src)); at += inputBlock {
		hash := xxh3.Hash(in.src[at:min(at+inputBlock, len(in.src))]) | 1
		first := &in.hashes[at/inputBlock]
		if !first.CompareAndSwap(0, hash) && first.Load() != hash {
			same = false
		}
	}
	return same
}

// read gives the task a range of its operation's src.
func (t *Task) read(offset, size int) {
	t.input, t.offset, t.sum.Own, t.sum.Shift = t.op.input, offset, t.op.src[offset:][:size], t.op.shift
}

// checkInput fails a task that has worked on a changed input, so that its chunk never leaves.
func (t *Task) checkInput() {
	if t.input != nil && !t.input.holds(t.offset, len(t.sum.Own)) {
		t.err, t.culprit = errInputChanged, codec.Here
	}
}
