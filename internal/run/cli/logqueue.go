package cli

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// queuedLines is about a megabyte of log.
	queuedLines = 4096
	// flushPatience is how long an exit waits for a log that takes nothing.
	flushPatience = 2 * time.Second
)

// logQueue keeps a daemon from waiting for its log, which may be a full pipe or on a disk that hangs.
// When it is full it drops lines, and later says how many. It lasts as long as the process.
type logQueue struct {
	lines            chan []byte
	pending, dropped atomic.Int64
}

func newLogQueue(w io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, queuedLines)}
	go func() {
		for line := range q.lines {
			_, _ = w.Write(line) // there is nowhere to report that
			if len(q.lines) == 0 && q.dropped.Load() > 0 {
				slog.Error("lines were dropped while the log was blocked", "lines", q.dropped.Swap(0))
			}
			q.pending.Add(-1)
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.pending.Add(1)
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.dropped.Add(1)
		q.pending.Add(-1)
	}
	return len(line), nil
}

// flush waits for the lines that are queued, for as long as they move.
func (q *logQueue) flush() {
	for left, moved := q.pending.Load(), time.Now(); left > 0 && time.Since(moved) < flushPatience; time.Sleep(time.Millisecond) {
		if now := q.pending.Load(); now < left {
			left, moved = now, time.Now()
		}
	}
}
