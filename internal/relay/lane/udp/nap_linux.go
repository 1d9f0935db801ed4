package udp

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// napper sleeps by the kernel's timers, which are finer than the runtime's. It waits on a
// descriptor, since a thread that slept in a system call would have to hand its processor to another.
type napper struct {
	file   *os.File // nil if there is no timer to be had
	raw    syscall.RawConn
	length unix.ItimerSpec
	armed  bool
	try    func(fd uintptr) bool
}

func newNapper() *napper {
	n := new(napper)
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return n
	}
	n.file = os.NewFile(uintptr(fd), "timer")
	n.raw, _ = n.file.SyscallConn() // fails only for a nil file
	n.try = func(fd uintptr) bool {
		if n.armed {
			return true
		}
		n.armed = true
		// Setting the timer also clears its last expiry, so it never needs reading.
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&n.length)), 0, 0, 0)
		return errno != 0
	}
	return n
}

// nap may wake early.
func (n *napper) nap(d time.Duration) {
	if n.file == nil || d <= 0 {
		time.Sleep(d)
		return
	}
	n.length.Value, n.armed = unix.NsecToTimespec(int64(d)), false
	_ = n.raw.Read(n.try)
}

func (n *napper) close() { _ = n.file.Close() }
