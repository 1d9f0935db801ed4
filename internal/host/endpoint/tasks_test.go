package endpoint_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/wire"
)

// crew stands in for site 1's workers. It starts each task on a goroutine of its own, and finishes them in any order.
type crew struct {
	*overlay
	rand    *rand.Rand
	started []started
	left    int // tasks to start before it stops
}

type started struct {
	task *reduce.Task
	done chan struct{}
}

func (c *crew) engine() *collective.Engine { return c.sites[1].Collectives }

var workerMemory = sync.Pool{New: func() any { return new(codec.Worker) }}

func runTask(task *reduce.Task) {
	w := workerMemory.Get().(*codec.Worker)
	defer workerMemory.Put(w)
	task.Run(w)
}

// work starts what it may, and finishes some. It reports whether it has reached its limit.
func (c *crew) work() bool {
	for ; c.left > 0; c.left-- {
		task := c.engine().TakeTask()
		if task == nil {
			c.finish(c.rand.IntN(len(c.started) + 1))
			return false
		}
		done := make(chan struct{})
		c.started = append(c.started, started{task, done})
		go func() { runTask(task); close(done) }()
	}
	return true
}

func (c *crew) finish(count int) {
	c.rand.Shuffle(len(c.started), func(i, j int) { c.started[i], c.started[j] = c.started[j], c.started[i] })
	for _, s := range c.started[:count] {
		<-s.done
		c.engine().FinishTask(c.now, s.task)
	}
	c.started = c.started[count:]
}

// endings are the ways in which site 1 can get its buffers back before a commit.
var endings = map[string]func(o *overlay, jobs []*collective.Job, steps []*collective.Step){
	"it aborts":      func(o *overlay, _ []*collective.Job, steps []*collective.Step) { steps[1].Abort(o.now, "a test") },
	"another aborts": func(o *overlay, _ []*collective.Job, steps []*collective.Step) { steps[2].Abort(o.now, "a test") },
	"it is in doubt": func(_ *overlay, _ []*collective.Job, steps []*collective.Step) { steps[1].Detach() },
	"it closes":      func(_ *overlay, jobs []*collective.Job, _ []*collective.Step) { jobs[1].Close() },
}

// The step is ended after its first task has started, then after its second, and so on until
// it commits instead. Some tasks are running then, and one has been taken and has yet to run.
func TestNothingTouchesABufferOnceItsStepHasEnded(t *testing.T) {
	for name, end := range endings {
		for _, cfg := range []collective.JobConfig{{Codec: codec.Raw}, {Codec: codec.Lossless}, {Codec: codec.Int8, ErrorFeedback: true}} {
			t.Run(fmt.Sprint(name, "/", cfg.Codec), func(t *testing.T) {
				cfg.SliceSize = 2 << 10
				tasks := 0
				for endAfterTasks(t, cfg, tasks, end) {
					tasks++
				}
				if tasks < 20 {
					t.Errorf("the step had only %d tasks", tasks)
				}
			})
		}
	}
}

// endAfterTasks reports whether the step had so many.
func endAfterTasks(t *testing.T, cfg collective.JobConfig, tasks int, end func(*overlay, []*collective.Job, []*collective.Step)) bool {
	const size = 12 << 10
	c := &crew{overlay: newOverlay(t, 3), rand: rand.New(rand.NewPCG(1, uint64(tasks))), left: tasks}
	c.sites[1].Dispatch = func() {}
	jobs, steps := c.beginJob(cfg)
	buffers := submitEveryKind(c.overlay, steps, size)
	c.until(10*time.Second, "working", func() bool { return c.work() || steps[1].Detached() })
	if steps[1].Detached() {
		outcome, _ := steps[1].Outcome()
		if !outcome.Committed {
			t.Fatalf("with its tasks in any order, the step ended with %+v", outcome)
		}
		return false
	}
	c.finish(len(c.started) / 2)
	late := c.engine().TakeTask()
	c.sites[1].Flush(c.now) // so that frames are waiting to be written
	end(c.overlay, jobs, steps)
	c.until(10*time.Second, "ending", steps[1].Detached)

	scribble := bytes.Repeat([]byte{0xa5}, 3*size)
	for _, b := range buffers {
		copy(b, scribble) // which the race detector sets against every task's reads and writes
	}
	c.tamper = func(p *wire.Packet) {
		if bytes.Contains(p.Payload, scribble[:64]) {
			t.Fatalf("after %d tasks, a frame was read from a buffer that had been given back", tasks)
		}
	}
	if late != nil {
		runTask(late)
		c.engine().FinishTask(c.now, late)
	}
	c.finish(len(c.started))
	c.sites[1].Dispatch = nil
	c.step()
	c.step()
	if slices.ContainsFunc(buffers, func(b []byte) bool { return !bytes.HasPrefix(scribble, b) }) {
		t.Fatalf("after %d tasks, a buffer was written once it had been given back", tasks)
	}
	return true
}

// submitEveryKind fills and seals three sites' steps, and returns site 1's buffers.
func submitEveryKind(o *overlay, steps []*collective.Step, size int) (buffers [][]byte) {
	for rank, step := range steps {
		for kind, dstSize := range []int{collective.AllReduce: size, collective.ReduceScatter: size / 3, collective.AllGather: 3 * size} {
			if dstSize == 0 {
				continue
			}
			spec := collective.Spec{Kind: collective.Kind(kind), Type: tensor.F32, Size: size}
			dst, src := make([]byte, dstSize), bytes.Repeat([]byte{0, 0, byte(rank), 0x3f}, size/4)
			step.Submit(o.now, 0, spec, dst, src, nil)
			if rank == 1 {
				buffers = append(buffers, dst, src)
			}
		}
		step.Seal(o.now)
	}
	return buffers
}
