package floor

import (
	"math"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func load(t *testing.T, name string) *scenario.Scenario {
	sc, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

func near(got, want float64) bool { return got == want || math.Abs(got/want-1) < 0.004 }

// The expected values come from a different formulation, with a flow variable
// for every link and receiver, solved by HiGHS.
func TestAgreesWithAnIndependentSolver(t *testing.T) {
	type floors = map[Family]float64
	for _, c := range []struct {
		sc   *scenario.Scenario
		want floors
	}{
		{load(t, "larkspur"), floors{Trees: 1.845, Ring: 3.262, Direct: 13.660, Streams: 0}},
		{load(t, "larkspur").Scale(10), floors{Trees: 1.845}},
		{load(t, "steady"), floors{Trees: 1.444, Ring: 2.407, Direct: 10.101}},
		{load(t, "storm"), floors{Trees: 2.478, Ring: 4.097, Direct: 15.581}},
		{load(t, "skewed"), floors{Trees: 1.925, Ring: 3.448, Direct: 14.478, Streams: 0.258}},
		{load(t, "crowded"), floors{Trees: 2.13, Ring: 4.02, Direct: 16.24}},
		{load(t, "one-link"), floors{Trees: 4.004}},
		{load(t, "gusty"), floors{Trees: 2.26, Ring: 3.82, Direct: 15.47}},
		{load(t, "herd"), floors{Trees: 0, Streams: 9.638}},
		{load(t, "herd-swing"), floors{Streams: 10.040}},
		{load(t, "head-of-line"), floors{Streams: 5.886}},
		{load(t, "cloud"), floors{Trees: 1.846}},
		{load(t, "thirty-two"), floors{Trees: 3.840}},
		{scenario.GenerateCalm(2), floors{Trees: 1.552, Ring: 3.560}},                  // 12 sites, sparse
		{scenario.GenerateCalm(6), floors{Trees: 4.005, Ring: 5.879, Direct: 10.985}},  // an uplink
		{scenario.GenerateCalm(11), floors{Trees: 2.545, Ring: 4.732, Direct: 11.615}}, // three uplinks
	} {
		for family, want := range c.want {
			if got := Seconds(c.sc, family, 25); !near(got, want) {
				t.Errorf("%s, %s: %.3f s, want %.3f s", c.sc.Name, family, got, want)
			}
		}
	}
}

func TestOutages(t *testing.T) {
	for _, c := range []struct {
		back scenario.Trace
		want float64
	}{
		{scenario.Trace{{Mbps: 8}}, 1},
		{scenario.Trace{{Mbps: 0}, {AtS: 40, Mbps: 8}}, 40},
		{scenario.Trace{{Mbps: 0}}, math.Inf(1)},
	} {
		sc := &scenario.Scenario{
			Sites: []scenario.Site{{Name: "a"}, {Name: "b"}},
			Links: []scenario.Link{{From: "a", To: "b", Mbps: scenario.Trace{{Mbps: 8}}}, {From: "b", To: "a", Mbps: c.back}},
			Job:   scenario.Job{Bytes: 1e6},
		}
		for _, family := range []Family{Trees, Ring, Direct} {
			if got := Seconds(sc, family, 1); !near(got, c.want) {
				t.Errorf("%v, %s: %g s, want %g s", c.back, family, got, c.want)
			}
		}
	}
}

func TestBestRing(t *testing.T) {
	sc := &scenario.Scenario{Sites: []scenario.Site{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	for _, hop := range []string{"ab1", "bc9", "ca9", "ac2", "cb2", "ba2"} {
		sc.Links = append(sc.Links, scenario.Link{From: hop[:1], To: hop[1:2], Mbps: scenario.Trace{{Mbps: float64(hop[2] - '0')}}})
	}
	if got := BestRing(sc, 0, 1); !slices.Equal(got, []int{0, 2, 1}) {
		t.Errorf("got %v", got)
	}
}
