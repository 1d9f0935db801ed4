package sim

import "testing"

func TestAdderSeeds(t *testing.T)        { runSomeSeeds(t, *seedCount/6, RunAdders) }
func TestElasticAdderSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/6, RunElasticAdders) }
