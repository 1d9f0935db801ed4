package stage

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestOneMissedDeadlineCostsOnlyOneLateSite(t *testing.T) {
	t.Parallel()
	t.Run("before its first operation", func(t *testing.T) { missOneDeadline(t, false) })
	t.Run("amid the step", func(t *testing.T) { missOneDeadline(t, true) })
}

func missOneDeadline(t *testing.T, amid bool) {
	for name, c := range map[string]struct {
		late  []int // by site and host
		waits bool
	}{
		"the others wait for a result": {[]int{4}, true},
		"the others commit":            {[]int{4}, false},
		"a host is late at every site": {[]int{1, 3, 5}, false},
		"two sites of three are late":  {[]int{2, 4}, true},
	} {
		t.Run(name, func(t *testing.T) {
			OnStage(t, 3, 2, func(s *Stage) {
				var actors []*Actor
				for i := range 6 {
					actors = append(actors, s.Boot(mesh.Site(i/2), i%2))
				}
				jobs, groups := s.JoinAll(braid.JobConfig{MinSites: 2, ExcludeLate: true}, actors...)
				Together(6, func(i int) {
					step, _ := jobs[i].Begin(s.Context())
					if amid {
						braid.AllReduce(s.Context(), step, groups[i], []int64{0}, []int64{1}, braid.Sum)
					}
					if slices.Contains(c.late, i) {
						time.Sleep(5 * time.Second)
					} else if op := braid.AllReduce(s.Context(), step, groups[i], []int64{0}, []int64{1}, braid.Sum); c.waits {
						_ = op.Wait(s.Within(2 * time.Second))
					}
					if err := step.Commit(s.Within(2 * time.Second)); err == nil || errors.Is(err, braid.ErrJobLost) {
						s.Errorf("host %d's step ends with %v", i, err)
					}
				})
				time.Sleep(5 * time.Second)
				var left []int
				for i := 0; i < 6; i += 2 {
					if jobs[i].Behind() {
						left = append(left, i)
					}
				}
				if len(left) != 1 || !(slices.Contains(c.late, left[0]) || slices.Contains(c.late, left[0]+1)) {
					s.Errorf("the hosts %v were late, and the sites of %v have left", c.late, left)
				}
			})
		})
	}
}

func TestADeadlineNamesTheSiteThatHasBegunAndComputesTooLong(t *testing.T) {
	t.Parallel()
	for late := range 8 {
		OnStage(t, 4, 2, func(s *Stage) {
			var actors []*Actor
			for i := range 8 {
				actors = append(actors, s.Boot(mesh.Site(i/2), i%2))
			}
			jobs, groups := s.JoinAll(braid.JobConfig{}, actors...)
			Together(8, func(i int) {
				step, _ := jobs[i].Begin(s.Context())
				sum := func() *braid.Op {
					return braid.AllReduce(s.Context(), step, groups[i], []int64{0}, []int64{1}, braid.Sum)
				}
				_ = sum().Wait(s.Context())
				if i == late {
					time.Sleep(5 * time.Second)
				} else if op := sum(); late%3 == 0 {
					_ = op.Wait(s.Within(time.Second))
				}
				var aborted *braid.AbortedError
				if err := step.Commit(s.Within(time.Second)); !errors.As(err, &aborted) || aborted.Site != jobs[late].Sites()[late/2] {
					s.Errorf("host %d is late, and %d's step ends with %v", late, i, err)
				}
			})
		})
	}
}

func TestAHostThatHearsLateOfItsLatenessTakesNoSecondSiteAway(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		actors := []*Actor{s.Boot(0, 0), s.Boot(0, 1), s.Boot(1, 0), s.Boot(1, 1)}
		jobs, groups := s.JoinAll(braid.JobConfig{MinSites: 1, ExcludeLate: true, Patience: time.Minute}, actors...)
		try := func(i int) { _ = groups[i].AllReduce(s.Within(200*time.Millisecond), nil, nil, braid.I64, braid.Sum) }
		time.Sleep(time.Second)
		plug := actors[3].unplug()
		Together(3, try)
		if members := jobs[0].Members(); len(members) != 1 {
			s.Errorf("the site that is named has not left with the abort, so it could at any time: the members are %v", members)
		}
		try(2)
		plug()
		time.Sleep(10 * time.Second)
		if (jobs[0].Behind() || jobs[1].Behind()) && (jobs[2].Behind() || jobs[3].Behind()) {
			s.Error("both sites have given up their state")
		}
	})
}

// Only the first site's first host can put the restarted relays on the panel, so every other site waits for it.
func TestAnAbortJustAfterEveryRelayHasRestartedNamesTheHostThatIsCutOff(t *testing.T) {
	t.Parallel()
	for _, cfg := range []braid.JobConfig{{}, {MinSites: 3, Patience: time.Minute}} {
		for deadline := 500 * time.Millisecond; deadline < 4*time.Second; deadline += 500 * time.Millisecond {
			Perform(t, 3, 1, func(s *Stage) {
				jobs, groups := s.JoinAll(cfg, s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
				steps := s.beginAll(jobs, groups)
				steps[0].Seal()
				time.Sleep(time.Second)
				s.actors[0].unplug()
				for site := range mesh.Site(3) {
					s.stopRelays(site)()
				}
				Together(2, func(i int) {
					if abort, ok := errors.AsType[*braid.AbortedError](steps[1+i].Commit(s.Within(deadline))); !ok || abort.Site != "a" {
						s.Errorf("with MinSites %d and a deadline of %v, host %d is told %v", cfg.MinSites, deadline, 1+i, abort)
					}
				})
			})
		}
	}
}
