package client

import (
	"sync"
	"time"
)

// minFreeze is the shortest gap between beats that is not mere lateness.
const minFreeze = 500 * time.Millisecond

// frost notes the times when this process did not run: it was paused, or the
// machine had no core for it. It touches nothing of Braid's, so nothing that
// Braid waits for can pass for a freeze.
type frost struct {
	mu   sync.Mutex // guards the rest; a leaf
	last time.Time
	gaps [][2]time.Time
}

// watch beats for as long as the process lives.
func (f *frost) watch() {
	for ; ; time.Sleep(minFreeze / 10) {
		f.since(time.Now())
	}
}

// since beats, and returns for how long the process has not run since a time.
func (f *frost) since(t time.Time) (total time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if gap := now.Sub(f.last); !f.last.IsZero() && gap > minFreeze {
		f.gaps = append(f.gaps, [2]time.Time{f.last, now})
	}
	f.last = now
	for _, gap := range f.gaps {
		total += max(min(gap[1].Sub(gap[0]), gap[1].Sub(t)), 0)
	}
	return total
}
