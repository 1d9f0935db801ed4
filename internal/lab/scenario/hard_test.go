package scenario

import (
	"reflect"
	"slices"
	"testing"
)

func TestHardNetworksAreValidAndVaried(t *testing.T) {
	seen := map[string]bool{}
	note := func(feature string, has bool) { seen[feature] = seen[feature] || has }
	for seed := range uint64(12 * len(hardKinds)) {
		s := Hard(seed)
		file, err := s.Format()
		if err != nil {
			t.Fatal(err)
		}
		read, err := Parse(s.Name, file)
		if err != nil || !reflect.DeepEqual(read, Hard(seed)) || len(s.Members().Sites) < 2 {
			t.Fatalf("seed %d does not read back as itself, with a job of two sites or more: %v", seed, err)
		}
		note("sites left out", len(s.Job.Without) > 0)
		note("bottlenecks", len(s.Bottlenecks) > 0)
		for _, do := range []string{Slow, Steal, Packets} {
			note(do, slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == do }))
		}
		for _, l := range s.Links {
			note("dark spells", slices.ContainsFunc(l.Mbps, func(p Point) bool { return p.Mbps == 0 }))
			note("routes' queues", len(l.RouteMbps) > 0)
			note("spray", l.Spray)
			note("limits on flows", l.FlowMbps > 0)
			note("shaped UDP", l.UDPMbps > 0)
		}
	}
	for feature, ok := range seen {
		if !ok {
			t.Errorf("no network has %s", feature)
		}
	}
}
