package wire

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAReportSaysWhichLanesAreBypassed(t *testing.T) {
	for _, bypassed := range []bool{false, true} {
		sent := Report{Row: mesh.NewRow(mesh.MaxSites), Lanes: make([]mesh.Feedback, mesh.MaxSites)}
		sent.Lanes[mesh.MaxSites-1].Bypassed = bypassed
		got, err := DecodeReport(AppendReport(nil, sent), mesh.MaxSites)
		if err != nil {
			t.Fatal(err)
		}
		for to, lane := range got.Lanes {
			if lane.Bypassed != sent.Lanes[to].Bypassed {
				t.Errorf("lane %d arrived as bypassed: %v", to, lane.Bypassed)
			}
		}
	}
}
