package sim

import (
	"flag"
	"io"
	"testing"
)

func TestSuccessionSeeds(t *testing.T) { runLongSeeds(t, RunSuccessions) }
func TestTurnSeeds(t *testing.T)       { runLongSeeds(t, RunTurns) }
func TestLaunchSeeds(t *testing.T)     { runLongSeeds(t, RunLaunches) }

// These runs are three times as long as the others, so by default there are a third as many.
func runLongSeeds(t *testing.T, run func(uint64, io.Writer) (Result, error)) {
	if testing.Short() {
		t.Skip("the other families run the same code")
	}
	count := *seedCount / 3
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "seeds" {
			count = *seedCount
		}
	})
	runSomeSeeds(t, count, run)
}
