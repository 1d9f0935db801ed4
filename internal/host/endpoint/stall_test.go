package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A relay leaves a host's bytes out of the row whenever its report is a little late.
func TestFiguresThatComeAndGoAreNoSignOfProgress(t *testing.T) {
	o := newOverlay(t, 2)
	_, steps := o.beginJob(collective.JobConfig{Patience: time.Hour})
	steps[0].Seal(o.now)
	access := o.sites[0].Access
	o.until(10*time.Second, "naming the stall", func() bool {
		access.Table[0].Work.To[1].Tree = 10_000 * uint64(o.now.Unix()%2)
		access.Table[0].Work.Motions = []mesh.Motion{{Job: uint16(xxh3.HashString("job")), Chunks: 7}}[:o.now.Unix()%2]
		return slices.ContainsFunc(access.Findings.Standing(o.now), func(d mesh.Diagnosis) bool { return d.Code == diagnosis.JobStalled })
	})
}

// That is how a job waits for an agent that has stopped, and has not been started again.
func TestAnOpenStepWithNothingUnderWayIsAStallOnlyIfAHostIsMissing(t *testing.T) {
	o := newOverlay(t, 3)
	o.beginJob(collective.JobConfig{Patience: time.Hour})
	stalled := func() bool {
		return slices.ContainsFunc(o.sites[0].Access.Findings.Standing(o.now), func(d mesh.Diagnosis) bool { return d.Code == diagnosis.JobStalled && d.Subject.Site == 2 })
	}
	o.wait(15 * time.Second)
	if stalled() {
		t.Error("a step that waits for its callers is called a stall")
	}
	o.cut = mesh.SetOf(2)
	o.until(15*time.Second, "naming the stall", stalled)
}
