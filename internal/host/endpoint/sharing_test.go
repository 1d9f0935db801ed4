package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAStepThatHasLongBeenOpenIsNotStarvedByBusyJobs(t *testing.T) {
	const busyJobs, size = 4, 2 << 20
	o := newOverlay(t, 2)
	for _, s := range o.sites {
		s.status[0].Rate, s.status[1].Rate = 1e6, 1e6
	}
	type part struct {
		job  *collective.Job
		step *collective.Step
	}
	var parts []*part
	for n := range 1 + busyJobs {
		for _, s := range o.sites {
			job, _ := s.Collectives.Join(o.now, collective.JobConfig{Name: fmt.Sprint(n), Hosts: [][]mesh.Host{{{Site: 0}}, {{Site: 1}}},
				Schedule: collective.Ring, Codec: codec.Raw, Patience: time.Hour})
			parts = append(parts, &part{job: job})
		}
	}
	src := make([]byte, size)
	reduce := func(p *part) {
		p.step.Submit(o.now, 0, collective.Spec{Kind: collective.AllReduce, Type: tensor.F32, Size: size}, make([]byte, size), src, nil)
		p.step.Seal(o.now)
	}
	// begin reports whether the part has a new step.
	begin := func(p *part) bool {
		next := p.job.Begin(o.now)
		if next != nil {
			p.step = next
		}
		return next != nil
	}
	patient, busy := parts[:2], parts[2:]
	for _, p := range patient {
		o.until(time.Second, "joining", func() bool { return begin(p) })
	}
	computed := o.now.Add(20 * time.Second) // as in a long forward pass
	o.until(time.Minute, "computing", func() bool { return o.now.After(computed) })
	for _, p := range patient {
		reduce(p)
	}
	o.until(20*time.Second, "the step", func() bool {
		for _, p := range busy {
			if begin(p) {
				reduce(p)
			}
		}
		return patient[0].job.Ledger().Commits() > 0
	})
}
