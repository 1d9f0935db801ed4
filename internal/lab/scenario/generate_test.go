package scenario

import (
	"reflect"
	"slices"
	"testing"
)

func TestGeneratedScenariosAreValidConnectedAndVaried(t *testing.T) {
	seen := map[string]bool{}
	note := func(feature string, has bool) { seen[feature] = seen[feature] || has }
	for seed := range uint64(60) {
		s := Generate(seed)
		file, err := s.Format()
		if err != nil {
			t.Fatal(err)
		}
		read, err := Parse(s.Name, file)
		if err != nil || !reflect.DeepEqual(read, Generate(seed)) {
			t.Fatalf("seed %d does not read back as itself: %v", seed, err)
		}
		reached := map[string]bool{s.Sites[0].Name: true}
		for range s.Sites {
			for _, l := range s.Links {
				reached[l.To] = reached[l.To] || reached[l.From]
			}
		}
		for _, site := range s.Sites {
			if !reached[site.Name] {
				t.Errorf("seed %d: %s is cut off", seed, site.Name)
			}
			note("uplinks", site.WANMbps > 0)
		}
		for _, l := range s.Links {
			if _, ok := s.LinkIndex(l.To, l.From); !ok {
				t.Errorf("seed %d: no link back from %s to %s", seed, l.To, l.From)
			}
			note("the longest round trip", l.RTTMs == maxGeneratedRTT)
			note("jitter", l.JitterMs > 0)
			note("bursts", l.LossBurstMs > 0)
			note("sub-second swings", len(l.Mbps) > generatedPeriodS)
		}
		note("BBR tenants", slices.ContainsFunc(s.Tenants, func(t Tenant) bool { return t.TCP == BBR }))
		note("CUBIC tenants", slices.ContainsFunc(s.Tenants, func(t Tenant) bool { return t.TCP == Cubic }))
		if len(s.Tenants) == 0 {
			t.Errorf("seed %d has no tenants", seed)
		}
		n := len(s.Sites)
		note("3 sites", n == 3)
		note("12 sites", n == 12)
		note("missing links", len(s.Links) < n*(n-1))
		note("skew", s.Job.Skew > 0)
	}
	for feature, ok := range seen {
		if !ok {
			t.Errorf("no scenario has %s", feature)
		}
	}
}

func TestUnrestIsValidAndHasEveryKindOfFault(t *testing.T) {
	base, err := Load("sixteen")
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	for seed := range uint64(10) {
		s := base.Unrest(seed)
		if err := s.Validate(); err != nil || !reflect.DeepEqual(s.Job, base.Elastic().Job) || !reflect.DeepEqual(s.Faults, base.Unrest(seed).Faults) {
			t.Fatalf("seed %d gives %+v: %v", seed, s.Job, err)
		}
		for _, f := range s.Faults {
			target, _ := ParseTarget(f.Targets[0])
			seen[f.Do+" "+target.Kind] = true
		}
	}
	if len(seen) != 9 || len(base.Faults)+len(base.Elastic().Faults)+base.Job.MinSites != 0 {
		t.Errorf("it drew %v, and left %+v", seen, base.Job)
	}
}
