package sim

import "testing"

func TestOnlyRelaySeeds(t *testing.T)       { runLongSeeds(t, RunOnlyRelay) }
func TestOnlyRelayLaunchSeeds(t *testing.T) { runLongSeeds(t, RunOnlyRelayLaunches) }
