package stage

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// keepCommitting is goOn for pupils that may not have fetched the past.
func (s *Stage) keepCommitting(pupils ...*pupil) {
	s.Helper()
	for _, p := range pupils {
		target := len(p.past()) + 3
		s.Until("they commit", func() bool { return len(p.past()) >= target }, pupils...)
	}
}

func TestAProcessThatWasReplacedStopsAlone(t *testing.T) {
	t.Parallel()
	for _, minSites := range []int{0, 1} {
		for _, forgotten := range []bool{false, true} {
			t.Run(fmt.Sprintf("MinSites %d, all others restarted %v", minSites, forgotten), func(t *testing.T) {
				OnStage(t, 3, 1, func(s *Stage) {
					cfg := elasticAt("abc", minSites)
					sites := s.trainAll(cfg)
					old := sites[2]
					plug := old.unplug()
					time.Sleep(20 * time.Second)
					for site := range mesh.Site(2) {
						if forgotten {
							sites[site].Kill()
							sites[site] = s.train(site, 0, cfg)
						}
					}
					sites[2] = s.train(2, 0, cfg)
					s.keepCommitting(sites...)
					plug()
					s.ends(old, braid.ErrReplaced)
					s.keepCommitting(sites...)
				})
			})
		}
	}
}

func TestAHostThatASpareReplacedIsToldSo(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"ab", "abc"} {
		for _, fate := range []string{"returns", "returns after the spare has gone", "boots", "was never away"} {
			t.Run(sites+" "+fate, func(t *testing.T) {
				OnStage(t, len(sites), 2, func(s *Stage) {
					cfg := elasticAt(sites, 1)
					all := s.trainAll(cfg)
					old, plug := all[1], func() {}
					if fate != "was never away" {
						plug = old.unplug()
					}
					all[1] = s.train(1, 1, withSpare(cfg, "b", 0, 1))
					s.goOn(all...)
					switch fate {
					case "boots":
						old.Kill()
						old = s.train(1, 0, cfg)
					case "returns after the spare has gone":
						all[1].joined().Close()
						all[1] = all[0]
						fallthrough
					default:
						plug()
					}
					s.ends(old, braid.ErrReplaced)
					s.goOn(all...)
				})
			})
		}
	}
}

func TestAReplacedHostNeverDecidesAlone(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		plugOld := sites[1].unplug()
		spare := s.train(1, 1, withSpare(cfg, "b", 0, 1))
		s.goOn(sites[0], spare)

		// All that knew of the spare is now dead or cut off.
		plugSpare, before := spare.unplug(), len(sites[1].past())
		sites[0].Kill()
		time.Sleep(time.Second)
		restarted := s.train(0, 0, cfg)
		plugOld()
		time.Sleep(time.Minute)
		if len(sites[1].past()) > before {
			s.Fatalf("it has committed %v, and the job %v", sites[1].past(), spare.past())
		}
		s.ends(sites[1], braid.ErrReplaced)
		plugSpare()
		s.Until("the other goes on, or is told", func() bool { return len(restarted.past()) > before || restarted.err() != nil }, restarted)
	})
}

func TestAHostThatWasAwayDecidesAloneOnceItsSiteHasAnswered(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		plug := sites[1].unplug()
		sites[0].Kill()
		time.Sleep(20 * time.Second)
		plug()
		s.Boot(1, 1)
		s.goOn(sites[1], s.train(0, 0, cfg))
	})
}

func TestAShortBreakDoesNotKeepAHostFromDecidingAlone(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		plug := sites[1].unplug()
		sites[0].Kill()
		time.Sleep(5 * time.Second)
		plug()
		s.goOn(sites[1], s.train(0, 0, cfg))
	})
}

func TestAPeerThatHasRestartedMeetsBothProcessesOfAHost(t *testing.T) {
	t.Parallel()
	for _, minSites := range []int{0, 1} {
		OnStage(t, 2, 1, func(s *Stage) {
			cfg := elasticAt("ab", minSites)
			sites := s.trainAll(cfg)
			plug := sites[1].unplug()
			successor := s.train(1, 0, cfg)
			s.keepCommitting(successor)
			time.Sleep(20 * time.Second)
			sites[0].Kill()
			before := len(sites[1].past())
			plug()
			s.keepCommitting(successor, s.train(0, 0, cfg))
			s.ends(sites[1], braid.ErrReplaced)
			if old := sites[1].past(); len(old) > before {
				s.Errorf("the old process has committed %v", old[before:])
			}
		})
	}
}

func TestALateHelloDoesNotFenceTheOnlyProcessOfAHost(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		cfg := elasticAt("abc", 2)
		sites := s.trainAll(cfg)
		sites[2].Kill()
		time.Sleep(2 * time.Second)
		s.hold(2, 0, 20*time.Second)
		shortLived := s.train(2, 0, cfg)
		time.Sleep(2 * time.Second)
		shortLived.Kill()
		sites[2] = s.train(2, 0, cfg)
		time.Sleep(time.Minute)
		s.goOn(sites...)
	})
}

// unplugAll returns what plugs them in again, once all that they have sent has arrived.
func (*Stage) unplugAll(members ...*pupil) (plug func()) {
	var plugs []func()
	for _, p := range members {
		plugs = append(plugs, p.unplug())
	}
	time.Sleep(time.Second)
	return inOrder(plugs)
}

// hide unplugs members, and has their sites' relays restart.
func (s *Stage) hide(members ...*pupil) (plug func()) {
	plug = s.unplugAll(members...)
	for _, p := range members {
		s.stopRelays(p.Core.Self().Site, 0)()
	}
	return plug
}

// forget is hide, with the restart of every site's relay.
func (s *Stage) forget(members ...*pupil) (plug func()) {
	plug = s.hide(members...)
	for site := range mesh.Site(len(s.hosts)) {
		s.stopRelays(site, 0)()
	}
	return plug
}

// obliterate unplugs members, and wipes every relay. That is beyond the promises: a second run may then begin beside theirs.
func (s *Stage) obliterate(members ...*pupil) (plug func()) {
	plug = s.unplugAll(members...)
	s.overlapping = true
	for site := range mesh.Site(len(s.hosts)) {
		s.emptyDisks(site)
	}
	return plug
}

// outliveAndHide kills the founder, unplugs the others, and hides the job from every relay in reach, in a way that leaves it able to go on.
// Each site has two, and the second is cut off along with the members.
func (s *Stage) outliveAndHide(sites []*pupil) (plug func()) {
	sites[0].Kill()
	if len(sites) == 2 { // one of two goes on only once it has seen the other restart. This process never asks for a seat
		brief := s.Boot(0, 0)
		go func() { _, _ = brief.Join(s.Within(time.Minute), elasticAt("a", 1)) }()
		s.keepCommitting(sites[1])
		brief.Kill()
	}
	s.keepCommitting(sites[1])
	s.overlapping = true
	mends := []func(){s.unplugAll(sites[1:]...)}
	s.emptyDisks(0)
	for site := mesh.Site(1); int(site) < len(sites); site++ {
		mends = append(mends, s.pauseRelay(site, 1))
		s.emptyDisks(site, 0)
	}
	return inOrder(mends)
}

func inOrder(calls []func()) func() {
	return func() {
		for _, call := range calls {
			call()
		}
	}
}

func TestAJobThatIsFoundedWhileAMemberIsAwayEnds(t *testing.T) {
	t.Parallel()
	for _, host := range []int{0, 1} {
		OnStage(t, 2, 2, func(s *Stage) {
			s.setRelays(2)
			sites, cfg := grown(s), elasticAt("a", 1)
			if host != 0 {
				cfg = withSpare(cfg, "a", 0, host)
			}
			plug := s.outliveAndHide(sites)
			second := s.train(0, host, cfg)
			time.Sleep(20 * time.Second)
			plug()
			s.ends(second, braid.ErrJobLost)
		})
	}
}

// The older has lost its other member, and cannot know that it may go on alone. One of the two must still end.
func TestOfTwoFoundingsOneEndsThoughTheFounderWasKilled(t *testing.T) {
	t.Parallel()
	for _, host := range []int{0, 1} {
		OnStage(t, 2, 2, func(s *Stage) {
			sites, cfg := grown(s), elasticAt("a", 1)
			if host != 0 {
				cfg = withSpare(cfg, "a", 0, host)
			}
			sites[0].Kill()
			plug := s.obliterate(sites[1])
			before := len(sites[1].past())
			second := s.train(0, host, cfg)
			s.Until("it has overtaken the job", func() bool { return len(second.past()) > 40 }, second)
			plug()
			s.ends(sites[1], braid.ErrJobLost)
			if len(sites[1].past()) > before {
				s.Errorf("the older has committed beside the one that goes on: %v", sites[1])
			}
			s.keepCommitting(second)
		})
	}
}

func TestAFounderThatWasKilledFindsAMemberThatWasAway(t *testing.T) {
	t.Parallel()
	for _, host := range []int{0, 1} {
		OnStage(t, 2, 2, func(s *Stage) {
			sites, cfg := grown(s), elasticAt("a", 1)
			if host != 0 {
				cfg = withSpare(cfg, "a", 0, host)
			}
			plug := sites[1].unplug()
			sites[0].Kill()
			second := s.train(0, host, cfg)
			s.waits(second, "had a seat")
			plug()
			s.goOn(sites[1], second)
		})
	}
}

func TestShortBreaksDoNotKeepAJobFromBeingFounded(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		founder := s.train(0, 0, elasticAt("a", 1))
		for range 10 {
			time.Sleep(2500 * time.Millisecond)
			plug := founder.unplug()
			time.Sleep(3 * time.Second)
			plug()
		}
		if founder.joined() == nil {
			s.Error("it is still waiting for an idle host")
		}
	})
}

func TestASpareHasASuccessorInItsTurn(t *testing.T) {
	t.Parallel()
	for _, next := range []int{0, 2} {
		for _, cfg := range []braid.JobConfig{elasticAt("ab", 1), elasticAt("abc", 3)} {
			OnStage(t, len(cfg.Hosts), 3, func(s *Stage) {
				sites := s.trainAll(cfg)
				for _, host := range []int{1, next} {
					sites[1].Kill()
					given := cfg
					if host != 0 {
						given = withSpare(cfg, "b", 0, host)
					}
					sites[1] = s.train(1, host, given)
					s.goOn(sites...)
				}
			})
		}
	}
}

// grown returns a job that a founded, and the other sites joined.
func grown(s *Stage) (sites []*pupil) {
	for site := range mesh.Site(len(s.hosts)) {
		sites = append(sites, s.train(site, 0, elasticAt("abc"[:site+1], 1)))
		s.goOn(sites...)
	}
	return sites
}

func TestAFounderThatRestartsFindsItsJob(t *testing.T) {
	t.Parallel()
	for _, count := range []int{2, 3} {
		for _, host := range []int{0, 1} {
			OnStage(t, count, 2, func(s *Stage) {
				s.far = mesh.SetOf(0)
				sites, cfg := grown(s), elasticAt("a", 1)
				if host != 0 { // of which the members have never heard
					cfg = withSpare(cfg, "a", 0, host)
				}
				sites[0].Kill()
				time.Sleep(10 * time.Second)
				sites[0] = s.train(0, host, cfg)
				s.goOn(sites...)
			})
		}
	}
}

func TestTheYoungerOfTwoFoundingsEndsWhenTheyMeet(t *testing.T) {
	t.Parallel()
	for _, count := range []int{2, 3} {
		OnStage(t, count, 1, func(s *Stage) {
			s.setRelays(2)
			sites := grown(s)
			plug := s.outliveAndHide(sites)
			second := s.train(0, 0, elasticAt("a", 1))
			s.Until("it has overtaken the job", func() bool { return len(second.past()) > 40 }, second)
			plug()
			time.Sleep(3 * time.Second)
			if err := second.err(); !errors.Is(err, braid.ErrJobLost) {
				s.Fatalf("the second job has met the first, and has had %v", err)
			}
			second.joined().Close()
			sites[0] = second.train(elasticAt("a", 1), 0)
			s.goOn(sites...)
		})
	}
}

func TestAJobOfTheSameNameOnOtherHostsIsAnother(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		s.overlapping = true
		first := s.trainAll(elasticAt("ab", 1))
		cfg := braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {1}, "b": {1}}}
		s.goOn(s.train(0, 1, cfg), s.train(1, 1, cfg))
		s.goOn(first...)
	})
}

func TestWhatIsLeftOfAnOldJobDoesNotHarmTheNew(t *testing.T) {
	t.Parallel()
	OnStage(t, 4, 1, func(s *Stage) {
		s.far = mesh.SetOf(1)
		old := s.trainAll(elasticAt("abcd", 2))
		for _, site := range []int{0, 1, 3} {
			old[site].Kill()
		}
		plug := s.obliterate(old[2])
		cfg := elasticAt("ab", 2)
		sites := s.trainAll(cfg)
		plug()
		s.goOn(sites...)
		sites[0].Kill()
		time.Sleep(10 * time.Second)
		s.goOn(sites[1], s.train(0, 0, cfg))
	})
}

func TestFoundersNeedNotListEachOther(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		s.goOn(s.train(0, 0, elasticAt("abc", 2)), s.train(1, 0, elasticAt("ab", 2)), s.train(2, 0, elasticAt("ac", 2)))
	})
}

func TestOneOfTwoGoesOnOnceTheOtherIsKnownToHaveGone(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*Stage, *pupil){
		"it closed during an outage": func(s *Stage, b *pupil) {
			s.Split(1)
			b.joined().Close()
			s.Split()
		},
		"its endpoint restarted, and joined nothing": func(s *Stage, b *pupil) {
			b.Kill()
			s.Boot(1, 0)
		},
		"it closed and exited just as it was seated": func(s *Stage, b *pupil) {
			b.joined().Close()
			job, _ := b.Join(s.Context(), elasticAt("ab", 1))
			_, _ = job.Group(0)
			_, _ = job.CatchUp(s.Context())
			_, _ = job.Begin(s.Within(5 * time.Millisecond))
			job.Close()
			b.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			OnStage(t, 2, 1, func(s *Stage) {
				sites := s.trainAll(elasticAt("ab", 1))
				leave(s, sites[1])
				s.goOn(sites[0])
			})
		})
	}
}

func TestALossIsToldThoughASiteIsGoneForGood(t *testing.T) {
	t.Parallel()
	OnStage(t, 4, 1, func(s *Stage) {
		cfg, hosts := elasticAt("abcd", 2), []*Actor{s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0), s.Boot(3, 0)}
		jobs, _ := s.JoinAll(cfg, hosts...)
		jobs[3].Close()
		s.Enter(jobs[1])
		s.Enter(jobs[2])
		time.Sleep(time.Second)
		for _, a := range hosts[1:] {
			a.Kill()
		}
		step, _ := jobs[0].Begin(s.Context())
		step.Seal() // it has voted, so the others may have committed
		time.Sleep(time.Second)
		s.stopRelays(1)() // which alone could have said so
		for _, p := range []*pupil{s.train(1, 0, cfg), s.train(2, 0, cfg)} {
			s.ends(p, braid.ErrJobLost)
		}
		if err := step.Commit(s.Within(time.Minute)); !errors.Is(err, braid.ErrJobLost) {
			s.Errorf("the survivor is told %v", err)
		}
	})
}

func TestOneThatHasNotVotedOutlivesAllTheOthers(t *testing.T) {
	t.Parallel()
	OnStage(t, 4, 1, func(s *Stage) {
		cfg := elasticAt("abcd", 2)
		sites := s.trainAll(cfg)
		sites[3].joined().Close()
		for _, p := range sites[1:] {
			p.Kill()
		}
		s.goOn(sites[0], s.train(1, 0, cfg), s.train(2, 0, cfg))
	})
}

func TestJoinSaysWhatDiffers(t *testing.T) {
	t.Parallel()
	for word, other := range map[string]braid.JobConfig{"codec": {MinSites: 1, Groups: 8, Codec: braid.Int8}, "MinSites": {Groups: 8}} {
		OnStage(t, 2, 1, func(s *Stage) {
			actors := []*Actor{s.Boot(0, 0), s.Boot(1, 0)}
			Together(2, func(i int) {
				time.Sleep(time.Duration(i) * time.Minute)
				_, err := actors[i].Join(s.Within(5*time.Minute), []braid.JobConfig{{MinSites: 1, Groups: 8}, other}[i])
				if text := fmt.Sprint(err); !strings.Contains(text, word) || strings.Contains(text, "ranks") {
					s.Errorf("the difference is in %s, and the error is: %v", word, err)
				}
			})
		})
	}
}

func TestTheSpareOfAHostThatKeptItsRelayIsHeardOf(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) { replaceAcrossASplitLAN(s, false) })
}

func TestAHostThatCannotHearItsSpareNeverDecidesAlone(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) { replaceAcrossASplitLAN(s, true) })
}

// replaceAcrossASplitLAN replaces a host that still hears a relay, but never its spare. Then the other site restarts.
func replaceAcrossASplitLAN(s *Stage, spareVanishes bool) {
	cfg := elasticAt("ab", 1)
	sites := s.trainAll(cfg)
	s.Drop(apart(hostOf(1, 0)))
	spare := s.train(1, 1, withSpare(cfg, "b", 0, 1))
	s.goOn(sites[0], spare)
	sites[0].Kill()
	before := len(sites[1].past())
	s.Drop(func(from, to mesh.Host) bool { return from.Site == to.Site || apart(hostOf(1, 1))(from, to) })
	s.train(0, 0, cfg)
	time.Sleep(time.Second)
	if !spareVanishes {
		s.Drop(func(from, to mesh.Host) bool { return from.Site == to.Site })
	}
	time.Sleep(time.Minute)
	if old := sites[1].past(); len(old) > before && old[before] != spare.past()[before] {
		s.Fatalf("it has committed %v, and the job %v", old[:before+1], spare.past()[:before+1])
	}
}

func TestFoundersThatRestartBehindAPartitionCommitNothing(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		sites := grown(s)
		s.Split(0)
		sites[0].Kill()
		second := s.train(0, 0, elasticAt("a", 1))
		time.Sleep(time.Minute)
		if len(second.past()) > 0 {
			s.Error("there are two jobs")
		}
	})
}

func TestFoundersCommitNothingBesideMembersThatTheirRelaysHaveForgotten(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		sites := grown(s)
		s.hide(sites[1])
		sites[0].Kill()
		second := s.train(0, 0, elasticAt("a", 1))
		time.Sleep(time.Minute)
		if len(second.past()) > 0 {
			s.Error("there are two jobs")
		}
	})
}

// decideAloneWhileTheSuccessorIsAway has site b's host give way to another, and return once all that knew of it are dead or cut off.
func decideAloneWhileTheSuccessorIsAway(s *Stage, old, successor func() *pupil) {
	a, b := s.train(0, 0, elasticAt("ab", 1)), old()
	s.goOn(a, b)
	plug, next := b.unplug(), successor()
	s.goOn(a, next)
	time.Sleep(20 * time.Second)
	next.unplug()
	a.Kill()
	before := len(b.past())
	s.train(0, 0, elasticAt("ab", 1))
	plug()
	time.Sleep(time.Minute)
	if len(b.past()) > before {
		s.Errorf("it has committed %v, and the job %v", b.past()[:before+1], next.past()[:before+1])
	}
}

func TestASpareThatWasAwayWaitsForTheHostThatItReplaced(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		cfg := elasticAt("ab", 1)
		decideAloneWhileTheSuccessorIsAway(s, func() *pupil { return s.train(1, 1, withSpare(cfg, "b", 0, 1)) }, func() *pupil { return s.train(1, 0, cfg) })
	})
}

func TestAnOldProcessWhoseSuccessorIsAwayNeverDecidesAlone(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		start := func() *pupil { return s.train(1, 0, elasticAt("ab", 1)) }
		decideAloneWhileTheSuccessorIsAway(s, start, start)
	})
}

// restartWhileTheOtherIsAway returns b's hosts, of which a third is idle, once a has restarted while the first was away.
func restartWhileTheOtherIsAway(s *Stage) (cfg braid.JobConfig, b []*pupil) {
	cfg = braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
	s.train(0, 1, cfg)
	a, b := s.train(0, 0, cfg), []*pupil{s.train(1, 0, cfg), s.train(1, 1, cfg)}
	s.goOn(a, b[0])
	plug := b[0].unplug()
	a.Kill()
	time.Sleep(20 * time.Second)
	s.train(0, 0, cfg)
	plug()
	return cfg, b
}

func TestOneOfTwoThatWasAwayGoesOnBesideAnIdleHost(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 3, func(s *Stage) {
		_, b := restartWhileTheOtherIsAway(s)
		before := len(b[0].past())
		s.Until("it goes on alone", func() bool { return len(b[0].past()) > before })
	})
}

func TestAHostThatWaitsToBeSureStillTellsOfALoss(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 3, func(s *Stage) {
		cfg, b := restartWhileTheOtherIsAway(s)
		s.announceEnds(s.actors[0]) // a's second host, which has the only other copy of that part
		b[1].Kill()
		s.train(1, 1, cfg)
		s.ends(b[0], braid.ErrJobLost)
	})
}

func TestARunOnAnOldSpareIsAnotherJob(t *testing.T) {
	t.Parallel()
	for _, seatIsFree := range []bool{false, true} {
		OnStage(t, 3, 2, func(s *Stage) {
			s.overlapping = true
			cfg := elasticAt("abc", 2)
			first := s.trainAll(cfg)
			for _, host := range []int{1, 0} {
				first[0].Kill()
				first[0] = s.train(0, host, []braid.JobConfig{cfg, withSpare(cfg, "a", 0, 1)}[host])
				s.goOn(first...)
			}
			if seatIsFree {
				first[2].Kill()
				first = first[:2]
			}
			cfg.Hosts = map[string][]int{"a": {1}, "b": {1}, "c": {1}}
			second := []*pupil{s.train(0, 1, cfg), s.train(1, 1, cfg), s.train(2, 1, cfg)}
			s.goOn(second...)
			s.goOn(first...)
			if sum := second[2].past()[0]; sum == first[0].past()[0] {
				s.Errorf("the second run has the first's sum, %s", sum)
			}
		})
	}
}

func TestAJobOfTheOtherKindMayFollowOneThatClosesLate(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		OnStage(t, 2, 1, func(s *Stage) {
			actors := []*Actor{s.Boot(0, 0), s.Boot(1, 0)}
			jobs, _ := s.JoinAll(elasticAt("ab", minSites), actors...)
			Together(2, func(i int) {
				time.Sleep(time.Duration(i) * 20 * time.Second)
				jobs[i].Close()
				next := elasticAt("ab", 1-minSites)
				if i == 0 {
					if _, err := actors[i].Join(s.Within(10*time.Second), next); !strings.Contains(fmt.Sprint(err), "runs a job of this name") {
						s.Errorf("a Join that cannot wait says: %v", err)
					}
				}
				if _, err := actors[i].Join(s.Within(time.Minute), next); err != nil {
					s.Error(err)
				}
			})
		})
	}
}

func TestASpareWithHalfOfItsRelaysGetsIn(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		s.stopRelays(1, 1)
		time.Sleep(4 * time.Second)
		sites[1].Kill()
		s.goOn(sites[0], s.train(1, 1, withSpare(cfg, "b", 0, 1)))
	})
}

func TestASoleMemberThatWasReplacedCommitsNothing(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 2, func(s *Stage) {
		cfg := elasticAt("a", 1)
		old := s.trainAll(cfg)[0]
		plug := old.unplug()
		s.goOn(s.train(0, 1, withSpare(cfg, "a", 0, 1)))
		before := len(old.past())
		time.Sleep(time.Minute)
		plug()
		s.ends(old, braid.ErrReplaced)
		if len(old.past()) > before {
			s.Error("it has committed beside its spare")
		}
	})
}

func TestARunOnAHostThatASpareStandsInForIsAnotherJob(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 3, func(s *Stage) {
		cfg := elasticAt("abc", 2)
		first := s.trainAll(cfg)
		first[0].Kill()
		first[0] = s.train(0, 1, withSpare(cfg, "a", 0, 1))
		s.goOn(first...)
		first[2].Kill()
		cfg.Hosts = map[string][]int{"a": {0}, "b": {2}, "c": {2}}
		second := s.train(2, 2, cfg)
		time.Sleep(time.Minute)
		if len(second.past()) > 0 {
			s.Error("the second run has joined the first")
		}
	})
}

func TestAnElasticJobMayFollowOneThatClosesLate(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		actors, cfg := []*Actor{s.Boot(0, 0), s.Boot(1, 0)}, elasticAt("ab", 1)
		jobs, _ := s.JoinAll(cfg, actors...)
		Together(2, func(i int) {
			time.Sleep(time.Duration(i) * 20 * time.Second)
			jobs[i].Close()
			if _, err := actors[i].Join(s.Within(time.Minute), cfg); err != nil {
				s.Error(err)
			}
		})
	})
}

func TestOfTwoFoundingsThatMeetAfterEveryDiskWasWipedOneGoesOn(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 2, func(s *Stage) {
		sites := grown(s)
		sites[0].Kill()
		plug := s.obliterate(sites[1])
		second := s.trainAll(elasticAt("a", 1))[0]
		plug()
		time.Sleep(time.Minute)
		if second.err() == nil {
			s.keepCommitting(second)
			return
		}
		second.joined().Close()
		s.keepCommitting(sites[1], second.train(elasticAt("ab", 1), 0))
	})
}
