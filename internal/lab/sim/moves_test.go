package sim

import "testing"

func TestMoveSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/6, RunMoves) }
