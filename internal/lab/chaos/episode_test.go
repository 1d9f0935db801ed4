package chaos

import (
	"reflect"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func TestASeedFixesValidFaultsOfEveryKind(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		setup, network := drawCluster(seed, "udp")
		episodes := drawEpisodes(setup, 12)
		if again, _ := drawCluster(seed, "udp"); !reflect.DeepEqual(episodes, drawEpisodes(again, 12)) {
			t.Fatalf("seed %d drew two different runs", seed)
		}
		for _, e := range episodes {
			for _, b := range e.blows {
				network.Faults = append(network.Faults, scenario.Fault{Do: b.Do, Targets: b.Targets, Pct: b.Pct, Ms: b.Ms})
				kind, _, _ := strings.Cut(b.Targets[0], "/")
				seen[b.Do+" "+kind] = true
			}
		}
		if err := network.Validate(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	// Three ways to stop each of three roles, one for a site, and six for a link.
	if len(seen) != 3*3+1+6 {
		t.Errorf("only these were drawn: %v", seen)
	}
}
