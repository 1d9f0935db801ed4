package drive

import (
	"sync"
	"time"
)

// longestService is how long one goroutine runs others' errands, while its own work waits.
const longestService = time.Millisecond

// Errand is a turn of the lock that any goroutine may take on its owner's behalf.
type Errand struct {
	do   func(now time.Time)
	done chan bool // false if its owner is to serve
}

// NewErrand returns one for one goroutine at a time.
func NewErrand(do func(now time.Time)) *Errand { return &Errand{do, make(chan bool, 1)} }

type errands struct {
	mu      sync.Mutex // a leaf
	waiting []*Errand
	served  bool // a goroutine is running them, or has been told to

	taken []*Errand // that goroutine's
}

// Run is Do for goroutines that want the lock thousands of times a second. The first to come runs the errands of those that come
// meanwhile. Were the lock passed on instead, it would lie idle while each next holder was woken, and the machine would change caches.
func (d *Driver) Run(e *Errand) {
	q := &d.errands
	q.mu.Lock()
	q.waiting = append(q.waiting, e)
	served := q.served
	q.served = true
	q.mu.Unlock()
	if served && <-e.done {
		return
	}
	for began := time.Now(); ; {
		d.Do(q.runAll)
		for _, other := range q.taken {
			if other != e {
				other.done <- true
			}
		}
		if q.resign(time.Since(began) > longestService) {
			return
		}
	}
}

func (q *errands) runAll(now time.Time) {
	q.mu.Lock()
	q.taken, q.waiting = q.waiting, q.taken[:0]
	q.mu.Unlock()
	for _, e := range q.taken {
		e.do(now)
	}
}

// resign reports whether the goroutine that serves may stop: because nobody waits, or because it is tired and another is to go on.
func (q *errands) resign(tired bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.served = len(q.waiting) > 0
	if q.served && tired {
		q.waiting[0].done <- false
	}
	return !q.served || tired
}
