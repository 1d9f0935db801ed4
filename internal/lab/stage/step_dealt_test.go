package stage

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// In these, groups 1 to 4 are dealt among three sites of two hosts. After each commit, all of the second site's change hosts.
var dealtJob = braid.JobConfig{Name: "dealt", FirstDealt: 1, Dealt: 4}

func (s *Stage) joinDealt() (actors []*Actor, jobs []*braid.Job) {
	for i := range 6 {
		actors = append(actors, s.Boot(mesh.Site(i/2), i%2))
	}
	dealer := actors[2]
	dealer.Driver.Do(func(time.Time) { dealer.Core.Collectives.DrawPlace = func(place, _ int) int { return 1 - place } })
	jobs, _ = s.JoinAll(dealtJob, actors...)
	return actors, jobs
}

// sumDealt takes a step, and returns the groups that the second site's second host had.
func (s *Stage) sumDealt(jobs []*braid.Job, input int64) (had []int, outcome braid.AbortedError) {
	results := make([][][]int64, len(jobs))
	outcome = s.StepTogether(jobs, func(host int, step *braid.Step) {
		for _, n := range step.Dealt() {
			group, _ := jobs[host].Group(n)
			result := []int64{0, int64(n)}
			braid.AllReduce(s.Context(), step, group, result[:1], []int64{input * int64(n)}, braid.Sum)
			results[host] = append(results[host], result)
			if step.HostOf(n) != host%2 {
				s.Errorf("host %d has group %d, but is told that it is at %d", host, n, step.HostOf(n))
			}
		}
		if host == 3 {
			had = step.Dealt()
		}
	})
	all := slices.Concat(results...)
	if outcome.Reason == "" && (len(all) != 12 || slices.ContainsFunc(all, func(r []int64) bool { return r[0] != 3*input*r[1] })) {
		s.Errorf("the sums of %d times each group's number are %v", input, results)
	}
	return had, outcome
}

func TestDealtGroupsMoveWithACommitAndNotWithAnAbort(t *testing.T) {
	Perform(t, 3, 2, func(s *Stage) {
		_, jobs := s.joinDealt()
		for i, want := range [][]int{{1, 3}, {2, 4}, {1, 3}} {
			s.StepTogether(jobs, func(host int, step *braid.Step) {
				if host == 0 { // the second site has voted by then, and so has made its deal
					time.Sleep(time.Second)
					step.Abort("not this one")
				}
			})
			next := jobs[3].NextDealt()
			if had, outcome := s.sumDealt(jobs, int64(i+1)); outcome.Reason != "" || !slices.Equal(had, want) || !slices.Equal(next, want) {
				s.Errorf("after %d commits it expected %v and had %v, not %v: %+v", i, next, had, want, outcome)
			}
		}
	})
}

func TestAGroupThatHasMovedAwayIsRefused(t *testing.T) {
	Perform(t, 3, 2, func(s *Stage) {
		_, jobs := s.joinDealt()
		s.sumDealt(jobs, 1)
		outcome := s.StepTogether(jobs, func(host int, step *braid.Step) {
			if group, _ := jobs[host].Group(1); host == 3 {
				step.Barrier(s.Context(), group)
			}
		})
		s.FailsWith(&outcome, "group 1 is dealt to host 0")
	})
}

func TestAHostThatRestartsFetchesTheGroupsThatItHadBeenDealt(t *testing.T) {
	Perform(t, 3, 2, func(s *Stage) {
		actors, jobs := s.joinDealt()
		s.sumDealt(jobs, 1)
		s.sumDealt(jobs, 1)
		s.sumDealt(jobs, 1)
		had, _ := s.sumDealt(jobs, 7)
		actors[3].Kill()
		var err error
		jobs[3], err = s.Boot(1, 1).Join(s.Within(time.Minute), dealtJob)
		s.Succeeds(err)
		last, err := jobs[3].LastDealt(s.Within(time.Minute))
		s.Succeeds(err)
		if !slices.Equal(had, []int{2, 4}) || !slices.Equal(last, had) {
			s.Fatalf("it had %v, and recalls %v", had, last)
		}
		group, _ := jobs[3].Group(4)
		result := make([]int64, 1)
		s.Succeeds(jobs[3].Fetch(s.Within(time.Minute), group, 0, braid.Bytes(result)))
		if result[0] != 3*7*4 {
			s.Errorf("it fetched %d", result[0])
		}
	})
}

func TestDealtGroupsMustBeAskedForSoundlyAndAlike(t *testing.T) {
	Perform(t, 2, 1, func(s *Stage) {
		actors := []*Actor{s.Boot(0, 0), s.Boot(1, 0)}
		for text, cfg := range map[string]braid.JobConfig{
			"cannot have -1 dealt":   {Dealt: -1},
			"cannot have 9000 dealt": {Dealt: 9000},
			"FirstDealt needs Dealt": {FirstDealt: 2},
			"out of range":           {Dealt: 1, FirstDealt: -1},
			"an elastic job's":       {Dealt: 1, MinSites: 1},
		} {
			cfg.Name = "unsound"
			_, err := actors[0].Join(s.Within(time.Minute), cfg)
			s.FailsWith(err, text)
		}
		Together(2, func(i int) {
			_, err := actors[i].Join(s.Within(time.Minute), braid.JobConfig{Name: "unlike", Dealt: 4 * i})
			s.FailsWith(err, braid.ErrSettings.Error())
		})
	})
}

func TestAHostThatWaitsForADeadDealersDealHearsOfAnAbort(t *testing.T) {
	Perform(t, 3, 2, func(s *Stage) {
		actors, jobs := s.joinDealt()
		s.StepTogether(jobs, func(host int, _ *braid.Step) {
			if host == 3 { // the first site has heard the second begin, and will hear of the commit from the third
				time.Sleep(time.Second)
				s.Drop(func(from, to mesh.Host) bool { return from == hostOf(1, 0) && to == hostOf(0, 0) })
			}
		})
		actors[2].Kill()
		if _, err := jobs[1].Begin(s.Within(time.Second)); err == nil || jobs[1].Commits() != 1 {
			s.Fatalf("without the deal, and after %d commits, Begin returned %v", jobs[1].Commits(), err)
		}
		step, err := jobs[1].Begin(s.Within(time.Minute))
		s.Succeeds(err)
		s.FailsWith(step.Commit(s.Within(time.Second)), "silent")
	})
}
