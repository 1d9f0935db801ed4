package onset

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Clock is a steady one. Readings of clocks that have the same name can be compared.
type Clock struct {
	Host string
	Name string
	Now  func() time.Duration
	Wall func() time.Time
}

// SinceBoot returns a host's clock that outlasts its processes. Its name has the host's, since clones of a virtual machine share a boot's ID.
func SinceBoot(host string) Clock {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil { // each restart then counts as a reboot
		boot = fmt.Append(nil, rand.Uint64())
	}
	offset := namespaceOffset()
	return Clock{host, fmt.Sprintf("%016x", xxh3.HashString(host+string(boot))), func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it fails only for an unknown clock
		return time.Duration(now.Nano()) - offset
	}, time.Now}
}

// namespaceOffset is what this process's time namespace adds to the time since the boot.
func namespaceOffset() time.Duration {
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel that lacks it has none
	_, boot, _ := strings.Cut(string(offsets), "boottime")
	var seconds, nanoseconds time.Duration
	_, _ = fmt.Sscan(boot, &seconds, &nanoseconds)
	return seconds*time.Second + nanoseconds
}

func sinceEpoch(t time.Time) time.Duration { return time.Duration(t.UnixNano()) }
