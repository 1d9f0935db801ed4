package procs

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bell is a descriptor that a goroutine sets off, and then waits for as it would for a socket.
// A thread that slept in a system call would have to hand its processor to another.
type bell struct {
	file *os.File // nil if the system had no descriptor to give
	raw  syscall.RawConn
	set  bool
	try  func(fd uintptr) bool
}

func newBell(fd int, err error, setOff func(fd uintptr) syscall.Errno) *bell {
	b := new(bell)
	if err != nil {
		return b
	}
	b.file = os.NewFile(uintptr(fd), "bell")
	b.raw, _ = b.file.SyscallConn() // fails only for a nil file
	b.try = func(fd uintptr) bool {
		if b.set {
			return true
		}
		b.set = true
		return setOff(fd) != 0
	}
	return b
}

// wait may return early. Without a descriptor it sleeps instead.
func (b *bell) wait(instead time.Duration) {
	if b.file == nil {
		time.Sleep(instead)
		return
	}
	b.set = false
	_ = b.raw.Read(b.try)
}

func (b *bell) close() { _ = b.file.Close() }

// newDoorbell returns a bell that rings at once. The scheduler hears it only when it has run out of work, and looks at all the sockets.
func newDoorbell() *bell {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	one := new(uint64(1))
	return newBell(fd, err, func(fd uintptr) syscall.Errno {
		// Each write is an event of its own, and the count lasts for ever, so it never needs reading.
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(one)), unsafe.Sizeof(*one))
		return errno
	})
}

// Timer lets one goroutine sleep by the kernel's timers, which are finer than the runtime's.
type Timer struct {
	bell   *bell
	length unix.ItimerSpec
}

// NewTimer returns a timer, which must be closed.
func NewTimer() *Timer {
	t := new(Timer)
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	t.bell = newBell(fd, err, func(fd uintptr) syscall.Errno {
		// Setting the timer also clears its last expiry, so it never needs reading.
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&t.length)), 0, 0, 0)
		return errno
	})
	return t
}

// Sleep may wake early. The process's naps will make it no later than slack.
func (t *Timer) Sleep(d, slack time.Duration) {
	if d > 0 {
		Hurry(slack)
		t.length.Value = unix.NsecToTimespec(int64(d))
		t.bell.wait(d)
	}
}

// Close frees the timer.
func (t *Timer) Close() { t.bell.close() }
