//go:build !unix

package procs

import "time"

func cpuTime() (_ time.Duration, ok bool) { return 0, false }
