package stage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const shortGrace = 4 * time.Second

// gracedFirsts returns the jobs and groups of three sites' first hosts, after the first commit.
func (s *Stage) gracedFirsts() (braid.JobConfig, []*braid.Job, []*braid.Group) {
	cfg := elasticAt("abc", 2)
	cfg.Grace = shortGrace
	jobs, groups := s.JoinAll(cfg, s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
	s.commitOnce(jobs...)
	time.Sleep(2 * time.Second)
	return cfg, jobs, groups
}

// takeSteps fails unless so many commit.
func (s *Stage) takeSteps(ctx context.Context, g *braid.Group, steps int) {
	for range steps {
		if err := g.AllReduce(ctx, nil, nil, braid.I64, braid.Sum); err != nil {
			s.Error(err)
			return
		}
	}
}

// stepsWithALateSite has the last of three sites miss the grace by a second.
func (s *Stage) stepsWithALateSite(groups []*braid.Group) {
	Together(3, func(i int) {
		if i == 2 {
			time.Sleep(shortGrace + time.Second)
		}
		s.takeSteps(s.Within(time.Minute), groups[i], 5)
	})
}

// The fault comes before the promises, between those and the seals, or while a successor is being accepted.
func TestRelaysThatFailAsALateSiteIsLeftOutOnlyDelayTheJob(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*Stage, mesh.Site){
		"dead":  func(s *Stage, site mesh.Site) { s.stopRelays(site, 1, 2) },
		"empty": func(s *Stage, site mesh.Site) { s.emptyDisks(site, 1, 2) },
	}
	for name, strike := range faults {
		for at := shortGrace - 100*time.Millisecond; at < shortGrace+600*time.Millisecond; at += 50 * time.Millisecond {
			t.Run(fmt.Sprint(name, " at ", at), func(t *testing.T) {
				Perform(t, 3, 1, func(s *Stage) {
					s.setRelays(3)
					_, _, groups := s.gracedFirsts()
					for site := range mesh.Site(3) {
						s.slowDisks(200*time.Millisecond, site) // which widens each moment
						time.AfterFunc(at, func() { strike(s, site) })
					}
					s.stepsWithALateSite(groups)
				})
			})
		}
	}
}

func TestDisksThatFillWhileALateSiteReplaysStopNoStep(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		_, _, groups := s.gracedFirsts()
		ctx := s.Within(2 * time.Minute)
		Together(2, func(i int) { s.takeSteps(ctx, groups[i], 4) })
		s.takeSteps(ctx, groups[2], 1)
		time.Sleep(500 * time.Millisecond)
		s.failDisks(syscall.ENOSPC, 0)
		s.failDisks(syscall.ENOSPC, 1)
		s.takeSteps(ctx, groups[2], 3)
		time.Sleep(500 * time.Millisecond)
		Together(3, func(i int) { s.takeSteps(ctx, groups[i], 3) })
	})
}

func TestDisksThatFillJustAfterTheSealsStopNoStep(t *testing.T) {
	known.Issue(t, "sealed-view-cannot-move", "its disk has failed")
	Perform(t, 3, 1, func(s *Stage) {
		_, _, groups := s.gracedFirsts()
		for site := range mesh.Site(3) {
			s.slowDisks(200*time.Millisecond, site)
			time.AfterFunc(shortGrace+150*time.Millisecond, func() { s.failDisks(syscall.ENOSPC, site) })
		}
		s.stepsWithALateSite(groups)
	})
}

func TestASiteComesBackHoweverSlowTheDisksThatVote(t *testing.T) {
	t.Parallel()
	for _, cfg := range []braid.JobConfig{elasticAt("ab", 1), elasticAt("abc", 1), elasticAt("ab", 0), elasticAt("abc", 0)} {
		for _, delay := range []time.Duration{8 * time.Second, 29 * time.Second} {
			t.Run(fmt.Sprint(len(cfg.Hosts), cfg.MinSites, delay), func(t *testing.T) {
				Perform(t, len(cfg.Hosts), 1, func(s *Stage) {
					pupils := s.trainAll(cfg)
					for site := range pupils {
						s.slowDisks(delay, mesh.Site(site))
					}
					pupils[1].Kill()
					pupils[1] = s.train(1, 0, cfg)
					time.Sleep(8 * delay) // two changes of view, of two writes that each wait behind another
					s.Until("it is back", func() bool { return len(pupils[1].past()) > 0 && slices.Contains(pupils[1].joined().Members(), "b") }, pupils...)
				})
			})
		}
	}
}

func TestALateSiteThatIsReplacedBeforeItsNextBeginIsToldSo(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 2, func(s *Stage) {
		cfg, jobs, groups := s.gracedFirsts()
		Together(2, func(i int) { _ = broadcastOnce(s.Context(), jobs[i], groups[i], nil, nil, 2) })
		_ = broadcastOnce(s.Context(), jobs[2], groups[2], nil, nil, 2)
		time.Sleep(time.Second)
		s.JoinAll(withSpare(cfg, "c", 0, 1), s.Boot(2, 1))
		s.Until("the spare has its place", func() bool { return jobs[2].Err() != nil })
		if _, err := jobs[2].Begin(s.Within(time.Minute)); !errors.Is(err, braid.ErrReplaced) {
			s.Errorf("it is told %v", err)
		}
	})
}

func TestALateSiteThatHearsOfARelaunchFromItsRelayFirstIsToldThatItWasReplaced(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		cfg, jobs, groups := s.gracedFirsts()
		Together(2, func(i int) { s.takeSteps(s.Context(), groups[i], 1) })
		time.Sleep(time.Second)
		s.actors[0].Kill()
		s.actors[1].Kill()
		wake := s.actors[2].unplug()
		time.Sleep(3 * time.Second)
		relaunched := s.trainAll(cfg)
		s.Split(2)
		wake()
		time.Sleep(1500 * time.Millisecond)
		s.Split()
		s.Until("it is told", func() bool { return jobs[2].Err() != nil })
		if err := jobs[2].Err(); !errors.Is(err, braid.ErrReplaced) {
			s.Errorf("it is told %v", err)
		}
		s.goOn(relaunched...)
	})
}

func TestOneSurvivorOfFourGoesOnWithTwoThatHaveRestarted(t *testing.T) {
	t.Parallel()
	Perform(t, 4, 1, func(s *Stage) {
		old := s.trainAll(elasticAt("abcd", 2))
		time.Sleep(500 * time.Millisecond) // between steps
		for _, i := range []int{0, 1, 3} {
			old[i].Kill()
		}
		a, b := s.train(0, 0, elasticAt("abc", 2)), s.train(1, 0, elasticAt("abc", 2))
		time.Sleep(20 * time.Second)
		var awaited mesh.Site
		old[2].Driver.Do(func(now time.Time) { awaited = inside.JobCore(old[2].job).Ledger().Suspect(now).Site })
		if awaited != 3 {
			s.Errorf("it says that it waits for site %d", awaited)
		}
		s.goOn(old[2], a, b)
	})
}

func TestOneOfTwoGoesOnOnceTheOtherHasLeftTheClusterFile(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		pupils := s.trainAll(elasticAt("ab", 1))
		pupils[1].Kill()
		time.Sleep(5 * time.Second)
		pupils[0].Driver.Do(func(time.Time) { pupils[0].Core.SetHosts([]int{1, 0}) })
		s.goOn(pupils[0])
	})
}

func TestASiteThatTooFewRelaysCanSeatStopsNoStep(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		s.setRelays(2)
		for site := mesh.Site(1); site < 3; site++ { // these have one each
			s.eachRelay(site, []int{1}, func(r *stagedRelay) { r.desk, s.relays[site] = nil, s.relays[site][:1] })
		}
		cfg := elasticAt("abc", 1)
		pupils := s.trainAll(cfg)
		pupils[2].Kill()
		s.stopRelays(2)
		s.goOn(pupils[:2]...)
		pupils[1].joined().Close()
		pupils[1].Kill()
		s.goOn(pupils[0])
		start := s.stopRelays(0, 1)
		time.Sleep(10 * time.Second)
		returning := s.train(1, 0, cfg)
		time.Sleep(10 * time.Second)
		s.goOn(pupils[0])
		start()
		s.Until("it has a seat", func() bool { return len(returning.joined().Members()) == 2 }, pupils[0], returning)
	})
}
