package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Ways that are half alive and stay so, beside one that is well.

// oneWay starts a stream that carries size bytes to its acceptor.
func (s *script) oneWay(from, to *machine, size int) *flow {
	return s.addFlow(from, to, 0, behaviour{size: size, piece: 64 << 10}, behaviour{piece: 64 << 10}, false)
}

// rateOf returns the bytes a second that a stream delivers in the next while.
func (s *script) rateOf(f *flow, while time.Duration) float64 {
	s.t.Helper()
	before := f.ends[1].read
	s.wait(while)
	return float64(f.ends[1].read-before) / while.Seconds()
}

const endless = 1 << 40

func heavy(t *testing.T) {
	if testing.Short() {
		t.Skip("too long under the race detector")
	}
	t.Parallel()
}

func TestTwoRelaysOfThreeLoseTheirRack(t *testing.T) {
	heavy(t)
	for _, sites := range []int{2, 3} {
		for well := range 3 {
			t.Run(fmt.Sprintf("%d sites, relay %d is well", sites, well), func(t *testing.T) {
				s := begin(t, cluster(sites, 3, 1))
				j := s.train(64<<10, training{compute: time.Second})
				s.commits(j, 2)
				s.cutRack(slices.Delete(slices.Clone(s.relayAt[1]), well, well+1)...)
				s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][0], 1<<20))
				s.commits(j, 2)
				s.end()
			})
		}
	}
}

// The rack holds every lane that carries the trunk. Other sites end by leaving it, and return when it does.
func TestARackOfEightAmongFortyRelaysCostsLittle(t *testing.T) {
	heavy(t)
	cfg := cluster(2, 40, 2)
	cfg.laneRate = 0.5e6
	s := begin(t, cfg)
	there, back := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless), s.oneWay(s.hostAt[1][1], s.hostAt[0][1], endless)
	s.wait(3 * time.Second)
	usual, rack := s.rateOf(there, 2*time.Second), s.relayAt[1][4:12]
	s.cutRack(rack...)
	s.wait(3 * time.Second)
	for _, f := range []*flow{there, back} {
		s.expect(s.rateOf(f, time.Second) > 0, "%v has stopped", f)
	}
	partnered := func() (count int) {
		for _, m := range s.relayAt[0] {
			if far := m.process.relay.pairings[1].partner; far != nil && slices.Contains(rack, far.machine) {
				count++
			}
		}
		return count
	}
	s.until("no lane leads to the rack", func() bool { return partnered() == 0 })
	s.wait(3 * time.Second)
	for _, f := range []*flow{there, back} {
		rate := s.rateOf(f, 2*time.Second)
		s.expect(rate > 0.7*usual, "%v has %.0f bytes a second, of %.0f", f, rate, usual)
	}
	there.ends[1].stalled, back.ends[1].stalled = true, true
	for _, m := range rack {
		m.rack = 0
	}
	s.until("the rack has its lanes again", func() bool { return partnered() == len(rack) })
}

// Each site is left one relay, and those two are not partners.
func TestRacksAtBothSitesCostSeconds(t *testing.T) {
	heavy(t)
	for _, relays := range []int{6, 16} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			s := begin(t, cluster(2, relays, 2))
			s.wait(3 * time.Second)
			s.cutRack(s.relayAt[0][1:]...)
			s.cutRack(s.relayAt[1][:relays-1]...)
			s.await(15*time.Second, s.stream(s.hostAt[0][0], s.hostAt[1][0], 100e3).pending)
			s.check()
		})
	}
}

// bootAfter starts a cluster that has had a fault from the first.
func bootAfter(t *testing.T, cfg config, fault func(*script)) *script {
	s := &script{newWorld(scriptSeed(), cfg), t}
	fault(s)
	s.boot(10 * time.Millisecond)
	s.wait(time.Second)
	return s
}

func TestARackThatWasCutOffBeforeItStartedIsLeft(t *testing.T) {
	s := bootAfter(t, cluster(2, 4, 1), func(s *script) { s.cutRack(s.relayAt[1][:2]...) })
	s.train(1000, training{})
	s.until("the rack says that it is alone", func() bool { return s.relayAt[1][0].process.alone() && s.relayAt[1][1].process.alone() })
}

// No host can judge a way until the tables have given it a path.
func TestTablesAndPlansGoRoundARelayThatDamagesThem(t *testing.T) {
	heavy(t)
	for _, relays := range [][]int{{1, 2, 1}, {2, 2, 2}} {
		for id := range 2 {
			t.Run(fmt.Sprint(relays, id), func(t *testing.T) {
				cfg := chain(cluster(3, 1, 1), 2e6)
				cfg.relays = relays
				s := bootAfter(t, cfg, func(s *script) { s.setTamper(s.relayAt[1][id], 1) })
				first, last := s.hostAt[0][0].process.host.core, s.hostAt[2][0].process.host.core
				s.wait(map[int]time.Duration{1: time.Minute, 2: 2 * time.Second}[relays[0]]) // a lane changes its partner, or there is another
				var looks, fresh, planned int
				s.watch(6*time.Second, func() {
					looks++
					if max(first.Access.Table[2].Age, last.Access.Table[0].Age) < mesh.RowLife {
						fresh++
					}
					if last.Access.Plan.Live(s.hostAt[2][0].process.now()) {
						planned++
					}
				})
				s.expect(fresh > looks*9/10 && planned > looks/2, "of %d looks, %d found the other end's row fresh, and %d a live plan", looks, fresh, planned)
			})
		}
	}
}

func TestAHostWhoseWholeCircleFailsItTurnsToOtherRelays(t *testing.T) {
	heavy(t)
	cfg := cluster(1, 8, 2)
	cfg.block = 4
	s := begin(t, cfg)
	s.wait(20 * time.Second) // for its other connections to close
	from := s.hostAt[0][0]
	for _, r := range from.process.host.core.Access.Relays() {
		if r.Alive() {
			s.setTamper(s.relayAt[0][r.ID], 1)
		}
	}
	s.delivered(s.stream(from, from, 100e3))
}

func TestEachHalfOfASplitSiteIsReached(t *testing.T) {
	heavy(t)
	for _, farRelays := range []int{1, 2} {
		for half := range 2 {
			t.Run(fmt.Sprintf("host %d, from %d relays", half, farRelays), func(t *testing.T) {
				cfg := cluster(2, 2, 2)
				cfg.relays[0] = farRelays
				s := begin(t, cfg)
				s.wait(5 * time.Second)
				s.cutRack(s.relayAt[1][0], s.hostAt[1][0])
				s.wait(10 * time.Second)
				s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][half], 1<<20))
			})
		}
	}
}

// No part is stranded, since each has a host. Trying the far relays one by one would take minutes.
func TestTwoSplitSitesMeetWithinAMinute(t *testing.T) {
	heavy(t)
	const relays = 32
	s := begin(t, cluster(2, relays, 2))
	s.wait(2 * time.Second)
	s.cutRack(s.relayAt[0][0], s.hostAt[0][0])
	s.cutRack(s.relayAt[1][relays/2], s.hostAt[1][0])
	s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][0], 1000))
}

func TestABadCableStopsNoTransit(t *testing.T) {
	heavy(t)
	for gateway := range 3 {
		for _, other := range []int{(gateway + 1) % 3, (gateway + 2) % 3} {
			t.Run(fmt.Sprintf("relay %d has the only lane and cannot reach %d", gateway, other), func(t *testing.T) {
				cfg := cluster(3, 1, 1)
				cfg.relays[1] = 3
				s := begin(t, cfg)
				s.cutLink(0, 2, true)
				s.narrow(s.relayAt[1][gateway], s.relayAt[0][0])
				s.estrange(s.relayAt[1][gateway], s.relayAt[1][other])
				s.wait(20 * time.Second)
				s.delivered(s.stream(s.hostAt[0][0], s.hostAt[2][0], 300e3))
			})
		}
	}
}

// Each of the two leads has the only lane to one neighbour. The third relay has none, and hears both.
func TestTwoLeadsWithALaneEachPassTrafficOn(t *testing.T) {
	heavy(t)
	cfg := chain(cluster(3, 1, 1), 2e6)
	cfg.relays[1] = 3
	s := bootAfter(t, cfg, func(s *script) {
		s.narrow(s.relayAt[1][0], s.relayAt[0][0])
		s.narrow(s.relayAt[1][1], s.relayAt[2][0])
		s.estrange(s.relayAt[1][0], s.relayAt[1][1])
	})
	s.wait(10 * time.Second)
	s.delivered(s.stream(s.hostAt[0][0], s.hostAt[2][0], 300e3))
}

// It may be paired with another such rack, so it must not need another site to tell it.
func TestARackThatLosesAllTheHostsSaysSoAtOnce(t *testing.T) {
	s := begin(t, cluster(1, 4, 1))
	s.wait(2 * time.Second)
	rack := s.relayAt[0][2:]
	s.cutRack(rack...)
	s.wait(5 * time.Second)
	s.expect(rack[0].process.alone() && rack[1].process.alone() && !s.relayAt[0][0].process.alone(), "the wrong relays say that they are alone")
	rack[0].rack, rack[1].rack = 0, 0
	s.until("it is no longer", func() bool { return !rack[0].process.alone() && !rack[1].process.alone() })
}

func TestAllTrafficLeavesARelayThatDamagesEverything(t *testing.T) {
	heavy(t)
	for _, c := range []struct{ sites, at int }{{2, 0}, {2, 1}, {3, 1}, {3, 2}} {
		for id := range 2 {
			t.Run(fmt.Sprintf("relay %d/%d on a chain of %d", c.at, id, c.sites), func(t *testing.T) {
				s := begin(t, chain(cluster(c.sites, 2, 1), 2e6))
				f := s.oneWay(s.hostAt[0][0], s.hostAt[c.sites-1][0], endless)
				s.wait(2 * time.Second)
				s.setTamper(s.relayAt[c.at][id], 1)
				s.wait(3 * time.Second)
				s.expect(s.rateOf(f, time.Second) > 0, "the stream has not gone round")
				s.wait(11 * time.Second)
				rate := s.rateOf(f, 5*time.Second)
				s.expect(rate > 2e6/5, "the stream has %.0f bytes a second", rate)
				s.commits(s.train(1000, training{}), 5)
			})
		}
	}
}

func TestAWayThatPassesScoutsAndLosesChunksIsLeft(t *testing.T) {
	heavy(t)
	for name, damage := range map[string]func(*script, *machine){
		"long frames": func(s *script, m *machine) { m.tamperOver = 4000; s.setTamper(m, 1) },
		"most frames": func(s *script, m *machine) { s.setTamper(m, 0.8) },
	} {
		for _, relays := range [][]int{{1, 2}, {2, 2}, {1, 2, 1}} {
			t.Run(fmt.Sprint(name, relays), func(t *testing.T) {
				cfg := chain(cluster(len(relays), 1, 1), 2e6)
				cfg.relays = relays
				s := begin(t, cfg)
				f := s.oneWay(s.hostAt[0][0], s.hostAt[len(relays)-1][0], endless)
				s.wait(2 * time.Second)
				damage(s, s.relayAt[1][0])
				s.wait(30 * time.Second)
				rate := s.rateOf(f, 15*time.Second)
				s.expect(rate > 2e6/3, "the stream has %.0f bytes a second", rate)
			})
		}
	}
}

func TestAWayThatWasLostIsUsedAgain(t *testing.T) {
	cfg := cluster(2, 2, 1)
	cfg.laneRate = 1e6
	s := begin(t, cfg)
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	bad := s.relayAt[1][0]
	delivered := func() uint64 {
		before := bad.process.relay.core.Stats().Delivered
		s.wait(time.Second)
		return bad.process.relay.core.Stats().Delivered - before
	}
	s.wait(time.Second)
	s.setTamper(bad, 1)
	// A scout whose flipped bit is a harmless one clears the way for a moment. Strikes then end that.
	within := func(limit time.Duration, what string, done func() bool) {
		t.Helper()
		for end := s.now + limit; !done(); {
			s.expect(s.now < end, "in %v chunks have not %s", limit, what)
		}
	}
	within(6*time.Second, "left it", func() bool { return delivered() < 10e3 })
	before := bad.process.relay.core.Stats().Delivered
	rate := s.rateOf(f, time.Second)
	strayed := bad.process.relay.core.Stats().Delivered - before
	s.expect(rate > 500e3, "the stream has %.0f bytes a second", rate)
	s.expect(strayed < 10e3, "%d bytes have gone back to it while it is still lost", strayed)
	bad.tamper = 0
	within(13*time.Second, "come back to it", func() bool { return delivered() > 500e3 }) // a first suspension, and a check
}

func TestAVeryLossyLaneIsLeft(t *testing.T) {
	heavy(t)
	for _, loss := range []float64{0.75, 0.9} {
		for _, end := range []string{"near", "far"} {
			t.Run(fmt.Sprint(loss, " at the ", end, " end"), func(t *testing.T) {
				cfg := cluster(2, 2, 1)
				if end == "far" { // so that the lane has to change its partner
					cfg.relays[0] = 1
				}
				s := begin(t, cfg)
				s.wait(5 * time.Second)
				f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
				s.wait(2 * time.Second)
				lossy := s.loadedRelay(0)
				if end == "far" {
					lossy = lossy.process.relay.pairings[1].partner.machine
					lossy.ill.deaf = loss
				} else {
					lossy.ill.wanOnly = true
					s.loseAt(lossy, loss)
				}
				s.wait(15 * time.Second)
				rate := s.rateOf(f, 15*time.Second)
				s.expect(rate > 2e6/4, "the stream has %.0f bytes a second", rate)
			})
		}
	}
}

func TestARelayThatSlowedWhileNoHostRanIsAccused(t *testing.T) {
	heavy(t)
	s := begin(t, only(cluster(4, 2, 1), func(a, b int) bool { return a == 0 || b == 0 }))
	s.wait(3 * time.Second)
	s.kill(s.hostAt[0][0])
	s.train(0, training{}) // the other sites' hosts wait for this one, and their messages cross the slow relay
	s.wait(2 * time.Second)
	s.slow(s.relayAt[0][0], 100e3)
	s.wait(10 * time.Second)
	s.start(s.hostAt[0][0])
	s.until("it is accused", func() bool { return s.relayAt[0][1].process.relay.core.Stats().Accusations > 0 })
}

func TestAStarvedRelayThatIsTheOnlyWayUsesItsLink(t *testing.T) {
	heavy(t)
	s := begin(t, cluster(2, 1, 1))
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.wait(2 * time.Second)
	s.starve(s.relayAt[0][0], 0.95)
	s.wait(5 * time.Second)
	rate := s.rateOf(f, 10*time.Second)
	s.expect(rate > 2e6/3, "the stream has %.0f bytes a second", rate)
}

func TestRelaysPairAcrossALongRoundTrip(t *testing.T) {
	cfg := cluster(2, 1, 1)
	cfg.link = func(int, int) linkSpec {
		return linkSpec{capacity: 2e6, delay: 900 * time.Millisecond, queue: time.Second}
	}
	s := begin(t, cfg)
	s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][0], 1000))
}

// Each turn through the middle site is a way of its own, and all have the same first lane.
func TestAFaultThatEveryTurnSharesIsLeftSoon(t *testing.T) {
	heavy(t)
	for seed := range uint64(6) {
		cfg := chain(cluster(3, 1, 1), 2e6)
		cfg.relays[1] = 2
		s := beginFrom(t, seed+1, cfg)
		f := s.oneWay(s.hostAt[0][0], s.hostAt[2][0], endless)
		s.wait(2 * time.Second)
		s.setTamper(s.relayAt[1][0], 0.8)
		s.wait(25 * time.Second)
		rate := s.rateOf(f, 3*time.Second)
		s.expect(rate > 2e6*2/3, "the stream has %.0f bytes a second", rate)
	}
}
