package onset

import (
	"fmt"
	"math/rand/v2"
	"os"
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
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel that lacks it has none
	return Clock{host, fmt.Sprintf("%016x", xxh3.HashString(host+string(boot)+string(offsets))), func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it fails only for an unknown clock
		return time.Duration(now.Nano())
	}, time.Now}
}

func sinceEpoch(t time.Time) time.Duration { return time.Duration(t.UnixNano()) }
