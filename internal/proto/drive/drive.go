// Package drive runs a state machine in real time, for many goroutines.
package drive

import (
	"sync"
	"time"
)

// Soonest is the least time that a timer is set for. Under synctest, one that is already due runs inline, which can crash the race detector.
const Soonest = time.Nanosecond

// Machine is a state machine that wants to be woken.
type Machine interface {
	Tick(now time.Time)
	Deadline() time.Time
}

// Driver is a machine's lock and its alarm clock. In the lock order it comes
// after a lane's lock, and before a connection's queue.
type Driver struct {
	machine Machine
	flush   func(now time.Time)
	ticking sync.WaitGroup

	mu      sync.Mutex
	now     time.Time
	timer   *time.Timer
	armed   time.Time
	stopped bool
}

// New starts ticking m, until Stop. flush, if not nil, is called before every unlock.
func New(m Machine, flush func(now time.Time)) *Driver {
	d := &Driver{machine: m, flush: flush}
	d.armed = d.Lock()
	d.timer = time.NewTimer(Soonest)
	d.ticking.Go(d.tick)
	d.Unlock()
	return d
}

// Lock takes the machine, and returns the time to give it.
func (d *Driver) Lock() time.Time {
	d.mu.Lock()
	d.now = time.Now()
	return d.now
}

// spinTime outlasts most turns of the lock.
const spinTime = 100 * time.Microsecond

// LockEagerly is Lock for goroutines that want it thousands of times a second, and have processors to spare. A mutex
// lies idle while a sleeper is woken, which takes longer than a turn. So it would be full at half of its time.
func (d *Driver) LockEagerly() time.Time {
	for began := time.Now(); !d.mu.TryLock(); {
		if time.Since(began) > spinTime {
			return d.Lock()
		}
	}
	d.now = time.Now()
	return d.now
}

// Unlock lets the machine go, and sets the alarm for its next tick.
func (d *Driver) Unlock() {
	if !d.stopped {
		if d.flush != nil {
			d.flush(d.now)
		}
		if due := d.machine.Deadline(); d.armed.IsZero() || due.Before(d.armed) {
			d.armed = due
			d.timer.Reset(max(due.Sub(d.now), Soonest))
		}
	}
	d.mu.Unlock()
}

// Do calls f with the machine locked.
func (d *Driver) Do(f func(now time.Time)) {
	now := d.Lock()
	defer d.Unlock()
	f(now)
}

// tick keeps its goroutine. A new one for each tick would have to grow its stack each time.
func (d *Driver) tick() {
	for stopped := false; !stopped; {
		<-d.timer.C
		d.Do(func(now time.Time) {
			d.armed, stopped = time.Time{}, d.stopped
			if !stopped {
				d.machine.Tick(now)
			}
		})
	}
}

// Stop ends the ticks. The machine can still be locked and read.
func (d *Driver) Stop() {
	d.Do(func(time.Time) {
		d.stopped = true
		d.timer.Reset(Soonest)
	})
	d.ticking.Wait()
}

// Signal wakes one goroutine, now or when it next waits. Make one with NewSignal.
type Signal chan struct{}

// NewSignal returns a signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
