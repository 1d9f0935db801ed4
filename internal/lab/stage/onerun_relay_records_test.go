package stage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestNewJobsDoNotWaitForASiteThatHadOnlyOthers(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 2, func(s *Stage) {
		s.overlapping = true // they are different jobs
		trainMany := func(count, host int, prefix, sites string) {
			var pupils []*pupil
			cfg := braid.JobConfig{MinSites: 2, Hosts: map[string][]int{}}
			for _, site := range sites {
				cfg.Hosts[string(site)] = []int{host}
			}
			for site := range mesh.Site(len(sites)) {
				a := s.Boot(site, host)
				for n := range count {
					cfg.Name = fmt.Sprint(prefix, n)
					pupils = append(pupils, a.train(cfg, 0))
				}
			}
			s.Until("every job commits", func() bool { return !slices.ContainsFunc(pupils, func(p *pupil) bool { return len(p.past()) == 0 }) }, pupils...)
		}
		trainMany(20, 0, "old-", "abc")
		s.Split(2)
		trainMany(30, 1, "new-", "ab")
	})
}

func TestAHungDiskAtASitesOnlyRelayStopsNoJob(t *testing.T) {
	t.Parallel()
	for _, minSites := range []int{0, 3} {
		OnStage(t, 3, 1, func(s *Stage) {
			cfg := elasticAt("abc", minSites)
			pupils := s.trainAll(cfg)
			s.slowDisks(time.Hour, 1)
			s.stopRelays(0, 0)()
			s.goOn(pupils...)
		})
	}
}

func TestDisksThatAreReplacedInTurnKeepASleepingRun(t *testing.T) {
	t.Parallel()
	for _, c := range [][3]int{{2, 1, 0}, {3, 1, 0}, {3, 1, 1}, {2, 2, 0}} {
		t.Run(fmt.Sprint("sites, relays, MinSites ", c), func(t *testing.T) {
			Perform(t, c[0], 1, func(s *Stage) {
				s.setRelays(c[1])
				cfg := elasticAt("abc"[:c[0]], c[2])
				old := s.trainAll(cfg)
				plug := s.unplugAll(old...)
				for site := range mesh.Site(c[0]) {
					for id := range c[1] {
						time.Sleep(time.Minute)
						s.emptyDisks(site, id)
					}
				}
				time.Sleep(time.Minute)
				killAll(s.trainAll(cfg))
				plug()
				for _, p := range old {
					s.ends(p, braid.ErrReplaced)
				}
			})
		})
	}
}

func TestARelayThatSleptThroughARelaunchLearnsOfIt(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		t.Run(fmt.Sprint(minSites), func(t *testing.T) {
			Perform(t, 3, 1, func(s *Stage) {
				s.setRelays(2)
				cfg := elasticAt("abc", minSites)
				old := s.trainAll(cfg)
				plug := s.unplugAll(old...)
				wake := s.silenceRelays(1, 1)
				next := s.trainAll(cfg)
				wake()
				time.Sleep(10 * time.Minute)
				killAll(next)
				s.stopRelays(0, 1)
				s.stopRelays(1, 0)
				s.stopRelays(2, 1)
				s.emptyDisks(0, 0)
				s.emptyDisks(2, 0)
				plug()
				for _, p := range old {
					s.ends(p, braid.ErrReplaced)
				}
			})
		})
	}
}

func killAll(pupils []*pupil) {
	for _, p := range pupils {
		p.Kill()
	}
}
