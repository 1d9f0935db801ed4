package procs

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kilobytes returns a figure of the mapping that starts at an address.
func kilobytes(t *testing.T, start uintptr, name string) (n int) {
	maps, err := os.ReadFile("/proc/self/smaps")
	_, mapping, _ := strings.Cut(string(maps), fmt.Sprintf("\n%x-", start))
	_, figure, _ := strings.Cut(mapping, "\n"+name+":")
	if _, bad := fmt.Sscan(figure, &n); bad != nil {
		t.Fatal(err, bad)
	}
	return n
}

func TestOnlyPagesThatAreMostlyInUseAreJoined(t *testing.T) {
	whole, err := unix.Mmap(-1, 0, 6*hugePage, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(whole) }()
	base := uintptr(unsafe.Pointer(&whole[0]))
	start := base&^(hugePage-1) + hugePage
	heap := whole[start-base:][:3*hugePage]
	if err := unix.Mprotect(heap, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	text := bytes.Repeat([]byte("used"), (hugePage+hugePage/8)/4)
	copy(heap, text)
	if kilobytes(t, start, "AnonHugePages") > 0 {
		t.Skip("this kernel gives huge pages unasked")
	}
	joinPages(start-hugePage, 5*hugePage)
	if !bytes.HasPrefix(heap, text) {
		t.Error("the bytes have changed")
	}
	switch joined := kilobytes(t, start, "AnonHugePages") << 10; {
	case joined == 0 && unix.Madvise(heap[:hugePage], unix.MADV_COLLAPSE) != nil:
		t.Skip("this kernel will not join pages")
	case joined != hugePage:
		t.Errorf("%d bytes were joined, want one page", joined)
	}
}
