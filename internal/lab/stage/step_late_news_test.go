package stage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
)

// Host a/1 hears its delegate late. So it has taken chunks of step 1, for itself or as an adder, when it is told how step 0 was going.
func TestOldNewsOfAStepCostsNoChunkOfTheNext(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		sites int
		cfg   braid.JobConfig
		cut   time.Duration
	}{
		{"refused", 2, braid.JobConfig{}, 2 * time.Second},
		{"on trial", 3, braid.JobConfig{MinSites: 2, Patience: 4 * time.Second}, 1800 * time.Millisecond},
	} {
		for group := range 2 {
			t.Run(fmt.Sprint(c.name, " group ", group), func(t *testing.T) {
				c.cfg.Schedule = []braid.Schedule{braid.Trees, braid.Auto}[group]
				Perform(t, c.sites, 2, func(s *Stage) { s.hearLate(c.sites, c.cfg, c.cut, group) })
			})
		}
	}
}

func (s *Stage) hearLate(sites int, cfg braid.JobConfig, cut time.Duration, group int) {
	var actors []*Actor
	for i := range 2 * sites {
		actors = append(actors, s.bootWithAdders(i/2, i%2, 1))
	}
	jobs, groups := s.JoinAll(cfg, actors...)
	large := drawnCall{dtype: braid.I32, reduction: braid.Sum, count: 200_000}
	c := large
	if group == 1 { // so that its chunks need no word from their leader
		c.count = 10
	}
	sum := func(host int, step *braid.Step, c drawnCall) (dst []byte) {
		dst = make([]byte, 4*c.count)
		step.AllReduce(s.Context(), groups[host], dst, c.encode(func(at int) int { return c.input(host/2, at) }), c.dtype, c.reduction)
		return dst
	}
	time.Sleep(time.Second)
	s.lag(hostOf(0, 0), hostOf(0, 1), 900*time.Millisecond)
	s.Split(1)
	time.AfterFunc(cut, func() { s.Split() })
	Together(len(jobs), func(host int) {
		step, err := jobs[host].Begin(s.Context())
		s.Succeeds(err)
		sum(host, step, large)
		if host == 0 {
			step.Seal()
			time.Sleep(cut - 100*time.Millisecond)
			step.Abort("to begin the next")
		}
		s.FailsWith(step.Commit(s.Within(time.Minute)), "abort")
		step, err = jobs[host].Begin(s.Context())
		s.Succeeds(err)
		var dst []byte
		if host%2 == group {
			dst = sum(host, step, c)
		}
		if err := step.Commit(s.Within(20 * time.Second)); err != nil || (dst != nil && !c.isRight(dst, slices.Repeat([]int{1}, sites))) {
			s.Errorf("host %d lacks the next step's sum: %v", host, err)
		}
	})
}
