package stage

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// In each of these, the relays that know of a run or of its end are silent, and those that answer have missed it or lost it.

// launch starts the first host of each site in the job, and gives them a minute.
func (s *Stage) launch(cfg braid.JobConfig) (pupils []*pupil) {
	for site := range mesh.Site(len(cfg.Hosts)) {
		pupils = append(pupils, s.train(site, 0, cfg))
	}
	time.Sleep(time.Minute)
	return pupils
}

// The late host's own site has a relay that slept through the relaunch, so only the others' checks can stop it.
func TestAHostThatBeginsAStepAfterARelaunchDoesNotCommitIt(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 1} {
		eachKind(t, 3, func(s *Stage, minSites int) {
			s.setRelays(2)
			cfg, hosts := elasticAt("abc", 3*minSites), []*Actor{s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0)}
			cfg.Patience = time.Hour
			jobs, groups := s.JoinAll(cfg, hosts...)
			take := func(i int) error {
				ctx := s.Within(5 * time.Minute)
				step, err := jobs[i].Begin(ctx)
				if err != nil {
					return err
				}
				if size > 0 {
					braid.AllReduce(ctx, step, groups[i], []int64{0}, []int64{1}, braid.Sum)
				}
				return step.Commit(ctx)
			}
			go take(0)
			go take(1)
			time.Sleep(time.Second)
			plug, wake := inOrder([]func(){hosts[0].unplug(), hosts[1].unplug(), hosts[2].unplug()}), s.pauseRelay(2, 1)
			killAll(s.trainAll(cfg))
			time.AfterFunc(5*time.Second, inOrder([]func(){s.silenceRelays(0), s.silenceRelays(1), s.pauseRelay(2, 0)}))
			wake()
			plug()
			if err := take(2); !errors.Is(err, braid.ErrReplaced) {
				s.Errorf("its step of %d values ends with %v", size, err)
			}
		})
	}
}

func TestALaunchWaitsUntilAnyOtherWouldFindIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		job           string
		sites, relays int
		away          [][]int // by site
		awaited       string
	}{
		{"a", 1, 2, [][]int{{0}}, "relay 0 of a"},
		{"a", 1, 3, [][]int{{2}}, "relay 2 of a"}, // two majorities of three may share only a disk that is wiped
		{"a", 2, 1, [][]int{nil, {0}}, "out of the cluster file"},
		{"ab", 2, 2, [][]int{{0}, {0}}, "relay 0 of a, relay 0 of b"},
		{"a", 1, 6, [][]int{{0, 1, 2}}, "relay 0 of a, relay 1 of a, relay 2 of a"},
	} {
		t.Run(fmt.Sprint(c.relays, c.away), func(t *testing.T) {
			eachKind(t, c.sites, func(s *Stage, minSites int) {
				s.setRelays(c.relays)
				var starts []func()
				for site, ids := range c.away {
					if ids != nil {
						starts = append(starts, s.stopRelays(mesh.Site(site), ids...))
					}
				}
				pupils := s.launch(elasticAt(c.job, minSites))
				s.waits(pupils[0], c.awaited)
				starts[0]()
				s.goOn(pupils...)
			})
		})
	}
}

func TestOneDeadRelayOfFourStopsNoLaunchAndNoRelaunchAfterACrash(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		job           string
		sites, relays int
	}{{"a", 1, 4}, {"a", 2, 2}, {"ab", 2, 2}, {"a", 4, 1}, {"abc", 4, 1}, {"ab", 3, 1}, {"ab", 3, 2}, {"ab", 2, 3}} {
		for dead := range c.sites * c.relays {
			if c.relays == 1 && dead < len(c.job) {
				continue // that site's hosts would have none
			}
			t.Run(fmt.Sprint(c, dead), func(t *testing.T) {
				t.Parallel()
				eachKind(t, c.sites, func(s *Stage, minSites int) {
					s.setRelays(c.relays)
					s.letRelaysMeet()
					s.stopRelays(mesh.Site(dead/c.relays), dead%c.relays)
					for range 2 {
						s.crash(s.trainAll(elasticAt(c.job, minSites))...)
					}
				})
			})
		}
	}
}

func TestTwoOfThreeRelaysServeALaunchOnlyWhileNeitherHasRestarted(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		s.setRelays(3)
		s.letRelaysMeet()
		cfg, wakeThird := elasticAt("a", minSites), s.pauseRelay(0, 2)
		old := s.trainAll(cfg)[0]
		plug, wake := old.unplug(), s.pauseRelay(0, 1)
		s.emptyDisks(0, 0)
		wakeThird()
		s.foundBeside(cfg, wake).Kill()
		s.staysOut(old, plug, braid.ErrReplaced)
	})
}

// crash kills processes, and has their relays see that.
func (s *Stage) crash(pupils ...*pupil) {
	for _, p := range pupils {
		p.Kill()
		s.endLifeline(p.Actor)
	}
}

func TestAFounderWhoseOnlyRelayHasForgottenTheLastRunAsksAnotherSite(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{false, true} {
		eachKind(t, 2, func(s *Stage, minSites int) {
			s.letRelaysMeet()
			cfg, putBack := elasticAt("a", minSites), s.copyDisk(0, 0)
			old := s.trainAll(cfg)[0]
			plug := old.unplug()
			s.Split(1)
			putBack()
			if empty {
				s.emptyDisks(0)
			}
			next := s.train(0, 0, cfg)
			s.waits(next, "out of the cluster file")
			s.Split()
			s.keepCommitting(next)
			next.Kill()
			s.staysOut(old, plug, braid.ErrReplaced)
		})
	}
}

// The relays that sleep see a host end, and miss the panel that then takes in its successor.
func TestFoundersAreNotMisledByRelaysThatSawOnlyAHostsEnd(t *testing.T) {
	t.Parallel()
	eachKind(t, 2, func(s *Stage, minSites int) {
		s.setRelays(6)
		cfg := elasticAt("ab", minSites)
		old := s.trainAll(cfg)
		wake := inOrder([]func(){s.silenceRelays(0, 2, 3, 4, 5), s.silenceRelays(1, 2, 3, 4, 5)})
		time.Sleep(10 * time.Second)
		ended := old[1]
		ended.Kill()
		old[1] = s.train(1, 0, cfg)
		s.keepCommitting(old[1], old[1])
		plug := inOrder([]func(){s.unplugAll(old...), s.silenceRelays(0, 0, 1), s.silenceRelays(1, 0, 1)})
		time.Sleep(time.Second)
		wake()
		s.endLifeline(ended.Actor)
		next := s.launch(cfg)
		s.waits(next[0], "relay 0 of a, relay 1 of a")
		killAll(old)
		plug()
		s.goOn(next...)
	})
}

func TestAJobOnFewSitesChangesItsHostsOnlyOnceThreeRelaysKnowItsPanel(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 1)
		sites := s.trainAll(cfg)
		start := s.stopRelays(0, 1)
		s.stopRelays(1, 1)
		time.Sleep(10 * time.Second)
		s.goOn(sites...)
		sites[1].Kill()
		next := s.train(1, 0, cfg)
		s.waits(sites[0], "relay 1 of a, relay 1 of b")
		start()
		s.goOn(sites[0], next)
	})
}

func TestAFounderIsNotMisledByTheOldDiskOfASoleMemberThatHasMovedAway(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		s.letRelaysMeet()
		founder := s.trainAll(elasticAt("a", 1))[0]
		putBack := s.copyDisk(0, 0)
		s.Split(1)
		member := s.train(2, 0, elasticAt("ac", 1))
		s.goOn(founder, member)
		founder.joined().Close()
		founder.Kill()
		s.keepCommitting(member)
		s.Split(2)
		putBack()
		next := s.train(0, 0, elasticAt("a", 1))
		s.waits(next, "relay 0 of c")
		s.Split()
		s.goOn(member, next)
	})
}

func TestAReplacedSoleMemberTakesNoSiteInOnTheWordOfAnOldDisk(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		s.letRelaysMeet()
		cfg := elasticAt("a", 1)
		old := s.trainAll(cfg)[0]
		plug := old.unplug()
		s.Split(2)
		killAll(s.trainAll(cfg))
		s.Split(1)
		s.oldDisks(0)
		s.train(2, 0, elasticAt("ac", 1))
		s.commitsNothing(plug, old)
		s.staysOut(old, func() { s.Split() }, braid.ErrReplaced)
	})
}

func TestAFounderWithAnOldClusterFileWaitsForTheNewOne(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		s.publish(2)
		founder := s.trainAll(elasticAt("a", 1))[0]
		b, c := s.train(1, 0, elasticAt("abc", 1)), s.train(2, 0, elasticAt("abc", 1))
		s.goOn(founder, b, c)
		s.crash(founder)
		s.goOn(b, c)
		s.waits(s.bootWithOldFile(0, 0, 1).train(elasticAt("a", 1), 0), "has revision 1 of the cluster file; give it revision 2")
		s.goOn(b, c, s.train(0, 0, elasticAt("a", 1)))
	})
}

func TestASoleMemberWhoseDiskIsWipedWaitsForARelayThatItHasNeverHeard(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		s.letRelaysMeet()
		start := s.stopRelays(2)
		sole := s.trainAll(elasticAt("a", 1))[0]
		s.emptyDisks(0)
		s.waits(sole, "relay 0 of c")
		start()
		s.keepCommitting(sole)
	})
}

func TestAJobOnOneSiteOutlivesItsOnlyRelaysRestartBesideOneDeadRelayOfFour(t *testing.T) {
	t.Parallel()
	eachKind(t, 4, func(s *Stage, minSites int) {
		p := s.trainAll(elasticAt("a", minSites))[0]
		s.stopRelays(1)
		s.stopRelays(0)()
		s.keepCommitting(p)
	})
}

// Nothing can tell that disk from an old one.
func TestAJobIsToldAtOnceThatItIsLostIfTheMachineOfTheClustersOnlyRelayReboots(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		p := s.trainAll(elasticAt("a", minSites))[0]
		s.reboot()
		s.ends(p, braid.ErrJobLost)
		p.Kill()
		s.trainAll(elasticAt("a", minSites))
	})
}

func TestEveryHostOfAFixedJobNamesARelayOfASiteOutsideIt(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 2, func(s *Stage) {
		cfg, start := braid.JobConfig{Name: "run", Hosts: map[string][]int{"a": {0, 1}}}, s.stopRelays(1)
		first, plain := s.train(0, 0, cfg), s.train(0, 1, cfg)
		s.waits(plain, "relay 0 of b")
		start()
		s.keepCommitting(first, plain)
	})
}

// Host 1 is replaced while most sites are cut off. Then a's relay forgets that, and a new first host meets the old process.
func TestAFixedJobOnOneSiteHasOneHistoryThoughItsOnlyVoterForgetsAView(t *testing.T) {
	t.Parallel()
	for _, away := range [][]mesh.Site{{1, 3}, {1, 2, 3}} {
		Perform(t, 4, 2, func(s *Stage) {
			cfg := braid.JobConfig{Name: "run", Hosts: map[string][]int{"a": {0, 1}}}
			first, old := s.Boot(0, 0), s.Boot(0, 1)
			jobs, _ := s.JoinAll(cfg, first, old)
			s.commitOnce(jobs...)
			commitsWithNew := func(job *braid.Job, id int) bool {
				before, next := job.Commits(), s.train(0, id, cfg)
				defer next.Kill()
				time.Sleep(5 * time.Second) // a host that voted before it heard of the restart would lose the job
				for range 3 {
					if step, err := job.Begin(s.Within(20 * time.Second)); err == nil {
						_ = step.Commit(s.Within(20 * time.Second)) // the count tells
					}
				}
				return job.Commits() > before
			}
			plug, putBack := old.unplug(), s.copyDisk(0, 0)
			s.Split(away...)
			replaced := commitsWithNew(jobs[0], 1)
			first.Kill()
			time.Sleep(time.Second)
			s.Split(2)
			putBack()
			plug()
			if (commitsWithNew(jobs[1], 0) && replaced) || (len(away) == 2 && !replaced) {
				s.Errorf("without sites %v, the successor's having committed is %v, and the old process has %d commits", away, replaced, jobs[1].Commits())
			}
		})
	}
}

// Founders see that one host has ended, and fence half of the panel. Its survivor then asks the other half, and an empty disk.
func TestWhatIsLeftOfAFixedJobTakesNoNewHostInAfterARelaunch(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		s.setRelays(2)
		cfg := elasticAt("ab", 0)
		old := s.trainAll(cfg)
		sendSecondsAway := func() func() { return inOrder([]func(){s.pauseRelay(0, 1), s.pauseRelay(1, 1)}) }
		wakeSeconds := sendSecondsAway()
		time.Sleep(10500 * time.Millisecond)
		s.crash(old[0])
		plug := inOrder([]func(){old[1].unplug(), s.pauseRelay(1, 0)})
		wakeSeconds()
		s.tryLaunch(cfg)
		sendSecondsAway()
		s.emptyDisks(0, 0)
		plug()
		s.train(0, 0, cfg)
		time.Sleep(time.Minute) // the stage judges every commit
	})
}

// Site a has grown from one relay to four. The last run was founded at the new three.
func TestAFounderWhoseClusterFileLacksRelaysWaitsThoughItFindsNoRun(t *testing.T) {
	t.Parallel()
	eachKind(t, 2, func(s *Stage, minSites int) {
		s.setRelays(4)
		s.publish(2)
		s.letRelaysMeet()
		start := s.stopRelays(0, 0)
		s.Split(1)
		s.trainAll(elasticAt("a", 0))[0].unplug()
		s.stopRelays(0, 1, 2, 3)
		s.Split()
		start()
		founder := s.bootWithOldFile(0, 0, 2)
		founder.list([]uint8{0}, []uint8{0, 1, 2, 3})
		s.waits(founder.train(elasticAt("a", minSites), 0), "give it revision 2")
	})
}

func TestAReplacedProcessIsNotVouchedForByTheRelaysOfAnOldClusterFile(t *testing.T) {
	t.Parallel()
	eachKind(t, 4, func(s *Stage, minSites int) {
		s.letRelaysMeet()
		cfg := elasticAt("a", minSites)
		old := s.bootWithFile(0, 0, 2, 1).train(cfg, 0)
		s.keepCommitting(old)
		s.publish(2)
		s.keepCommitting(old)
		plug, wake := old.unplug(), s.pauseRelay(1, 0)
		killAll(s.trainAll(cfg))
		s.Split(2, 3)
		s.emptyDisks(0)
		wake()
		plug()
		s.waits(old, "give it revision 2")
	})
}

func TestANewClusterFileWithTheSameRelaysStopsNoRelaunch(t *testing.T) {
	t.Parallel()
	eachKind(t, 2, func(s *Stage, minSites int) {
		s.publish(1)
		killAll(s.trainAll(elasticAt("a", minSites)))
		s.publish(2)
		s.keepCommitting(s.bootWithOldFile(0, 0, 2).train(elasticAt("a", minSites), 0))
	})
}

func TestALaunchThatFailedDoesNotMakeTheNextNeedEveryRelay(t *testing.T) {
	t.Parallel()
	eachKind(t, 4, func(s *Stage, minSites int) {
		s.letRelaysMeet()
		s.stopRelays(3)
		start := s.stopRelays(2)
		s.crash(s.launch(elasticAt("a", minSites))...)
		start()
		s.trainAll(elasticAt("a", minSites))
	})
}
