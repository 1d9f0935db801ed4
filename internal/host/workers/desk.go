package workers

import (
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/xc"
)

// The endpoint's state is a few hundred cache lines that every turn of its lock touches. When goroutines on many cores take turns,
// fetching those from each other doubles the time for which the lock is held. So in a rush one goroutine, the desk,
// takes everybody's turns, and readers go on reading meanwhile.

const (
	// A rush is rushTasks in a rushPeriod, about 7 Gbit/s each way. It ends at half of that.
	rushPeriod = 20 * time.Millisecond
	rushTasks  = 400
	// The desk wants a processor of its own, beside a reader's, a worker's and a writer's.
	rushProcessors = 4
	// It lets the lock go, and so sends, after at most mostTurns.
	mostTurns = 8
	// It waits for lingering before it sleeps, which would move it to another core.
	lingering = 100 * time.Microsecond
)

// rush tells whether there is one.
type rush struct {
	on    atomic.Bool
	since time.Time // guarded by the driver, as is tasks
	tasks int
}

// count takes tasks that have been finished.
func (r *rush) count(now time.Time, tasks, processors int) {
	r.tasks += tasks
	elapsed := now.Sub(r.since)
	if elapsed < rushPeriod {
		return
	}
	least := rushTasks
	if r.on.Load() {
		least /= 2
	}
	r.on.Store(processors >= rushProcessors && float64(r.tasks)*rushPeriod.Seconds() >= float64(least)*elapsed.Seconds() && useDesk)
	r.since, r.tasks = now, 0
}

var useDesk = xc.On("s")

// serve is the desk.
func (p *Pool) serve() {
	for {
		for began := time.Now(); p.rush.on.Load() && len(p.turns) == 0 && time.Since(began) < lingering; {
		}
		select {
		case turn := <-p.turns:
			p.writers.Hold()
			now := Lock(p.driver)
			turn(now)
			for n := 1; n < mostTurns && len(p.turns) > 0; n++ {
				(<-p.turns)(now)
			}
			p.rush.count(now, 0, Processors()) // or one would outlast its tasks
			p.driver.Unlock()
			p.writers.Release(true)
		case <-p.stop:
			return
		}
	}
}
