package floor

import (
	"math"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/least"
)

// The times are from a separate program with flow variables and HiGHS, or where relays, hosts or detours bind, from the narrowest cut.
func TestLeastTimesOfTheHardScenarios(t *testing.T) {
	for _, c := range []struct {
		name    string
		without []string
		seconds float64
		kind    string
	}{
		{"steady", nil, 1.29, "link"},
		{"steady", []string{"oregon", "virginia", "frankfurt", "tokyo"}, 1.10, "link"},
		{"two-slow-hosts", nil, 2.59, "host"},
		{"full-hosts", nil, 3.43, "hosts"},
		{"full-relays-wide", nil, 1.76, "relays"},
		{"packet-bound", nil, 1.83, "relays"},
		{"stolen-host", nil, 1.66, "host"},
		{"relay-only-site-1g", nil, 1.90, "link"},
		{"metros", nil, 1.29, "bottleneck"},
		{"bond", nil, 1.36, "link"},
		{"eight", nil, 2.60, "uplink"},
	} {
		sc := load(t, c.name)
		sc.Job.Without = append(sc.Job.Without, c.without...)
		shrink, err := least.Shrink("lossless", sc.Job.DType)
		if got := Plan(sc, 1, shrink)[0]; err != nil || math.Abs(got.Seconds-c.seconds) > 0.011 || got.Binding[0].Kind != c.kind {
			t.Errorf("%s without %v: got %+v, %v; want %.2f s, bound by %s", c.name, c.without, got.Time, err, c.seconds, c.kind)
		}
	}
}

func TestFaultsCountForAsLongAsTheyLast(t *testing.T) {
	type fault = scenario.Fault
	link, host := []string{"link/a/b"}, []string{"host/a/3"}
	for _, c := range []struct {
		fault    fault
		minSites int
		want     [2]float64
	}{
		{fault{Do: scenario.Cut, Targets: link, AfterS: 0.5, ForS: 3}, 0, [2]float64{4, 1}},
		{fault{Do: scenario.Loss, Targets: link, Pct: 50, ForS: 4}, 0, [2]float64{2, 1.5}},
		{fault{Do: scenario.Slow, Targets: host, Mbps: 1, ForS: 7}, 0, [2]float64{4, 2}},
		{fault{Do: scenario.Slow, Targets: host, Mbps: 1, AfterS: 0.1}, 0, [2]float64{1, 4}}, // its input may have left by then
		{fault{Do: scenario.Kill, Targets: []string{"relay/a/0"}, ForS: 3}, 0, [2]float64{1, 1}},
		{fault{Do: scenario.Kill, Targets: []string{"relay/a/*"}, ForS: 3}, 0, [2]float64{3, 1}},
		{fault{Do: scenario.Pause, Targets: host, ForS: 3}, 0, [2]float64{3, 1}},
		{fault{Do: scenario.Kill, Targets: host, ForS: 0.5}, 1, [2]float64{0, 1}},
		{fault{Do: scenario.Late, Targets: []string{"site/b"}, Ms: 2000, Step: 1}, 0, [2]float64{1, 3}},
	} {
		trace := scenario.Trace{{Mbps: 8}}
		sc := &scenario.Scenario{
			Sites:  []scenario.Site{{Name: "a", Relays: 2, Hosts: 2}, {Name: "b", Relays: 2, Hosts: 2}},
			Links:  []scenario.Link{{From: "a", To: "b", Mbps: trace}, {From: "b", To: "a", Mbps: trace}},
			Job:    scenario.Job{Bytes: 1e6, Rings: 2, ComputeS: 1, MinSites: c.minSites},
			Faults: []fault{c.fault},
		}
		for i, step := range Plan(sc, 2, 1) {
			if !near(step.Seconds, c.want[i]) {
				t.Errorf("%+v, step %d: %g s, want %g s", c.fault, i, step.Seconds, c.want[i])
			}
		}
	}
}

func BenchmarkLeastOfSixteenSites(b *testing.B) {
	sc, err := scenario.Load("sixteen")
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		Plan(sc, 1, 1)
	}
}
