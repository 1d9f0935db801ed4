package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/known"
)

func TestASiteBehindASlowLinkIsNotTakenForSilent(t *testing.T) {
	for seed := range uint64(2) {
		trainBehindASlowLink(t, scriptSeed()+seed, 70e3, 450*time.Millisecond)
	}
}

func TestASiteBehindAVerySlowLinkIsNotTakenForSilent(t *testing.T) {
	known.Issue(t, "healthy-site-is-left-out", "nothing has failed|left out with no cause|never came about")
	for seed := range uint64(4) {
		trainBehindASlowLink(t, 1+seed, 12e3, 0)
	}
}

// trainBehindASlowLink has the fifth site reach the rest only through the fourth. The judge fails a run in which it is left out.
func trainBehindASlowLink(t *testing.T, seed uint64, capacity float64, patience time.Duration) {
	cfg := cluster(5, 1, 1)
	usual := cfg.link(0, 1)
	slow := usual
	slow.capacity = capacity
	cfg.link = func(from, to int) linkSpec {
		switch {
		case max(from, to) < 4, from == 3:
			return usual
		case to == 3:
			return slow
		}
		return linkSpec{}
	}
	s := &script{newWorld(seed, cfg), t}
	s.bootUntilReady()
	work := training{groups: 1, compute: 30 * time.Millisecond, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: 4096}}
	}}
	job := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1, 1, 1, 1}, MinSites: 2, Patience: patience}
	j := s.addElasticJob(job, work, 5, 1000)
	s.wait(30 * time.Second)
	s.commitsAmong(j, s.everySite())
	s.end()
}
