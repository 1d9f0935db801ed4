package lab

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

func TestEveryEmbeddedScenarioBecomesAWorkload(t *testing.T) {
	for _, name := range scenario.Names() {
		options := Options{Setup: Setup{Scenario: name, Scale: 100, Hosts: 3}, Steps: 2}
		sc, err := options.load()
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		work, err := workloadOf(sc, &options)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		missing := sc.Job.Bytes
		for _, group := range sc.Streams {
			missing += group.Bytes
		}
		for _, size := range work.Shards {
			missing -= int64(size)
		}
		senders := map[workload.Host]bool{}
		for _, stream := range work.Streams {
			missing -= int64(stream.Bytes)
			senders[stream.From] = true
		}
		if missing != 0 || len(senders) != 3*len(sc.Streams) {
			t.Errorf("%s: %d bytes are missing, and %d hosts send streams", name, missing, len(senders))
		}
	}
}

func TestOnlyRunsWithFaultsUseIntegersUnasked(t *testing.T) {
	for _, c := range []struct {
		scenario    string
		asked, want gradient.Values
	}{{"larkspur", "", gradient.Floats}, {"storm", "", gradient.Mixed}, {"storm", gradient.Floats, gradient.Floats}} {
		options := Options{Setup: Setup{Scenario: c.scenario}, Values: c.asked}
		_, err := options.load()
		if err != nil || options.Values != c.want {
			t.Errorf("%+v: got %q, %v", c, options.Values, err)
		}
	}
}

func TestBadOptionsAreNamed(t *testing.T) {
	for want, options := range map[string]Options{
		"--schedule": {Schedule: "star"},
		"--codec":    {Codec: "zip"},
		"--values":   {Values: "zeros"},
		"dtype":      {DType: "f64"},
		"--paths":    {Setup: Setup{Paths: "all"}},
		"--lanes":    {Setup: Setup{Lanes: "quic"}},
		"--scale":    {Setup: Setup{Scale: -1}},
		"steps":      {Steps: -1},
		"nowhere":    {Setup: Setup{Scenario: "nowhere"}},
	} {
		if _, err := options.load(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", want, err)
		}
	}
}

func TestReportSurvivesAnInfiniteFloor(t *testing.T) {
	r := Report{GradientBytes: 1}
	r.add(Step{SyncS: 3, FloorS: 1, Verified: true})
	r.add(Step{SyncS: 1, FloorS: Seconds(math.Inf(1))})
	data, err := json.Marshal(r)
	if want := `"verified_steps":1,"mean_s":2,"worst_s":3,"p99_s":3,"mean_floor_s":null`; err != nil || !strings.Contains(string(data), want) {
		t.Errorf("got %s, %v", data, err)
	}
}
