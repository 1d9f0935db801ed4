package forward

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid"
)

// inbox is the reading end of a splice's stream. Once the forwarder is finishing it looks ahead for the far program's end,
// since that program has then gone, and could not be told that its data was dropped. One goroutine reads it.
type inbox struct {
	stream    *braid.Conn
	finishing context.Context
	abandoned atomic.Bool // makes Read fail, and leaves the stream as it is

	early  bytes.Buffer
	looked chan struct{} // closed once owed is known
	owed   bool          // early has the rest of the stream, and its clean end
}

// wake makes a Read that is waiting look ahead.
func (in *inbox) wake() { in.stream.SetReadDeadline(time.Now().Add(lookEvery)) }

func (in *inbox) Read(p []byte) (int, error) {
	for !in.abandoned.Load() {
		in.lookAhead()
		switch {
		case in.early.Len() > 0:
			return in.early.Read(p)
		case in.owed:
			return 0, io.EOF
		case in.finishing.Err() != nil:
			in.wake()
		}
		if n, err := in.stream.Read(p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
	return 0, errStopping
}

// lookAhead takes what the stream gives with hardly a gap, once.
func (in *inbox) lookAhead() {
	if in.finishing.Err() == nil || isClosed(in.looked) {
		return
	}
	defer close(in.looked)
	end := time.Now().Add(stallLimit)
	_, err := in.early.ReadFrom(readerFunc(func(p []byte) (int, error) {
		if in.early.Len() > mostDrained || time.Now().After(end) {
			return 0, errStopping
		}
		in.wake()
		return in.stream.Read(p)
	}))
	in.owed = err == nil && bytes.HasSuffix(in.early.Bytes(), make([]byte, lengthSize))
}
