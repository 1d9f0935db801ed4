package apitest

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

// BenchmarkSmallStep sums four bytes among three sites, whose hosts and relays are all in this process.
func BenchmarkSmallStep(b *testing.B) {
	for _, name := range []string{"plain", "logged"} {
		b.Run(name, func(b *testing.B) {
			cfg := braid.JobConfig{Name: b.Name(), Hosts: map[string][]int{"east": {busyHost}, "west": {busyHost}, "north": {busyHost}}}
			members := make([]member, len(siteNames))
			each(len(members), func(rank int) {
				options := []braid.Option{braid.WithLogger(quiet)}
				if name == "logged" {
					options = append(options, braid.WithStepLog(filepath.Join(b.TempDir(), "steps.jsonl"), 0))
				}
				e := must(braid.Open(config.NodeFile(shared.dir, pki.Identity{Role: pki.Host, Site: siteNames[rank], ID: busyHost}), options...))
				b.Cleanup(func() { e.Close() })
				members[rank] = join(e, cfg)
			})
			before := cpuNanoseconds()
			for b.Loop() {
				each(len(members), func(rank int) {
					if err := members[rank].group.AllReduce(b.Context(), make([]byte, 4), make([]byte, 4), braid.F32, braid.Sum); err != nil {
						b.Error(err)
					}
				})
			}
			b.ReportMetric(float64(cpuNanoseconds()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func cpuNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail for this process
	return usage.Utime.Nano() + usage.Stime.Nano()
}
