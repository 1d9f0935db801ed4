package record

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
)

const (
	eventsFile = "events.jsonl"
	resultsDir = "results"
)

// Digest names a buffer's contents.
func Digest(data []byte) string {
	sum := sha256.Sum256(data)
	return DigestOf(sum[:])
}

// DigestOf is Digest for one who already has the SHA-256.
func DigestOf(sum []byte) string { return hex.EncodeToString(sum[:16]) }

// Writer appends to a record. Goroutines and processes may all do so at once.
// Nothing is buffered, so what Add has returned from survives SIGKILL.
type Writer struct {
	dir  string
	file *os.File
}

// Append opens the record in a folder, and makes it if need be.
func Append(dir string) (*Writer, error) {
	if err := os.MkdirAll(filepath.Join(dir, resultsDir), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, eventsFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	return &Writer{dir, file}, nil
}

// Add stamps an event with the time and appends it.
func (w *Writer) Add(e Event) error {
	e.At = time.Now()
	line, err := json.Marshal(e)
	if err != nil {
		return err
	}
	// SIGKILL can cut a write short. The first newline ends such a torn line.
	_, err = w.file.Write(fmt.Appendf(nil, "\n%s\n", line))
	return err
}

// Keep stores a whole result under its digest.
func (w *Writer) Keep(digest string, data []byte) error {
	path := filepath.Join(w.dir, resultsDir, digest)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	temp, err := os.CreateTemp(filepath.Dir(path), "partial")
	if err != nil {
		return err
	}
	_, err = temp.Write(data)
	if err := errors.Join(err, temp.Close()); err != nil {
		return err
	}
	return os.Rename(temp.Name(), path)
}

// Close closes the file.
func (w *Writer) Close() error { return w.file.Close() }

// Reader reads a record, which may still be growing.
type Reader struct {
	// Torn counts the lines that were not events.
	Torn int

	dir     string
	file    io.Closer
	lines   *bufio.Reader
	partial []byte
}

// Open opens the record in a folder.
func Open(dir string) (*Reader, error) {
	file, err := os.Open(filepath.Join(dir, eventsFile))
	if err != nil {
		return nil, err
	}
	return &Reader{dir: dir, file: file, lines: bufio.NewReader(file)}, nil
}

// Setup reads the record's first event.
func (r *Reader) Setup() (*Setup, error) {
	e, err := r.Next()
	if err != nil || e.Setup == nil {
		return nil, errors.Join(fmt.Errorf("the record in %s does not begin with its setup", r.dir), err)
	}
	return e.Setup, nil
}

// Next returns the next event, or io.EOF if there is none yet.
func (r *Reader) Next() (Event, error) {
	for {
		more, err := r.lines.ReadBytes('\n')
		r.partial = append(r.partial, more...)
		if err != nil {
			return Event{}, err
		}
		line := r.partial
		r.partial = nil
		if len(line) == 1 {
			continue
		}
		var e Event
		if json.Unmarshal(line, &e) == nil {
			return e, nil
		}
		r.Torn++
	}
}

// Kept returns a result that Writer.Keep stored.
func (r *Reader) Kept(digest string) ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(r.dir, resultsDir, filepath.Base(digest)))
	if err == nil && Digest(data) != digest {
		err = fmt.Errorf("the kept result %s is damaged", digest)
	}
	return data, err
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }
