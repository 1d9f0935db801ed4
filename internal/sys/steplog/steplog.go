// Package steplog writes a log of JSON lines that has a bounded size, and never keeps its caller waiting.
// What it cannot write, it drops and counts.
package steplog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// LeastBytes is the smallest bound. Half of it holds any line.
	LeastBytes = 64 << 10
	// queued lines wait for the disk: four seconds of the fastest steps, in 2 MB. More are dropped.
	queued = 4096
	// rest is the least time between writes, so that fast steps share one. A process that is killed loses that much.
	rest = 20 * time.Millisecond
	// closeTime is how long Close waits for a disk that does not answer.
	closeTime = 2 * time.Second
)

var errNotPlain = errors.New("not a plain file")

// Log is a file, and the one before it, whose name ends in ".1". Goroutines may share it.
type Log struct {
	path string
	most int64 // bytes in each file
	log  *slog.Logger

	lines         chan func() any
	closing, done chan struct{}
	dropped       atomic.Uint64

	// The writer's.
	admitted uint64 // the drops that the file tells of
	failing  bool
}

// Open starts a log whose two files together stay within so many bytes. It adds to one that exists.
// Its disk need not work yet.
func Open(path string, most int64, log *slog.Logger) (*Log, error) {
	if most < LeastBytes {
		return nil, fmt.Errorf("a size of %d bytes is too small; give at least %d", most, LeastBytes)
	}
	l := &Log{path: path, most: most / 2, log: log, lines: make(chan func() any, queued), closing: make(chan struct{}), done: make(chan struct{})}
	_, err := l.fill(nil)
	if errors.Is(err, errNotPlain) {
		return nil, err
	}
	l.report(err)
	go l.run()
	return l, nil
}

// Add queues a line. The log's own goroutine calls line for its value.
func (l *Log) Add(line func() any) {
	select {
	case l.lines <- line:
	default:
		l.dropped.Add(1)
	}
}

// Dropped returns how many lines were lost because the disk was too slow, or failed.
func (l *Log) Dropped() uint64 { return l.dropped.Load() }

// Close writes what is queued. It must be called only once.
func (l *Log) Close() {
	close(l.closing)
	select {
	case <-l.done:
	case <-time.After(closeTime):
		l.log.Warn("the step log's disk does not answer, so its last lines are lost", "file", l.path)
	}
}

func (l *Log) run() {
	defer close(l.done)
	for {
		select {
		case first := <-l.lines:
			l.flush(first)
			time.Sleep(rest)
		case <-l.closing:
			l.flush()
			return
		}
	}
}

// flush writes these lines, and all that are queued.
func (l *Log) flush(batch ...func() any) {
	for range len(l.lines) {
		batch = append(batch, <-l.lines)
	}
	lines := make([][]byte, len(batch))
	for i, line := range batch {
		runtime.Gosched() // a step may be waiting for the only processor
		lines[i] = encode(line())
	}
	err := l.admitDrops()
	if err == nil {
		lines, err = l.write(lines)
	}
	l.dropped.Add(uint64(len(lines)))
	l.report(err)
}

// report warns at the first failure of a series.
func (l *Log) report(err error) {
	if err != nil && !l.failing {
		l.log.Warn("the step log cannot be written, so its lines are being dropped", "err", err)
	}
	l.failing = err != nil
}

func encode(value any) []byte {
	line, _ := json.Marshal(value) // plain data cannot fail
	return append(line, '\n')
}

// admitDrops writes a line that says how many are missing, if any are.
func (l *Log) admitDrops() (err error) {
	if dropped := l.Dropped(); dropped > l.admitted {
		_, err = l.write([][]byte{encode(map[string]any{"time": time.Now().UTC(), "dropped": dropped - l.admitted})})
		if err == nil {
			l.admitted = dropped
		}
	}
	return err
}

// write returns the lines that it could not.
func (l *Log) write(lines [][]byte) (left [][]byte, err error) {
	for len(lines) > 0 && err == nil {
		lines, err = l.fill(lines)
		if len(lines) > 0 && err == nil {
			err = os.Rename(l.path, l.path+".1")
		}
	}
	return lines, err
}

// fill writes as many lines as the file has room for. It opens that anew, since an operator may have moved or removed it.
func (l *Log) fill(lines [][]byte) (left [][]byte, err error) {
	f, size, err := l.open()
	if err != nil {
		return lines, err
	}
	fit := 0
	for end := size; fit < len(lines) && (end == 0 || end+int64(len(lines[fit])) <= l.most); fit++ {
		end += int64(len(lines[fit]))
	}
	if _, err := f.Write(bytes.Join(lines[:fit], nil)); err != nil {
		_ = f.Truncate(size) // so that no half line is left, if the disk allows
		f.Close()
		return lines, err
	}
	if err := f.Close(); err != nil {
		return lines, err
	}
	return lines[fit:], nil
}

// Size returns that of a log's file, or 0 if it finds none. It fails only for a path that Open refuses.
func Size(path string) (size int64, err error) {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() { // it would be renamed, and a pipe would never open
		return 0, fmt.Errorf("%s is %w", path, errNotPlain)
	} else if err == nil {
		size = info.Size()
	}
	return size, nil
}

func (l *Log) open() (f *os.File, size int64, err error) {
	size, err = Size(l.path)
	if err != nil {
		return nil, 0, err
	}
	f, err = os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return f, size, err
}
