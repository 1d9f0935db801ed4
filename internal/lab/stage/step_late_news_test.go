package stage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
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

// Each pair of hosts has its own changing delay, sites are cut off for less than the patience, and callers abort. No step may then wait for a deadline.
func TestNoStepHangsAmongHostsThatHearEachOtherLate(t *testing.T) {
	t.Parallel()
	for seed := range *adderSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sites := 2 + int(seed%2)
			Perform(t, sites, 2, func(s *Stage) { s.stepAmidLags(sites, seed) })
		})
	}
}

func (s *Stage) stepAmidLags(sites int, seed uint64) {
	cfg := braid.JobConfig{Schedule: []braid.Schedule{braid.Auto, braid.Trees}[seed/2%2]}
	if seed%8 >= 4 && sites > 2 {
		cfg.MinSites, cfg.Patience = 2, 5*time.Second
	}
	var actors []*Actor
	for i := range 2 * sites {
		actors = append(actors, s.bootWithAdders(i/2, i%2, 0, 1, 1))
	}
	jobs, groups := s.JoinAll(cfg, actors...)
	go s.lagAndSplit(sites, rand.New(rand.NewPCG(seed, 0)))
	Together(len(jobs), func(host int) {
		for number := range uint64(20) {
			step, err := jobs[host].Begin(s.Within(time.Minute))
			if err != nil {
				s.Errorf("host %d begins no step: %v", host, err)
				return
			}
			r := rand.New(rand.NewPCG(seed, 1+number))
			c := drawnCall{dtype: braid.I32, reduction: braid.Sum, count: []int{10, 40_000}[r.IntN(2)], seed: number}
			dst := make([]byte, 4*c.count)
			step.AllReduce(s.Context(), groups[host], dst, c.encode(func(at int) int { return c.input(host/2, at) }), c.dtype, c.reduction)
			step.Seal()
			if r.IntN(2*len(jobs)) == host {
				time.AfterFunc(time.Duration(r.IntN(4000))*time.Millisecond, func() { step.Abort("drawn") })
			}
			err = step.Commit(s.Within(time.Minute))
			aborted, _ := errors.AsType[*braid.AbortedError](err)
			switch {
			case errors.Is(err, braid.ErrExcluded), err == nil && len(step.Members()) < sites:
				return
			case err == nil && !c.isRight(dst, slices.Repeat([]int{1}, sites)):
				s.Errorf("host %d has a wrong sum in step %d", host, number)
			case err != nil && (aborted == nil || (aborted.Cause != braid.Requested && aborted.Cause != braid.Silent)):
				s.Errorf("host %d: %v", host, err)
				return
			}
		}
	})
}

func (s *Stage) lagAndSplit(sites int, r *rand.Rand) {
	pause := func(mostMs int) { time.Sleep(time.Duration(r.IntN(mostMs)) * time.Millisecond) }
	for range 10 {
		from := hostOf(mesh.Site(r.IntN(sites)), r.IntN(2))
		to := hostOf([]mesh.Site{from.Site, mesh.Site(r.IntN(sites))}[r.IntN(2)], 1-int(from.ID))
		s.lag(from, to, time.Duration(r.IntN(1000))*time.Millisecond)
		pause(1000)
		s.Split(mesh.Site(r.IntN(sites)))
		pause(3000)
		s.Split()
		pause(1500)
	}
}
