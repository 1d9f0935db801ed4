package client

import (
	"sync"
	"time"
)

// minFreeze is the shortest gap between beats that is not mere lateness.
const minFreeze = 500 * time.Millisecond

// frost adds up the times when this process did not run: it was paused, or the
// machine had no core for it. It touches nothing of Braid's, so nothing that
// Braid waits for can pass for a freeze.
type frost struct {
	mu    sync.Mutex // guards the rest; a leaf
	last  time.Time
	total time.Duration
}

// watch beats for as long as the process lives.
func (f *frost) watch() {
	for ; ; time.Sleep(minFreeze / 10) {
		f.beat()
	}
}

// beat returns the total so far.
func (f *frost) beat() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if gap := now.Sub(f.last); !f.last.IsZero() && gap > minFreeze {
		f.total += gap
	}
	f.last = now
	return f.total
}
