package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
)

var (
	corpusSize  = flag.Int("corpus", 0, "measure this many generated networks")
	corpusFirst = flag.Uint64("corpus-first", 0, "the seed of the first; those from 1000 on are for reporting, and never for tuning")
	corpusKind  = flag.String("kind", "", "only those of this kind")
)

// fromCorpus returns the measurement that a seed stands for. All move about as many bytes.
func fromCorpus(seed uint64) measurement {
	const stepBytes, leastScale, mostScale = 250e6, 20, 50
	sc := scenario.Corpus(seed)
	scale := float64(2*int64(len(sc.Sites)-1)*sc.Job.Bytes) / stepBytes
	turn := seed / uint64(len(scenario.Kinds))
	return measurement{full: sc, scale: min(max(scale, leastScale), mostScale), wide: turn%2 == 0, weak: turn%5 == 4, steps: 3}
}

// TestCorpus is a measurement, not a check. It judges a change to the data path on hundreds of networks.
func TestCorpus(t *testing.T) {
	if *corpusSize == 0 {
		t.Skip("give -corpus to measure")
	}
	var mu sync.Mutex
	groups := map[string][]figures{}
	t.Run("all", func(t *testing.T) {
		for i := range uint64(*corpusSize) {
			seed := *corpusFirst + i
			m := fromCorpus(seed)
			if *corpusKind != "" && m.full.Name != *corpusKind {
				continue
			}
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				got := m.run(t)
				mu.Lock()
				defer mu.Unlock()
				fmt.Printf("seed %d: %v: %v\n", seed, m, got)
				for _, group := range m.groups() {
					groups[group] = append(groups[group], got)
				}
			})
		}
	})
	fmt.Printf("%-17s %8s  %-22s %-22s %s\n", "median, worst tenth", "networks", "time over floor (mean)", "bytes (mean)", "tenants keep")
	for _, group := range slices.Concat(scenario.Kinds, []string{"wide", "narrow", "weak", "all"}) {
		var times, bytes, tenants []float64
		for _, f := range groups[group] {
			times, bytes, tenants = append(times, f.sync/f.floor), append(bytes, f.bytes()), append(tenants, f.tenants...)
		}
		if len(times) > 0 {
			fmt.Printf("%-19s %8d  %-22s %-22s %s\n", group, len(times), summarise(times, 0.9), summarise(bytes, 0.9), summarise(tenants, 0.1))
		}
	}
}

// groups names the rows that a measurement counts in. The floor knows nothing of weak machines, so they have their own.
func (m measurement) groups() []string {
	switch {
	case m.weak:
		return []string{"weak", "all"}
	case m.wide:
		return []string{m.full.Name, "wide", "all"}
	}
	return []string{m.full.Name, "narrow", "all"}
}

// summarise gives the median, the value at a rank from 0 to 1, and the mean.
func summarise(values []float64, worst float64) string {
	if len(values) == 0 {
		return ""
	}
	slices.Sort(values)
	var sum float64
	for _, v := range values {
		sum += v
	}
	at := func(rank float64) float64 { return values[int(math.Round(rank*float64(len(values)-1)))] }
	return fmt.Sprintf("%.2f %.2f (%.3f)", at(0.5), at(worst), sum/float64(len(values)))
}
