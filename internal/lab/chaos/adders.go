package chaos

import (
	"math/rand/v2"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// DrawAdders has a host, in every other run, name siblings at random to add the slices that it leads.
// A chaos run's steps are mostly too small for their loads to call for that.
func DrawAdders(setup *record.Setup, job *braid.Job) {
	if setup.Seed%2 == 0 {
		parts := inside.PartsOf(job)
		parts.Driver.Lock()
		defer parts.Driver.Unlock()
		parts.Core.Collectives.DrawAdder = func() uint8 { return uint8(rand.IntN(2)) }
	}
}
