package sim

import (
	"io"
	"testing"
)

// These runs are three times as long as the others, so only every third seed is played unless one is asked for.
func TestSuccessionSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("the other families run the same code")
	}
	runSeeds(t, func(seed uint64, log io.Writer) (Result, error) {
		if seed%3 != 0 && log == nil {
			return Result{}, nil
		}
		return RunSuccessions(seed, log)
	})
}
