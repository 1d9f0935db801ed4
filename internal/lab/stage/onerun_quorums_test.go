package stage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// waits fails unless the pupil commits nothing for a minute, and says that it waits for that reason.
func (s *Stage) waits(p *pupil, reason string) {
	s.Helper()
	time.Sleep(2 * time.Second)
	before := len(p.past())
	time.Sleep(time.Minute)
	why := p.awaits()
	if len(p.past()) > before || p.err() != nil || !strings.Contains(why, reason) {
		s.Fatalf("it had %d commits, and says %q: %v", before, why, p)
	}
}

func TestOneOfTwoNeedsMoreThanHalfOfThePanel(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		own, others []int // relays that fail along with the other's host
		awaited     string
	}{
		{[]int{0, 1}, nil, ""}, {[]int{1, 2, 3}, nil, ""}, {nil, []int{0}, ""}, {nil, []int{2, 3}, ""}, {[]int{0}, []int{2, 3}, ""},
		{[]int{0, 1}, []int{2, 3}, ": relay 0 of a, relay 1 of a, relay 2 of b, relay 3 of b"},
	} {
		t.Run(fmt.Sprint(c.own, c.others), func(t *testing.T) {
			OnStage(t, 2, 2, func(s *Stage) {
				s.setRelays(4)
				cfg := elasticAt("ab", 1)
				sites := s.trainAll(cfg)
				var starts []func()
				for site, down := range [][]int{c.own, c.others} {
					if down != nil {
						starts = append(starts, s.stopRelays(mesh.Site(site), down...))
					}
				}
				sites[1].Kill()
				spare := s.train(1, 1, withSpare(cfg, "b", 0, 1))
				if c.awaited != "" {
					s.waits(sites[0], c.awaited)
					inOrder(starts)()
				}
				s.goOn(sites[0], spare)
			})
		})
	}
}

func TestOneOfTwoGoesOnIfEitherSitesRelaysRemember(t *testing.T) {
	t.Parallel()
	for site := range mesh.Site(2) {
		OnStage(t, 2, 1, func(s *Stage) {
			cfg := elasticAt("ab", 1)
			sites := s.trainAll(cfg)
			s.stopRelays(1-site, 0)() // this one is known again in time
			time.Sleep(2 * time.Second)
			sites[1].Kill()
			s.stopRelays(site, 0)()
			s.goOn(sites[0], s.train(1, 0, cfg))
		})
	}
}

func TestAnOldProcessDecidesNothingWhicheverRelaysHaveForgotten(t *testing.T) {
	t.Parallel()
	for _, forgetful := range []mesh.SiteSet{mesh.SetOf(0), mesh.SetOf(1), mesh.SetOf(0, 1)} {
		OnStage(t, 2, 1, func(s *Stage) {
			cfg := elasticAt("ab", 1)
			sites := s.trainAll(cfg)
			plug, successor := sites[1].unplug(), s.train(1, 0, cfg)
			s.goOn(sites[0], successor)
			sites[0].Kill()
			successor.Kill()
			time.Sleep(time.Second)
			for _, site := range forgetful.Sites() {
				s.stopRelays(site, 0)()
			}
			before := len(sites[1].past())
			plug()
			s.train(0, 0, cfg)
			s.ends(sites[1], s.replacedUnlessWiped(0, 1))
			if len(sites[1].past()) > before {
				s.Errorf("it has committed %v, and the job %v", sites[1].past(), successor.past())
			}
		})
	}
}

func TestHalfOfFourNeverDecidesAfterTheOtherHalfHas(t *testing.T) {
	t.Parallel()
	OnStage(t, 4, 1, func(s *Stage) {
		cfg := elasticAt("abcd", 1)
		sites := s.trainAll(cfg)
		plugs := []func(){sites[2].unplug(), sites[3].unplug()}
		next := []*pupil{sites[0], sites[1], s.train(2, 0, cfg), s.train(3, 0, cfg)}
		s.goOn(next...)
		for _, p := range next {
			p.Kill()
		}
		time.Sleep(time.Second)
		before := max(len(sites[2].past()), len(sites[3].past()))
		for site, plug := range plugs {
			s.train(mesh.Site(site), 0, cfg)
			plug()
		}
		s.Until("one is told", func() bool { return sites[2].err() != nil || sites[3].err() != nil }, sites[2:]...)
		time.Sleep(time.Minute)
		if max(len(sites[2].past()), len(sites[3].past())) > before {
			s.Errorf("they have committed: %v", sites[2:])
		}
	})
}

func TestASoleMemberThatCannotHearItsSuccessorIsToldByTheRelays(t *testing.T) {
	t.Parallel()
	for _, host := range []int{0, 1} {
		OnStage(t, 1, 2, func(s *Stage) {
			s.setRelays(2)
			cfg := elasticAt("a", 1)
			old := s.trainAll(cfg)[0]
			s.Drop(func(_, _ mesh.Host) bool { return true })
			if host != 0 {
				cfg = withSpare(cfg, "a", 0, host)
			}
			start := s.stopRelays(0, 1)
			next := s.train(0, host, cfg)
			s.keepCommitting(old)
			s.waits(next, "cluster file: relay 1 of a")
			start()
			s.Until("the other begins", func() bool { return next.joined() != nil })
			before := len(old.past())
			s.ends(old, braid.ErrReplaced)
			s.keepCommitting(next)
			if len(old.past()) > before {
				s.Error("it has committed beside its successor")
			}
		})
	}
}

func TestASoleMemberOutlivesItsRelays(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		sole := s.trainAll(elasticAt("a", 1))[0]
		start := s.stopRelays(0, 0)
		s.waits(sole, "start one of them: relay 0 of a")
		start()
		s.keepCommitting(sole)
	})
}

func TestAFounderWaitsWhereItsJobMayBeRunning(t *testing.T) {
	t.Parallel()
	for reason, lose := range map[string]func(*Stage, *pupil) func(){
		"it cannot be reached": func(s *Stage, _ *pupil) func() { s.Split(1); return func() { s.Split() } },
		"host 0 had a seat":    func(_ *Stage, member *pupil) func() { return member.unplug() },
	} {
		OnStage(t, 2, 2, func(s *Stage) {
			sites := grown(s)
			mend := lose(s, sites[1])
			sites[0].Kill()
			s.stopRelays(0, 0)()
			founder, reason := s.Boot(0, 0), reason
			if len(s.bad) == 0 { // its own relay has the last view
				reason = "host 0 had a seat"
			} else if s.old && reason == "it cannot be reached" {
				reason = "more relays must answer"
			}
			if _, err := founder.Join(s.Within(time.Minute), elasticAt("a", 1)); !strings.Contains(fmt.Sprint(err), "waiting for b: "+reason) {
				s.Errorf("its Join ends with %v", err)
			}
			mend()
			s.goOn(sites[1], founder.train(elasticAt("a", 1), 0))
		})
	}
}

func TestAFounderDoesNotWaitForASiteOfARunThatWasFinished(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		a, b := s.Boot(0, 0), s.Boot(1, 0)
		jobs, _ := s.JoinAll(elasticAt("ab", 1), a, b)
		Together(2, func(i int) {
			step, _ := jobs[i].Begin(s.Context())
			step.Abort(braid.Finished)
			_ = step.Commit(s.Context())
			jobs[i].Close()
		})
		b.Kill()
		time.Sleep(time.Second)
		s.stopRelays(1, 0)()
		s.goOn(a.train(elasticAt("a", 1), 0))
	})
}

func TestAFounderDoesNotWaitForAHostThatHasLeft(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*Stage, *pupil){
		"it closed while its relay was paused": func(s *Stage, p *pupil) {
			time.AfterFunc(3*time.Second, s.pauseRelay(1, 0))
			p.joined().Close()
			p.Kill()
		},
		"it closed":     func(_ *Stage, p *pupil) { p.joined().Close(); p.Kill() },
		"it runs again": func(s *Stage, p *pupil) { p.Kill(); s.Boot(1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			OnStage(t, 2, 1, func(s *Stage) {
				sites := grown(s)
				end(s, sites[1])
				sites[0].Kill()
				s.goOn(s.train(0, 0, elasticAt("a", 1)))
			})
		})
	}
}

// All who knew of the successor restart, and it is cut off. MinSites would show that nothing has committed, had there been none.
func TestAnOldProcessNeverRevivesAnElasticJob(t *testing.T) {
	t.Parallel()
	for _, forgets := range []bool{false, true} {
		OnStage(t, 3, 1, func(s *Stage) { returnToRestartedSites(s, elasticAt("abc", 3), forgets) })
	}
}

func TestAnOldProcessNeverRevivesAFixedJob(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) { returnToRestartedSites(s, elasticAt("abc", 0), false) })
}

func returnToRestartedSites(s *Stage, cfg braid.JobConfig, relaysForget bool) {
	sites := s.trainAll(cfg)
	time.Sleep(500 * time.Millisecond)
	plug, successor := sites[2].unplug(), s.train(2, 0, cfg)
	s.keepCommitting(successor, successor) // the first three may have come with its state
	if relaysForget {
		s.hide(successor)
	}
	successor.unplug()
	before := len(sites[2].past())
	for site := range mesh.Site(2) {
		sites[site].Kill()
		s.train(site, 0, cfg)
	}
	plug()
	time.Sleep(time.Minute)
	if len(sites[2].past()) > before || sites[2].err() == nil {
		s.Errorf("it had %d commits: %v", before, sites[2])
	}
}

func TestASoleMemberDoesNotDisplaceASuccessorThatMayNotHaveFoundIt(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 1, func(s *Stage) {
		cfg := elasticAt("a", 1)
		s.trainAll(cfg)[0].Kill()
		old := s.trainAll(cfg)[0]
		plug := s.hide(old)
		s.trainAll(cfg)[0].unplug()
		before := len(old.past())
		plug()
		s.ends(old, map[bool]error{true: braid.ErrReplaced, false: braid.ErrJobLost}[len(s.bad) == 0])
		if len(old.past()) > before {
			s.Error("it has committed after its successor")
		}
	})
}

// list gives a process a cluster file with these relays at each site.
func (a *Actor) list(relays ...[]uint8) {
	a.Driver.Do(func(time.Time) { a.Core.SetRelaysOfSites(relays) })
}

// pauseRelay returns what wakes it.
func (s *Stage) pauseRelay(site mesh.Site, id int) (resume func()) { return s.silenceRelays(site, id) }

// soleSpare returns b's spare as the only member, and the host that it replaced, which has been told so.
func soleSpare(s *Stage, cfg braid.JobConfig) (spare, old *pupil) {
	sites := s.trainAll(cfg)
	plug := sites[1].unplug()
	spare = s.train(1, 1, withSpare(cfg, "b", 0, 1))
	s.goOn(sites[0], spare)
	plug()
	s.ends(sites[1], braid.ErrReplaced)
	sites[0].joined().Close()
	s.goOn(spare)
	return spare, sites[1]
}

func TestAMendedHostFoundsNothingWhileItsSpareIsAway(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		cfg := elasticAt("ab", 1)
		spare, old := soleSpare(s, cfg)
		old.Kill()
		s.actors[0].Kill()
		plug, a := spare.unplug(), s.train(0, 0, cfg)
		s.waits(s.train(1, 0, cfg), "host 1 had a seat")
		plug()
		s.goOn(spare, a)
	})
}

func TestAHostThatWasToldHarmsNobody(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		spare, _ := soleSpare(s, elasticAt("ab", 1))
		plug := s.hide(spare)
		time.Sleep(5 * time.Second)
		plug()
		s.goOn(spare)
	})
}

func TestARivalsClaimCountsAtARelayThatIsNotListedYet(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(3)
		cfg := elasticAt("ab", 1)
		a, b := s.train(0, 0, cfg), s.train(1, 0, cfg)
		b.list([]uint8{0}, []uint8{0, 1, 2})
		s.goOn(a, b)
		plug, successor := b.unplug(), s.train(1, 0, cfg)
		s.goOn(a, successor)
		a.Kill()
		s.hide(successor)
		s.stopRelays(0, 0)()
		s.stopRelays(1, 1, 2)()
		before := len(b.past())
		plug()
		s.train(0, 0, cfg)
		s.ends(b, braid.ErrReplaced)
		if len(b.past()) > before {
			s.Errorf("it has committed %v, and the job %v", b.past(), successor.past())
		}
	})
}

func TestRelaysThatAreMendedWhileTheOtherSiteIsDownLoseNothing(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(3)
		cfg, mend := elasticAt("ab", 1), s.stopRelays(0, 1, 2)
		a, b := s.train(0, 0, cfg), s.train(1, 0, cfg)
		a.list([]uint8{0}, []uint8{0, 1, 2})
		s.goOn(a, b)
		b.Kill()
		power := s.stopRelays(1, 0, 1, 2)
		mend()
		a.list([]uint8{0, 1, 2}, []uint8{0, 1, 2})
		time.Sleep(time.Minute)
		power()
		s.goOn(a, s.train(1, 0, cfg))
	})
}

func TestHalfOfSixGoesOnIfTheOtherHalfsRelaysRemember(t *testing.T) {
	t.Parallel()
	OnStage(t, 6, 1, func(s *Stage) {
		cfg := elasticAt("abcdef", 1)
		sites := s.trainAll(cfg)
		for site := range mesh.Site(3) {
			sites[3+site].Kill()
			s.stopRelays(site, 0)()
		}
		for site := range mesh.Site(3) {
			sites[3+site] = s.train(3+site, 0, cfg)
		}
		s.goOn(sites...)
	})
}

func TestAJobWaitsForRelaysThatRememberAndHaveLeftTheCluster(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(3)
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		sites[1].Kill()
		s.emptyDisks(1)
		speak := s.silenceRelays(0, 1, 2)
		s.train(1, 0, cfg)
		s.waits(sites[0], ": relay 1 of a, relay 2 of a")
		sites[0].list([]uint8{0}, []uint8{0, 1, 2})
		s.waits(sites[0], ": relay 1 of a (put it back in the cluster file)")
		sites[0].list([]uint8{0, 1, 2}, []uint8{0, 1, 2})
		speak()
		s.keepCommitting(sites[0])
	})
}

func TestASoleMemberCountsOnARelayThatKnowsOnlyTheLastRun(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 1, func(s *Stage) {
		s.setRelays(4)
		cfg := elasticAt("a", 1)
		last := s.trainAll(cfg)[0]
		last.joined().Close()
		time.Sleep(time.Second)
		last.Kill()
		s.backUp(0)
		s.stopRelays(0, 0)()
		resume := s.pauseRelay(0, 1)
		next := s.trainAll(cfg)[0]
		resume()
		s.keepCommitting(next)
		s.stopRelays(0, 0, 2, 3)
		s.keepCommitting(next)
	})
}

func TestAnOldProcessNeverDisplacesASuccessorThatHasLeft(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 2, func(s *Stage) {
		s.setRelays(3)
		cfg := elasticAt("a", 1)
		old := s.trainAll(cfg)[0]
		plug, spare := old.unplug(), s.train(0, 1, withSpare(cfg, "a", 0, 1))
		s.goOn(spare)
		spare.joined().Close()
		spare.Kill()
		before := len(old.past())
		plug()
		s.ends(old, braid.ErrReplaced)
		if len(old.past()) > before {
			s.Error("it has committed after its spare")
		}
	})
}

// The relay has restarted between the two, so the old one's mark is of the higher round.
func TestAnOldProcessOfAFixedJobDoesNotDisplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg := elasticAt("ab", 0)
		sites := s.trainAll(cfg)
		restart := func(site mesh.Site) {
			sites[site].Kill()
			sites[site] = s.train(site, 0, cfg)
			s.keepCommitting(sites...)
		}
		restart(1)
		old := sites[1]
		plug := s.hide(old)
		old.Driver.Do(func(now time.Time) { old.Core.Collectives.PeerRestarted(now, hostOf(0, 0)) })
		sites[1] = s.train(1, 0, cfg)
		s.keepCommitting(sites...)
		s.Drop(func(from, to mesh.Host) bool { return from.Site != to.Site })
		plug()
		time.Sleep(25 * time.Second)
		old.Kill()
		s.Split()
		restart(0)
	})
}

func TestAnOldProcessOfAFixedJobIsToldByARelayThatHasRestarted(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		OnStage(t, 2, 1, func(s *Stage) {
			cfg := elasticAt("ab", 0)
			sites := s.trainAll(cfg)
			restart := func(p *pupil) {
				s.stopRelays(1, 0)()
				p.Driver.Do(func(now time.Time) {
					p.Core.Access.Attach(0, p.Actor)
					p.Core.FromRelay(now, 0, p.Status.Frame())
				})
			}
			if early {
				restart(sites[1])
			}
			s.keepCommitting(sites...)
			plug, successor := sites[1].unplug(), s.train(1, 0, cfg)
			s.keepCommitting(successor)
			if !early {
				restart(successor)
			}
			s.keepCommitting(successor)
			successor.unplug()
			sites[0].Kill()
			s.train(0, 0, cfg)
			plug()
			s.ends(sites[1], braid.ErrReplaced)
		})
	}
}

// A host has no connection to a relay outside its circle, so it does not see that one restart.
func TestAnOldProcessOfAFixedJobStopsThoughNobodySawItsRelayRestart(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		OnStage(t, 2, 1, func(s *Stage) {
			cfg := elasticAt("ab", 0)
			sites := s.trainAll(cfg)
			if early {
				s.stopRelays(1, 0)()
			}
			s.keepCommitting(sites...)
			plug, successor := sites[1].unplug(), s.train(1, 0, cfg)
			s.keepCommitting(successor)
			if !early {
				s.stopRelays(1, 0)()
			}
			s.keepCommitting(successor)
			successor.unplug()
			sites[0].Kill()
			s.train(0, 0, cfg)
			s.staysOut(sites[1], plug, braid.ErrReplaced)
		})
	}
}

func TestAnOldProcessOfAFixedJobWhoseRelaysHaveForgottenCommitsNothing(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) { returnToRestartedSites(s, elasticAt("abc", 0), true) })
}

func TestHalfOfFourGoesOnUnlessMostDisksAreWiped(t *testing.T) {
	t.Parallel()
	OnStage(t, 4, 1, func(s *Stage) {
		cfg := elasticAt("abcd", 1)
		sites := s.trainAll(cfg)
		sites[2].Kill()
		sites[3].Kill()
		for site := range mesh.Site(3) {
			s.stopRelays(site, 0)()
		}
		s.goOnUnless(s.wipes(0, 1, 2), sites[0], sites[1], s.train(2, 0, cfg), s.train(3, 0, cfg))
	})
}

// A spare is started by mistake. The other site leaves its claim with its own relay only, and restarts.
func TestAClaimThatCameToNothingStopsNobody(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		resume, plug := s.pauseRelay(1, 0), sites[1].unplug()
		spare := s.train(1, 1, withSpare(cfg, "b", 0, 1))
		time.Sleep(10 * time.Second)
		spare.Kill()
		sites[0].Kill()
		resume()
		plug()
		s.goOn(sites[1], s.train(0, 0, cfg))
	})
}

func TestOneOfTwoOutlivesAnUpgradeOfItsRelaysWhileTheOtherIsDown(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		sites[1].Kill()
		power := s.stopRelays(1, 0, 1)
		for id := range 2 {
			s.stopRelays(0, id)()
			time.Sleep(10 * time.Second)
		}
		power()
		s.goOnUnless(s.wipes(0, 1), sites[0], s.train(1, 0, cfg))
	})
}

func TestASoleMemberGoesOnAsItsRelaysDieInTurn(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 1, func(s *Stage) {
		s.setRelays(3)
		sole := s.trainAll(elasticAt("a", 1))[0]
		for id := range 2 {
			s.stopRelays(0, id)
			time.Sleep(10 * time.Second)
		}
		s.keepCommitting(sole)
	})
}

func TestARunIsFoundedAgainBesideARelayThatIsLongDead(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		s.stopRelays(1, 0)
		for range 2 {
			for _, p := range s.trainAll(elasticAt("ab", 1)) {
				p.Kill()
				s.endLifeline(p.Actor)
			}
		}
	})
}

func TestALaunchAfterAPowerLossNamesARelayThatIsLongDead(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		s.stopRelays(1, 0)
		cfg := elasticAt("ab", 0)
		killAll(s.trainAll(cfg))
		next := []*pupil{s.train(0, 0, cfg), s.train(1, 0, cfg)}
		s.waits(next[0], "cluster file: relay 0 of b")
		for _, p := range next {
			p.list([]uint8{0, 1}, []uint8{1})
		}
		s.goOn(next...)
	})
}

func TestAJobIsFoundedWhileAnUnlistedSiteIsDown(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		s.letRelaysMeet()
		s.Split(2)
		s.trainAll(elasticAt("ab", 1))
	})
}

func TestARunOnFewerSitesFollowsOneThatClosed(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		for _, p := range s.trainAll(elasticAt("ab", 1)) {
			p.joined().Close()
			p.Kill()
		}
		time.Sleep(time.Second)
		s.stopRelays(1, 0)()
		s.trainAll(elasticAt("a", 1))
	})
}

func TestASoleMemberWhoseOnlyDiskIsFullTakesASiteIn(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		sole := s.trainAll(elasticAt("a", 1))[0]
		s.failDisks(errors.New("full"), 0)
		late := s.train(1, 0, elasticAt("ab", 1))
		s.Until("it is seated", func() bool { return len(sole.joined().Members()) == 2 }, sole, late)
	})
}

func TestASoleMemberOutlivesOneOfTwoRelaysWhileItTakesASiteIn(t *testing.T) {
	t.Parallel()
	for at := time.Duration(0); at < 4*time.Second; at += 100 * time.Millisecond {
		OnStage(t, 2, 1, func(s *Stage) {
			s.setRelays(2)
			sole := s.trainAll(elasticAt("a", 1))[0]
			s.slowDisks(200*time.Millisecond, 0, 1) // which widens the moment
			late := s.train(1, 0, elasticAt("ab", 1))
			time.Sleep(at)
			s.stopRelays(0, 1)
			s.goOn(sole, late)
		})
	}
}

func TestAJobOutlivesARelayThatGetsANewIDWhileAHostIsDown(t *testing.T) {
	t.Parallel()
	eachKind(t, 2, func(s *Stage, minSites int) {
		s.setRelays(2)
		cfg, start := elasticAt("ab", minSites), s.stopRelays(0, 1)
		s.stopRelays(1, 1)
		train := func(site mesh.Site, relayOfA uint8) *pupil {
			host := s.Boot(site, 0)
			host.list([]uint8{relayOfA}, []uint8{0})
			return host.train(cfg, 0)
		}
		a, b := train(0, 0), train(1, 0)
		s.goOn(a, b)
		b.Kill()
		s.stopRelays(0, 0)
		start()
		a.list([]uint8{1}, []uint8{0})
		time.Sleep(10 * time.Second)
		s.keepCommitting(a, train(1, 1))
	})
}

func TestANewJobOnOneSiteOutlivesEveryVoter(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		s.setRelays(6)
		jobs, _ := s.JoinAll(elasticAt("a", minSites), s.Boot(0, 0))
		s.stopRelays(0, 0, 1, 2, 3, 5)
		step, _ := jobs[0].Begin(s.Context())
		if err := step.Commit(s.Within(time.Minute)); err != nil {
			s.Error(err)
		}
	})
}

func TestAJobOutlivesDisksThatAreReplacedInTurnWhileAHostIsDown(t *testing.T) {
	t.Parallel()
	for _, c := range [][3]int{{2, 1, 0}, {2, 2, 0}, {3, 1, 0}, {3, 2, 0}, {2, 1, 1}, {2, 2, 2}} {
		for down := range mesh.Site(2) {
			t.Run(fmt.Sprint("sites, relays, MinSites ", c, down), func(t *testing.T) {
				Perform(t, c[0], 1, func(s *Stage) {
					s.setRelays(c[1])
					cfg := elasticAt("abc"[:c[0]], c[2])
					sites := s.trainAll(cfg)
					sites[down].Kill()
					for site := range mesh.Site(c[0]) {
						for id := range c[1] {
							s.emptyDisks(site, id)
							time.Sleep(10 * time.Second)
						}
					}
					sites[down] = s.train(down, 0, cfg)
					s.keepCommitting(sites...)
				})
			})
		}
	}
}

func TestASoleMemberOutlivesItsDiskJustAfterAnotherSitesHasCaughtUp(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		sole := s.trainAll(elasticAt("a", 1))[0]
		plug := sole.unplug()
		s.emptyDisks(1)
		time.Sleep(time.Second)
		s.emptyDisks(0)
		plug()
		s.keepCommitting(sole)
	})
}

// While it is away every disk is replaced, in a drawn order, each once the last has caught up. In half of the draws it has been replaced too.
func TestDisksThatAreReplacedInTurnTellASoleMemberTheTruth(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 17))
			Perform(t, 2+r.IntN(3), 1, func(s *Stage) {
				s.setRelays(1 + r.IntN(2))
				cfg, relays := elasticAt("a", 1), slices.Concat(s.relays...)
				sole := s.trainAll(cfg)[0]
				plug, relaunchAt := sole.unplug(), r.IntN(2*len(relays))
				for turn, i := range r.Perm(len(relays)) {
					if turn == relaunchAt {
						killAll(s.trainAll(cfg))
					}
					s.emptyDisks(relays[i].Site, int(relays[i].Relay))
					s.letRelaysMeet()
				}
				if relaunchAt < len(relays) {
					s.staysOut(sole, plug, braid.ErrReplaced)
					return
				}
				plug()
				s.keepCommitting(sole)
			})
		})
	}
}

// The founders see what they would after a loss of power, beside a relay that is long dead. They are made to go on, by a file that lacks it.
// The old run then sees what it would had there been no launch, and one relay died at each site. So it must go on too.
func TestALaunchThatPassedOverASilentRelayWouldLeaveTwoRuns(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		s.overlapping = true
		cfg, wake := elasticAt("ab", 0), s.pauseRelay(1, 0)
		old := s.trainAll(cfg)
		plug, next := s.unplugAll(old...), s.launch(cfg)
		s.waits(next[0], "relay 0 of b")
		for _, p := range next {
			p.list([]uint8{0, 1}, []uint8{1})
		}
		s.goOn(next...)
		killAll(next)
		s.stopRelays(0, 1)
		s.stopRelays(1, 1)
		s.emptyDisks(0, 0)
		wake()
		plug()
		s.goOn(old...)
	})
}
