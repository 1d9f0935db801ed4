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
	corpusSize  = flag.Int("corpus", 0, "measure this many generated networks of each family")
	corpusFirst = flag.Uint64("corpus-first", 0, "the seed of the first; those from 1000 on are for reporting, and never for tuning")
	corpusKind  = flag.String("kind", "", "only those of this kind, or of the family links or hard")
)

const (
	// hardPrefix comes before the seeds of scenario.Hard, to tell them from those of scenario.Corpus.
	hardPrefix = "hard-"
	// nearLeast is the goal for nine networks in ten, as a multiple of their least time.
	nearLeast = 1.6
)

// fromCorpus returns the measurement that a seed stands for. All move about as many bytes.
func fromCorpus(seed uint64, hard bool) measurement {
	const stepBytes, leastScale, mostScale = 250e6, 20, 50
	sc := scenario.Corpus(seed)
	if hard {
		sc = scenario.Hard(seed)
	}
	scale := float64(2*int64(len(sc.Members().Sites)-1)*sc.Job.Bytes) / stepBytes
	m := measurement{full: sc, scale: min(max(scale, leastScale), mostScale), hard: hard, steps: 3}
	if turn := seed / uint64(len(scenario.Kinds)); !hard {
		m.wide, m.weak = turn%2 == 0, turn%5 == 4
	}
	return m
}

// TestCorpus is a measurement, not a check. It judges a change to the data path on hundreds of networks.
func TestCorpus(t *testing.T) {
	if *corpusSize == 0 {
		t.Skip("give -corpus to measure")
	}
	var mu sync.Mutex
	groups := map[string][]figures{}
	t.Run("all", func(t *testing.T) {
		for i := range uint64(2 * *corpusSize) {
			seed, hard := *corpusFirst+i/2, i%2 == 1
			m, name := fromCorpus(seed, hard), fmt.Sprint(seed)
			if hard {
				name = hardPrefix + name
			}
			if *corpusKind != "" && m.full.Name != *corpusKind && !slices.Contains(m.groups(), *corpusKind) {
				continue
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				got := figures{sync: math.Inf(1), least: 1, floor: 1, needed: 1} // if it fails
				defer func() {
					mu.Lock()
					defer mu.Unlock()
					fmt.Printf("seed %s: %v: %v\n", name, m, got)
					for _, group := range m.groups() {
						groups[group] = append(groups[group], got)
					}
				}()
				got = m.run(t)
			})
		}
	})
	const columns = "%-19s %8v  %-22s %5s %10s  %-22s %-22s %s\n"
	fmt.Printf(columns, "median, worst tenth", "networks", "time over least (mean)", "worst", fmt.Sprint("within ", nearLeast), "time over floor (mean)", "bytes (mean)", "tenants keep")
	for _, group := range slices.Concat(scenario.Kinds, []string{"wide", "narrow", "weak", "links"}, scenario.HardKinds(), []string{"hard", "all"}) {
		var overLeast, overFloor, bytes, tenants []float64
		near := 0
		for _, f := range groups[group] {
			overLeast, overFloor = append(overLeast, f.sync/f.least), append(overFloor, f.sync/f.floor)
			bytes, tenants = append(bytes, f.bytes()), append(tenants, f.tenants...)
			if f.sync <= nearLeast*f.least {
				near++
			}
		}
		if slices.Contains(append(scenario.HardKinds(), "hard", "all"), group) {
			overFloor = nil // which knows nothing of what makes them hard
		}
		if n := len(overLeast); n > 0 {
			fmt.Printf(columns, group, n, summarise(overLeast, 0.9), fmt.Sprintf("%.2f", slices.Max(overLeast)), fmt.Sprint(100*near/n, "%"),
				summarise(overFloor, 0.9), summarise(bytes, 0.9), summarise(tenants, 0.1))
		}
	}
}

// groups names the rows that a measurement counts in. The least time knows nothing of weak processors, so they have their own.
func (m measurement) groups() []string {
	switch {
	case m.hard:
		return []string{m.full.Name, "hard", "all"}
	case m.weak:
		return []string{"weak", "links", "all"}
	case m.wide:
		return []string{m.full.Name, "wide", "links", "all"}
	}
	return []string{m.full.Name, "narrow", "links", "all"}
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
