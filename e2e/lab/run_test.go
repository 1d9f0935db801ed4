//go:build e2e

package lab_test

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/testbed"
	"github.com/braid-net/braid/internal/lab/workload"
)

func TestEveryWayOfSummingVerifies(t *testing.T) {
	for name, c := range map[string]struct {
		dtype string
		flags []string
	}{
		"trees":        {"bf16", []string{"--schedule", "trees"}},
		"ring":         {"f16", []string{"--schedule", "ring"}},
		"direct tcp":   {"f32", []string{"--schedule", "ring", "--paths", "direct", "--lanes", "tcp"}},
		"reproducible": {"f32", []string{"--reproducible"}},
		"raw":          {"f32", []string{"--codec", "raw"}},
		"int8":         {"bf16", []string{"--codec", "int8"}},
		"int4":         {"f16", []string{"--codec", "int4"}},
		"udp blocked":  {"f32", []string{"--block-udp"}},
		"unshaped":     {"f32", []string{"--unshaped"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := triangle()
			sc.Job.DType = c.dtype
			verify(t, slices.Concat(flagsFor(t, sc), c.flags, []string{"--values", "mixed"})...)
		})
	}
}

func TestEmbeddedScenariosVerify(t *testing.T) {
	for _, name := range []string{"larkspur", "skewed", "head-of-line"} {
		t.Run(name, func(t *testing.T) {
			verify(t, "--scenario", name, "--scale", "500", "--relays", "2", "--hosts", "1", "--steps", "2", "--compute", "0", "--values", "mixed")
		})
	}
}

func TestAStepIsEnteredAfterItsBackwardPass(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Job.BackwardS, sc.Job.Steps = 2, 2
	report := verify(t, append(flagsFor(t, sc), "--dtype", "bf16")...)
	if report.DType != "bf16" || report.Steps[0].StartS < 2 || report.Steps[0].SyncS <= 0 || report.Steps[1].StartS < 4 {
		t.Errorf("%s, with steps %+v", report.DType, report.Steps)
	}
}

func TestClustersShareTheLinks(t *testing.T) {
	t.Parallel()
	report := verify(t, append(flagsFor(t, triangle()), "--clusters", "2")...)
	if len(report.Clusters) != 2 {
		t.Fatalf("the report has %+v", report.Clusters)
	}
	for _, c := range report.Clusters {
		if c.VerifiedSteps != report.PlannedSteps || (c.Share <= 0 && report.Unshaped == "") {
			t.Errorf("a cluster has %+v", c)
		}
	}
}

func TestTenantsHaveShares(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Job.Steps, sc.Job.ComputeS = 2, 4
	sc.Links[0].JitterMs, sc.Links[0].LossBurstMs = 10, 10
	sc.Tenants = []scenario.Tenant{{From: "a", To: "b", TCP: scenario.Cubic, Flows: 2}}
	report := verify(t, flagsFor(t, sc)...)
	if report.Unshaped != "" {
		testbed.Lacks(t, "there are no tenants: ", report.Unshaped)
	}
	if len(report.Tenants) != 1 || report.Tenants[0].InSteps == nil || *report.Tenants[0].InSteps <= 0 {
		t.Errorf("the report has %+v", report.Tenants)
	}
}

func TestReportAndTrace(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Job.StraggleS, sc.Job.Skew = 0.2, 1
	sc.Streams = []scenario.Stream{{From: "a", To: "c", Count: 20, Bytes: 500_000, Skew: 1}}
	traceFile := filepath.Join(t.TempDir(), "trace.csv")
	report := verify(t, append(flagsFor(t, sc), "--trace", traceFile, "--start-at", "100", "--values", "mixed")...)
	for _, step := range report.Steps {
		if step.StartS < 100 || step.SyncS <= 0 || step.StreamsS <= 0 || step.FloorS <= 0 || step.Outcomes["c"] != workload.Committed {
			t.Errorf("a field is missing: %+v", step)
		}
	}
	if report.Unshaped != "" {
		testbed.Lacks(t, "the links count nothing: ", report.Unshaped)
	}
	least := uint64(sc.Job.Steps) * uint64(2*2*sc.Job.Bytes+sc.Streams[0].Bytes)
	if report.WANBytes < least || report.PeakRelayRSSBytes == 0 {
		t.Errorf("the links carried %d bytes of at least %d, and relays held %d", report.WANBytes, least, report.PeakRelayRSSBytes)
	}

	file, err := os.Open(traceFile)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	kinds := map[string]int{}
	for _, row := range rows {
		kinds[row[1]]++
	}
	if err != nil || kinds["link"] == 0 || kinds["step"] != 4 || kinds["finish"] != 12 {
		t.Errorf("the trace has %v: %v", kinds, err)
	}
}

func TestEveryFaultIsSurvived(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Streams = []scenario.Stream{{From: "a", To: "b", Count: 8, Bytes: 300_000}, {From: "b", To: "c", Count: 8, Bytes: 300_000}}
	for step, fault := range []scenario.Fault{
		{Do: scenario.Kill, Targets: []string{"relay/a/0", "controller"}},
		{Do: scenario.Kill, Targets: []string{"host/b/1"}},
		{Do: scenario.Kill, Targets: []string{"relay/c/*"}},
		{Do: scenario.Pause, Targets: []string{"relay/b/0", "host/c/0"}},
		{Do: scenario.Isolate, Targets: []string{"relay/a/1"}},
		{Do: scenario.Isolate, Targets: []string{"site/c"}},
		{Do: scenario.Cut, Targets: []string{"link/a/b"}},
		{Do: scenario.Loss, Targets: []string{"link/b/c"}, Pct: 10},
		{Do: scenario.Corrupt, Targets: []string{"link/a/b"}, Pct: 2},
		{Do: scenario.Duplicate, Targets: []string{"link/a/b"}, Pct: 20},
		{Do: scenario.Reorder, Targets: []string{"link/b/c"}, Pct: 20},
		{Do: scenario.Delay, Targets: []string{"link/c/a"}, Ms: 100},
	} {
		fault.Step, fault.AfterS, fault.ForS = step, 0.05, 1
		sc.Faults = append(sc.Faults, fault)
	}
	sc.Job.Steps = len(sc.Faults)
	verify(t, flagsFor(t, sc)...)
}

func TestStepThatCannotCommitFailsTheRun(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Job.Steps, sc.Job.ComputeS = 2, 5
	sc.Faults = []scenario.Fault{{Step: 0, AfterS: 0.01, Do: scenario.Kill, Targets: []string{"host/b/0"}}}
	report, err := run(t, append(flagsFor(t, sc), "--timeout", "20s")...)
	if err == nil || len(report.Steps) == 0 {
		t.Fatalf("the run took %d steps and ended with %v", len(report.Steps), err)
	}
	if last := report.Steps[len(report.Steps)-1]; last.Verified || last.Outcomes["b"] == workload.Committed {
		t.Errorf("got %+v", last)
	}
}

func TestAnElasticJobGoesOnWithoutASiteAndTakesItBack(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Job.Steps, sc.Job.ComputeS, sc.Job.MinSites, sc.Job.StateBytes = 16, 1.5, 2, 2*sc.Job.Bytes
	sc.Faults = []scenario.Fault{{Step: 1, Do: scenario.Kill, Targets: []string{"site/a"}, ForS: 4}}
	var outcomes []workload.Outcome
	for _, step := range verify(t, flagsFor(t, sc)...).Steps {
		outcomes = append(outcomes, step.Outcomes["a"])
	}
	if !slices.Contains(outcomes, workload.Excluded) || outcomes[len(outcomes)-1] != workload.Committed {
		t.Errorf("a's outcomes were %v", outcomes)
	}
}
