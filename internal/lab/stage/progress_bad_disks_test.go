package stage

import (
	"errors"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// unfinished counts the records of a job's runs that are not known to be over, at all relays together.
func (s *Stage) unfinished(cfg braid.JobConfig) (records int) {
	q := panel.Question{Ticket: panel.Ticket{Name: xxh3.HashString(cfg.Name), Verb: panel.Look}, View: panel.View{Firsts: []mesh.Host{{}}}}
	for site := range mesh.Site(len(s.hosts)) {
		s.eachRelay(site, nil, func(r *stagedRelay) {
			r.desk.Ask(time.Now(), q, func(_ time.Time, a panel.Answer) { records += len(a.Records) })
		})
	}
	time.Sleep(time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	return records
}

func TestARunEndsAtTheRelaysOnceItsLastHostHasClosed(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {0, 2, 1, 3}, {1, 3, 0, 2}} {
			OnStage(t, 2, 2, func(s *Stage) {
				cfg := braid.JobConfig{Name: "run", MinSites: minSites}
				jobs, _ := s.JoinAll(cfg, s.Boot(0, 0), s.Boot(0, 1), s.Boot(1, 0), s.Boot(1, 1))
				s.commitOnce(jobs...)
				for _, host := range order {
					if minSites == 0 && s.unfinished(cfg) != 2 {
						s.Errorf("in the order %v, it has ended before host %d has closed", order, host)
					}
					jobs[host].Close()
					time.Sleep(time.Second)
				}
				if left := s.unfinished(cfg); left != 0 {
					s.Errorf("with MinSites %d, the order %v leaves %d records", minSites, order, left)
				}
			})
		}
	}
}

func TestAStepWaitsForNoDisk(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		OnStage(t, 2, 1, func(s *Stage) {
			jobs, _ := s.JoinAll(elasticAt("ab", minSites), s.Boot(0, 0), s.Boot(1, 0))
			step := func() time.Duration {
				began := time.Now()
				s.commitOnce(jobs...)
				return time.Since(began)
			}
			step()
			usual := step()
			s.slowDisks(time.Hour, 0)
			s.failDisks(errors.New("read-only"), 1)
			for range 10 {
				if took := step(); took > usual {
					s.Fatalf("it took %v, and not %v", took, usual)
				}
			}
		})
	}
}

func TestOneBadDiskStopsNoRestartAndNoLaunch(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*Stage){
		"hung":  func(s *Stage) { s.slowDisks(time.Hour, 0, 0) },
		"full":  func(s *Stage) { s.failDisks(errors.New("full"), 0, 0) },
		"old":   func(s *Stage) { s.oldDisks(0, 0) },
		"empty": func(s *Stage) { s.emptyDisks(0, 0) },
	} {
		for minSites := range 2 {
			t.Run(name, func(t *testing.T) {
				OnStage(t, 2, 1, func(s *Stage) {
					s.setRelays(2)
					cfg := elasticAt("ab", minSites)
					sites := s.trainAll(cfg)
					spoil(s)
					sites[1].Kill()
					sites[1] = s.train(1, 0, cfg)
					s.keepCommitting(sites...)
					plug := s.unplugAll(sites...)
					spoil(s)
					for _, p := range s.trainAll(cfg) {
						p.Kill()
					}
					spoil(s)
					plug()
					s.ends(sites[0], braid.ErrReplaced)
				})
			})
		}
	}
}

func TestARelaunchWaitsForFullDisksWhileAnOldProcessMayBeAlive(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg := elasticAt("ab", 1)
		old := s.trainAll(cfg)
		s.failDisks(errors.New("full"), 0)
		s.failDisks(errors.New("full"), 1)
		old[1].unplug()
		old[0].Kill()
		s.endLifeline(old[0].Actor)
		a, b := s.train(0, 0, cfg), s.train(1, 0, cfg)
		s.waits(a, "mend their disks")
		s.endLifeline(old[1].Actor)
		s.goOn(a, b)
	})
}

func TestAFixedJobOnOneSiteIsFoundThoughItsOnlyDiskWasReplaced(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 1, func(s *Stage) {
		cfg := elasticAt("a", 0)
		old := s.trainAll(cfg)[0]
		plug := s.unplugAll(old)
		s.emptyDisks(0)
		s.trainAll(cfg)[0].Kill()
		s.staysOut(old, plug, braid.ErrReplaced)
	})
}
