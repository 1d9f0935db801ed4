package sim

import "testing"

func TestLastingSeeds(t *testing.T) { runSeeds(t, RunLasting) }
