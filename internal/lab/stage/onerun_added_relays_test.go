package stage

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// In each of these no disk is bad. Relays are added, and those that know of a run or of its fence are silent.

// addRelays publishes a file with more at some sites, gives it to every node, and starts them.
func (s *Stage) addRelays(count int, sites ...mesh.Site) {
	s.mu.Lock()
	var added []*stagedRelay
	for _, site := range sites {
		for range count {
			r := &stagedRelay{Address: panel.Address{Site: site, Relay: uint8(len(s.relays[site]))}, stage: s}
			s.relays[site], added = append(s.relays[site], r), append(added, r)
		}
	}
	s.revision++
	for _, r := range added {
		r.start()
	}
	ids := s.relayIDs()
	s.mu.Unlock()
	s.publish(s.revision)
	for _, a := range s.actors {
		a.Driver.Do(func(time.Time) {
			a.Core.SetRelaysOfSites(ids[:len(a.Core.Hosts())])
			if len(a.Core.Hosts()) == len(ids) {
				a.Core.Access.Revision = s.revision
			}
		})
	}
}

func eachGrowth(t *testing.T, play func(s *Stage, cfg braid.JobConfig, grow func() (wake func()))) {
	for _, c := range []struct{ sites, relays, added int }{{1, 1, 3}, {1, 2, 2}, {1, 2, 6}, {1, 4, 6}, {2, 1, 4}, {2, 2, 6}, {3, 1, 3}} {
		if testing.Short() && c.added > 3 {
			continue
		}
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			eachKind(t, c.sites, func(s *Stage, minSites int) {
				s.publish(1)
				s.setRelays(c.relays)
				play(s, elasticAt("abc"[:c.sites], minSites), func() func() {
					var wakes []func()
					for site := range mesh.Site(c.sites) {
						wakes = append(wakes, s.silenceRelays(site))
					}
					s.addRelays(c.added, mesh.Below(c.sites).Sites()...)
					return inOrder(wakes)
				})
			})
		})
	}
}

func TestAddedRelaysDoNotHideARunFromALaunch(t *testing.T) {
	t.Parallel()
	eachGrowth(t, func(s *Stage, cfg braid.JobConfig, grow func() func()) {
		old := s.trainAll(cfg)
		plug, wake := s.unplugAll(old...), grow()
		next := s.launch(cfg)
		s.waits(next[0], "relay 0 of a")
		wake()
		s.goOn(next...)
		killAll(next)
		s.staysOut(old[0], plug, braid.ErrReplaced)
	})
}

func TestAddedRelaysDoNotBringAReplacedRunBack(t *testing.T) {
	t.Parallel()
	eachGrowth(t, func(s *Stage, cfg braid.JobConfig, grow func() func()) {
		old := s.trainAll(cfg)
		plug := s.unplugAll(old...)
		killAll(s.trainAll(cfg))
		wake := grow()
		s.commitsNothing(plug, old[0])
		s.waits(old[0], "relay 0 of")
		s.staysOut(old[0], wake, braid.ErrReplaced)
	})
}

func TestAddedRelaysServeAloneOnceTheyHaveMetTheOlder(t *testing.T) {
	t.Parallel()
	for sites := 1; sites <= 2; sites++ {
		eachKind(t, sites, func(s *Stage, minSites int) {
			s.publish(1)
			s.setRelays(2)
			cfg := elasticAt("ab"[:sites], minSites)
			pupils := s.trainAll(cfg)
			plug := s.unplugAll(pupils...)
			s.addRelays(6, mesh.Below(sites).Sites()...)
			time.Sleep(5 * time.Second)
			for site := range mesh.Site(sites) {
				s.stopRelays(site)
				s.stopRelays(site, 2, 3, 4, 5, 6)()
			}
			plug()
			s.keepCommitting(pupils...)
			cfg.Name = "another"
			jobs, _ := s.JoinAll(cfg, s.actors...)
			s.commitOnce(jobs...)
		})
	}
}

func TestARunningJobTakesARelayThatIsAddedBesideItsDeadOnlyOne(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"a", "ab"} {
		eachKind(t, 2, func(s *Stage, minSites int) {
			s.publish(1)
			pupils := s.trainAll(elasticAt(sites, minSites))
			s.stopRelays(0)
			s.addRelays(1, 0)
			s.keepCommitting(pupils...)
		})
	}
}
