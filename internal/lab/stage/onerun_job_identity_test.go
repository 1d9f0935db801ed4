package stage

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestARunThatListsAnotherHostAtOneSiteIsAnotherJob(t *testing.T) {
	t.Parallel()
	for _, mended := range []bool{false, true} {
		OnStage(t, 2, 3, func(s *Stage) {
			cfg := elasticAt("ab", 1)
			first := s.trainAll(cfg)
			if mended {
				first[0].Kill()
				first[0] = s.train(0, 1, withSpare(cfg, "a", 0, 1))
				s.goOn(first...)
			}
			first[1].joined().Close()
			second := braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0}, "b": {2}}}
			_, err := s.Boot(1, 2).Join(s.Within(time.Minute), second)
			if err == nil || (!mended && !strings.Contains(err.Error(), "lists other hosts")) {
				s.Errorf("the second run's Join ends with %v", err)
			}
			if mended {
				s.ends(s.train(0, 0, second), braid.ErrReplaced)
			}
			s.goOn(first[0], s.train(1, 1, withSpare(cfg, "b", 0, 1)))
		})
	}
}

// The site that closes late takes a step meanwhile.
func TestASiteThatJoinsAJobWhichThenEndsIsTold(t *testing.T) {
	t.Parallel()
	for _, finishes := range []bool{false, true} {
		OnStage(t, 2, 1, func(s *Stage) {
			a, b, cfg := s.Boot(0, 0), s.Boot(1, 0), elasticAt("ab", 1)
			jobs, groups := s.JoinAll(cfg, a, b)
			jobs[0].Close()
			early := a.train(cfg, 0)
			time.Sleep(10 * time.Second)
			if finishes {
				step, _ := jobs[1].Begin(s.Context())
				step.Abort(braid.Finished)
			} else {
				_ = groups[1].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum)
			}
			time.Sleep(10 * time.Second)
			jobs[1].Close()
			if !finishes {
				s.ends(early, braid.ErrJobLost)
				if _, err := b.Join(s.Within(time.Minute), cfg); !strings.Contains(fmt.Sprint(err), "waiting for a: host 0 is still in an earlier job") {
					s.Errorf("the other's Join ends with %v", err)
				}
				early.joined().Close()
				early = a.train(cfg, 0)
			}
			s.goOn(early, b.train(cfg, 0))
		})
	}
}

func TestAskingMeanwhileDoesNotMakeAnOldStateNew(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		jobs, groups := s.JoinAll(elasticAt("a", 1), s.Boot(0, 0))
		late, _ := s.Boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
		_, _ = late.Group(0)
		go late.CatchUp(s.Within(time.Minute))
		stepUntil := func(wanted bool) {
			for g := groups[0]; g.StateWanted() != wanted; _ = g.AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum) {
				time.Sleep(time.Second)
			}
		}
		stepUntil(true)
		wantedAfter := jobs[0].Commits()
		stepUntil(false)
		groups[0].ShareStateAfter(0, nil) // nor does another state, which was on its way too
		if groups[0].ShareStateAfter(wantedAfter, []byte("stale")) {
			s.Error("a state that was wanted steps ago is taken for the present one")
		}
	})
}

func TestAStateThatWasWantedStepsAgoIsRefused(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		jobs, groups := s.JoinAll(elasticAt("a", 1), s.Boot(0, 0))
		late, _ := s.Boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
		_, _ = late.Group(0)
		inTime := true
		go func() {
			for g := groups[0]; inside.PartsOf(jobs[0]).Closed.Err() == nil; time.Sleep(time.Second) {
				if commits := jobs[0].Commits(); g.StateWanted() {
					for steps := 0; steps < 3 && inTime; steps++ { // it is written meanwhile
						_ = g.AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum)
						time.Sleep(time.Second)
					}
					inTime = g.ShareStateAfter(commits, fmt.Append(nil, commits)) && inTime
				}
				_ = g.AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum)
			}
		}()
		states, err := late.CatchUp(s.Within(time.Minute))
		if want := fmt.Sprint(late.Commits()); err != nil || string(states[0]) != want {
			s.Errorf("the state after %s commits came as that after %s: %v", states[0], want, err)
		}
	})
}

func TestAStateIsNotDatedByASealedStepThatItsCallerHasYetToHearOf(t *testing.T) {
	t.Parallel()
	for _, asks := range []bool{true, false} {
		OnStage(t, 2, 1, func(s *Stage) {
			jobs, groups := s.JoinAll(elasticAt("a", 1), s.Boot(0, 0))
			late, _ := s.Boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
			_, _ = late.Group(0)
			go func() {
				applied := 0
				share := func() {
					if !asks {
						groups[0].ShareStateAfter(uint64(applied), fmt.Append(nil, applied))
					} else if groups[0].StateWanted() {
						groups[0].ShareStateAfter(jobs[0].Commits(), fmt.Append(nil, applied))
					}
				}
				for step, err := jobs[0].Begin(s.Context()); err == nil; step, err = jobs[0].Begin(s.Context()) {
					step.Seal()
					time.Sleep(time.Second) // it commits meanwhile
					share()
					if step.Commit(s.Context()) == nil {
						applied++
					}
					share()
				}
			}()
			states, err := late.CatchUp(s.Within(time.Minute))
			if want := fmt.Sprint(late.Commits()); err != nil || string(states[0]) != want {
				s.Errorf("the state after %s commits came as that after %s: %v", states[0], want, err)
			}
		})
	}
}

func TestAStateIsNotDatedByAnUnheardStepThoughTheNextHasBegun(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		jobs, groups := s.JoinAll(elasticAt("a", 1), s.Boot(0, 0))
		late, _ := s.Boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
		_, _ = late.Group(0)
		go func() {
			var last *braid.Step
			applied := 0
			share := func() {
				if groups[0].StateWanted() {
					groups[0].ShareStateAfter(jobs[0].Commits(), fmt.Append(nil, applied))
				}
			}
			for step, err := jobs[0].Begin(s.Context()); err == nil; step, err = jobs[0].Begin(s.Context()) {
				share()
				if last != nil && last.Commit(s.Context()) == nil {
					applied++
				}
				share()
				step.Seal()
				last = step
				time.Sleep(time.Second)
			}
		}()
		states, err := late.CatchUp(s.Within(time.Minute))
		if want := fmt.Sprint(late.Commits()); err != nil || string(states[0]) != want {
			s.Errorf("the state after %s commits came as that after %s: %v", states[0], want, err)
		}
	})
}

// One hears of the end only from the other.
func TestSitesThatWereCutOffTogetherAreToldThatTheJobIsFinished(t *testing.T) {
	t.Parallel()
	OnStage(t, 5, 1, func(s *Stage) {
		cfg := elasticAt("abcde", 2)
		late := []*pupil{s.train(0, 0, cfg), s.train(1, 0, cfg)}
		jobs, groups := s.JoinAll(cfg, s.Boot(2, 0), s.Boot(3, 0), s.Boot(4, 0))
		time.Sleep(time.Second)
		s.Split(0, 1)
		Together(3, func(i int) {
			_ = groups[i].AllReduce(s.Context(), make([]byte, 8), make([]byte, 8), braid.I64, braid.Sum)
			step, _ := jobs[i].Begin(s.Context())
			step.Abort(braid.Finished)
			_ = step.Commit(s.Context())
			time.Sleep(time.Duration(i) * time.Second)
			jobs[i].Close()
		})
		s.Drop(func(from, to mesh.Host) bool {
			ways := mesh.SetOf(from.Site, to.Site)
			return ways != mesh.SetOf(0, 1) && ways != mesh.SetOf(1, 4)
		})
		for _, p := range late {
			s.ends(p, braid.ErrJobEnded)
		}
	})
}

func TestHostsThatWereGivenOtherSettingsDoNotJoin(t *testing.T) {
	t.Parallel()
	for name, other := range map[string]braid.JobConfig{
		"a fixed job's patience": {Patience: time.Minute},
		"patience":               {MinSites: 2, Patience: time.Minute},
		"lateness":               {MinSites: 2, ExcludeLate: true},
		"grace":                  {MinSites: 2, Grace: time.Second},
		"weights":                {MinSites: 2, Weights: map[string]int{"a": 3, "b": 1}},
	} {
		OnStage(t, 2, 1, func(s *Stage) {
			a, b := s.Boot(0, 0), s.Boot(1, 0)
			go a.Join(s.Within(time.Minute), braid.JobConfig{MinSites: other.MinSites})
			if _, err := b.Join(s.Within(time.Minute), other); !errors.Is(err, commit.ErrSettings) {
				s.Errorf("with other %s it joins with %v", name, err)
			}
		})
	}
}

func TestFoundersForgetTheLongerListOfOneThatHasDied(t *testing.T) {
	t.Parallel()
	OnStage(t, 4, 1, func(s *Stage) {
		cfg := elasticAt("abc", 1)
		a, b, c := s.train(0, 0, cfg), s.train(1, 0, cfg), s.train(2, 0, elasticAt("abcd", 1))
		time.Sleep(5 * time.Second)
		c.Kill()
		s.goOn(a, b, s.train(2, 0, cfg))
	})
}

func TestAHostThatOutlivesItsDelegateAndItsRunIsNotToldThatItWasReplaced(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		cfg := braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
		other, plain := s.train(0, 1, cfg), s.train(1, 1, cfg)
		firsts := s.trainAll(cfg)
		plug := plain.unplug()
		for _, p := range append(firsts, other) {
			p.Kill()
			s.endLifeline(p.Actor)
		}
		s.trainAll(elasticAt("a", 1))[0].Kill()
		plug()
		s.train(1, 0, cfg)
		s.ends(plain, braid.ErrJobLost)
	})
}

func TestALaunchThatSleptInJoinLeavesItsSuccessorAloneWhileThatRuns(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		for _, runs := range []bool{true, false} {
			OnStage(t, 1, 1, func(s *Stage) {
				cfg, host := elasticAt("a", minSites), s.Boot(0, 0)
				plug := host.unplug()
				old := host.train(cfg, 0)
				successor := s.trainAll(cfg)[0]
				if !runs { // and so it may as well be a predecessor
					successor.Kill()
					plug()
					s.keepCommitting(old)
					return
				}
				s.staysOut(old, plug, braid.ErrReplaced)
				s.keepCommitting(successor)
			})
		}
	}
}

func TestAHostThatComesBackForAJobWhichHasEndedIsToldAndFoundsNoOther(t *testing.T) {
	t.Parallel()
	for _, closed := range []bool{false, true} {
		for _, relaunched := range []bool{!closed, true} {
			OnStage(t, 3, 2, func(s *Stage) {
				cfg := elasticAt("abc", 2)
				sites := s.trainAll(cfg)
				next := braid.JobConfig{Name: cfg.Name, MinSites: 2, Hosts: map[string][]int{"a": {0}, "b": {0}, "c": {0, 1}}}
				back := next
				back.Founding = sites[2].joined().Founding()
				sites[2].Kill()
				s.goOn(sites[:2]...)
				for _, p := range sites[:2] {
					if closed {
						p.joined().Close()
					}
					p.Kill()
				}
				returning := []*pupil{s.train(2, 0, back), s.train(2, 1, back)}
				if relaunched {
					time.Sleep(2 * time.Second)
					s.train(0, 0, next)
					s.train(1, 0, next)
				}
				for _, p := range returning {
					s.ends(p, braid.ErrJobLost)
					if p.joined() != nil {
						s.Errorf("it has joined: %v", p)
					}
				}
			})
		}
	}
}

// The old process at b still checks at a's relay, but is no rival of a's new host.
func TestALaunchThatBeginsBeforeItsRelayIsNotTakenForAReplacedOne(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		old := s.trainAll(elasticAt("ab", 0))
		start := s.stopRelays(0)
		old[0].Kill()
		cfg := braid.JobConfig{Name: "run", Hosts: map[string][]int{"a": {0}, "b": {1}}}
		next := []*pupil{s.train(0, 0, cfg), s.train(1, 1, cfg)}
		time.Sleep(2 * time.Second)
		start()
		s.goOn(next...)
		s.ends(old[1], braid.ErrReplaced)
	})
}

func TestAJobOutlivesARestartWhileOnlyOneSiteHasHeardOfItsNewRelays(t *testing.T) {
	t.Parallel()
	eachKind(t, 3, func(s *Stage, minSites int) {
		s.setRelays(6)
		var pupils []*pupil
		var starts []func()
		for site := range mesh.Site(3) {
			starts = append(starts, s.stopRelays(site, 1, 2, 3, 4, 5))
			host := s.Boot(site, 0)
			host.list([]uint8{0}, []uint8{0}, []uint8{0})
			pupils = append(pupils, host.train(elasticAt("abc", 3*minSites), 0))
		}
		s.goOn(pupils...)
		s.refuseUnlisted()
		pupils[1].list([]uint8{0}, []uint8{0, 1, 2, 3, 4, 5}, []uint8{0})
		starts[1]()
		time.Sleep(10 * time.Second)
		s.stopRelays(2, 0)()
		s.goOn(pupils...)
	})
}

func TestEveryFounderNamesTheRelaysThatOneWaitsFor(t *testing.T) {
	t.Parallel()
	eachKind(t, 2, func(s *Stage, minSites int) {
		s.setRelays(4)
		s.stopRelays(1, 2, 3)
		s.waits(s.launch(elasticAt("ab", minSites))[0], "relay 2 of b, relay 3 of b")
	})
}

func TestAHostThatComesBackBesideNewDisksWaitsForTheSitesThatMayRunItsJob(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		s.setRelays(3)
		cfg := elasticAt("abc", 2)
		sites := s.trainAll(cfg)
		cfg.Founding = sites[2].joined().Founding()
		sites[2].Kill()
		s.goOn(sites[:2]...)
		s.Split(2)
		s.emptyDisks(2)
		sites[2] = s.train(2, 0, cfg)
		s.waits(sites[2], "relay 0 of a")
		s.Split()
		s.goOn(sites...)
	})
}
