package forward

import (
	"bytes"
	"context"
	"errors"
	"os"
	"time"

	"github.com/braid-net/braid"
)

// inbox is the reading end of a splice's stream. Once the forwarder is finishing it looks ahead for the far program's end,
// since that program has then gone, and could not be told that its data was dropped. One goroutine reads it.
type inbox struct {
	stream    *braid.Conn
	finishing context.Context

	records framing // of all that was taken from the stream
	early   bytes.Buffer
	looked  chan struct{} // closed once owed is known
	owed    bool          // the clean end has been taken from the stream
}

// wake makes a Read that is waiting look ahead.
func (in *inbox) wake() { in.stream.SetReadDeadline(time.Now().Add(lookEvery)) }

func (in *inbox) Read(p []byte) (int, error) {
	for {
		in.lookAhead()
		switch {
		case in.early.Len() > 0:
			return in.early.Read(p)
		case in.finishing.Err() != nil:
			in.wake()
		}
		if n, err := in.take(p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}

// lookAhead takes what the stream gives with hardly a gap, once.
func (in *inbox) lookAhead() {
	if in.finishing.Err() == nil || isClosed(in.looked) {
		return
	}
	defer close(in.looked)
	end := time.Now().Add(stallLimit)
	_, _ = in.early.ReadFrom(readerFunc(func(p []byte) (int, error) { // the stream repeats its failure
		if in.records.ended || in.early.Len() > mostDrained || time.Now().After(end) {
			return 0, errStopping
		}
		in.wake()
		return in.take(p)
	}))
	in.owed = in.records.ended
}

func (in *inbox) take(p []byte) (int, error) {
	n, err := in.stream.Read(p)
	in.records.follow(p[:n])
	return n, err
}
