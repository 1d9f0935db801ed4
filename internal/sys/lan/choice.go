package lan

import (
	"context"
	"sync"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Choice is the relays that a node wants connections to. The zero value wants all. Goroutines may share it.
type Choice struct {
	mu     sync.Mutex // a leaf
	spared [mesh.MaxRelays]bool
	notify [mesh.MaxRelays]func() // ends the context that watch last returned
}

// Set says whether a relay is wanted. It never blocks.
func (c *Choice) Set(relay uint8, wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	changed := c.spared[relay] == wanted
	c.spared[relay] = !wanted
	if changed && c.notify[relay] != nil {
		c.notify[relay]()
	}
}

// watch returns whether a relay is wanted, and a context that ends when that changes.
func (c *Choice) watch(ctx context.Context, relay uint8) (wanted bool, until context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	until, c.notify[relay] = context.WithCancel(ctx)
	return !c.spared[relay], until
}
