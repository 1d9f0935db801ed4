package sim

import (
	"flag"
	"testing"
)

// These runs are three times as long as the others, so by default there are a third as many.
func TestSuccessionSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("the other families run the same code")
	}
	count := *seedCount / 3
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "seeds" {
			count = *seedCount
		}
	})
	runSomeSeeds(t, count, RunSuccessions)
}
