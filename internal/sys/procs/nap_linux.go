package procs

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// holdProcessor sleeps without telling the scheduler, which would hand the processor to a thread that waits on the sockets.
func holdProcessor(d time.Duration) {
	if d > 0 {
		length := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0) // a signal only shortens the nap
	}
}
