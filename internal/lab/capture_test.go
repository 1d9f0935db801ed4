package lab

import (
	"testing"

	"github.com/braid-net/braid/internal/ops/watch"
)

func TestCaptureKeepsUplinks(t *testing.T) {
	snap := watch.Snapshot{Cluster: "ours"}
	uplinks := map[string]watch.Uplink{"a": {OutMbps: 900, InMbps: 700}, "b": {OutMbps: 500}, "c": {}}
	for _, name := range []string{"a", "b", "c"} {
		snap.Sites = append(snap.Sites, watch.Site{Name: name, Reachable: true, Relays: []int{0}, Uplink: uplinks[name]})
		for far := range uplinks {
			if far != name {
				snap.Links = append(snap.Links, watch.Link{From: name, To: far, Up: true, CapacityMbps: 400, RTTMs: 20})
			}
		}
	}
	sc, err := Capture(t.Context(), func() watch.Snapshot { return snap }, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []float64{700, 500, 0} {
		if got := sc.Sites[i].WANMbps; got != want {
			t.Errorf("%s has wan_mbps %v, want %v", sc.Sites[i].Name, got, want)
		}
	}
}
