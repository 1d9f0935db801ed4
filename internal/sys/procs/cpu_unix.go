//go:build unix

package procs

import (
	"syscall"
	"time"
)

// cpuTime returns what the process has used.
func cpuTime() (_ time.Duration, ok bool) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}
