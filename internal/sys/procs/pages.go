package procs

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/drive"
)

// A node that wakes from a nap finds its pages forgotten, and a virtual machine takes long to look each up. So the start of the heap,
// where Go keeps what it can, is joined into huge pages. Asking for those in advance would make page faults wait while the kernel compacts memory.
const (
	hugePage   = 2 << 20
	joinedHeap = 64 << 20
	// The heap grows soon after the start. Later only the collector splits its pages.
	firstJoin, lastJoin = time.Second, 30 * time.Second
)

// earlyHeap is near the start of the heap. The linker would place one whose size is a constant.
var earlyHeap = make([]byte, unix.Getpagesize())

// keepPagesJoined runs until ctx ends. Linux before 6.1 refuses, which costs only the gain.
func keepPagesJoined(ctx context.Context) {
	for wait := firstJoin; drive.Sleep(ctx, wait) == nil; wait = min(wait*3/2, lastJoin) {
		joinPages(uintptr(unsafe.Pointer(unsafe.SliceData(earlyHeap))), joinedHeap)
	}
}

// joinPages leaves out what is mostly not in memory, so that the process grows little.
func joinPages(from, size uintptr) {
	resident := make([]byte, hugePage/unix.Getpagesize())
	for at := from &^ (hugePage - 1); at < from+size; at += hugePage {
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
			continue
		}
		count := 0
		for _, page := range resident {
			count += int(page & 1)
		}
		if 2*count >= len(resident) {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE)
		}
	}
}
