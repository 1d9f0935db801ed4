package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// even returns a full mesh of like links, which lose nothing.
func even(sites int, mbps, rttMs float64) *scenario.Scenario {
	sc := &scenario.Scenario{Name: "even", PeriodS: 60}
	for site := range sites {
		sc.Sites = append(sc.Sites, scenario.Site{Name: fmt.Sprint(site)})
	}
	for _, from := range sc.Sites {
		for _, to := range sc.Sites {
			if from.Name != to.Name {
				sc.Links = append(sc.Links, scenario.Link{From: from.Name, To: to.Name, RTTMs: rttMs, Mbps: scenario.Trace{{Mbps: mbps}}})
			}
		}
	}
	return sc
}

func standard(t *testing.T, name string) *scenario.Scenario {
	sc, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

func TestASmallStepTakesThreeDelays(t *testing.T) {
	const delay = 0.075
	for _, sites := range []int{2, 5, 12} {
		t.Run(fmt.Sprint(sites, " sites"), func(t *testing.T) {
			heavy(t)
			for i, delays := range []float64{5.5, 3.5} { // a site of one relay asks another for its second note
				c := beginCalls(t, cluster(sites, 1+i, 1), even(sites, 100, 2000*delay), 0)
				for _, kind := range []string{"all-reduce", "broadcast", "all-gather", "reduce-scatter"} {
					got := c.time(kind, 32_000, 1, 1, 2, 100*time.Millisecond)
					c.expect(max(got.first, slices.Max(got.took)) < delays*delay, "%s: %v", kind, got)
				}
			}
		})
	}
}

func TestInputsDoNotGoToAllWhereTheLinksWouldTakeLonger(t *testing.T) {
	t.Parallel()
	c := beginCalls(t, cluster(6, 1, 1), even(6, 4, 40), 0)
	got := c.time("all-reduce", 60_000, 1, 0, 3, time.Second)
	c.expect(got.bytes < 1.5, "%v", got) // and not 3
}

func TestSmallAndMiddleStepsAtLarkspur(t *testing.T) {
	const lossless = 0.85
	for _, c := range []struct{ bytes, scale, limit float64 }{{4e3, 1, 0.28}, {1e6, 1, 0.28}, {100e6, 4, 0.56}} {
		t.Run(fmt.Sprint(c.bytes), func(t *testing.T) {
			heavy(t)
			cfg := cluster(6, 2, 2)
			cfg.laneRate = 5000 * bytesPerMbit / c.scale
			job := beginCalls(t, cfg, standard(t, "larkspur").Scale(c.scale), 0)
			got := job.time("all-reduce", int(c.bytes*lossless/c.scale), 8, 0, 7, time.Second/2)
			t.Log(got)
			job.expect(got.median() <= c.limit, "%v", got)
		})
	}
}
