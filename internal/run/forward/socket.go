package forward

import (
	"bytes"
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

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/sys/rawio"
)

// resetOnClose makes closing a new socket send a reset, and likewise those that it accepts. It is set from the
// start because the kernel closes a dead process's sockets, and would otherwise
// tell the program that a truncated transfer had ended well.
func resetOnClose(_, _ string, socket syscall.RawConn) (err error) {
	failure := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	return cmp.Or(failure, err)
}

func listen(ctx context.Context, address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: resetOnClose}).Listen(ctx, "tcp", address)
}

// socket is a program's connection, whose Read gives io.EOF only for a clean end.
//
// The kernel reports a reset once, to whichever call comes first. If that is a
// write, a read then gives EOF, as if the program had finished. So Read believes
// an EOF only when it knows how the write in progress went.
type socket struct {
	*net.TCPConn

	writing sync.Mutex // held for each Write, which must have a deadline
	cut     error      // a failure that a write was told of in the reader's place

	reading sync.Mutex // held for each take
	taken   uint64     // bytes that the kernel has given

	unwritable atomic.Bool
	unreadable atomic.Bool
	forsaken   atomic.Bool // a stopping forwarder, at either end, has found it open, and carries no more of it
	askedAfter atomic.Bool // by the far forwarder, which does so only when it is stopping
	draining   atomic.Bool
	drained    int           // bytes, since then
	starved    time.Duration // and how long reads have waited for them

	elsewhere bool      // the program is in another network namespace, so nothing shows whether it has closed
	calls     bool      // it is a tunnel's client, and nobody who asked for its data would see the reset
	probed    time.Time // since when keep-alives have asked after it
	unsure    bool      // it may have closed, with data still in its own kernel

	own, other contact // of this end and the far one

	early   bytes.Buffer // see readAhead
	outcome error        // what follows that
	ended   bool         // see hasEnded
	wrote   bool         // Read has given something

	rescued    int64         // bytes; see rescue
	allRescued *atomic.Int64 // the same, of all the forwarder's connections
	stranded   bool          // the program has closed, and there was no memory for its data
	blocked    time.Time     // since when nothing has been taken from the kernel; see sip
}

const (
	// mostRescued bounds the memory that a running forwarder gives to programs that have closed. Those that only may have get half.
	mostRescued = 1 << 30
	// sipEvery is well within the minutes for which a kernel keeps a closed socket whose data does not move.
	sipEvery = time.Minute
)

// rescue takes into memory what a program has written and closed, since its kernel gives
// that up if it cannot move for some minutes. It is for the goroutine that reads.
func (s *socket) rescue() { s.rescueAt(time.Now(), orphaned) }

func (s *socket) rescueAt(now time.Time, orphaned func(*net.TCPConn) (is, known bool)) {
	if s.outcome != nil || !s.open() {
		return
	}
	switch closed, known := orphaned(s.TCPConn); {
	case closed && s.allRescued.Load() >= mostRescued:
		s.stranded = true
	case closed:
		s.keep(readerFunc(s.take))
	case !known:
		s.sip(now)
	}
}

// sip now and then takes enough to open the window of a program that may have closed.
func (s *socket) sip(now time.Time) {
	if s.blocked.IsZero() {
		s.blocked = now
	}
	if now.Sub(s.blocked) < sipEvery || s.allRescued.Load() >= mostRescued/2 {
		return
	}
	s.blocked = now
	some := io.LimitReader(readerFunc(s.take), int64(min(s.unread(), max(s.unread()/4, copyBuffer))))
	s.keep(readerFunc(func(p []byte) (int, error) {
		n, err := some.Read(p)
		if err == io.EOF { // the limit's, and not the program's
			err = os.ErrDeadlineExceeded
		}
		return n, err
	}))
}

// keep takes into memory what comes at once.
func (s *socket) keep(from io.Reader) {
	s.SetReadDeadline(time.Now().Add(lookEvery))
	n, err := s.early.ReadFrom(from)
	s.SetReadDeadline(time.Time{})
	s.rescued += n
	s.allRescued.Add(n)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		s.outcome = cmp.Or(err, io.EOF)
	}
}

// release closes the connection, once nothing uses it.
func (s *socket) release() {
	s.Close()
	s.allRescued.Add(-s.rescued)
}

// mostDrained is more than the kernel holds for one connection at both its ends.
const mostDrained = 64 << 20

// remoteLimit is how long a stopping forwarder waits in all for what a program elsewhere is still sending.
const remoteLimit = 30 * time.Second

// drain makes Read fail with errStopping once it has given what the program has written so far, unless a clean end follows that.
func (s *socket) drain() {
	s.draining.Store(true)
	s.SetReadDeadline(time.Now().Add(lookEvery))
}

func (s *socket) read(p []byte) (int, error) {
	if s.early.Len() > 0 {
		return s.early.Read(p)
	}
	if s.rescued > 0 {
		s.allRescued.Add(-s.rescued)
	}
	s.early, s.rescued, s.blocked = bytes.Buffer{}, 0, time.Time{}
	if s.outcome != nil {
		return 0, s.outcome
	}
	return s.readKernel(p)
}

// take is the only way in which the connection is read, so that endCame can count.
func (s *socket) take(p []byte) (int, error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	n, err := s.TCPConn.Read(p)
	s.taken += uint64(n)
	return n, err
}

func (s *socket) readKernel(p []byte) (int, error) {
	began, empty := time.Now(), false
	if s.draining.Load() {
		empty = s.unread() == 0 && s.open()
		s.SetReadDeadline(began.Add(lookEvery))
	}
	n, err := s.take(p)
	if s.draining.Load() {
		s.drained += n
	}
	if empty { // what a program wrote before it ended comes with hardly a gap
		s.starved += time.Since(began)
	}
	late := errors.Is(err, os.ErrDeadlineExceeded)
	switch {
	case late && (s.unread() > 0 || !s.open()): // it is this process that was slow
		return s.readKernel(p)
	case s.elsewhere && (s.starved > remoteLimit || s.drained > mostDrained) && s.open():
		err, s.unsure = errStopping, true
	case late && s.elsewhere && (s.calls || s.mayHoldMore()):
		return s.readKernel(p)
	case late, !s.elsewhere && (s.drained > mostDrained || (s.starved > stallLimit && s.open())):
		err = errStopping
	}
	return n, err
}

// mayHoldMore reports whether a silent program's kernel may have data on its way. One that has none answers keep-alives, and sends nothing.
func (s *socket) mayHoldMore() bool {
	if s.probed.IsZero() {
		s.probed = time.Now()
		s.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: int(2 * remoteLimit / time.Second)})
	}
	info, limit := rawio.TCPInfo(s.TCPConn), uint32(stallLimit.Milliseconds())
	if time.Since(s.probed) < stallLimit || info.Last_data_recv < limit {
		return true
	}
	s.unsure = s.unsure || info.Last_ack_recv > limit // for good: when it is heard again, its next attempt may be far off
	return s.unsure
}

func (s *socket) unread() (count int) {
	rawio.Control(s.TCPConn, func(fd int) { count, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	return count
}

// open reports whether neither an end nor a reset has come from the program.
func (s *socket) open() bool {
	state := rawio.TCPInfo(s.TCPConn).State
	return state == unix.BPF_TCP_ESTABLISHED || state == unix.BPF_TCP_FIN_WAIT1 || state == unix.BPF_TCP_FIN_WAIT2
}

// endCame reports whether the program has cleanly ended what it writes, even if that end still waits
// in its own kernel, or a reset has followed it. Any goroutine may ask, and it takes no report from the kernel.
func (s *socket) endCame() bool {
	// In this order, or an end that came between the two looks would be missed.
	if program, known := lookUp(s.TCPConn); known && program.closing() {
		return true
	}
	if s.open() {
		return false
	}
	s.reading.Lock() // no read waits any more
	defer s.reading.Unlock()
	return rawio.TCPInfo(s.TCPConn).Bytes_received > s.taken+uint64(s.unread()) // the kernel counts an end as a byte
}

// readAhead drains the socket into memory, and returns how its data ends. A program's end may be waiting behind
// a full buffer, and its kernel keeps a closed socket's data for only some minutes. It is for the goroutine that reads.
func (s *socket) readAhead() error {
	if s.outcome == nil {
		s.drain()
		_, err := s.early.ReadFrom(readerFunc(s.readKernel))
		s.outcome = cmp.Or(err, io.EOF)
	}
	return s.outcome
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// hasEnded reports whether the program has cleanly ended what it writes. That stays so when keep-alives later find it gone.
// It may take the kernel's one report of a reset, so a socket that is over and has not ended must not be read.
func (s *socket) hasEnded() bool {
	if s.outcome != nil {
		return s.outcome == io.EOF
	}
	switch rawio.TCPInfo(s.TCPConn).State {
	case unix.BPF_TCP_CLOSE_WAIT:
		s.ended = true
	case unix.BPF_TCP_CLOSE:
		rawio.Control(s.TCPConn, func(fd int) {
			failure, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
			s.ended = s.ended || syscall.Errno(failure) == syscall.EPIPE
		})
	}
	return s.ended
}

// leftCleanly reports whether a write has found the program gone, and its clean end had come first. It is for the goroutine that reads.
func (s *socket) leftCleanly() bool {
	if !s.unwritable.Load() || s.readAhead() != io.EOF {
		return false
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.cut == nil
}

// orphaned reports whether the program is known to have closed with data unsent.
func (s *socket) orphaned() bool {
	if s.elsewhere {
		return false
	}
	is, _ := orphaned(s.TCPConn)
	return is
}

// owed reports whether a program has written something, and ended, before any of it was sent.
func (s *socket) owed() bool { return s.hasEnded() && s.early.Len()+s.unread() > 0 }

// cutMayLose reports whether a connection that breaks before its program's end is carried counts as lost data. A client elsewhere
// may have closed, and would never see the reset. Nothing shows whether the far forwarder broke it by stopping, so the
// only one spared is one that left by itself while this forwarder was running.
func (s *socket) cutMayLose(finishing context.Context, left bool) bool {
	return s.calls && s.elsewhere && (finishing.Err() != nil || !left)
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.read(p)
	s.wrote = s.wrote || n > 0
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
