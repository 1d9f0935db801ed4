package cli

import (
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/ops/watch"
)

func TestStatusShowsSharesAndBuilds(t *testing.T) {
	var text strings.Builder
	statusTables(&text, watch.Snapshot{
		Sites: []watch.Site{{Name: "a", Reachable: true, Uplink: watch.Uplink{OutMbps: 25000}, Builds: []watch.Build{{Release: "v0.1.0", Protocol: 1, Relays: []int{0, 1}}}}},
		Links: []watch.Link{{From: "a", To: "b", Up: true, Shared: true, Share: 0.52}, {From: "b", To: "a", Up: true, Share: 1}},
	})
	for _, want := range []string{"a\tb\tup, shared: 52% ours\t", "b\ta\tup\t", "IN\na\t25000\t-\n", "a\tv0.1.0\t1\trelays 0-1\n"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %q in:\n%s", want, text.String())
		}
	}
}

func TestStatusShowsCostsAndHauls(t *testing.T) {
	var text strings.Builder
	statusTables(&text, watch.Snapshot{
		Links: []watch.Link{{From: "a", To: "b", Up: true, CostPerGB: 0.08, Haul: "a>c"}},
		Cost:  &watch.Cost{MaxSlowdown: 0.25, Spent: 1.5, PerHour: 30, Plans: []watch.PlanCost{{Sites: []string{"a", "b"}, PerGB: 0.16, FastestPerGB: 0.2}}},
	})
	for _, want := range []string{"a\tb\tup, 0.08 a GB, haul a>c\t", "cost: 1.5000 since", "30.00 an hour", "25% longer", "a, b\t0.1600\t0.2000\n"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %q in:\n%s", want, text.String())
		}
	}
}
