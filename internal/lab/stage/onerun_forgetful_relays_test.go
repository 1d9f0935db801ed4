package stage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// staysOut plugs an old process in, and fails unless it ends with that error and commits nothing.
func (s *Stage) staysOut(old *pupil, plug func(), want error) {
	s.Helper()
	before := len(old.past())
	plug()
	s.ends(old, want)
	if len(old.past()) > before {
		s.Errorf("it had %d commits: %v", before, old)
	}
}

// goOnUnless is goOn, but if so many disks are wiped that the job must be lost, the pupils must be told that.
func (s *Stage) goOnUnless(lost bool, pupils ...*pupil) {
	s.Helper()
	if !lost {
		s.goOn(pupils...)
		return
	}
	for _, p := range pupils {
		s.ends(p, braid.ErrJobLost)
	}
}

// replacedUnlessWiped returns what an old process is told: that the job is lost, if all the relays of these sites have lost their disks.
func (s *Stage) replacedUnlessWiped(sites ...mesh.Site) error {
	if s.wipes(sites...) {
		return braid.ErrJobLost
	}
	return braid.ErrReplaced
}

func TestAReplacedSoleMemberWhoseRelaysHaveForgottenCommitsNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		relays    int
		restarted []int
	}{{2, []int{0}}, {2, []int{0, 1}}, {3, []int{0, 2}}, {3, []int{0, 1, 2}}} {
		t.Run(fmt.Sprint(c.relays, c.restarted), func(t *testing.T) {
			OnStage(t, 1, 1, func(s *Stage) {
				s.setRelays(c.relays)
				cfg := elasticAt("a", 1)
				old := s.trainAll(cfg)[0]
				plug := old.unplug()
				s.trainAll(cfg)[0].Kill()
				s.stopRelays(0, c.restarted...)()
				s.staysOut(old, plug, s.replacedUnlessWiped(0))
			})
		})
	}
}

func TestAReplacedSoleMemberWhoseOnlyRelayHasForgottenIsToldByAnotherSites(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg := elasticAt("a", 1)
		old := s.trainAll(cfg)[0]
		plug := old.unplug()
		s.hide(s.trainAll(cfg)[0])
		s.Split(1)
		time.AfterFunc(time.Minute, func() { s.Split() })
		s.staysOut(old, plug, braid.ErrReplaced)
	})
}

func TestAReplacedSoleMemberWhoseOnlyRelayHasForgottenCommitsNothing(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 1, func(s *Stage) {
		cfg := elasticAt("a", 1)
		old := s.trainAll(cfg)[0]
		plug := old.unplug()
		s.hide(s.trainAll(cfg)[0])
		s.staysOut(old, plug, map[bool]error{true: braid.ErrReplaced, false: braid.ErrJobLost}[len(s.bad) == 0])
	})
}

func TestAnOldProcessOfAFixedJobCommitsNothingThoughEverySitesRelaysHaveForgotten(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg := elasticAt("ab", 0)
		sites := s.trainAll(cfg)
		time.Sleep(500 * time.Millisecond)
		plug, successor := sites[1].unplug(), s.train(1, 0, cfg)
		s.keepCommitting(successor)
		sites[0].Kill()
		s.forget(successor)
		before := len(sites[1].past())
		s.train(0, 0, cfg)
		plug()
		time.Sleep(time.Minute)
		if len(sites[1].past()) > before {
			s.Error("it has committed after its successor")
		}
	})
}

func TestASoleMemberWhoseOnlyRelayRestartsWaitsForASiteThatIsDown(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		sole := s.trainAll(elasticAt("a", 1))[0]
		s.Split(1)
		s.stopRelays(0, 0)()
		s.waits(sole, "relay 0 of b")
		s.Split()
		s.keepCommitting(sole)
	})
}

func TestASoleMemberOutlivesRelaysThatRestartInTurn(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{2, 5} {
		OnStage(t, 1, 1, func(s *Stage) {
			s.setRelays(relays)
			sole := s.trainAll(elasticAt("a", 1))[0]
			for _, down := range []time.Duration{0, 4 * time.Second, time.Minute} {
				for id := range relays {
					start := s.stopRelays(0, id)
					time.Sleep(down)
					start()
					time.Sleep(3 * time.Second)
				}
			}
			s.keepCommitting(sole)
		})
	}
}

func TestASoleMemberOutlivesAllItsRelaysWhileAnotherSitesRemember(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		sole := s.trainAll(elasticAt("a", 1))[0]
		s.stopRelays(0, 0, 1)()
		s.keepCommitting(sole)
	})
}

func TestASoleMemberOutlivesAllItsDisksWhileAnotherSiteRemembers(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		sole := s.trainAll(elasticAt("a", 1))[0]
		s.emptyDisks(0)
		s.keepCommitting(sole)
	})
}

func TestASoleMemberOutlivesARestartWhileItsOtherRelaySleeps(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, restartBesideASleeper)
	Perform(t, 1, 1, restartBesideASleeper)
}

func TestASoleMemberOutlivesItsVotersDiskInAClusterOfOneSite(t *testing.T) {
	t.Parallel()
	Perform(t, 1, 1, func(s *Stage) {
		s.bad = []panel.Address{{}}
		restartBesideASleeper(s)
	})
}

func restartBesideASleeper(s *Stage) {
	s.setRelays(2)
	sole := s.trainAll(elasticAt("a", 1))[0]
	wake := s.pauseRelay(0, 1)
	time.Sleep(15 * time.Second) // it leaves the panel
	s.stopRelays(0, 0)()
	time.Sleep(time.Minute)
	wake()
	s.keepCommitting(sole)
}

func TestASoleMemberWhoseRelayIsWipedWaitsForAVoterThatSleeps(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 1, func(s *Stage) {
		s.setRelays(2)
		sole := s.trainAll(elasticAt("a", 1))[0]
		wake := s.pauseRelay(0, 1)
		s.emptyDisks(0, 0)
		s.waits(sole, "relay 1 of a")
		wake()
		s.keepCommitting(sole)
	})
}

func TestASoleMemberOutlivesItsOnlyRelayThoughAnotherHasBeenListed(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		start := s.stopRelays(0, 1)
		host := s.Boot(0, 0)
		host.list([]uint8{0}, []uint8{0, 1})
		sole := host.train(elasticAt("a", 1), 0)
		s.keepCommitting(sole)
		sole.list([]uint8{0, 1}, []uint8{0, 1})
		s.keepCommitting(sole)
		s.stopRelays(0, 0)()
		s.keepCommitting(sole)
		start()
		s.keepCommitting(sole)
	})
}

func TestOneOfTwoCountsOnARelayThatCameBackWhileTheOtherWasDown(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		wake := s.pauseRelay(0, 1)
		time.Sleep(12 * time.Second)
		sites[1].Kill()
		power := s.stopRelays(1, 0, 1)
		wake()
		time.Sleep(15 * time.Second)
		s.stopRelays(0, 0)()
		time.Sleep(10 * time.Second)
		power()
		s.goOnUnless(len(s.bad) == 3, sites[0], s.train(1, 0, cfg))
	})
}

func TestASoleMemberOutlivesAllButOneOfItsRelays(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 1, func(s *Stage) {
		s.setRelays(5)
		sole := s.trainAll(elasticAt("a", 1))[0]
		start := s.stopRelays(0, 0, 1, 3, 4)
		s.keepCommitting(sole)
		start()
		s.keepCommitting(sole)
	})
}

func TestAFounderNeedsEveryRelayOfASoleMemberThatMayBeAlive(t *testing.T) {
	t.Parallel()
	for _, dead := range []time.Duration{0, 15 * time.Second} {
		OnStage(t, 1, 1, func(s *Stage) {
			s.setRelays(3)
			cfg := elasticAt("a", 1)
			old := s.trainAll(cfg)[0]
			resume := s.pauseRelay(0, 2)
			time.Sleep(dead)
			plug, first := old.unplug(), s.train(0, 0, cfg)
			s.waits(first, "cluster file: relay 2 of a")
			first.Kill() // and the next finds its claim too
			next := s.train(0, 0, cfg)
			s.waits(next, "cluster file: relay 2 of a")
			s.stopRelays(0, 0, 1)()
			s.waits(next, "cluster file: relay 2 of a")
			resume()
			s.keepCommitting(next)
			next.Kill()
			s.stopRelays(0, 0, 1)()
			s.staysOut(old, plug, braid.ErrReplaced)
		})
	}
}

// foundBeside founds a job at a, whose relay 0 has restarted and whose relay 1 sleeps. The last run may be alive beside that one, so it is waited for.
func (s *Stage) foundBeside(cfg braid.JobConfig, wake func()) *pupil {
	s.Helper()
	founder := s.train(0, 0, cfg)
	s.waits(founder, "relay 1 of a")
	wake()
	s.keepCommitting(founder)
	return founder
}

func TestASoleMemberNeverGoesOnBesideAnotherFounding(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("a", 1)
		old := s.trainAll(cfg)[0]
		plug, resume := old.unplug(), s.pauseRelay(0, 1)
		s.stopRelays(0, 0)()
		s.foundBeside(cfg, resume).Kill()
		resume()
		s.staysOut(old, plug, braid.ErrReplaced)
	})
}

func TestAFounderThatHearsNoRelayWhichKnowsTheLastRunWaits(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 1, func(s *Stage) {
		s.setRelays(2)
		old := s.trainAll(elasticAt("a", 1))[0]
		plug, wake := old.unplug(), s.pauseRelay(0, 1)
		s.emptyDisks(0, 0)
		s.foundBeside(elasticAt("a", 1), wake).Kill()
		s.staysOut(old, plug, braid.ErrReplaced)
	})
}

func TestOneOfTwoNeverGoesOnAfterAnotherFoundingThatOnlyTheFarRelaysKnowOf(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		plug := sites[0].unplug()
		sites[1].Kill()
		for _, p := range s.trainAll(cfg) {
			p.Kill()
		}
		s.stopRelays(0, 0, 1)()
		s.train(1, 0, cfg)
		s.staysOut(sites[0], plug, braid.ErrReplaced)
	})
}

func TestAnOldProcessOfAFixedJobIsFoundOutByAnotherSitesRelays(t *testing.T) {
	t.Parallel()
	for _, relaunched := range []bool{false, true} {
		OnStage(t, 2, 1, func(s *Stage) {
			s.setRelays(2)
			cfg := elasticAt("ab", 0)
			sites := s.trainAll(cfg)
			time.Sleep(500 * time.Millisecond)
			plug := sites[1].unplug()
			if relaunched {
				sites[0].Kill()
				sites[0] = s.train(0, 0, cfg)
			}
			successor := s.train(1, 0, cfg)
			s.keepCommitting(successor)
			successor.Kill()
			sites[0].Kill()
			s.stopRelays(1, 0, 1)()
			s.stopRelays(0, 0)()
			s.train(0, 0, cfg)
			s.staysOut(sites[1], plug, braid.ErrReplaced)
		})
	}
}

func TestAFixedJobOutlivesARestartBesideARelayThatKnowsOnlyTheLastRun(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 0)
		for _, p := range s.trainAll(cfg) {
			p.Kill()
			s.endLifeline(p.Actor)
		}
		stale := s.pauseRelay(0, 0)
		sites := s.trainAll(cfg)
		sites[0].Kill()
		stale()
		time.AfterFunc(2*time.Second, s.pauseRelay(0, 1))
		s.keepCommitting(sites[1], s.train(0, 0, cfg))
	})
}

func TestAFixedJobOutlivesARestartBesideOnlyARelayThatKnowsTheLastRun(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("abc", 0)
		for _, p := range s.trainAll(cfg) {
			p.Kill()
		}
		wake := s.pauseRelay(1, 1)
		sites := s.trainAll(cfg)
		sites[1].Kill()
		s.stopRelays(1, 0)
		wake()
		s.keepCommitting(sites[0], s.train(1, 0, cfg))
	})
}

func TestARelayThatSleptThroughARestartServesTheNextSoleMember(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		OnStage(t, 2, 1, func(s *Stage) {
			s.setRelays(2)
			cfg := elasticAt("ab", 1)
			sites := s.trainAll(cfg)
			wake := s.pauseRelay(0, 1)
			time.Sleep(5 * time.Second)
			sites[0].Kill()
			sole := s.train(0, 0, cfg)
			s.goOn(sites[1], sole)
			sites[1].joined().Close()
			s.keepCommitting(sole)
			wake()
			time.Sleep(5 * time.Second)
			s.stopRelays(0, 0)
			if removed {
				sole.list([]uint8{1}, []uint8{0, 1})
			}
			s.keepCommitting(sole)
		})
	}
}

// What the other site sent before the old process was replaced comes late, as it does to one that was frozen.
func TestAnOldProcessThatHearsOldNoticesLeavesItsSuccessorsMark(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		s.hold(0, 1, 20*time.Second)
		time.Sleep(time.Second)
		s.hold(0, 1, 0)
		plug := sites[1].unplug()
		spare := s.train(1, 1, withSpare(cfg, "b", 0, 1))
		time.AfterFunc(18500*time.Millisecond, plug)
		s.goOn(sites[0], spare)
		sites[0].joined().Close()
		sites[0].Kill()
		s.Drop(func(from, to mesh.Host) bool { return from.Site == to.Site || from.Site == 1 })
		time.Sleep(30 * time.Second)
		s.keepCommitting(spare)
	})
}

func TestARunFollowsOneThatWentOnWithoutASiteThatIsStillDown(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		sites := s.trainAll(elasticAt("abc", 2))
		s.letRelaysMeet()
		s.Split(2)
		s.goOn(sites[:2]...)
		for _, p := range sites[:2] {
			p.Kill()
		}
		s.trainAll(elasticAt("ab", 2))
	})
}

func TestNoJobIsFoundedWithoutASiteThatMayRunIt(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*Stage){
		"the marks name it":                      func(*Stage) {},
		"a mark names a site that has forgotten": func(s *Stage) { s.stopRelays(1, 0)() },
		"the relays restarted after it went":     func(s *Stage) { s.stopRelays(0, 0)(); s.stopRelays(1, 0)() },
		"they restarted before, while its host was away": func(s *Stage) {
			s.stopRelays(0, 0)()
			s.stopRelays(1, 0)()
			s.letRelaysMeet()
		},
	} {
		t.Run(name, func(t *testing.T) {
			OnStage(t, 3, 1, func(s *Stage) {
				a, b := s.train(0, 0, elasticAt("ab", 1)), s.train(1, 0, elasticAt("ab", 1))
				s.goOn(a, b)
				a.joined().Close()
				a.Kill()
				c := s.train(2, 0, elasticAt("abc", 1))
				s.goOn(b, c)
				s.letRelaysMeet()
				b.joined().Close()
				b.Kill()
				c.unplug()
				forget(s)
				s.Split(2)
				for site := range mesh.Site(2) {
					founder := s.Boot(site, 0)
					go func() {
						if _, err := founder.Join(s.Within(time.Minute), elasticAt("ab", 1)); !strings.Contains(fmt.Sprint(err), "waiting for c: ") {
							s.Errorf("its Join ends with %v", err)
						}
					}()
				}
				time.Sleep(2 * time.Minute)
			})
		})
	}
}

func TestFoundersAreNotMisledByARelayThatSleptThroughASitesReturn(t *testing.T) {
	t.Parallel()
	for _, sameRun := range []bool{false, true} {
		OnStage(t, 2, 1, func(s *Stage) {
			s.setRelays(2)
			sites := grown(s)
			sites[1].joined().Close()
			sites[1].Kill()
			if !sameRun {
				sites[0].joined().Close()
				sites[0].Kill()
				sites[0] = s.train(0, 0, elasticAt("a", 1))
			}
			s.keepCommitting(sites[0])
			wake := s.pauseRelay(1, 1)
			member := s.train(1, 0, elasticAt("ab", 1))
			s.goOn(sites[0], member)
			sites[0].joined().Close()
			sites[0].Kill()
			s.keepCommitting(member)
			s.hide(member)
			wake()
			s.waits(s.train(0, 0, elasticAt("a", 1)), "had a seat")
		})
	}
}

func TestARunFollowsOneThatEndedWithoutAHostThatHadCrashed(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		sites := s.trainAll(elasticAt("abc", 2))
		sites[2].Kill()
		s.goOn(sites[:2]...)
		for _, p := range sites[:2] {
			p.joined().Close()
			p.Kill()
		}
		s.trainAll(elasticAt("ab", 2))
	})
}

func TestAReplacedSoleMemberOfOneRelayCommitsNothingWhateverOtherSitesKnow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, meanwhile func(s *Stage)
		after             func(s *Stage, old *pupil)
	}{
		"all have restarted": {after: func(s *Stage, _ *pupil) { s.stopRelays(1, 0)(); s.stopRelays(2, 0)() }},
		"the only one that knew has restarted": {
			meanwhile: func(s *Stage) { s.Split(2) },
			after:     func(s *Stage, _ *pupil) { s.Split(); s.stopRelays(1, 0)() }},
		"the only one that knew has left the cluster file": {
			meanwhile: func(s *Stage) { s.Split(2) },
			after:     func(s *Stage, old *pupil) { s.Split(1); old.list([]uint8{0}, nil, []uint8{0}) }},
		"the only one in reach was never heard before": {
			before:    func(s *Stage) { s.Split(2) },
			meanwhile: func(s *Stage) { s.Split() },
			after:     func(s *Stage, _ *pupil) { s.Split(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			OnStage(t, 3, 1, func(s *Stage) {
				cfg := elasticAt("a", 1)
				s.letRelaysMeet()
				if c.before != nil {
					c.before(s)
				}
				old := s.trainAll(cfg)[0]
				plug := old.unplug()
				if c.meanwhile != nil {
					c.meanwhile(s)
				}
				s.hide(s.trainAll(cfg)[0])
				c.after(s, old)
				before := len(old.past())
				plug()
				s.Until("it is told", func() bool { return old.err() != nil || len(old.past()) > before }, old)
				if len(old.past()) > before {
					s.Error("it has committed after its successor")
				}
			})
		})
	}
}

func TestAFounderOfOneRelayWaitsForSomeOtherSite(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg := elasticAt("a", 1)
		old := s.trainAll(cfg)[0]
		plug := s.hide(old)
		s.letRelaysMeet()
		s.Split(1)
		next := s.train(0, 0, cfg)
		s.waits(next, "relay 0 of b")
		s.Split()
		s.keepCommitting(next)
		s.hide(next)
		s.staysOut(old, plug, braid.ErrReplaced)
	})
}

func TestASoleMemberOfOneRelayOutlivesEveryRelayInTurn(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		sole := s.trainAll(elasticAt("a", 1))[0]
		for range 2 {
			for site := range mesh.Site(3) {
				s.stopRelays(site, 0)()
				time.Sleep(3 * time.Second)
			}
		}
		s.keepCommitting(sole)
	})
}

// restartRelayOf restarts a site's first relay, and has a process connect to it anew.
func (s *Stage) restartRelayOf(a *Actor) {
	s.stopRelays(a.Core.Self().Site, 0)()
	a.Driver.Do(func(now time.Time) {
		a.Core.Access.Attach(0, a)
		a.Core.FromRelay(now, 0, a.Status.Frame())
	})
}

// commitOnce has these jobs take empty steps until one commits.
func (s *Stage) commitOnce(jobs ...*braid.Job) {
	Together(len(jobs), func(i int) {
		for before := jobs[i].Commits(); jobs[i].Commits() == before; {
			step, err := jobs[i].Begin(s.Within(time.Minute))
			if err != nil {
				s.Error(err)
				return
			}
			_ = step.Commit(s.Within(time.Minute)) // the count tells
		}
	})
	time.Sleep(time.Second)
}

func TestAnIdleFixedJobOutlivesEveryRelayInTurnAndThenARestart(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg, hosts := elasticAt("ab", 0), []*Actor{s.Boot(0, 0), s.Boot(1, 0)}
		jobs, _ := s.JoinAll(cfg, hosts...)
		s.commitOnce(jobs...)
		for _, a := range slices.Repeat(hosts, 2) {
			s.restartRelayOf(a)
			time.Sleep(2 * time.Second)
		}
		hosts[0].Kill()
		if job, err := s.Boot(0, 0).Join(s.Within(time.Minute), cfg); err != nil || job.Commits() != 1 {
			s.Errorf("it has joined with %v", err)
		}
	})
}

func TestARunIsFoundedThoughAnIdleSiteKeepsAMarkFromBeforeTheLast(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		s.setRelays(2)
		sites := s.trainAll(elasticAt("abc", 1))
		sites[2].joined().Close()
		for _, p := range sites {
			p.Kill()
		}
		for _, p := range s.trainAll(elasticAt("ab", 1)) {
			p.joined().Close()
			p.Kill()
		}
		s.stopRelays(0, 0, 1)()
		s.trainAll(elasticAt("a", 1))
	})
}

func TestARunIsFoundedWithoutAHostWhoseCrashItsRelaysSaw(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		sites := s.trainAll(elasticAt("ab", 1))
		for _, p := range sites {
			p.Kill()
		}
		s.endLifeline(sites[1].Actor)
		s.goOn(s.train(0, 0, elasticAt("a", 1)))
	})
}

func TestOneOfTwoGoesOnBesideRestartedRelaysAndOneThatSleeps(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(3)
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		sites[1].Kill()
		s.stopRelays(0, 0, 1, 2)()
		s.stopRelays(1, 0)()
		s.pauseRelay(1, 1)
		next := s.train(1, 0, cfg)
		s.goOnUnless(s.wipes(0), sites[0], next)
	})
}

// A rule that found out every old process would stop this job, and the next: see journal/limits.md.
func TestAFixedJobOutlivesARestartWithOneOfTwoRelaysDeadAtEachSite(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 0)
		sites := s.trainAll(cfg)
		s.stopRelays(0, 1)
		s.stopRelays(1, 1)
		time.Sleep(10 * time.Second) // they leave the panel
		sites[0].Kill()
		s.keepCommitting(sites[1], s.train(0, 0, cfg))
	})
}

func TestAFixedJobOutlivesARestartAlongWithAllItsRelays(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		cfg := elasticAt("ab", 0)
		sites := s.trainAll(cfg)
		sites[0].Kill()
		s.stopRelays(0, 0)()
		s.stopRelays(1, 0)()
		if next := s.train(0, 0, cfg); s.wipes(0, 1) {
			s.goOnUnless(true, sites[1], next)
		} else {
			s.keepCommitting(sites[1], next)
		}
	})
}

func TestOneOfTwoNeverGoesOnAfterAFoundingAtItsOwnSiteAlone(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{1, 2} {
		for _, forgotBefore := range []bool{false, true} {
			OnStage(t, 2, 1, func(s *Stage) {
				s.setRelays(relays)
				own := []int{0, 1}[:relays]
				cfg := elasticAt("ab", 1)
				sites := s.trainAll(cfg)
				plug := sites[0].unplug()
				sites[1].Kill()
				if forgotBefore {
					time.Sleep(time.Second)
					s.stopRelays(0, own...)()
				}
				idle := s.Boot(1, 0)
				s.trainAll(elasticAt("a", 1))[0].Kill()
				idle.Kill() // it has met the successor
				time.Sleep(time.Second)
				s.stopRelays(0, own...)()
				s.Boot(1, 0)
				before := len(sites[0].past())
				plug()
				time.Sleep(2 * time.Minute)
				if len(sites[0].past()) > before || sites[0].err() == nil {
					t.Errorf("with %d relays it had %d commits: %v", relays, before, sites[0])
				}
			})
		}
	}
}

// claimLate has a site's relays take the claim of a founder that died long ago.
func (s *Stage) claimLate(site mesh.Site, cfg braid.JobConfig) {
	first := hostOf(0, 0)
	q := panel.Question{Ticket: panel.Ticket{Name: xxh3.HashString(cfg.Name), Run: panel.RunID{0xff}, Verb: panel.Claim}, Elastic: cfg.MinSites > 0,
		View: panel.View{Firsts: []mesh.Host{first}, Seats: []panel.Seat{{Delegate: panel.Process{Host: first, ID: 1}}}}}
	s.eachRelay(site, nil, func(r *stagedRelay) { r.desk.Ask(time.Now(), q, func(time.Time, panel.Answer) {}) })
}

func TestAFixedJobsHostOutlivesALateClaimOfAPredecessor(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg := elasticAt("ab", 0)
		sites := s.trainAll(cfg)
		s.claimLate(0, cfg)
		sites[1].Kill()
		s.keepCommitting(sites[0], s.train(1, 0, cfg))
	})
}

// wakeTogether has a new run take the places of a and b, and end. It returns how many steps the old two then commit.
func wakeTogether(s *Stage, cfg braid.JobConfig, meanwhile ...func()) (old []*pupil, commits int) {
	old = s.trainAll(cfg)
	time.Sleep(500 * time.Millisecond)
	plugs := []func(){old[0].unplug(), old[1].unplug()}
	for _, p := range old[2:] {
		p.Kill()
	}
	for _, p := range s.trainAll(cfg) {
		p.Kill()
	}
	for _, fault := range meanwhile {
		fault()
	}
	before := len(old[0].past())
	for _, plug := range plugs {
		plug()
	}
	time.Sleep(time.Minute)
	return old[:2], len(old[0].past()) - before
}

func TestOldMembersThatWakeTogetherAreStoppedByTheirRelays(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"ab", "abc"} {
		OnStage(t, len(sites), 1, func(s *Stage) {
			s.setRelays(2)
			old, _ := wakeTogether(s, elasticAt(sites, 1))
			s.ends(old[0], braid.ErrReplaced)
			s.ends(old[1], braid.ErrReplaced)
		})
	}
}

func TestOldHostsOfAFixedJobThatAllWakeTogetherCommitNothing(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		if _, commits := wakeTogether(s, elasticAt("ab", 0)); commits > 0 {
			s.Error("they have committed after their successors")
		}
	})
}

func TestOneThatHasJustBeenLeftAloneOutlivesAllButOneOfItsRelays(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(3)
		sites := s.trainAll(elasticAt("ab", 1))
		start := s.stopRelays(0, 0, 1)
		sites[1].joined().Close()
		start()
		s.keepCommitting(sites[0])
	})
}

func TestASoleMemberIsToldThatItIsLostWithTheClustersOnlyDisk(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 1, func(s *Stage) {
		sole := s.trainAll(elasticAt("a", 1))[0]
		s.reboot()
		s.ends(sole, braid.ErrJobLost)
	})
}

func TestASoleMemberOutlivesItsOnlyRelayThoughASiteHasNeverBeenHeard(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		s.letRelaysMeet()
		s.Split(2)
		sole := s.trainAll(elasticAt("a", 1))[0]
		s.stopRelays(0, 0)()
		time.Sleep(5 * time.Second)
		s.Split()
		s.goOn(sole)
	})
}

func TestASoleMemberIsToldThatItIsLostIfTheSiteThatCouldVouchIsTakenOut(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		sole := s.trainAll(elasticAt("a", 1))[0]
		s.Split(1)
		s.reboot()
		time.Sleep(time.Minute)
		sole.list([]uint8{0}, nil)
		s.ends(sole, braid.ErrJobLost)
	})
}

func TestASoleMemberCommitsNothingAfterAFoundingThatKnewNothingOfIt(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("a", 1)
		old := s.trainAll(cfg)[0]
		plug, wake := old.unplug(), s.pauseRelay(0, 1)
		time.Sleep(time.Second)
		s.stopRelays(0, 0)()
		s.hide(s.foundBeside(cfg, wake))
		before := len(old.past())
		plug()
		time.Sleep(time.Minute)
		if len(old.past()) > before {
			s.Error("it has committed after its successor")
		}
	})
}

func TestOneOfTwoNeverGoesOnAfterAFoundingAtTheOtherSiteAlone(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{1, 2} {
		OnStage(t, 2, 1, func(s *Stage) {
			s.setRelays(relays)
			sites := s.trainAll(elasticAt("ab", 1))
			plug := sites[0].unplug()
			sites[1].Kill()
			idle := s.Boot(0, 0)
			next := s.train(1, 0, braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"b": {0}}})
			s.keepCommitting(next)
			next.Kill()
			idle.Kill()
			s.Boot(1, 0)
			s.staysOut(sites[0], plug, braid.ErrReplaced)
		})
	}
}

func TestASiteWhoseMarkWasPassedOverFoundsAndJoinsAgain(t *testing.T) {
	t.Parallel()
	for _, joins := range []bool{true, false} {
		OnStage(t, 2, 1, func(s *Stage) {
			for _, p := range s.trainAll(elasticAt("ab", 1)) {
				p.Kill()
			}
			idle := s.Boot(1, 0)
			next := s.trainAll(elasticAt("a", 1))[0]
			if joins {
				s.goOn(next, idle.train(elasticAt("ab", 1), 0))
				return
			}
			next.joined().Close()
			idle.Kill()
			s.keepCommitting(s.train(1, 0, braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"b": {0}}}))
		})
	}
}

func TestARunThatFollowsACleanEndNeedsHalfOfItsRelaysThoughTheOneBeforeCrashed(t *testing.T) {
	t.Parallel()
	for _, joined := range []bool{false, true} {
		t.Run(fmt.Sprint(joined), func(t *testing.T) {
			OnStage(t, 3, 1, func(s *Stage) {
				s.setRelays(2)
				for _, p := range s.trainAll(elasticAt("abc", 1)) {
					p.Kill()
				}
				s.Boot(2, 0)
				cfg := elasticAt("ab", 1)
				var sites []*pupil
				if joined {
					idle := s.Boot(0, 0)
					founder := s.train(1, 0, braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"b": {0}}})
					s.keepCommitting(founder)
					sites = []*pupil{idle.train(cfg, 0), founder}
					s.goOn(sites...)
				} else {
					wake := s.pauseRelay(2, 1)
					sites = s.trainAll(cfg)
					time.Sleep(10 * time.Second)
					wake()
				}
				for _, p := range sites {
					p.joined().Close()
					p.Kill()
				}
				s.stopRelays(0, 1)
				s.trainAll(cfg)
			})
		})
	}
}

// The two jobs list different hosts at c, so they share only a name, and a host that has left the first.
func TestFoundersLeaveAloneAnotherJobOfTheirName(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 2, func(s *Stage) {
		s.overlapping = true
		sites := s.trainAll(elasticAt("abc", 1))
		sites[1].joined().Close()
		sites[1].Kill()
		s.goOn(sites[0], sites[2])
		other := braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"b": {0}, "c": {1}}}
		s.goOn(s.train(1, 0, other), s.train(2, 1, other))
		time.Sleep(10 * time.Second)
		s.goOn(sites[0], sites[2])
	})
}

func TestOldMembersThatWakeTogetherCommitNothing(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		if _, commits := wakeTogether(s, elasticAt("ab", 1), func() {
			for site := range mesh.Site(2) {
				for id := range 2 {
					time.AfterFunc(10*time.Second, s.pauseRelay(site, id)) // their answers are late
				}
			}
		}); commits > 0 {
			s.Error("they have committed after their successors")
		}
	})
}

func TestOldMembersWhoseOwnRelaysHaveForgottenAreStoppedByAThirdSites(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		s.setRelays(2)
		old, _ := wakeTogether(s, elasticAt("abc", 1), func() {
			s.stopRelays(0, 0, 1)()
			s.stopRelays(1, 0, 1)()
		})
		s.ends(old[0], braid.ErrReplaced)
	})
}

func TestOneOfTwoCommitsNothingAfterAFoundingThatHeardOnlyRelaysThatHadForgotten(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(3)
		sites := s.trainAll(elasticAt("ab", 1))
		plug := sites[0].unplug()
		sites[1].Kill()
		time.Sleep(time.Second)
		s.stopRelays(0, 0, 1, 2)()
		s.stopRelays(1, 0)()
		wake1, wake2 := s.pauseRelay(1, 1), s.pauseRelay(1, 2)
		idle := s.Boot(1, 0)
		next := s.train(0, 0, elasticAt("a", 1))
		time.Sleep(time.Minute) // it may wait for those two
		wake1()
		wake2()
		s.keepCommitting(next)
		next.Kill()
		idle.Kill()
		time.Sleep(time.Second)
		s.stopRelays(0, 0, 1, 2)()
		s.Boot(1, 0)
		before := len(sites[0].past())
		plug()
		time.Sleep(time.Minute)
		if len(sites[0].past()) > before {
			s.Error("it has committed after its successor")
		}
	})
}

func TestASoleMemberOutlivesALateClaimOfAPredecessor(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg := elasticAt("a", 1)
		sole := s.trainAll(cfg)[0]
		s.claimLate(0, cfg)
		s.claimLate(1, cfg)
		time.Sleep(5 * time.Second)
		s.keepCommitting(sole)
	})
}

func TestAnOldProcessOfAFixedJobCommitsNothingBesideARelayThatSleptThroughItsSuccessor(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 0)
		sites := s.trainAll(cfg)
		time.Sleep(500 * time.Millisecond)
		wake := s.pauseRelay(1, 1)
		plug, successor := sites[1].unplug(), s.train(1, 0, cfg)
		s.keepCommitting(successor)
		sites[0].Kill()
		s.hide(successor)
		s.stopRelays(0, 0, 1)()
		wake()
		before := len(sites[1].past())
		s.train(0, 0, cfg)
		plug()
		time.Sleep(time.Minute)
		if len(sites[1].past()) > before {
			s.Error("it has committed after its successor")
		}
	})
}

// Only plain hosts are left of the old view, so the new first hosts must find them out.
func TestOldPlainHostsOfAFixedJobAreNotBelievedByRelaysThatHaveForgotten(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 2, func(s *Stage) {
		cfg := braid.JobConfig{Name: "run", Hosts: map[string][]int{"a": {0, 1}}}
		first, plain := s.Boot(0, 0), s.Boot(0, 1)
		jobs, _ := s.JoinAll(cfg, first, plain)
		s.commitOnce(jobs...)
		plug := plain.unplug()
		successor := s.Boot(0, 1)
		next, _ := s.JoinAll(cfg, successor)
		s.commitOnce(jobs[0], next[0])
		successor.Kill()
		first.Kill()
		time.Sleep(time.Second) // for what they have sent
		s.reboot()
		plug()
		if _, err := s.Boot(0, 0).Join(s.Within(time.Minute), cfg); !errors.Is(err, braid.ErrJobLost) {
			s.Errorf("it has joined with %v", err)
		}
		if _, err := jobs[1].Begin(s.Within(time.Minute)); !errors.Is(err, map[bool]error{true: braid.ErrReplaced, false: braid.ErrJobLost}[s.bad == nil]) {
			s.Errorf("the old host is told %v", err)
		}
	})
}
