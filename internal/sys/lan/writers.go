package lan

import (
	"runtime"
	"sync"

	"github.com/braid-net/braid/internal/sys/secure"
)

// mostAtOnce is the bytes that a goroutine writes for others before it goes back to its own work.
const mostAtOnce = 4 * secure.MaxBatch

// Writers lets a goroutine that is about to rest write the frames that it has queued on a node's ports. Waking a port's
// own writer would cost as much as writing a chunk, and that thread would find the frames in another core's cache.
//
// The zero value works, and goroutines may share it. With a nil one, ports always wake their own writers.
type Writers struct {
	mu      sync.Mutex // a leaf
	holders int
	owed    []*Port
}

// Hold keeps ports from waking their writers until the next Release, by anyone. The caller must not wait for long before its own.
func (w *Writers) Hold() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.holders++
}

// Release ends a Hold, and needs no lock to be held. Unless the caller is busy, it writes what it can without waiting.
func (w *Writers) Release(busy bool) {
	var room [8]*Port
	w.mu.Lock()
	w.holders--
	owed := append(room[:0], w.owed...)
	for _, p := range owed {
		p.listed = false
	}
	clear(w.owed)
	w.owed = w.owed[:0]
	w.mu.Unlock()

	// On one processor a writer is woken for next to nothing, and gathers more.
	busy = busy || (len(owed) > 0 && runtime.GOMAXPROCS(0) == 1)
	own, bytes := owed[:0], 0
	for _, p := range owed {
		if held := p.held(); !busy && bytes+held <= mostAtOnce && len(own) < len(room) {
			own, bytes = append(own, p), bytes+held
		} else {
			p.wake.Raise()
		}
	}
	for _, p := range own {
		p.writeNow()
	}
}

// rouse sees to it that a port's frames will be written.
func (w *Writers) rouse(p *Port) {
	if w == nil {
		p.wake.Raise()
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.holders == 0:
		p.wake.Raise()
	case !p.listed:
		p.listed, w.owed = true, append(w.owed, p)
	}
}
