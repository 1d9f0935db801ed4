package stage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// judgeDisks fails if a lie has reached one. The runs that the liar knows of must not have been closed by their own hosts.
func (s *Stage) judgeDisks() {
	for site := range s.relays {
		s.eachRelay(mesh.Site(site), nil, func(r *stagedRelay) {
			for _, victim := range s.liar.victims {
				disk := r.disk
				a := panel.NewAcceptor(r.Site, r.Relay, &disk, s.liar.Rand).Answer(panel.Question{Ticket: panel.Ticket{Run: victim.Run, Verb: panel.Read}})
				if stored, _ := a.Record(); a.Standing == panel.Closed || slices.Contains(stored.View.Firsts, mesh.Host{ID: 9}) {
					s.Errorf("relay %v has stored what no host said: %v, %+v", r.Address, a.Standing, stored.View)
				}
			}
		})
	}
}

// launchFor kills the launch after a time.
func (s *Stage) launchFor(d time.Duration, cfg braid.JobConfig) {
	var pupils []*pupil
	for site := range mesh.Site(len(cfg.Hosts)) {
		pupils = append(pupils, s.train(site, 0, cfg))
	}
	time.Sleep(d)
	killAll(pupils)
}

// A frozen run is launched again while one relay lies, and others are away. It then wakes, and hears the liar and those others.
// The launch may wait until the lies stop. Only a run on one site, or in a cluster of three relays, is spared a relay that denies: see journal/limits.md.
func TestDrawnLiesOfOneRelayHideNoRun(t *testing.T) {
	t.Parallel()
	count := *forkSeeds / 2
	if testing.Short() {
		count = uint64(lies)
	}
	for seed := *firstFork; seed < *firstFork+count; seed++ {
		r := rand.New(rand.NewPCG(seed, 11))
		tells := []lie{lie(seed % uint64(lies))}
		for r.IntN(3) == 0 {
			tells = append(tells, lie(r.IntN(int(lies))))
		}
		listed := 1 + r.IntN(3)
		if slices.Max(tells) >= denies {
			listed = max(listed, 2)
		}
		t.Run(fmt.Sprint(seed, tells), func(t *testing.T) {
			t.Parallel()
			Perform(t, max(listed, 1+r.IntN(3)), 1, func(s *Stage) {
				s.setRelays((3+len(s.hosts))/len(s.hosts) + r.IntN(3))
				s.letRelaysMeet()
				(&launcher{Stage: s, Rand: r, minSites: r.IntN(2), listed: listed}).playLies(tells)
			})
		})
	}
}

func (l *launcher) playLies(tells []lie) {
	cfg, liar := l.job(l.listed), l.relays[l.IntN(l.listed)][l.IntN(len(l.relays[0]))].Address
	old := l.trainAll(cfg)
	l.corrupt(liar.Site, int(liar.Relay), l.Uint64(), tells...)
	l.goOn(old...)
	plug := l.unplugAll(old...)
	var away, others []panel.Address
	for _, own := range l.relays[:l.listed] {
		left := own[l.IntN(len(own))].Address
		if left != liar && l.IntN(len(own)) > 0 {
			away = append(away, left)
		} else if left.Site == liar.Site {
			left = liar
		}
		for _, r := range own {
			if r.Address != left {
				others = append(others, r.Address)
			}
		}
	}
	l.sendAway(away)
	l.launchFor(10*time.Second, cfg)
	l.judgeDisks()
	l.sendAway(others)
	plug()
	time.Sleep(8 * time.Second)
	killAll(old)
	l.sendAway(nil)
	l.eachRelay(0, nil, func(*stagedRelay) { l.liar.tells = nil })
	l.trainAll(cfg)
}

// The kind goes with a view's warrant to other relays, and later founders go by it.
func TestAFenceHasTheKindOfItsRunAndNotOfItsFounders(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		Perform(t, 2, 1, func(s *Stage) {
			s.unplugAll(s.trainAll(elasticAt("ab", minSites))...)
			s.eachRelay(0, nil, func(*stagedRelay) {
				s.forge = func(q panel.Question, _ *panel.Answer) {
					if q.Verb == panel.Fence && q.Elastic != (minSites > 0) {
						s.Errorf("a run with MinSites %d is fenced as the other kind", minSites)
					}
				}
			})
			s.launchFor(time.Minute, elasticAt("ab", 1-minSites))
		})
	}
}

func TestARelayCannotHideThatOthersHaveANewerClusterFile(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		s.setRelays(4)
		s.publish(2)
		s.letRelaysMeet()
		s.eachRelay(0, []int{0}, func(r *stagedRelay) {
			s.forge = func(_ panel.Question, a *panel.Answer) {
				if a.Voter.Address() == r.Address {
					a.Edition = panel.EditionOf(3, s.relayIDs()[:1])
				}
			}
		})
		p := s.bootWithOldFile(0, 0, 1).train(elasticAt("a", 0), 0)
		time.Sleep(time.Minute)
		if p.joined() != nil {
			s.Error("a host whose file lacks a site's relays has founded a run")
		}
	})
}
