package stage

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// In each of these, one relay loses a fence with its disk, and the old run then hears no other relay that has it.

var spoilers = map[string]func(*Stage){
	"empty": func(s *Stage) { s.emptyDisks(0, 0) },
	"old":   func(s *Stage) { s.oldDisks(0, 0) },
}

// eachKind plays a test with a fixed job, and with an elastic one.
func eachKind(t *testing.T, sites int, play func(s *Stage, minSites int)) {
	for minSites := range 2 {
		t.Run(fmt.Sprintf("%d sites, MinSites %d", sites, minSites), func(t *testing.T) {
			Perform(t, sites, 1, func(s *Stage) { play(s, minSites) })
		})
	}
}

// commitsNothing plugs old processes in, and fails if they commit within two minutes.
func (s *Stage) commitsNothing(plug func(), old *pupil) {
	s.Helper()
	before := len(old.past())
	plug()
	time.Sleep(2 * time.Minute)
	if len(old.past()) > before {
		s.Fatalf("it had %d commits: %v", before, old)
	}
}

// tryLaunch gives a launch two minutes, and kills it. It reports whether that had begun.
func (s *Stage) tryLaunch(cfg braid.JobConfig) (began bool) {
	var pupils []*pupil
	for site := range mesh.Site(len(cfg.Hosts)) {
		pupils = append(pupils, s.train(site, 0, cfg))
	}
	time.Sleep(2 * time.Minute)
	for _, p := range pupils {
		began = began || p.joined() != nil
		p.Kill()
	}
	return began
}

func TestAReplacedProcessCommitsNothingBesideTheClustersOnlyRelayWhoseDiskIsEmpty(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		cfg := elasticAt("a", minSites)
		old := s.trainAll(cfg)[0]
		plug := old.unplug()
		s.trainAll(cfg)[0].Kill()
		s.emptyDisks(0)
		s.staysOut(old, plug, braid.ErrJobLost)
	})
}

func TestAReplacedProcessOnOneSiteWaitsForARelayThatWouldKnow(t *testing.T) {
	t.Parallel()
	for name, spoil := range spoilers {
		for _, c := range []struct{ sites, relays int }{{1, 2}, {1, 3}, {2, 1}, {2, 2}} {
			t.Run(fmt.Sprint(name, c), func(t *testing.T) {
				eachKind(t, c.sites, func(s *Stage, minSites int) {
					s.setRelays(c.relays)
					cfg := elasticAt("a", minSites)
					old := s.trainAll(cfg)[0]
					plug := old.unplug()
					s.trainAll(cfg)[0].Kill()
					s.Split(1)
					wake := s.silenceRelays(0, 1, 2)
					spoil(s)
					s.commitsNothing(plug, old)
					s.Split()
					s.staysOut(old, wake, braid.ErrReplaced)
				})
			})
		}
	}
}

// Promise 3: while all its hosts run, a job needs only one relay at each site of the cluster.
func TestAJobOutlivesARestartBesideRelaysThatDie(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"a", "ab"} {
		eachKind(t, 2, func(s *Stage, minSites int) {
			s.setRelays(2)
			pupils := s.trainAll(elasticAt(sites, minSites))
			for site := range mesh.Site(len(sites)) {
				s.stopRelays(site, 1)
			}
			s.stopRelays(0, 0)()
			s.keepCommitting(pupils...)
		})
	}
}

func TestAJobOnOneSiteThatHearsOnlyARestartedRelayNamesTheSilentOne(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		eachKind(t, 1, func(s *Stage, minSites int) {
			s.setRelays(2)
			p := s.trainAll(elasticAt("a", minSites))[0]
			start := s.stopRelays(0, 1)
			s.reboot()
			s.waits(p, "the job: relay 1 of a")
			if removed { // with the only fence, for all that the job can tell
				p.list([]uint8{0})
				s.ends(p, braid.ErrJobLost)
				return
			}
			start()
			s.keepCommitting(p)
		})
	}
}

// The other site's relays miss the launch, or cannot save its fence, and are all that is left to ask.
func TestAReplacedProcessOnOneSiteIsNotVouchedForByRelaysThatMissedItsEnd(t *testing.T) {
	t.Parallel()
	for name, miss := range map[string]func(*Stage) (mend func()){
		"they slept": func(s *Stage) func() { return s.silenceRelays(1) },
		"their disks were full": func(s *Stage) func() {
			s.failDisks(errors.New("full"), 1)
			return func() { s.stopRelays(1)(); s.failDisks(nil, 1) }
		},
	} {
		for relays := 1; relays <= 2; relays++ {
			t.Run(fmt.Sprint(name, relays), func(t *testing.T) {
				eachKind(t, 2, func(s *Stage, minSites int) {
					s.setRelays(relays)
					cfg := elasticAt("a", minSites)
					old := s.trainAll(cfg)[0]
					plug, mend := old.unplug(), miss(s)
					if s.tryLaunch(cfg) {
						s.Error("a launch has begun, though only its own site has the fence")
					}
					s.silenceRelays(0, 1)
					s.emptyDisks(0, 0)
					mend()
					plug()
					s.keepCommitting(old)
				})
			})
		}
	}
}

func TestOldProcessesCommitNothingBetweenABadDiskAndRelaysThatSlept(t *testing.T) {
	t.Parallel()
	for name, spoil := range spoilers {
		for _, sites := range []string{"ab", "abc"} {
			t.Run(name, func(t *testing.T) {
				eachKind(t, len(sites), func(s *Stage, minSites int) {
					s.setRelays(2)
					cfg := elasticAt(sites, minSites)
					wakes := []func(){s.unplugAll(s.trainAll(cfg)...)}
					for site := range mesh.Site(len(sites) - 1) {
						wakes = append(wakes, s.pauseRelay(site+1, 1))
					}
					s.tryLaunch(cfg)
					s.stopRelays(0, 1)
					for site := range mesh.Site(len(sites) - 1) {
						s.stopRelays(site+1, 0)
					}
					spoil(s)
					inOrder(wakes)()
					time.Sleep(2 * time.Minute) // the stage judges every commit
				})
			})
		}
	}
}

func TestOneOfTwoDoesNotGoOnBetweenAnEmptyDiskAndASiteThatSlept(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		old := s.trainAll(elasticAt("ab", 1))
		plug := old[0].unplug()
		old[1].Kill()
		s.endLifeline(old[1].Actor)
		s.stopRelays(0)() // and so pulls that
		time.Sleep(5 * time.Second)
		s.Split(1)
		s.tryLaunch(elasticAt("a", 1))
		s.emptyDisks(0)
		s.Split()
		s.Boot(1, 0)
		plug()
		time.Sleep(2 * time.Minute) // the stage judges every commit
	})
}

func TestAJobOnOneSiteOutlivesAllButOneOfItsRelaysAndThatOnesDisk(t *testing.T) {
	t.Parallel()
	for relays := 1; relays <= 3; relays++ {
		eachKind(t, 3, func(s *Stage, minSites int) {
			s.setRelays(relays)
			p := s.trainAll(elasticAt("a", minSites))[0]
			s.stopRelays(0, 1, 2)
			s.emptyDisks(0, 0)
			s.keepCommitting(p)
		})
	}
}

func TestAJobOnOneSiteOutlivesEveryVoterBesideARelayThatHasRunThroughout(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		s.setRelays(6)
		p := s.trainAll(elasticAt("a", minSites))[0]
		s.stopRelays(0, 0, 1, 2, 3, 5)
		s.keepCommitting(p)
	})
}

func TestAFixedJobOnOneSiteOutlivesEveryDiskOfTheCluster(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		p := s.trainAll(elasticAt("a", 0))[0]
		s.emptyDisks(0)
		s.emptyDisks(1)
		s.keepCommitting(p)
	})
}

func TestAJobOnOneSiteOutlivesAnyOneDiskOfItsSite(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		s.setRelays(2)
		p := s.trainAll(elasticAt("a", minSites))[0]
		for _, spoil := range []func(mesh.Site, ...int){s.oldDisks, s.emptyDisks} {
			for id := range 2 {
				spoil(0, id)
				time.Sleep(5 * time.Second)
				s.keepCommitting(p)
			}
		}
	})
}
