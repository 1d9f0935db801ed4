package forward

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/braid-net/braid"
)

const (
	// stallLimit is how long the last data of a broken connection may wait for a
	// reader. Without one, a program that writes and never reads would keep the
	// reset from ever reaching it. It outlasts the loss of a relay.
	stallLimit = 3 * time.Second
	// lookEvery is how often anything that is blocked looks at the rest of the connection.
	lookEvery = 500 * time.Millisecond
	// mostDiscarded is how much a forsaken program may write before it reads. It may never mean to.
	mostDiscarded = 2 * mostDrained
)

var (
	errPeerGone = errors.New("the other program's connection is gone")
	errStopping = errors.New("the forwarder is stopping")
	errUnsure   = errors.New("a program on another machine had not been seen to end, and may have closed with data unsent")
	errStranded = errors.New("its program had closed, and the memory for such data was full")
	errDropped  = errors.New("its program wrote and closed after a forwarder had begun to stop")
	errCutShort = errors.New("its program had ended, and a forwarder stopped before all that it wrote was carried")
	errUnread   = errors.New("its program kept writing after a forwarder had begun to stop, and had not read what the other wrote")
	errSilent   = errors.New("the other host did not answer, and its program may have closed with data unsent")
	errStalled  = errors.New("the last data of a broken connection was not read")
)

// A splice joins a program's connection to a stream. The program gets all that the
// other one's connection delivered, and then the same ending: a clean end, or a reset.
//
// So a failure in one direction does not stop the other. A server that answers
// and closes before an upload ends breaks the upload, and its answer still arrives.
type splice struct {
	socket    *socket
	stream    *braid.Conn
	inbox     *inbox
	inquiries *inquiries

	programEnded atomic.Bool   // it has cleanly ended what it writes
	received     chan struct{} // closed once nothing more will be written to the program
	beginDiscard func()        // see unblock
	discarded    int64         // bytes
	withheld     int64         // bytes; see pass
	orphan       bool          // pass has found that the program closed with data unsent
	gaveEnd      bool          // the program has been given the other's clean end
	uncarried    bool          // the stream did not take something that was read from the program
	refused      error         // why the stream took no more of what the program writes
	seekEnd      func()        // makes the inbox look ahead

	ctx       context.Context // ends when the connection breaks, with the first reason
	fail      context.CancelCauseFunc
	finishing context.Context
	lose      func(why error)
}

// join copies both ways until both have ended, or the forwarder is closed. It closes both connections.
// Once that is finishing, it only carries what either program has written already, if its clean end follows.
// If that then cannot be sent, it calls lose.
func (f *Forwarder) join(program *socket, stream *braid.Conn) error {
	tcp, ctx, finishing, lose := program.TCPConn, f.ctx, f.finishing, f.lose
	s := &splice{socket: program, stream: stream, finishing: finishing, lose: lose, inquiries: f.inquiries, received: make(chan struct{})}
	s.inbox = &inbox{stream: stream, looked: make(chan struct{})}
	s.inbox.finishing, s.seekEnd = context.WithCancel(finishing)
	defer s.seekEnd()
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	s.inbox.open, s.inbox.exhaust = context.WithCancel(s.ctx)
	spare := context.AfterFunc(ctx, func() {
		tcp.Close()
		stream.Abort()
	})
	defer spare()
	defer context.AfterFunc(finishing, s.socket.drain)()
	defer context.AfterFunc(s.inbox.finishing, s.inbox.wake)()

	var sending sync.WaitGroup
	s.beginDiscard = sync.OnceFunc(func() { sending.Go(s.discard) })
	sending.Go(s.send)
	err := s.receive()
	if s.socket.unwritable.Load() || s.withheld > 0 {
		sending.Wait() // closing the socket would discard what the program wrote before it left
	}
	if err == nil && s.programEnded.Load() {
		tcp.SetLinger(-1) // a clean end, even if this process dies now
	}
	s.flush()
	cutShort := s.stopping() && (s.orphan || program.endCame()) // send may not have read as far as that end, and now never will
	ended, unread := !program.open(), program.unread()
	tcp.Close()
	sending.Wait()
	err = cmp.Or(err, s.refused)
	if s.discarded > 0 && ended && program.calls { // it may never see the reset, as a destination's client does
		lose(errDropped)
		return err
	}
	if s.withheld > 0 && err == nil && !program.calls { // likewise, of the far program
		lose(errDropped)
	}
	if cutShort && !s.programEnded.Load() && s.owes(unread) {
		lose(errCutShort)
	}
	return err
}

// owes reports whether data is lost with a program's clean end, if a stop kept that from the stream. It goes by what
// is left once the connection is closed, and not by how that came about. unread is what the kernel still held.
func (s *splice) owes(unread int) bool {
	left := s.uncarried || s.discarded > 0 || s.socket.early.Len()+unread > 0
	if s.socket.calls && left {
		return true
	}
	// What the stream took may not have arrived either. But once the other program has ended, this is a client
	// that has had its answer, or a destination whose client waits for one and sees the reset.
	return s.finishing.Err() != nil && !s.gaveEnd && (left || s.socket.wrote)
}

// send carries what the program writes, and closes the stream once the program can take no more.
func (s *splice) send() {
	stream := patientWriter{s.stream, s.ctx, s.whileBlocked}
	err := sendRecords(writerFunc(func(p []byte) (int, error) {
		n, err := stream.Write(p)
		s.uncarried = err != nil
		return n, err
	}), s.socket)
	left := s.socket.unreadable.Load() && !errors.Is(err, net.ErrClosed) // it was not cut from this side
	if err != nil && s.socket.cutMayLose(s.finishing, left) {
		s.lose(errUnsure)
	}
	if err != nil && s.socket.stranded && s.socket.outcome != io.EOF {
		s.lose(errStranded)
	}
	if errors.Is(err, errStopping) {
		if s.socket.unsure {
			s.lose(errUnsure)
		}
		s.socket.forsaken.Store(true)
		s.stopReceiving()
		s.stream.Abandon()
		return
	}
	defer s.stream.Close()
	if !s.socket.wrote { // a clean end alone is none of a program's data
		s.stream.Forgo()
	}
	var exhausted <-chan struct{}
	switch {
	case err == nil:
		s.programEnded.Store(true)
		// If the other program is gone, what it wrote is no less good.
		if err := sendCleanEnd(stream); errors.Is(err, errStalled) {
			s.lose(err)
		}
	case s.socket.unreadable.Load():
		s.fail(err)
	case !s.stopping():
		s.fail(err)
		s.seekEnd() // for giveUp
	default: // a forwarder is stopping, so the connection is broken only if what the other program wrote has no clean end
		s.refused, exhausted = err, s.inbox.open.Done()
		s.socket.forsaken.Store(true)
		s.seekEnd()
	}
	if err != nil && s.finishing.Err() != nil && s.socket.outcome == io.EOF { // it had ended behind a blocked stream
		s.lose(err)
	}
	if errors.Is(err, errStalled) && s.socket.leftCleanly() {
		s.lose(err)
	}
	// After a half-close no read is waiting to be told of a reset, so look for one.
	for wait := time.Millisecond; !s.socket.dead(); wait = min(2*wait, lookEvery) {
		select {
		case <-s.received:
			return
		case <-exhausted:
			exhausted = nil
			if s.ctx.Err() == nil && !s.inbox.shut() {
				s.fail(err)
			}
		case <-s.finishing.Done():
			s.stopReceiving()
			return // so the stream closes, and a program that still reads is reset
		case <-time.After(wait):
		}
	}
	if s.finishing.Err() != nil && s.ctx.Err() == nil { // unless it is asked, the far forwarder takes the close for a broken connection
		s.stopReceiving()
	}
}

// stopping reports whether either forwarder is known to be.
func (s *splice) stopping() bool { return s.finishing.Err() != nil || s.socket.askedAfter.Load() }

// stopReceiving breaks the connection, unless the other program has ended. Otherwise one that does not read would be waited for.
func (s *splice) stopReceiving() {
	select {
	case <-s.received:
	case <-s.inbox.looked:
		silent := s.awaitEnd()
		if !s.inbox.shut() {
			if silent {
				s.lose(errSilent)
			}
			s.fail(errStopping)
		}
	}
}

// awaitEnd returns when the stream has no more to give, or the other program is found not to have ended, or its host to be silent.
func (s *splice) awaitEnd() (silent bool) {
	open := s.inbox.open
	if open.Err() != nil {
		return false
	}
	will, silent := s.inquiries.willEnd(open, s.stream.RemoteAddr(), s.socket.other)
	if will {
		<-open.Done()
	}
	return silent
}

// whileBlocked finds whether the program has ended. If not, a forwarder that is finishing owes it nothing.
func (s *splice) whileBlocked() error {
	if s.finishing.Err() == nil {
		s.socket.rescue()
	} else if s.socket.readAhead() == errStopping {
		return errStopping
	} else if s.socket.unwritable.Load() && !s.socket.leftCleanly() {
		s.fail(errProgramGone)
	}
	return nil
}

// unblock is for when the program takes no data. It may be waiting to write, and nothing else reads one that is forsaken.
func (s *splice) unblock() {
	if s.socket.forsaken.Load() && s.ctx.Err() == nil {
		s.beginDiscard()
	}
}

// discard drops what the program writes, until it ends, passes mostDiscarded or its socket is closed. The other program gets a reset in place of that.
func (s *splice) discard() {
	for err := error(nil); err == nil || errors.Is(err, os.ErrDeadlineExceeded); {
		s.socket.SetReadDeadline(time.Time{})
		var n int64
		n, err = io.CopyN(io.Discard, readerFunc(s.socket.take), copyBuffer)
		s.discarded += n
		if s.discarded > mostDiscarded {
			if s.ctx.Err() == nil {
				s.lose(errUnread)
				s.fail(errUnread)
			}
			return
		}
	}
}

// receive carries what the other program writes, and returns when the stream has no more to say.
func (s *splice) receive() error {
	err := receiveRecords(writerFunc(s.pass), s.inbox)
	if errors.Is(err, errStalled) {
		s.giveUp()
	}
	if err != nil {
		s.fail(err)
		close(s.received)
		return context.Cause(s.ctx)
	}
	// A client that ended first did not wait for this, so it says nothing of whether its upload arrived.
	late := s.socket.calls && s.socket.forsaken.Load() && s.socket.endCame()
	s.gaveEnd = s.socket.CloseWrite() == nil && !late // if this program is gone, send finds out how it went
	close(s.received)
	_, _ = s.inbox.Read(make([]byte, 1)) // until either end closes it
	return context.Cause(s.ctx)
}

// pass writes to the program. Once the forwarder is finishing, what comes for one that has ended and gone is dropped, and breaks nothing:
// the other program is still owed what it wrote.
func (s *splice) pass(p []byte) (n int, err error) {
	if s.withheld == 0 && s.awaitUnsent() {
		n, err = patientWriter{s.socket, s.ctx, func() error {
			s.unblock()
			s.inbox.lookAhead()
			return nil
		}}.Write(p)
		if !errors.Is(err, syscall.EPIPE) || s.finishing.Err() == nil {
			return n, err
		}
	}
	s.withheld += int64(len(p) - n)
	if s.withheld > mostDiscarded {
		s.lose(errUnread)
		return n, errUnread
	}
	return len(p), nil
}

// awaitUnsent waits until send has taken what a closed program's kernel holds, which a write would make it discard.
// It reports whether to write. A forwarder that is finishing does not wait, and does not write.
func (s *splice) awaitUnsent() bool {
	for wait := time.Millisecond; s.socket.orphaned(); wait = min(2*wait, lookEvery/10) {
		s.orphan = true
		if s.finishing.Err() != nil {
			return false
		}
		if s.ctx.Err() != nil || s.socket.forsaken.Load() { // nothing more will be carried
			break
		}
		time.Sleep(wait)
	}
	return true
}

// giveUp is for when a program that is still there will not get the rest. If that had a clean end behind it, its writer cannot be told.
// If some has yet to arrive, the far endpoint reports it.
func (s *splice) giveUp() {
	if s.inbox.shut() {
		s.lose(errStalled)
	}
}

// flush waits until the program's machine has all that was written to it. A reset
// discards the rest, and so, after a minute or two, does the kernel once a socket is closed.
func (s *splice) flush() {
	moved, before := time.Now(), s.socket.unsent()
	for wait := time.Millisecond; before > 0; wait = min(2*wait, lookEvery) {
		time.Sleep(wait)
		left := s.socket.unsent()
		if left < before {
			moved, before = time.Now(), left
		}
		if time.Since(moved) > lookEvery {
			s.unblock()
		}
		if s.ctx.Err() != nil && time.Since(moved) > stallLimit {
			s.giveUp()
			return
		}
	}
}

// patientWriter waits for its reader for ever, unless the connection has broken.
type patientWriter struct {
	conn    net.Conn
	broken  context.Context
	blocked func() error // is called now and then while it waits, and may end that
}

func (w patientWriter) Write(p []byte) (int, error) {
	written := 0
	for stalled := time.Duration(0); stalled < stallLimit; {
		w.conn.SetWriteDeadline(time.Now().Add(lookEvery))
		n, err := w.conn.Write(p[written:])
		written += n
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return written, err
		case n == 0 && w.broken.Err() != nil:
			stalled += lookEvery
		default:
			stalled = 0
		}
		if err := w.blocked(); err != nil {
			return written, err
		}
	}
	return written, errStalled
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
