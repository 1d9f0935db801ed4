package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	oneSeed     = flag.Uint64("seed", 0, "replay this seed alone, and tell its story")
	seedCount   = flag.Uint64("seeds", 1350, "how many seeds to run") // a job in four is lossy, which leaves 1,000 seeds of exact ones
	firstSeed   = flag.Uint64("first", 1, "the first of them")
	maxFailures = flag.Int("failures", 20, "stop after so many")
	sought      = flag.String("sought", "", "go on past any number of failures, until one matches this regular expression")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // a run's live memory is tiny, and its garbage is not
	// But a few worlds hold gigabytes, and other suites run beside this one.
	debug.SetMemoryLimit(20 << 30)
	os.Exit(m.Run())
}

func replay(t *testing.T, seed uint64) string {
	return fmt.Sprintf("go test ./internal/lab/sim -run %s -seed %d", t.Name(), seed)
}

// eachSeed spreads seeds over the processors, until they run out or run returns false.
func eachSeed(first, count uint64, run func(seed uint64) bool) {
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= count; n = next.Add(1) {
				if !run(first + n - 1) {
					next.Store(count)
				}
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T)        { runSeeds(t, Run) }
func TestElasticSeeds(t *testing.T) { runSeeds(t, RunElastic) }
func TestCircleSeeds(t *testing.T)  { runSeeds(t, RunCircles) }
func TestKindSeeds(t *testing.T)    { runSomeSeeds(t, *seedCount/6, RunKinds) }
func TestStolenSeeds(t *testing.T)  { runSomeSeeds(t, *seedCount/15, RunStolen) }
func TestMetroSeeds(t *testing.T)   { runSomeSeeds(t, *seedCount/15, RunMetros) }
func TestShareSeeds(t *testing.T)   { runSomeSeeds(t, *seedCount/30, RunShares) }

func runSeeds(t *testing.T, run func(uint64, io.Writer) (Result, error)) {
	runSomeSeeds(t, *seedCount, run)
}

func runSomeSeeds(t *testing.T, count uint64, run func(uint64, io.Writer) (Result, error)) {
	if *oneSeed != 0 {
		if _, err := run(*oneSeed, t.Output()); err != nil {
			t.Fatal(err)
		}
		return
	}
	if testing.Short() {
		count = 20
	}
	var mu sync.Mutex
	var sum Result
	runs, failures, found := 0, 0, *sought == ""
	eachSeed(*firstSeed, count, func(seed uint64) bool {
		r, err := run(seed, nil)
		mu.Lock()
		defer mu.Unlock()
		runs++
		if err != nil {
			failures++
			found = found || regexp.MustCompile(*sought).MatchString(err.Error())
			t.Errorf("seed %d: %v\nreplay: %s", seed, err, replay(t, seed))
		}
		sum = Result{0, sum.Elapsed + r.Elapsed, sum.Faults + r.Faults, sum.Commits + r.Commits, sum.Aborts + r.Aborts,
			sum.Fetches + r.Fetches, sum.Lost + r.Lost, sum.Waits + r.Waits, sum.Streams + r.Streams, sum.Bytes + r.Bytes,
			sum.Regroupings + r.Regroupings, sum.Exclusions + r.Exclusions, sum.Replays + r.Replays}
		return failures < *maxFailures || !found
	})
	t.Logf("%d seeds from %d, %d failed: %+v", runs, *firstSeed, failures, sum)
}

func TestSameSeedSameRun(t *testing.T) {
	count := uint64(60)
	if testing.Short() {
		count = 4
	}
	eachSeed(1, count, func(seed uint64) bool {
		for _, run := range []func(uint64, io.Writer) (Result, error){Run, RunElastic} {
			first, _ := run(seed, nil)
			second, _ := run(seed, nil)
			if first != second {
				t.Errorf("seed %d ran as %+v, then as %+v", seed, first, second)
			}
		}
		return true
	})
}
