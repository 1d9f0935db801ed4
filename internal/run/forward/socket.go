package forward

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/sys/rawio"
)

// resetOnClose makes closing the connection send a reset. It is set from the
// start because the kernel closes a dead process's sockets, and would otherwise
// tell the program that a truncated transfer had ended well.
func resetOnClose(tcp *net.TCPConn) { tcp.SetLinger(0) }

// socket is a program's connection, whose Read gives io.EOF only for a clean end.
//
// The kernel reports a reset once, to whichever call comes first. If that is a
// write, a read then gives EOF, as if the program had finished. So Read believes
// an EOF only when it knows how the write in progress went.
type socket struct {
	*net.TCPConn

	writing sync.Mutex // held for each Write, which must have a deadline
	cut     error      // a failure that a write was told of in the reader's place

	unwritable atomic.Bool
	unreadable atomic.Bool
	draining   atomic.Bool
	drained    int // bytes, since then
}

// mostDrained is more than the kernel holds for one connection at both its ends.
const mostDrained = 64 << 20

// drain makes Read fail with errStopping once it has given what the program has written so far, unless a clean end follows that.
func (s *socket) drain() {
	s.draining.Store(true)
	s.SetReadDeadline(time.Now().Add(lookEvery))
}

func (s *socket) read(p []byte) (int, error) {
	if s.draining.Load() {
		s.SetReadDeadline(time.Now().Add(lookEvery))
	}
	n, err := s.TCPConn.Read(p)
	if s.draining.Load() {
		s.drained += n
	}
	if errors.Is(err, os.ErrDeadlineExceeded) || s.drained > mostDrained {
		err = errStopping
	}
	return n, err
}

// idle reports whether the program has neither written anything that is unread, nor ended.
func (s *socket) idle() bool {
	var unread int
	rawio.Control(s.TCPConn, func(fd int) { unread, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	return unread == 0 && rawio.TCPInfo(s.TCPConn).State == unix.BPF_TCP_ESTABLISHED
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.read(p)
	if err == io.EOF {
		s.writing.Lock()
		if s.cut != nil {
			err = s.cut
		}
		s.writing.Unlock()
	}
	if err != nil && err != io.EOF {
		s.unreadable.Store(true)
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	n, err := s.TCPConn.Write(p)
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	s.unwritable.Store(true)
	// EPIPE means that the reset came after a clean end, or that Read has been told of it.
	if !errors.Is(err, syscall.EPIPE) {
		s.cut = err
	}
	return n, err
}

// over reports whether the kernel has done with the connection: it is reset, finished in both directions, or closed here.
func (s *socket) over() bool {
	state := rawio.TCPInfo(s.TCPConn).State
	return state == 0 || state == unix.BPF_TCP_CLOSE
}

// dead reports whether the connection is known to be over, in both directions.
func (s *socket) dead() bool { return s.over() || s.unreadable.Load() }

// unsent returns how many written bytes may yet reach the program's machine.
func (s *socket) unsent() (unacknowledged int) {
	if !s.over() {
		rawio.Control(s.TCPConn, func(fd int) { unacknowledged, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	}
	return unacknowledged
}
