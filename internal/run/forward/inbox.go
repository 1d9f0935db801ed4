package forward

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/braid-net/braid"
)

// inbox is the reading end of a splice's stream. Once the forwarder is finishing it looks ahead for the far program's end,
// since that program has then gone, and could not be told that its data was dropped.
type inbox struct {
	stream    *braid.Conn
	finishing context.Context // also ends when the stream takes no more, as when the far forwarder is finishing
	open      context.Context // ends with the clean end or the stream's failure, or when the connection breaks
	exhaust   context.CancelFunc

	mu      sync.Mutex // held while the stream is read
	records framing    // of all that was taken from the stream
	early   bytes.Buffer
	looked  chan struct{} // closed once it has looked ahead
}

// wake makes a Read that is waiting look ahead.
func (in *inbox) wake() { in.stream.SetReadDeadline(time.Now().Add(lookEvery)) }

func (in *inbox) Read(p []byte) (int, error) {
	for {
		if !isClosed(in.looked) {
			in.lookAhead()
		}
		if n, err := in.next(p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}

func (in *inbox) next(p []byte) (int, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case in.early.Len() > 0:
		return in.early.Read(p)
	case in.finishing.Err() != nil:
		in.wake()
	}
	return in.take(p)
}

// lookAhead takes what the stream gives with hardly a gap. It is for the goroutine that reads.
func (in *inbox) lookAhead() {
	if in.finishing.Err() == nil {
		return
	}
	if !isClosed(in.looked) {
		defer close(in.looked)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	end := time.Now().Add(stallLimit)
	_, _ = in.early.ReadFrom(readerFunc(func(p []byte) (int, error) { // the stream repeats its failure
		if in.records.ended || in.early.Len() > mostDrained || time.Now().After(end) {
			return 0, errStopping
		}
		in.wake()
		return in.take(p)
	}))
}

// shut takes all that the endpoint has acknowledged, and lets it acknowledge no more. It reports whether the clean end was among that.
func (in *inbox) shut() (ended bool) {
	in.stream.CloseRead()
	in.mu.Lock()
	defer in.mu.Unlock()
	for err := os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); {
		in.wake()
		_, err = in.early.ReadFrom(readerFunc(in.take))
	}
	return in.records.ended
}

func (in *inbox) take(p []byte) (int, error) {
	n, err := in.stream.Read(p)
	in.records.follow(p[:n])
	if in.records.ended || (err != nil && !errors.Is(err, os.ErrDeadlineExceeded)) {
		in.exhaust()
	}
	return n, err
}
