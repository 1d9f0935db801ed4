//go:build !linux

package procs

import "time"

// holdProcessor cannot do so here, and lets others run.
func holdProcessor(d time.Duration) { time.Sleep(d) }
