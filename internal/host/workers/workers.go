// Package workers does a host's work on bytes, on as many processors as that needs.
//
// A chunk passes through these stages. Only those in brackets hold the endpoint's lock:
//
//	read, open and hash its frame     a goroutine for each relay (package lan)
//	[acknowledge it, fill its slot]
//	decode, add, check and encode     the workers here
//	[choose its path]
//	copy, hash, seal and write it     a goroutine for each relay (package lan)
//
// Waking a thread costs as much as a stage. So a reader that is not behind goes on to the later
// stages itself (Pool.Turn), and whoever has queued a few frames writes them (lan.Writers).
//
// Slices need no order, so nothing has to put the workers' output back into one.
package workers

import (
	"runtime"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/proto/drive"
)

const (
	// most workers are enough for more than the lock and the connections can feed them.
	most = 12
	// A worker takes batch tasks for each time that it takes the lock: about 100 µs of work.
	batch = 4
	// Another worker is woken for every tasksEach tasks that wait. Waking a thread costs as much as a task.
	tasksEach = 2 * batch
	// From manyProcessors the lock is the limit. So a worker takes up to largeBatch tasks, another is woken only for as many, and nobody sleeps for the lock.
	manyProcessors = 3
	largeBatch     = 16
	// With crowded chunks waiting (32 MB) the endpoint stops reading, until half have been
	// done. They have been acknowledged, so nothing else would hold their senders back.
	crowded = 512
)

// Writers is a *lan.Writers.
type Writers interface {
	Hold()
	Release(busy bool)
}

// Pool is an engine's workers.
type Pool struct {
	driver  *drive.Driver
	engine  *reduce.Host
	writers Writers
	stop    chan struct{}
	running sync.WaitGroup

	// Guarded by driver.
	idle    []*worker // the last to rest is the first woken, while its cache is warm
	awake   int
	relieve chan struct{} // not nil while a reader waits
}

// worker belongs to whoever has taken it from Pool.idle: its own goroutine, or a reader.
type worker struct {
	wake   drive.Signal
	tasks  []*reduce.Task
	memory *codec.Worker // nil until it has had work
}

// Start starts the workers of an engine that driver guards.
func Start(driver *drive.Driver, engine *reduce.Host, writers Writers) *Pool {
	p := &Pool{driver: driver, engine: engine, writers: writers, stop: make(chan struct{})}
	for range min(runtime.NumCPU(), most) {
		w := &worker{wake: drive.NewSignal()}
		p.idle = append(p.idle, w)
		p.running.Go(func() { p.work(w) })
	}
	return p
}

// Processors returns how many workers can run at once, which may change.
func Processors() int { return min(runtime.GOMAXPROCS(0), most) }

// Dispatch wakes as many workers as the waiting tasks deserve. It needs the driver locked.
func (p *Pool) Dispatch() {
	waiting, _ := p.engine.Tasks()
	for waiting > p.awake*tasksEach && len(p.idle) > 0 && p.deserves(waiting) {
		p.hire().wake.Raise()
	}
}

// deserves reports whether another worker would help.
func (p *Pool) deserves(waiting int) bool {
	processors := Processors()
	return p.awake < processors && (processors < manyProcessors || waiting > p.awake*largeBatch)
}

// Lock locks the driver for a reader or a worker.
func Lock(d *drive.Driver) time.Time {
	if Processors() >= manyProcessors {
		return d.LockEagerly()
	}
	return d.Lock()
}

func (p *Pool) hire() *worker {
	last := len(p.idle) - 1
	w := p.idle[last]
	p.idle, p.awake = p.idle[:last], p.awake+1
	return w
}

// Turn is what a reader has to do before it reads more.
type Turn struct {
	pool   *Pool
	worker *worker // nil if it has no tasks
	relief <-chan struct{}
}

// Turn gives a reader that is not behind the first tasks, whose chunks are in its core's cache. It needs the driver locked.
func (p *Pool) Turn(behind bool) Turn {
	var w *worker
	if _, arrived := p.engine.Tasks(); arrived > 0 && !behind && len(p.idle) > 0 {
		w = p.hire()
		p.take(w, min(arrived, tasksEach))
	}
	return Turn{p, w, p.relief()}
}

// Take must be called, with the driver unlocked. It returns late if the workers have fallen behind.
func (t Turn) Take() {
	if t.worker != nil {
		t.worker.run()
		t.pool.exchange(t.worker, false)
	}
	if t.relief != nil {
		<-t.relief
	}
}

// relief returns a channel to wait on before reading more, or nil if there is no need.
func (p *Pool) relief() <-chan struct{} {
	_, arrived := p.engine.Tasks()
	if arrived < crowded {
		return nil
	}
	if p.relieve == nil {
		p.relieve = make(chan struct{})
	}
	return p.relieve
}

// Stop waits for the workers to end. Nobody may be in a Turn.
func (p *Pool) Stop() {
	close(p.stop)
	p.running.Wait()
}

func (p *Pool) work(w *worker) {
	for {
		select {
		case <-w.wake:
		case <-p.stop:
			return
		}
		for p.exchange(w, true) {
			if len(w.tasks) >= batch {
				// On a host with one processor, what has just been sent would otherwise wait 10 ms to be written.
				runtime.Gosched()
			}
			w.run()
		}
	}
}

func (w *worker) run() {
	if w.memory == nil {
		w.memory = new(codec.Worker)
	}
	for _, t := range w.tasks {
		t.Run(w.memory)
	}
}

func (p *Pool) nextBatch() int {
	waiting, _ := p.engine.Tasks()
	if share := waiting / p.awake; share > batch && Processors() >= manyProcessors {
		return min(share, largeBatch)
	}
	return min(waiting, batch)
}

func (p *Pool) take(w *worker, n int) {
	for range n {
		w.tasks = append(w.tasks, p.engine.TakeTask())
	}
}

// exchange finishes a worker's tasks, and gives it others if it is to go on. If it gets none, it is idle again, and no longer the caller's.
func (p *Pool) exchange(w *worker, goOn bool) (more bool) {
	p.writers.Hold()
	defer p.writers.Release(false)
	now := Lock(p.driver)
	defer p.driver.Unlock()
	for _, t := range w.tasks {
		p.engine.FinishTask(now, t)
	}
	w.tasks = w.tasks[:0]
	if goOn {
		p.take(w, p.nextBatch())
	}
	if len(w.tasks) == 0 {
		p.idle = append(p.idle, w)
		p.awake--
	}
	_, arrived := p.engine.Tasks()
	if p.relieve != nil && arrived <= crowded/2 {
		close(p.relieve)
		p.relieve = nil
	}
	return len(w.tasks) > 0
}
