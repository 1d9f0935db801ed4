//go:build e2e

package lab_test

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/lab/scenario"
)

func TestRelaysThatAreShortOfProcessorsCaptureTheTrueNetwork(t *testing.T) {
	known.Issue(t, "lab-tests-on-an-overloaded-machine", "was captured as")
	const mbps = 12
	truth := triangle()
	truth.Job.Bytes *= 4
	for i := range truth.Links {
		truth.Links[i].RTTMs, truth.Links[i].Mbps = 120, scenario.Trace{{Mbps: mbps}}
	}
	l := startLoadedOn(t, truth)
	l.do(t, "fault", "starve", "relay/a/*", "relay/b/*", "--pct", "85")
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); {
		var captured scenario.Scenario
		output, err := braidLab("exec", "--lab", l.name, "c", "--", binary, "lab", "capture", "--for", "1s").Output()
		check(t, err)
		check(t, json.Unmarshal(output, &captured))
		for _, link := range captured.Links {
			if peak := link.Mbps.Peak(); peak > 0 && math.Abs(peak/mbps-1) > 0.3 {
				t.Fatalf("a link of %d Mbit/s was captured as %+v", mbps, link)
			}
		}
	}
}
