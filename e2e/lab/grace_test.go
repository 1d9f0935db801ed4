//go:build e2e

package lab_test

import (
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/workload"
)

// The lab checks each site's result against the members' inputs, and the late site's too.
func TestAStepGoesOnWithoutALateSiteWhichThenTakesPartAgain(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Job.Steps, sc.Job.ComputeS, sc.Job.MinSites, sc.Job.StateBytes, sc.Job.GraceS = 12, 1.5, 2, sc.Job.Bytes, 0.5
	sc.Faults = []scenario.Fault{{Step: 1, Do: scenario.Late, Targets: []string{"site/a"}, Ms: 8000}}
	steps := verify(t, flagsFor(t, sc)...).Steps
	back := false
	for _, step := range steps[2:] {
		back = back || step.Outcomes["a"] == workload.Committed
	}
	if steps[1].Outcomes["a"] != workload.Excluded || !back {
		t.Errorf("the steps were %+v", steps)
	}
}
