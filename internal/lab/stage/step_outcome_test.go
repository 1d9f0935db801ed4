package stage

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// voteThenLoseTouch has the last job vote in a step, and be cut off while the others commit it.
func voteThenLoseTouch(s *Stage, jobs []*braid.Job, cut func(from, to mesh.Host) bool, vote func()) {
	var steps []*braid.Step
	for _, job := range jobs[:len(jobs)-1] {
		steps = append(steps, s.Enter(job))
	}
	go vote()
	time.Sleep(time.Second)
	s.Drop(cut)
	Together(len(steps), func(i int) {
		if err := steps[i].Commit(s.Context()); err != nil {
			s.Error(err)
		}
	})
}

func apart(h mesh.Host) func(from, to mesh.Host) bool {
	return func(from, to mesh.Host) bool { return from == h || to == h }
}

func TestNoStepBeginsUntilADoubtIsResolved(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 2, func(s *Stage) {
		jobs, groups := s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(0, 1))
		first := make(chan error)
		voteThenLoseTouch(s, jobs, apart(hostOf(0, 1)), func() { first <- groups[1].AllReduce(s.Within(2*time.Second), nil, nil, braid.I64, braid.Sum) })
		if err := <-first; !IsDoubt(err) {
			s.Fatalf("the call that was cut off returned %v", err)
		}
		s.Drop(nil)
		time.Sleep(5 * time.Second)
		_, err := jobs[1].Begin(s.Context())
		var doubt interface{ Resolve(context.Context) error }
		if !errors.As(err, &doubt) {
			s.Fatalf("its caller does not know of the commit, and Begin returned %v", err)
		}
		if err := doubt.Resolve(s.Context()); err != nil {
			s.Fatal(err)
		}
		if _, err := jobs[1].Begin(s.Context()); err != nil {
			s.Error(err)
		}
	})
}

func TestAResultThatChangesAfterTheVoteIsNotHandedOver(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		jobs, groups := s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(1, 0))
		var steps [2]*braid.Step
		var results [2][]byte
		for i, job := range jobs {
			steps[i], _ = job.Begin(s.Context())
			results[i] = make([]byte, 2<<20)
			steps[i].AllReduce(s.Context(), groups[i], results[i], make([]byte, 2<<20), braid.U8, braid.Sum)
		}
		steps[1].Seal()
		time.Sleep(20 * time.Second)
		inside.PartsOf(jobs[1]).Driver.Do(func(time.Time) { results[1][2<<20-1] ^= 1 })
		if err := steps[0].Commit(s.Context()); err != nil {
			s.Fatal(err)
		}
		if err := steps[1].Commit(s.Context()); !errors.Is(err, net.ErrClosed) || !strings.Contains(err.Error(), "changed in dst") {
			s.Fatalf("the host whose result was damaged got %v", err)
		}
		again, err := s.actors[1].Join(s.Context(), braid.JobConfig{})
		if err != nil {
			s.Fatal(err)
		}
		group, _ := again.Group(0)
		if err := again.Fetch(s.Context(), group, 0, results[1]); err != nil || !slices.Equal(results[0], results[1]) {
			s.Errorf("it did not get the true result by joining again: %v", err)
		}
	})
}

func TestAHostThatIsCutOffAsTheJobFormsSeesEveryAbort(t *testing.T) {
	t.Parallel()
	for cutAt := 1005 * time.Millisecond; cutAt < 2*time.Second && !t.Failed(); cutAt += 20 * time.Millisecond {
		OnStage(t, 3, 1, func(s *Stage) {
			s.far = mesh.SetOf(2)
			actors := []*Actor{s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0)}
			time.AfterFunc(max(cutAt, time.Nanosecond), func() { s.Split(2) })
			time.AfterFunc(10*time.Second, func() { s.Split() })
			var seen [3][]uint64
			Together(3, func(site int) {
				time.Sleep(time.Duration(site%2) * time.Second)
				job, _ := actors[site].Join(s.Context(), braid.JobConfig{Patience: 3 * time.Second})
				for job.Commits() == 0 {
					step, _ := job.Begin(s.Context())
					_ = step.Commit(s.Context())
					seen[site] = append(seen[site], step.Number())
				}
			})
			if !slices.Equal(seen[0], seen[2]) {
				s.Errorf("with c cut off from %v on, a saw steps %v, and c saw %v", cutAt, seen[0], seen[2])
			}
		})
	}
}

func TestClosingLeavesNobodyInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sites         int
		begins, exits bool
	}{
		"one of two, in a step":     {2, true, true},
		"two of three, in a step":   {3, true, true},
		"one of two, between steps": {2, false, false},
		"two of three, between":     {3, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			OnStage(t, c.sites, 1, func(s *Stage) {
				var actors []*Actor
				for site := range mesh.Site(c.sites) {
					actors = append(actors, s.Boot(site, 0))
				}
				jobs, _ := s.JoinAll(braid.JobConfig{}, actors...)
				stayer, _ := jobs[0].Begin(s.Context())
				stayer.Seal()
				Together(c.sites-1, func(i int) {
					if c.begins {
						_, _ = jobs[i+1].Begin(s.Context())
					}
					time.Sleep(time.Second)
					jobs[i+1].Close()
					if c.exits {
						actors[i+1].Kill()
					}
				})
				if err := stayer.Commit(s.Within(time.Minute)); err == nil || IsDoubt(err) {
					s.Errorf("the site that stayed got %v", err)
				}
			})
		})
	}
}

func TestAnyHostOfAClosedJobTellsItsOutcome(t *testing.T) {
	t.Parallel()
	for _, minSites := range []int{0, 1} {
		OnStage(t, 3, 2, func(s *Stage) {
			actors := []*Actor{s.Boot(0, 0), s.Boot(0, 1), s.Boot(1, 0), s.Boot(2, 0)}
			jobs, _ := s.JoinAll(braid.JobConfig{MinSites: minSites, Hosts: map[string][]int{"a": {0, 1}, "b": {0}, "c": {0}}}, actors...)
			step, _ := jobs[3].Begin(s.Context())
			voteThenLoseTouch(s, jobs, apart(hostOf(2, 0)), step.Seal)
			Together(3, func(i int) { jobs[i].Close() })
			actors[0].Kill()
			actors[2].Kill()
			time.Sleep(time.Second)
			s.Drop(nil)
			if err := step.Resolve(s.Within(time.Minute)); err != nil {
				s.Errorf("with MinSites %d: %v", minSites, err)
			}
		})
	}
}

// catchingUp returns a job of site a's two hosts, and b's host once it has their state.
func catchingUp(s *Stage) (jobs []*braid.Job, groups []*braid.Group, late *braid.Job) {
	cfg := braid.JobConfig{MinSites: 1, Patience: time.Minute, Hosts: map[string][]int{"a": {0, 1}}}
	jobs, groups = s.JoinAll(cfg, s.Boot(0, 0), s.Boot(0, 1))
	cfg.Hosts = map[string][]int{"a": {0, 1}, "b": {0}}
	late, _ = s.Boot(1, 0).Join(s.Context(), cfg)
	_, _ = late.Group(1)
	_, _ = late.CatchUp(s.Within(time.Second))
	Together(2, func(i int) {
		_ = groups[i].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum)
		groups[i].ShareStateAfter(jobs[i].Commits(), []byte("state"))
	})
	if _, err := late.CatchUp(s.Within(time.Minute)); err != nil {
		s.Fatal(err)
	}
	return jobs, groups, late
}

func TestAReplayGivesWhatCommittedThoughTheBufferWasReused(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		jobs, groups, late := catchingUp(s)
		ctx, dst := s.Context(), []int64{0}
		step, _ := jobs[1].Begin(ctx)
		braid.AllReduce(ctx, step, groups[1], dst, []int64{42}, braid.Sum)
		voteThenLoseTouch(s, jobs, apart(hostOf(0, 1)), step.Seal)
		if err := step.Commit(s.Within(time.Second)); !IsDoubt(err) {
			s.Fatal(err)
		}
		dst[0] = -1
		s.Drop(nil)
		replay, err := late.Begin(s.Within(time.Minute))
		if err != nil {
			s.Fatal(err)
		}
		g, _ := late.Group(1)
		braid.AllReduce(ctx, replay, g, dst, []int64{0}, braid.Sum)
		if err := replay.Commit(ctx); err != nil || dst[0] != 42 {
			s.Errorf("42 committed, and the replay gave %d: %v", dst[0], err)
		}
	})
}

func TestAReplayedResultThatChangesIsNotHandedOver(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		jobs, groups, late := catchingUp(s)
		ctx, dst := s.Context(), make([]byte, 8)
		Together(2, func(i int) { _ = groups[i].AllReduce(ctx, make([]byte, 8), make([]byte, 8), braid.I64, braid.Sum) })
		replay, err := late.Begin(s.Within(time.Minute))
		if err != nil || !replay.Replayed() {
			s.Fatalf("after %d commits there is nothing to replay: %v", jobs[0].Commits(), err)
		}
		g, _ := late.Group(1)
		replay.AllReduce(ctx, g, dst, make([]byte, 8), braid.I64, braid.Sum)
		dst[0] ^= 1
		if err := replay.Commit(ctx); !errors.Is(err, net.ErrClosed) {
			s.Errorf("the damaged replay gave %v", err)
		}
	})
}

// The endpoint is locked while it takes in a commit, and silent for as long as that takes.
func TestResultsAreNotCopiedAtTheCommit(t *testing.T) {
	OnStage(t, 2, 2, func(s *Stage) {
		const size = 64 << 20
		jobs, groups, _ := catchingUp(s)
		step, _ := jobs[1].Begin(s.Context())
		step.Broadcast(s.Context(), groups[1], make([]byte, size), make([]byte, size), 0)
		var before, after runtime.MemStats
		step.Seal()
		runtime.ReadMemStats(&before)
		voteThenLoseTouch(s, jobs, nil, func() {})
		err := step.Commit(s.Context())
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err != nil || took >= size {
			s.Errorf("the commit allocated %d bytes: %v", took, err)
		}
	})
}

func TestADeadMemberDoesNotKeepItsShareOfTheMajority(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		cfg := elasticAt("abc", 3)
		sites := s.trainAll(cfg)
		sites[2].Kill()
		time.Sleep(time.Minute)
		sites[1].Kill()
		sites[1] = s.train(1, 0, cfg)
		time.Sleep(time.Minute)
		sites[2] = s.train(2, 0, cfg)
		s.goOn(sites...)
	})
}

func TestANewSiteTakesTheSeatOfOneThatLeftTheCluster(t *testing.T) {
	t.Parallel()
	OnStage(t, 4, 1, func(s *Stage) {
		sites := s.trainAll(elasticAt("abc", 3))
		sites[2].Kill()
		time.Sleep(5 * time.Second)
		s.hosts[2] = 0
		for _, p := range sites[:2] {
			p.Driver.Do(func(time.Time) { p.Core.SetHosts(slices.Clone(s.hosts)) })
		}
		s.goOn(sites[0], sites[1], s.train(3, 0, elasticAt("abd", 3)))
	})
}

func TestAFetchOfAStateThatIsNoLongerKeptIsGivenUp(t *testing.T) {
	t.Parallel()
	OnStage(t, 4, 1, func(s *Stage) {
		const stateSize = 32 << 20
		cfg := elasticAt("abcd", 3)
		var sites []*pupil
		for site := range mesh.Site(4) {
			sites = append(sites, s.Boot(site, 0).train(cfg, stateSize))
		}
		s.goOn(sites...)
		sites[3].Kill()
		packets := 0
		s.Drop(func(from, to mesh.Host) bool {
			if to.Site == 3 {
				packets++
			}
			return packets > 300 && (from.Site == 3) != (to.Site == 3)
		})
		back := s.Boot(3, 0).train(cfg, stateSize)
		time.Sleep(20 * time.Second)
		if len(back.past()) > 0 {
			s.Fatal("the fetch was not interrupted")
		}
		time.Sleep(20 * time.Second)
		sites[2].Kill() // so lately that it still has its seat
		s.Drop(nil)
		began := time.Now()
		s.goOn(sites[0], sites[1], back)
		if took := time.Since(began); took > 25*time.Second {
			s.Errorf("the job stood still for %v", took)
		}
	})
}

func TestAJobThatWasJoinedAnewStillTellsItsOutcome(t *testing.T) {
	t.Parallel()
	for _, minSites := range []int{0, 1} {
		OnStage(t, 3, 1, func(s *Stage) {
			actors, cfg := []*Actor{s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0)}, elasticAt("abc", minSites)
			jobs, _ := s.JoinAll(cfg, actors...)
			step, _ := jobs[2].Begin(s.Context())
			voteThenLoseTouch(s, jobs, apart(hostOf(2, 0)), step.Seal)
			Together(2, func(i int) { jobs[i].Close() })
			for _, a := range actors[:2] {
				a.train(cfg, 0)
			}
			time.Sleep(time.Second)
			s.Drop(nil)
			if err := step.Resolve(s.Within(time.Minute)); err != nil {
				s.Errorf("with MinSites %d: %v", minSites, err)
			}
		})
	}
}

func TestAStateThatIsSharedLateIsNotTakenForALaterOne(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		jobs, groups := s.JoinAll(elasticAt("a", 1), s.Boot(0, 0))
		late, _ := s.Boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
		_, _ = late.Group(0)
		go func() {
			for inTime := true; inside.PartsOf(jobs[0]).Closed.Err() == nil; time.Sleep(time.Second) {
				commits := jobs[0].Commits()
				if inTime && groups[0].StateWanted() { // it is written while the next steps run
					for range 3 {
						_ = groups[0].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum)
						time.Sleep(time.Second)
					}
					inTime = groups[0].ShareStateAfter(commits, fmt.Append(nil, commits))
				} else if groups[0].StateWanted() {
					groups[0].ShareStateAfter(commits, fmt.Append(nil, commits))
				}
				_ = groups[0].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum)
			}
		}()
		states, err := late.CatchUp(s.Within(time.Minute))
		if want := fmt.Sprint(late.Commits()); err != nil || string(states[0]) != want {
			s.Errorf("the state after %s commits came as that after %s: %v", states[0], want, err)
		}
	})
}

func TestASiteThatIsOverrunAgainAndAgainIsTold(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		a := s.Boot(0, 0)
		a.Driver.Do(func(time.Time) { a.Core.Collectives.LimitResults(2000) })
		a.train(elasticAt("a", 1), 0)
		late, _ := s.Boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
		g, _ := late.Group(0)
		for range 5 {
			if _, err := late.CatchUp(s.Context()); err != nil {
				return
			}
			time.Sleep(time.Minute) // to load it
			for g.AllReduce(s.Context(), make([]byte, 8), make([]byte, 8), braid.I64, braid.Sum) == nil {
			}
		}
		s.Error("it starts again for ever")
	})
}

func TestAHostThatAbortsWithoutItsFirstHostSeesEveryAbort(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 2, func(s *Stage) {
		jobs, _ := s.JoinAll(braid.JobConfig{Patience: 2 * time.Second}, s.Boot(0, 0), s.Boot(0, 1))
		s.Drop(apart(hostOf(0, 1)))
		time.AfterFunc(10*time.Second, func() { s.Drop(nil) })
		var seen [2][]uint64
		Together(2, func(host int) {
			for jobs[host].Commits() == 0 {
				step, _ := jobs[host].Begin(s.Context())
				time.Sleep(3 * time.Second)
				_ = step.Commit(s.Context())
				seen[host] = append(seen[host], step.Number())
			}
		})
		if !slices.Equal(seen[0], seen[1]) {
			s.Errorf("with no restart, one host saw steps %v, and the other %v", seen[0], seen[1])
		}
	})
}

func TestAWillIsLeftForAHostWhoseFirstHostHasCrashed(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 2, func(s *Stage) {
		hosts := []*Actor{s.Boot(0, 0), s.Boot(0, 1), s.Boot(1, 0), s.Boot(1, 1), s.Boot(2, 0), s.Boot(2, 1)}
		jobs, _ := s.JoinAll(braid.JobConfig{MinSites: 2, Patience: time.Hour}, hosts...)
		first, _ := jobs[4].Begin(s.Context())
		second, _ := jobs[5].Begin(s.Context())
		first.Seal()
		voteThenLoseTouch(s, jobs[:5], func(from, to mesh.Host) bool { return (from.Site == 2) != (to.Site == 2) }, second.Seal)
		hosts[4].Kill()
		Together(4, func(i int) { jobs[i].Close() })
		time.Sleep(3 * time.Second)
		var wills []mesh.Will
		hosts[0].Driver.Do(func(now time.Time) {
			row := &hosts[0].Core.Access.Table[2]
			row.Age, row.Ended = 0, []mesh.Ended{{Host: 0, Process: hosts[4].Core.Process()}}
			row.Hosts.Add(1)
			wills = hosts[0].Core.Collectives.Wills(now)
		})
		hosts[5].Driver.Do(func(time.Time) { hosts[5].Core.Access.Table[0].Wills = wills })
		if err := second.Resolve(s.Within(time.Minute)); err != nil {
			s.Error(err)
		}
	})
}

func TestAResultThatChangesDuringADoubtIsNotHandedOver(t *testing.T) {
	t.Parallel()
	Perform(t, 1, 2, func(s *Stage) {
		jobs, groups := s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(0, 1))
		step, _ := jobs[1].Begin(s.Context())
		dst := []int64{0}
		braid.AllReduce(s.Context(), step, groups[1], dst, []int64{42}, braid.Sum)
		voteThenLoseTouch(s, jobs, apart(hostOf(0, 1)), step.Seal)
		if err := step.Commit(s.Within(time.Second)); !IsDoubt(err) {
			s.Fatal(err)
		}
		dst[0] ^= 1
		s.Drop(nil)
		if err := step.Resolve(s.Context()); !errors.Is(err, net.ErrClosed) || !strings.Contains(err.Error(), "changed in dst") {
			s.Errorf("42 committed, dst holds %d, and the host is told %v", dst[0], err)
		}
	})
}

// Only the next view tells a/1 of the commit, and the new b/1 hears of that view first.
func TestAFetchWaitsForAPeerThatHasYetToHearOfTheCommit(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 2, func(s *Stage) {
		jobs, groups := s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(0, 1), s.Boot(1, 0), s.Boot(1, 1))
		var steps [4]*braid.Step
		for i, job := range jobs {
			steps[i], _ = job.Begin(s.Context())
			braid.AllReduce(s.Context(), steps[i], groups[i], []int64{0}, []int64{21}, braid.Sum)
		}
		Together(2, func(i int) { steps[i].Seal() })
		time.Sleep(time.Second)
		s.actors[0].Kill()
		Together(2, func(i int) { steps[2+i].Seal() })
		time.Sleep(100 * time.Millisecond)
		s.actors[3].Kill()
		s.slowDisks(300*time.Millisecond, 0)
		time.AfterFunc(600*time.Millisecond, func() { // the view is then being accepted
			s.Drop(func(from, to mesh.Host) bool { return from.ID == 0 && to == hostOf(0, 1) })
			time.Sleep(5 * time.Second)
			s.Drop(nil)
		})
		jobs, groups = s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(1, 1))
		sum := make([]byte, 8)
		if err := jobs[1].Fetch(s.Within(time.Minute), groups[1], 0, sum); err != nil || sum[0] != 42 {
			s.Errorf("it has fetched %v: %v", sum, err)
		}
	})
}

func TestAHostThatWithdrawsAfterItsVoteIsToldOfTheCommit(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		jobs, _ := s.JoinAll(elasticAt("ab", 1), s.Boot(0, 0), s.Boot(1, 0))
		first, second := s.Enter(jobs[0]), s.Enter(jobs[1])
		second.Seal()
		time.Sleep(time.Second)
		s.hold(0, 1, 500*time.Millisecond)
		first.Seal()
		time.Sleep(100 * time.Millisecond)
		jobs[1].Withdraw()
		if err := errors.Join(first.Commit(s.Context()), second.Commit(s.Context())); err != nil || len(first.Members()) != 2 || !jobs[1].Behind() {
			s.Errorf("the step has ended among %v: %v", first.Members(), err)
		}
	})
}

func TestAHostThatCatchesUpAroundItsVoteIsToldTheTrueOutcome(t *testing.T) {
	t.Parallel()
	commits := 0
	for after := time.Duration(0); after < 1500*time.Millisecond; after += 100 * time.Millisecond {
		Perform(t, 2, 1, func(s *Stage) {
			jobs, groups := s.JoinAll(elasticAt("ab", 1), s.Boot(0, 0), s.Boot(1, 0))
			steps := s.beginAll(jobs, groups)
			s.hold(0, 1, 300*time.Millisecond)
			steps[0].Seal()
			steps[1].Seal()
			time.Sleep(after)
			caughtUp := make(chan error)
			go func() {
				_, err := jobs[1].CatchUp(s.Context())
				caughtUp <- err
			}()
			synctest.Wait()
			first, second := steps[0].Commit(s.Context()), steps[1].Commit(s.Context())
			if withBoth := first == nil && len(steps[0].Members()) == 2; withBoth != (second == nil) {
				s.Errorf("after %v, the step has ended among %v with %v, and the host that catches up is told %v", after, steps[0].Members(), first, second)
			} else if withBoth {
				commits++
			}
			for tries := 0; ; tries++ {
				if groups[0].StateWanted() {
					groups[0].ShareStateAfter(jobs[0].Commits(), []byte("state"))
				}
				select {
				case err := <-caughtUp:
					if err != nil {
						s.Error(err)
					}
					return
				case <-time.After(time.Second):
					s.Enter(jobs[0]).Commit(s.Context())
				}
				if tries == 60 {
					s.Fatal("it never catches up")
				}
			}
		})
	}
	if commits == 0 {
		t.Error("no step has committed with both")
	}
}

func TestAStateHasItsTrueDateThoughAnEarlierStepIsResolvedAfterIt(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		jobs, groups := s.JoinAll(elasticAt("abc", 2), s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
		step := s.Enter(jobs[2])
		voteThenLoseTouch(s, jobs, apart(hostOf(2, 0)), step.Seal)
		if err := step.Commit(s.Within(time.Second)); !IsDoubt(err) {
			s.Fatal(err)
		}
		for i, job := range jobs[:2] {
			go func() {
				for ; inside.PartsOf(job).Closed.Err() == nil; time.Sleep(time.Second) {
					if groups[i].StateWanted() {
						groups[i].ShareStateAfter(job.Commits(), fmt.Append(nil, job.Commits()))
					}
					_ = groups[i].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum)
				}
			}()
		}
		time.Sleep(5 * time.Second)
		s.Drop(nil)
		states, err := jobs[2].CatchUp(s.Within(time.Minute))
		if err != nil {
			s.Fatal(err)
		}
		if err := step.Resolve(s.Context()); err != nil || len(step.Members()) != 3 {
			s.Errorf("the step has committed with its input, and it is told %v, among %v", err, step.Members())
		}
		if commits := jobs[2].Commits(); commits == 0 || string(states[0]) != fmt.Sprint(commits) {
			s.Errorf("it has the state after %s commits, and is to carry on from %d", states[0], commits)
		}
	})
}

func TestAHostInDoubtIsToldOfTheCommitThoughItHearsOfARelaunchFirst(t *testing.T) {
	t.Parallel()
	for _, minSites := range []int{0, 2} {
		Perform(t, 3, 1, func(s *Stage) {
			jobs, groups := s.JoinAll(elasticAt("abc", minSites), s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
			steps := s.beginAll(jobs, groups)
			steps[2].Seal()
			time.Sleep(time.Second)
			doubter := s.actors[2]
			wake := doubter.unplug()
			Together(2, func(i int) { _ = steps[i].Commit(s.Context()) })
			Together(2, func(i int) { jobs[i].Close() })
			var wills []mesh.Will
			s.actors[0].Driver.Do(func(now time.Time) { wills = s.actors[0].Core.Collectives.Wills(now) })
			for _, a := range s.actors[:2] {
				a.Kill()
				s.endLifeline(a)
			}
			s.endLifeline(doubter) // or an elastic job's founders would wait for it
			s.trainAll(elasticAt("ab", minSites))
			wake()
			time.Sleep(3 * time.Second)
			doubter.Driver.Do(func(time.Time) { doubter.Core.Access.Table[0].Wills = wills })
			if err := steps[2].Resolve(s.Within(time.Minute)); err != nil {
				s.Errorf("with MinSites %d it is told %v", minSites, err)
			}
			s.Until("it stops", func() bool { return jobs[2].Err() != nil })
		})
	}
}

func TestASurvivorThatHasVotedOutlivesTheRestartOfMostFirstHosts(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) { s.restartMostFirstHosts(braid.JobConfig{}, func(mesh.Site) {}) })
}

func TestASurvivorThatHasVotedOutlivesTheRestartOfMostSites(t *testing.T) {
	known.Issue(t, "most-first-hosts-restart", "job is lost")
	Perform(t, 3, 1, func(s *Stage) {
		s.restartMostFirstHosts(braid.JobConfig{}, func(site mesh.Site) { s.stopRelays(site)() })
	})
}

func (s *Stage) restartMostFirstHosts(cfg braid.JobConfig, also func(mesh.Site)) {
	jobs, groups := s.JoinAll(cfg, s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
	steps := s.beginAll(jobs, groups)
	steps[2].Seal()
	time.Sleep(time.Second)
	s.Split(2)
	for site := range mesh.Site(2) {
		s.actors[site].Kill()
		also(site)
		s.train(site, 0, cfg)
	}
	s.Split()
	if _, aborted := errors.AsType[*braid.AbortedError](steps[2].Resolve(s.Within(time.Minute))); !aborted {
		s.Error(jobs[2].Err())
	}
}

// beginAll has each host begin a step, with a barrier.
func (s *Stage) beginAll(jobs []*braid.Job, groups []*braid.Group) (steps []*braid.Step) {
	for i, job := range jobs {
		step, _ := job.Begin(s.Context())
		step.Barrier(s.Context(), groups[i])
		steps = append(steps, step)
	}
	return steps
}
