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
