package reduce

import (
	"sync"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The host decides what is to be done to a slice's bytes, and leaves the doing to a task:
//
//	Host.TakeTask    with the host locked
//	Task.Run           on any goroutine, beside any other task, with no lock
//	Host.FinishTask  with the host locked, in any order
//
// No two tasks write the same bytes, because a slice is marked as summed or
// finished when its task is made. Run reads nothing that the host may change.

// Task is work on bytes that a step is waiting for.
type Task struct {
	run    func(*Task, *codec.Worker)
	finish func(*Task, time.Time)
	op     *Op
	lease  *Lease
	made   time.Time
	clock  func() time.Time // may be nil

	sum     codec.Sum // how to treat the slice, and its terms if it has any
	input   *Input    // that sum.Own is part of, if it has one
	offset  int       // of that part
	divisor int
	dst     []byte       // the slice's place in the result
	inputs  []arrival    // the task owns their frames
	ranks   mesh.SiteSet // whose inputs a sum holds
	review  []finished
	borrows int // at an adder, which has no src and no dst: the slice's size

	residual, nextResidual *carried // nil without error feedback

	out     parcel
	err     error
	culprit int // an index into inputs, or codec.Here
	took    time.Duration
}

// Lease is the right of other goroutines to touch a caller's buffers. The zero value has not ended.
type Lease struct {
	mu    sync.RWMutex // a running task holds it for reading; after the host's lock in the order
	ended bool
}

// End returns when no task is running, and none will. It waits for at most one slice's work on each worker.
func (l *Lease) End() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
}

// Do calls f unless the lease has ended, and holds it meanwhile.
func (l *Lease) Do(f func()) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if !l.ended {
		f()
	}
}

// Run does the work, unless the attempt has given its buffers back.
func (t *Task) Run(w *codec.Worker) {
	t.lease.Do(func() {
		if t.clock != nil {
			defer func(began time.Time) { t.took = t.clock().Sub(began) }(t.clock())
		}
		if t.borrows > 0 {
			t.runForSibling(w)
			return
		}
		t.run(t, w)
		t.checkInput()
	})
}

// tasks are those that have not been taken.
type tasks struct {
	arrived fifo.Queue[*Task] // go first, since they hold frames and other sites wait for them
	own     fifo.Queue[*Task] // need only the caller's buffers
}

var taskPool = sync.Pool{New: func() any { return new(Task) }}

// newTask returns a task for the caller to fill in and then queue.
func (o *Op) newTask(run func(*Task, *codec.Worker), finish func(*Task, time.Time)) *Task {
	t := taskPool.Get().(*Task)
	t.run, t.finish, t.op, t.lease, t.culprit = run, finish, o, &o.attempt.lease, codec.Here
	return t
}

// sliceTask is newTask for the work on one slice, which is timed.
func (o *Op) sliceTask(now time.Time, i int, run func(*Task, *codec.Worker), finish func(*Task, time.Time)) *Task {
	t := o.newTask(run, finish)
	t.sum.Slice, t.clock = o.coding(now, i), o.attempt.job.host.Clock
	t.made = now
	if o.adding != nil {
		t.borrows = o.adding[i].size
	}
	return t
}

func (t *Task) queue() {
	q := &t.op.attempt.job.host.tasks
	if len(t.inputs) > 0 {
		q.arrived.Push(t)
	} else {
		q.own.Push(t)
	}
}

// Tasks returns how many are waiting to be taken, and how many of those hold chunks that have arrived.
func (h *Host) Tasks() (all, arrived int) {
	return h.tasks.arrived.Len() + h.tasks.own.Len(), h.tasks.arrived.Len()
}

// TakeTask returns the next task, or nil. The caller must run it and finish it.
func (h *Host) TakeTask() *Task {
	switch {
	case h.tasks.arrived.Len() > 0:
		return h.tasks.arrived.Pop()
	case h.tasks.own.Len() > 0:
		return h.tasks.own.Pop()
	}
	return nil
}

// FinishTask acts on what a task has made, and keeps the task.
func (h *Host) FinishTask(now time.Time, t *Task) {
	if !t.lease.ended { // only the host writes it
		a := t.op.attempt
		a.now = now
		a.job.noteWork(now, t.took)
		t.finish(t, now)
		a.owner.Worked(now)
	}
	t.release()
}

// dropEnded forgets the waiting tasks of steps that have stopped, so that nothing keeps their buffers alive.
func (q *tasks) dropEnded() {
	for _, queue := range [...]*fifo.Queue[*Task]{&q.arrived, &q.own} {
		for range queue.Len() {
			t := queue.Pop()
			if t.lease.ended {
				t.release()
			} else {
				queue.Push(t)
			}
		}
	}
}

func (t *Task) release() {
	t.out.frame.Release()
	for _, in := range t.inputs {
		in.frame.Release()
	}
	clear(t.inputs)
	clear(t.sum.Partials)
	*t = Task{inputs: t.inputs[:0], sum: codec.Sum{Partials: t.sum.Partials[:0]}}
	taskPool.Put(t)
}

// RunTasks does every task at once, for a caller that has no workers.
func (h *Host) RunTasks(now time.Time) {
	for t := h.TakeTask(); t != nil; t = h.TakeTask() {
		if h.worker == nil {
			h.worker = new(codec.Worker)
		}
		t.Run(h.worker)
		h.FinishTask(now, t)
	}
}

// room gives the task's chunk a frame to be encoded in. It is taken only now, so that a task that waits holds none.
func (t *Task) room() []byte {
	t.out.frame = wire.Alloc(len(t.sum.Own))
	return t.out.frame.B
}

// pack hashes from src, so that the second look at dst checks this copy too.
func (t *Task) pack(w *codec.Worker) {
	t.out.Chunk = w.Pack(t.room(), t.sum.Own, t.sum.Slice)
	copy(t.dst, t.sum.Own)
}

// unpack leaves a result as it came, to be passed on.
func (t *Task) unpack(w *codec.Worker) {
	in := &t.inputs[0]
	t.out.Chunk, t.err = w.Unpack(t.dst, in.body, t.sum.Slice)
	t.out.frame, in.frame, t.culprit = in.frame, nil, 0
}

func (t *Task) addPartial(w *codec.Worker) {
	t.feedBack()
	t.out.Chunk, t.culprit, t.err = w.Partial(t.room(), &t.sum)
	t.sealResidual()
}

func (t *Task) addTotal(w *codec.Worker) { t.total(w, t.room()) }

// addToKeep is addTotal for a result that does not travel.
func (t *Task) addToKeep(w *codec.Worker) { t.total(w, nil) }

func (t *Task) total(w *codec.Worker, room []byte) {
	t.feedBack()
	t.out.Chunk, t.culprit, t.err = w.Total(t.dst, room, &t.sum, t.divisor)
	t.sealResidual()
}

// sendOn sends a slice's chunk up or down its tree, unless a check has failed.
func (t *Task) sendOn(now time.Time) {
	o, i := t.op, t.sum.Number
	j, sl := o.attempt.job, o.slice(i)
	switch {
	case t.err != nil && t.culprit == codec.Here:
		o.damaged(now, j.host.sender.Self(), i, t.err)
	case t.err != nil:
		o.damaged(now, t.inputs[t.culprit].sender, i, t.err)
	case t.ranks == 0 || sl.trees.Root == j.rank:
		o.spread(now, i, &t.out)
	default:
		j.shrinkage.note(sl.size, t.out.size())
		up := o.chunk(kindPartial, i)
		up.ranks = t.ranks
		parent := int(sl.trees.Reduce[j.rank])
		o.toAdder(now, &up, parent)
		*o.attempt.backlog(j.sites[parent], sl.modes.reduce) -= uint64(sl.expected)
		sent := o.sendDivertibly(now, parent, up, &t.out, sl.sendingUp(o.attempt.job.rank))
		if o.onlyFeeds() {
			sent.work = o.spec.work(sl.size)
		}
	}
}

// sendToAll sends this member's term up the star of every other, unless a check has failed.
func (t *Task) sendToAll(now time.Time) {
	o, i := t.op, t.sum.Number
	if t.err != nil {
		o.damaged(now, o.attempt.job.host.sender.Self(), i, t.err)
		return
	}
	j, sl, up := o.attempt.job, &o.slices[i], o.chunk(kindPartial, i)
	for rank, site := range j.sites {
		if rank != j.rank {
			up.ranks, up.trees = mesh.SetOf(mesh.Site(j.rank)), schedule.Star(rank, len(j.sites)).Hash
			*o.attempt.backlog(site, sl.modes.spread) -= uint64(sl.expected)
			o.attempt.sendChunk(now, rank, up, &t.out, sl.sending(sl.modes.spread, 0))
		}
	}
}
