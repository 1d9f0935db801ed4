package schedule

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestDirectRingFindsTheFastLinks(t *testing.T) {
	fast := map[mesh.Site]mesh.Site{0: 2, 2: 1, 1: 4, 4: 3, 3: 0}
	table := mesh.NewTable(len(fast))
	for from := range table {
		table[from].Age = 0
		for to := range table {
			table[from].Links[to] = mesh.Link{Up: true, Capacity: 1e6}
		}
		table[from].Links[fast[mesh.Site(from)]].Capacity = 1e8
	}
	ring := directRing(table, []mesh.Site{0, 1, 2, 3, 4})
	for i, from := range ring {
		if ring[(i+1)%len(ring)] != fast[from] {
			t.Fatalf("ring %v leaves site %d by a slow link", ring, from)
		}
	}
}
