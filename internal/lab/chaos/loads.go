package chaos

import (
	"math/rand/v2"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// DrawLoads has a host move any dealt groups at random, and in every other run name siblings at random to add the slices that it leads.
// A chaos run's steps are mostly too small for their loads to call for either. In one run of four it diverts chunks at random.
func DrawLoads(setup *record.Setup, job *braid.Job) {
	parts := inside.PartsOf(job)
	parts.Driver.Lock()
	defer parts.Driver.Unlock()
	parts.Core.Collectives.DrawPlace = func(place, hosts int) int { return (place + rand.IntN(5)/4) % hosts }
	if setup.Seed%4 == 1 {
		parts.Core.Collectives.DrawWait = func() float64 { return rand.Float64() / 2 }
	}
	if setup.Seed%2 == 0 {
		parts.Core.Collectives.DrawAdder = func() uint8 { return uint8(rand.IntN(2)) }
	}
}
