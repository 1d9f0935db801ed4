package sim

import "testing"

func TestDiversionSeeds(t *testing.T)        { runSomeSeeds(t, *seedCount/12, RunDiversions) }
func TestElasticDiversionSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/24, RunElasticDiversions) }
