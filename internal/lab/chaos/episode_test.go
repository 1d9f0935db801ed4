package chaos

import (
	"reflect"
	"strings"
	"testing"
)

func TestASeedFixesValidFaultsOfEveryKind(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		setup, network := drawCluster(seed, "udp", 0)
		episodes := drawEpisodes(setup, 12)
		if again, _ := drawCluster(seed, "udp", 0); !reflect.DeepEqual(episodes, drawEpisodes(again, 12)) {
			t.Fatalf("seed %d drew two different runs", seed)
		}
		for _, e := range episodes {
			for _, b := range e.blows {
				network.Faults = append(network.Faults, b.inLab())
				kind, _, _ := strings.Cut(b.Targets[0], "/")
				seen[b.Do+" "+kind] = true
			}
		}
		if err := network.Validate(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	// Three ways to stop each of three roles, four to sicken each of two, one for a site, seven for a link, and three for a relay's disk.
	if len(seen) != 3*3+4*2+1+7+3 {
		t.Errorf("only these were drawn: %v", seen)
	}
}
