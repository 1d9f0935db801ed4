package procs

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
)

// Go lets garbage grow as large as the live heap, taking a large heap to be slow to trace. A host's is
// mostly tensors and frames, which have no pointers. Left alone, its memory creeps for many minutes towards twice their size.
const (
	garbageAllowed = 24 << 20
	// Each collection lets go of idle frames, so a large host must not have several in a step.
	leastPercent, mostPercent = 12, 100
)

// limitGarbage keeps the collector's setting in step with the live heap, until stop is called.
// It does nothing if the environment sets GOGC.
func limitGarbage() (stop func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, mostPercent
	return drive.Every(time.Second, func() {
		metrics.Read(live)
		wanted := garbagePercent(live[0].Value.Uint64())
		if wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
	})
}

func garbagePercent(live uint64) int {
	return int(min(max(100*garbageAllowed/max(live, 1), leastPercent), mostPercent))
}
