package braid

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestARunThatListsAnotherHostAtOneSiteIsAnotherJob(t *testing.T) {
	t.Parallel()
	for _, mended := range []bool{false, true} {
		onStage(t, 2, 3, func(s *stage) {
			cfg := elasticAt("ab", 1)
			first := s.trainAll(cfg)
			if mended {
				first[0].kill()
				first[0] = s.train(0, 1, withSpare(cfg, "a", 0, 1))
				s.goOn(first...)
			}
			first[1].joined().Close()
			second := JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0}, "b": {2}}}
			_, err := s.boot(1, 2).Join(s.within(time.Minute), second)
			if err == nil || (!mended && !strings.Contains(err.Error(), "lists other hosts")) {
				s.Errorf("the second run's Join ends with %v", err)
			}
			if mended {
				s.ends(s.train(0, 0, second), ErrReplaced)
			}
			s.goOn(first[0], s.train(1, 1, withSpare(cfg, "b", 0, 1)))
		})
	}
}

// The site that closes late takes a step meanwhile.
func TestASiteThatJoinsAJobWhichThenEndsIsTold(t *testing.T) {
	t.Parallel()
	for _, finishes := range []bool{false, true} {
		onStage(t, 2, 1, func(s *stage) {
			a, b, cfg := s.boot(0, 0), s.boot(1, 0), elasticAt("ab", 1)
			jobs, groups := s.joinAll(cfg, a, b)
			jobs[0].Close()
			early := a.train(cfg, 0)
			time.Sleep(10 * time.Second)
			if finishes {
				step, _ := jobs[1].Begin(s.Context())
				step.Abort(Finished)
			} else {
				_ = groups[1].AllReduce(s.Context(), nil, nil, I64, Sum)
			}
			time.Sleep(10 * time.Second)
			jobs[1].Close()
			if !finishes {
				s.ends(early, ErrJobLost)
				if _, err := b.Join(s.within(time.Minute), cfg); !strings.Contains(fmt.Sprint(err), "waiting for a: host 0 is still in an earlier job") {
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
	onStage(t, 2, 1, func(s *stage) {
		_, groups := s.joinAll(elasticAt("a", 1), s.boot(0, 0))
		late, _ := s.boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
		_, _ = late.Group(0)
		go late.CatchUp(s.within(time.Minute))
		stepUntil := func(wanted bool) {
			for g := groups[0]; g.StateWanted() != wanted; _ = g.AllReduce(s.Context(), nil, nil, I64, Sum) {
				time.Sleep(time.Second)
			}
		}
		stepUntil(true)
		wantedAfter := groups[0].job.Commits()
		stepUntil(false)
		groups[0].ShareStateAfter(0, nil) // nor does another state, which was on its way too
		if groups[0].ShareStateAfter(wantedAfter, []byte("stale")) {
			s.Error("a state that was wanted steps ago is taken for the present one")
		}
	})
}

func TestAStateThatWasWantedStepsAgoIsRefused(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 1, func(s *stage) {
		jobs, groups := s.joinAll(elasticAt("a", 1), s.boot(0, 0))
		late, _ := s.boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
		_, _ = late.Group(0)
		inTime := true
		go func() {
			for g := groups[0]; jobs[0].endpoint.closed.Err() == nil; time.Sleep(time.Second) {
				if commits := jobs[0].Commits(); g.StateWanted() {
					for steps := 0; steps < 3 && inTime; steps++ { // it is written meanwhile
						_ = g.AllReduce(s.Context(), nil, nil, I64, Sum)
						time.Sleep(time.Second)
					}
					inTime = g.ShareStateAfter(commits, fmt.Append(nil, commits)) && inTime
				}
				_ = g.AllReduce(s.Context(), nil, nil, I64, Sum)
			}
		}()
		states, err := late.CatchUp(s.within(time.Minute))
		if want := fmt.Sprint(late.Commits()); err != nil || string(states[0]) != want {
			s.Errorf("the state after %s commits came as that after %s: %v", states[0], want, err)
		}
	})
}

func TestAStateIsNotDatedByASealedStepThatItsCallerHasYetToHearOf(t *testing.T) {
	t.Parallel()
	for _, asks := range []bool{true, false} {
		onStage(t, 2, 1, func(s *stage) {
			jobs, groups := s.joinAll(elasticAt("a", 1), s.boot(0, 0))
			late, _ := s.boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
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
			states, err := late.CatchUp(s.within(time.Minute))
			if want := fmt.Sprint(late.Commits()); err != nil || string(states[0]) != want {
				s.Errorf("the state after %s commits came as that after %s: %v", states[0], want, err)
			}
		})
	}
}

func TestAStateIsNotDatedByAnUnheardStepThoughTheNextHasBegun(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 1, func(s *stage) {
		jobs, groups := s.joinAll(elasticAt("a", 1), s.boot(0, 0))
		late, _ := s.boot(1, 0).Join(s.Context(), elasticAt("ab", 1))
		_, _ = late.Group(0)
		go func() {
			var last *Step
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
		states, err := late.CatchUp(s.within(time.Minute))
		if want := fmt.Sprint(late.Commits()); err != nil || string(states[0]) != want {
			s.Errorf("the state after %s commits came as that after %s: %v", states[0], want, err)
		}
	})
}

// One hears of the end only from the other.
func TestSitesThatWereCutOffTogetherAreToldThatTheJobIsFinished(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 1, func(s *stage) {
		cfg := elasticAt("abcde", 2)
		late := []*pupil{s.train(0, 0, cfg), s.train(1, 0, cfg)}
		jobs, groups := s.joinAll(cfg, s.boot(2, 0), s.boot(3, 0), s.boot(4, 0))
		time.Sleep(time.Second)
		s.split(0, 1)
		together(3, func(i int) {
			_ = groups[i].AllReduce(s.Context(), make([]byte, 8), make([]byte, 8), I64, Sum)
			step, _ := jobs[i].Begin(s.Context())
			step.Abort(Finished)
			_ = step.Commit(s.Context())
			time.Sleep(time.Duration(i) * time.Second)
			jobs[i].Close()
		})
		s.drop(func(from, to mesh.Host) bool {
			ways := mesh.SetOf(from.Site, to.Site)
			return ways != mesh.SetOf(0, 1) && ways != mesh.SetOf(1, 4)
		})
		for _, p := range late {
			s.ends(p, ErrJobEnded)
		}
	})
}

func TestHostsThatWereGivenOtherSettingsDoNotJoin(t *testing.T) {
	t.Parallel()
	for name, other := range map[string]JobConfig{
		"a fixed job's patience": {Patience: time.Minute},
		"patience":               {MinSites: 2, Patience: time.Minute},
		"lateness":               {MinSites: 2, ExcludeLate: true},
		"grace":                  {MinSites: 2, Grace: time.Second},
		"weights":                {MinSites: 2, Weights: map[string]int{"a": 3, "b": 1}},
	} {
		onStage(t, 2, 1, func(s *stage) {
			a, b := s.boot(0, 0), s.boot(1, 0)
			go a.Join(s.within(time.Minute), JobConfig{MinSites: other.MinSites})
			if _, err := b.Join(s.within(time.Minute), other); !errors.Is(err, commit.ErrSettings) {
				s.Errorf("with other %s it joins with %v", name, err)
			}
		})
	}
}

func TestFoundersForgetTheLongerListOfOneThatHasDied(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 1, func(s *stage) {
		cfg := elasticAt("abc", 1)
		a, b, c := s.train(0, 0, cfg), s.train(1, 0, cfg), s.train(2, 0, elasticAt("abcd", 1))
		time.Sleep(5 * time.Second)
		c.kill()
		s.goOn(a, b, s.train(2, 0, cfg))
	})
}

func TestAHostThatOutlivesItsDelegateAndItsRunIsNotToldThatItWasReplaced(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 2, func(s *stage) {
		cfg := JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
		other, plain := s.train(0, 1, cfg), s.train(1, 1, cfg)
		firsts := s.trainAll(cfg)
		plug := plain.unplug()
		for _, p := range append(firsts, other) {
			p.kill()
			s.endLifeline(p.actor)
		}
		s.trainAll(elasticAt("a", 1))[0].kill()
		plug()
		s.train(1, 0, cfg)
		s.ends(plain, ErrJobLost)
	})
}

func TestALaunchThatSleptInJoinLeavesItsSuccessorAloneWhileThatRuns(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		for _, runs := range []bool{true, false} {
			onStage(t, 1, 1, func(s *stage) {
				cfg, host := elasticAt("a", minSites), s.boot(0, 0)
				plug := host.unplug()
				old := host.train(cfg, 0)
				successor := s.trainAll(cfg)[0]
				if !runs { // and so it may as well be a predecessor
					successor.kill()
					plug()
					s.keepCommitting(old)
					return
				}
				s.staysOut(old, plug, ErrReplaced)
				s.keepCommitting(successor)
			})
		}
	}
}

func TestAHostThatComesBackForAJobWhichHasEndedIsToldAndFoundsNoOther(t *testing.T) {
	t.Parallel()
	for _, closed := range []bool{false, true} {
		for _, relaunched := range []bool{!closed, true} {
			onStage(t, 3, 2, func(s *stage) {
				cfg := elasticAt("abc", 2)
				sites := s.trainAll(cfg)
				next := JobConfig{Name: cfg.Name, MinSites: 2, Hosts: map[string][]int{"a": {0}, "b": {0}, "c": {0, 1}}}
				back := next
				back.Founding = sites[2].joined().Founding()
				sites[2].kill()
				s.goOn(sites[:2]...)
				for _, p := range sites[:2] {
					if closed {
						p.joined().Close()
					}
					p.kill()
				}
				returning := []*pupil{s.train(2, 0, back), s.train(2, 1, back)}
				if relaunched {
					time.Sleep(2 * time.Second)
					s.train(0, 0, next)
					s.train(1, 0, next)
				}
				for _, p := range returning {
					s.ends(p, ErrJobLost)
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
	onStage(t, 2, 2, func(s *stage) {
		old := s.trainAll(elasticAt("ab", 0))
		start := s.stopRelays(0)
		old[0].kill()
		cfg := JobConfig{Name: "run", Hosts: map[string][]int{"a": {0}, "b": {1}}}
		next := []*pupil{s.train(0, 0, cfg), s.train(1, 1, cfg)}
		time.Sleep(2 * time.Second)
		start()
		s.goOn(next...)
		s.ends(old[1], ErrReplaced)
	})
}

func TestAJobOutlivesARestartWhileOnlyOneSiteHasHeardOfItsNewRelays(t *testing.T) {
	t.Parallel()
	eachKind(t, 3, func(s *stage, minSites int) {
		s.setRelays(6)
		var pupils []*pupil
		var starts []func()
		for site := range mesh.Site(3) {
			starts = append(starts, s.stopRelays(site, 1, 2, 3, 4, 5))
			host := s.boot(site, 0)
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
	eachKind(t, 2, func(s *stage, minSites int) {
		s.setRelays(4)
		s.stopRelays(1, 2, 3)
		s.waits(s.launch(elasticAt("ab", minSites))[0], "relay 2 of b, relay 3 of b")
	})
}

func TestAHostThatComesBackBesideNewDisksWaitsForTheSitesThatMayRunItsJob(t *testing.T) {
	t.Parallel()
	perform(t, 3, 1, func(s *stage) {
		s.setRelays(3)
		cfg := elasticAt("abc", 2)
		sites := s.trainAll(cfg)
		cfg.Founding = sites[2].joined().Founding()
		sites[2].kill()
		s.goOn(sites[:2]...)
		s.split(2)
		s.emptyDisks(2)
		sites[2] = s.train(2, 0, cfg)
		s.waits(sites[2], "relay 0 of a")
		s.split()
		s.goOn(sites...)
	})
}
