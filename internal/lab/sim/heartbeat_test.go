package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
)

func TestTry(t *testing.T) {
	for _, c := range [][2]float64{{40e3, 600}, {60e3, 600}, {20e3, 1000}, {12e3, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) { trainBehindASlowLink(t, c[0], time.Duration(c[1])*time.Millisecond) })
	}
}

// trainBehindASlowLink has the fifth site reach the rest only through the fourth. The judge fails a run in which it is left out.
func trainBehindASlowLink(t *testing.T, capacity float64, patience time.Duration) {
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
	s := begin(t, cfg)
	work := training{groups: 1, compute: 30 * time.Millisecond, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: 4096}}
	}}
	job := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1, 1, 1, 1}, MinSites: 2, Patience: patience}
	j := s.addElasticJob(job, work, 5, 1000)
	s.wait(30 * time.Second)
	s.commitsAmong(j, s.everySite())
	s.end()
}
