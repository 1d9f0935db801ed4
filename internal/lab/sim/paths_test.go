package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/partner"
)

func TestRelayDiesAndResendsRaceOriginals(t *testing.T) {
	s := begin(t, cluster(3, 2, 1))
	j, f := s.train(1<<20, training{}), s.stream(s.hostAt[0][0], s.hostAt[1][0], 4<<20)
	s.commits(j, 1)
	s.until("site 0's link is busy", func() bool { return s.links[0][1].backlog(s.now) > 0 })
	// The originals are on a link that has just become slow, so they arrive among their resends.
	for _, l := range s.links[0][1:] {
		l.delay = 400 * time.Millisecond
	}
	s.wait(100 * time.Millisecond)
	s.kill(s.loadedRelay(0))
	s.restoreLink(0, 1)
	s.restoreLink(0, 2)
	s.commits(j, 2)
	s.delivered(f)
	s.expect(s.stats().Duplicates > 0, "no resend raced its original")
	s.expect(j.aborted == 0, "a relay's death aborted a step")
	s.end()
}

func TestRelaySleepsThroughStepsThenSendsWhatItHeld(t *testing.T) {
	s := begin(t, cluster(3, 2, 1))
	j := s.train(512<<10, training{})
	s.commits(j, 1)
	sleeper := s.loadedRelay(0)
	s.pause(sleeper)
	s.commits(j, 4)
	before := s.stats().Duplicates
	s.resume(sleeper)
	s.until("its old chunks arrive", func() bool { return s.stats().Duplicates > before })
	s.commits(j, 2)
	s.expect(j.aborted == 0, "a relay's sleep aborted a step")
	s.end()
}

func TestOnlyPathCrossesOtherSites(t *testing.T) {
	t.Parallel()
	for _, sites := range []int{4, 6, 12} {
		t.Run(fmt.Sprint(sites, " sites"), func(t *testing.T) {
			cfg := cluster(sites, 1, 0)
			cfg.hosts[0], cfg.hosts[sites-1] = 1, 1
			s := begin(t, cfg)
			from, to := s.hostAt[0][0], s.hostAt[sites-1][0]
			j, f := s.train(64<<10, training{}), s.stream(from, to, 4<<20)
			s.commits(j, 1)
			var chain []mesh.Site
			for a := range s.sites() {
				chain = append(chain, a)
				for b := a + 2; b < s.sites(); b++ {
					s.cutLink(a, b, true)
				}
			}
			s.delivered(f)
			s.commits(j, 2)
			s.expect(sentVia(from, chain...) > 0, "nothing went along the chain")
			s.end()
			// An idle cluster gossips slowly, and must not forget its far end.
			s.wait(10 * time.Second)
			for range 100 {
				s.expect(from.process.host.core.Access.PathTo(to.site) != nil, "an idle host has lost the path")
				s.wait(50 * time.Millisecond)
			}
			s.delivered(s.stream(from, to, 1))
		})
	}
}

func TestLinkCutOneWay(t *testing.T) {
	s := begin(t, cluster(3, 2, 1))
	j, f := s.train(64<<10, training{}), s.stream(s.hostAt[0][0], s.hostAt[1][0], 4<<20)
	s.commits(j, 1)
	s.cutOneWay(0, 1, true)
	s.delivered(f)
	s.commits(j, 2)
	s.expect(j.aborted == 0, "a cut link aborted a step")
	s.end()
}

func TestLastRelaysWereNotPartners(t *testing.T) {
	s := begin(t, cluster(2, 3, 1))
	s.wait(2 * partner.ReturnEvery) // for each relay to find its own partner
	f := s.stream(s.hostAt[0][0], s.hostAt[1][0], 4<<20)
	s.wait(500 * time.Millisecond)
	a, b := s.relayAt[0][0], s.relayAt[1][2]
	s.expect(a.process.relay.pairings[1].partner != b.process && b.process.relay.pairings[0].partner != a.process, "they are partners")
	for _, m := range s.machines {
		if m.role == relayRole && m != a && m != b {
			s.powerOff(m)
		}
	}
	s.delivered(f)
	s.end()
}

func TestFaultyRelayAltersNothing(t *testing.T) {
	s := begin(t, cluster(3, 2, 1))
	j, f := s.train(256<<10, training{}), s.stream(s.hostAt[0][0], s.hostAt[1][0], 4<<20)
	for _, m := range s.relayAt[1] {
		s.setTamper(m, 0.1)
	}
	s.delivered(f)
	s.commits(j, 2)
	s.expect(s.stats().Rejected > 0, "no altered frame was rejected")
	s.end()
}

func TestControllerIsOptional(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*script, *machine){
		"killed":  func(s *script, m *machine) { s.kill(m) },
		"paused":  func(s *script, m *machine) { s.pause(m) },
		"cut off": func(s *script, m *machine) { s.isolate(m, true, true) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, cluster(3, 2, 1))
			from, to := s.hostAt[0][0], s.hostAt[1][0]
			old := s.stream(from, to, 24<<20)
			s.until("the plan sends the stream round as well", func() bool { return sentVia(from, 0, 2, 1) > 1<<20 })

			lose(s, s.controllers[0])
			s.wait(mesh.PlanLife + time.Second)
			held, detoured := &from.process.host.core.Access.Plan, sentVia(from, 0, 2, 1)
			s.expect(held.Plan != nil && !held.Live(from.process.now()), "the host should hold a dead controller's plan")
			s.delivered(old)
			s.expect(sentVia(from, 0, 2, 1) > detoured+1<<20, "the last routes were not kept")

			detoured = sentVia(from, 0, 2, 1)
			s.delivered(s.stream(from, to, 2<<20))
			s.expect(sentVia(from, 0, 2, 1) == detoured, "a new stream did not go direct")

			j, f := s.train(64<<10, training{}), s.stream(from, to, 4<<20)
			s.commits(j, 1)
			s.cutLink(0, 1, true)
			s.delivered(f)
			s.commits(j, 2)
			s.expect(sentVia(from, 0, 2, 1) > detoured, "the stream did not escape")

			// A successor starts empty. Then the old one, if it lives, comes back beside it.
			s.start(s.controllers[1])
			s.until("optimisation resumes", func() bool { return s.settling.planPending() == nil })
			s.restore(s.controllers[0])
			s.wait(3 * time.Second)
			followed := held.Controller
			for range 50 {
				s.wait(100 * time.Millisecond)
				s.expect(held.Controller == followed && s.settling.planPending() == nil, "two controllers take turns")
			}
			s.expect(j.aborted == 0, "the controller aborted a step")
			s.end()
		})
	}
}

func TestStalledReaderStallsOnlyItself(t *testing.T) {
	s := begin(t, cluster(2, 2, 1))
	from, to := s.hostAt[0][0], s.hostAt[1][0]
	stalled := s.addFlow(from, to, 0, behaviour{size: 16 << 20, piece: 64 << 10}, behaviour{piece: 64 << 10, stall: time.Hour}, false)
	j := s.train(64<<10, training{compute: time.Second})
	s.delivered(s.stream(from, to, 8<<20))
	s.commits(j, 2)
	written := stalled.ends[0].written
	s.wait(20 * time.Second)
	held := from.process.host.core.Streams.Buffered() + to.process.host.core.Streams.Buffered()
	s.expect(stalled.ends[0].written == written && held < 2<<20, "the writer went on to %d bytes, and %d are held", stalled.ends[0].written, held)
	to.process.after(0, stalled.ends[1].unstall)
	s.delivered(stalled)
	s.end()
}

// TestStalledReadersFillEveryPool stalls so many that an endpoint's memory for streams runs out, at both ends.
func TestStalledReadersFillEveryPool(t *testing.T) {
	cfg := cluster(2, 1, 1)
	cfg.coarse = true
	cfg.link = func(int, int) linkSpec { return linkSpec{capacity: 50e6, delay: 20 * time.Millisecond} }
	s := begin(t, cfg)
	from, to := s.hostAt[0][0], s.hostAt[1][0]
	for range 600 {
		s.addFlow(from, to, 0, behaviour{size: 640 << 10, piece: 64 << 10}, behaviour{piece: 64 << 10, stall: time.Hour}, false)
	}
	s.wait(8 * time.Second)
	start, sent := s.now, s.relayAt[0][0].process.usage.wanOut
	s.delivered(s.stream(from, to, 2<<20))
	sent = s.relayAt[0][0].process.usage.wanOut - sent
	s.expect(s.now-start < time.Second && sent < 3<<20, "2 MiB took %v beside them, and the link carried %d bytes", s.now-start, sent)
	for _, m := range []*machine{from, to} {
		held := m.process.host.core.Streams.Buffered()
		s.expect(held < 300<<20, "%v holds %d bytes", m, held)
	}
	for _, f := range s.flows {
		to.process.after(0, f.ends[1].unstall)
	}
	s.end()
}

// A link works however slow it is, even where one chunk takes seconds and one batch of packets fills its queue.
func TestVerySlowLinksStillAdvance(t *testing.T) {
	t.Parallel()
	for _, sites := range []int{2, 6} {
		for _, capacity := range []float64{10e3, 30e3, 100e3} {
			t.Run(fmt.Sprintf("%d sites at %.0f B/s", sites, capacity), func(t *testing.T) {
				cfg := cluster(sites, 2, 1)
				cfg.link = func(int, int) linkSpec {
					return linkSpec{capacity: capacity, delay: 20 * time.Millisecond, queue: 300 * time.Millisecond}
				}
				s := begin(t, cfg)
				start := s.now
				s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][0], 200e3))
				t.Logf("took %v", s.now-start)
			})
		}
	}
}
