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
// Slices need no order, so nothing has to put the workers' output back into one.
package workers

import (
	"runtime"
	"sync"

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
	// With crowded chunks waiting (32 MB) the endpoint stops reading, until half have been
	// done. They have been acknowledged, so nothing else would hold their senders back.
	crowded = 512
)

// Pool is an engine's workers.
type Pool struct {
	driver  *drive.Driver
	engine  *reduce.Host
	stop    chan struct{}
	running sync.WaitGroup

	// Guarded by driver.
	idle    []drive.Signal // the last to rest is the first woken, while its cache is warm
	awake   int
	relieve chan struct{} // not nil while a reader waits
}

// Start starts the workers of an engine that driver guards.
func Start(driver *drive.Driver, engine *reduce.Host) *Pool {
	p := &Pool{driver: driver, engine: engine, stop: make(chan struct{})}
	for range min(runtime.NumCPU(), most) {
		wake := drive.NewSignal()
		p.idle = append(p.idle, wake)
		p.running.Go(func() { p.work(wake) })
	}
	return p
}

// Processors returns how many workers can run at once, which may change.
func Processors() int { return min(runtime.GOMAXPROCS(0), most) }

// Dispatch wakes as many workers as the waiting tasks deserve. It needs the driver locked.
func (p *Pool) Dispatch() {
	waiting, _ := p.engine.Tasks()
	for waiting > p.awake*tasksEach && len(p.idle) > 0 && (p.awake == 0 || p.awake < Processors()) {
		last := len(p.idle) - 1
		p.idle[last].Raise()
		p.idle = p.idle[:last]
		p.awake++
	}
}

// Relief returns a channel to wait on before reading more, or nil if there is no need. It needs the driver locked.
func (p *Pool) Relief() <-chan struct{} {
	_, arrived := p.engine.Tasks()
	if arrived < crowded {
		return nil
	}
	if p.relieve == nil {
		p.relieve = make(chan struct{})
	}
	return p.relieve
}

// Stop waits for the workers to end. Nobody may be waiting for relief.
func (p *Pool) Stop() {
	close(p.stop)
	p.running.Wait()
}

func (p *Pool) work(wake drive.Signal) {
	var memory *codec.Worker
	tasks := make([]*reduce.Task, 0, batch)
	for {
		select {
		case <-wake:
		case <-p.stop:
			return
		}
		if memory == nil {
			memory = new(codec.Worker)
		}
		for tasks = p.exchange(tasks, wake); len(tasks) > 0; tasks = p.exchange(tasks, wake) {
			if len(tasks) == batch {
				// On a host with one processor, what has just been sent would otherwise wait 10 ms to be written.
				runtime.Gosched()
			}
			for _, t := range tasks {
				t.Run(memory)
			}
		}
	}
}

// exchange finishes tasks and takes others in their place. If there are none, the worker is idle again.
func (p *Pool) exchange(tasks []*reduce.Task, wake drive.Signal) []*reduce.Task {
	now := p.driver.Lock()
	defer p.driver.Unlock()
	for _, t := range tasks {
		p.engine.FinishTask(now, t)
	}
	tasks = tasks[:0]
	waiting, _ := p.engine.Tasks()
	for range min(waiting, batch) {
		tasks = append(tasks, p.engine.TakeTask())
	}
	if len(tasks) == 0 {
		p.idle = append(p.idle, wake)
		p.awake--
	}
	_, arrived := p.engine.Tasks()
	if p.relieve != nil && arrived <= crowded/2 {
		close(p.relieve)
		p.relieve = nil
	}
	return tasks
}
