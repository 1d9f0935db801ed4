package lan

import (
	"testing"

	"github.com/braid-net/braid/internal/sys/pki"
)

func TestALifelineToARelayThatHasFallenSilentDoesNotCount(t *testing.T) {
	h := &holder{held: map[place]bool{}}
	relay := func(id int) place { return place{relay: pki.Identity{Role: pki.Relay, ID: id}} }
	if !h.reserve(relay(0)) || !h.reserve(relay(1)) || h.reserve(relay(2)) {
		t.Fatal("a host does not begin with two lifelines")
	}
	h.detach(relay(0))
	if !h.reserve(relay(2)) {
		t.Error("no relay that can be heard takes the place of the silent one")
	}
	if h.reserve(relay(0)) || h.reserve(relay(3)) {
		t.Error("a host opens more lifelines than it needs")
	}
}
