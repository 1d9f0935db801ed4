package runstore

import (
	"errors"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

var errHung = errors.New("its disk does not answer")

// writer runs one write at a time, and stops waiting for one that hangs. The file can still be read meanwhile, from the kernel's cache.
type writer struct {
	hanging chan written // nil unless one does
	took    time.Duration
}

type written struct {
	err  error
	took time.Duration
}

// hangs reports whether a write that was given up is still under way.
func (w *writer) hangs() bool {
	select {
	case late := <-w.hanging:
		w.hanging, w.took = nil, late.took
	default:
	}
	return w.hanging != nil
}

// run waits twice as long as the last write took, if that was slow: a disk that is only slow must come to count again.
func (w *writer) run(write func() error) error {
	if w.hangs() {
		return errHung
	}
	began, done := time.Now(), make(chan written, 1)
	go func() {
		err := guarded(write)
		done <- written{err, time.Since(began)}
	}()
	select {
	case outcome := <-done:
		w.took = outcome.took
		return outcome.err
	case <-time.After(max(panel.SlowDisk, min(2*w.took, panel.HungDisk))):
		w.hanging = done
		return errHung
	}
}
