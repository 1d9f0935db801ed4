package client

import (
	"math/rand/v2"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/inside"
)

// drawAdders has this host, in every other run, name siblings at random to add the slices that it leads.
// A chaos run's steps are mostly too small for their loads to call for that.
func (c *client) drawAdders(job *braid.Job) {
	if c.setup.Seed%2 == 0 {
		parts := inside.PartsOf(job)
		parts.Driver.Lock()
		defer parts.Driver.Unlock()
		parts.Core.Collectives.DrawAdder = func() uint8 { return uint8(rand.IntN(2)) }
	}
}
