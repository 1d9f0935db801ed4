package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// underWay starts an endless stream from the first site to the second, over links of one capacity, with no controller.
func underWay(t *testing.T, seed uint64, cfg config, capacity float64) (*script, *flow) {
	spec := cfg.link(0, 1)
	spec.capacity = capacity
	cfg.link = func(int, int) linkSpec { return spec }
	s := beginFrom(t, seed, cfg)
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	for _, p := range s.live(controllerRole) {
		s.kill(p.machine)
	}
	s.wait(3 * time.Second)
	return s, f
}

// neverWaits demands that a stream stand still for less than longest, for a while.
func (s *script) neverWaits(f *flow, longest, while time.Duration) {
	s.t.Helper()
	for moved, end := s.now, s.now+while; s.now < end; {
		if s.rateOf(f, 100*time.Millisecond) > 0 {
			moved = s.now
		}
		s.expect(s.now-moved < longest, "the stream has stood still for %v", longest)
	}
}

// inWorlds runs a script from so many seeds.
func inWorlds(t *testing.T, count uint64, run func(t *testing.T, seed uint64, draw *rand.Rand)) {
	heavy(t)
	for seed := scriptSeed(); seed < scriptSeed()+count; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func TestAStreamGoesRoundABlackHoleOfAnySize(t *testing.T) {
	inWorlds(t, 40, func(t *testing.T, seed uint64, draw *rand.Rand) {
		s, f := underWay(t, seed, cluster(3, 1+draw.IntN(8), 1), []float64{300e3, 2e6}[draw.IntN(2)])
		mtu := 100 + draw.IntN([]int{200, 1300}[draw.IntN(2)])
		s.setMTU(0, 1, mtu)
		if draw.IntN(4) > 0 {
			s.setMTU(1, 0, mtu)
		}
		s.neverWaits(f, 8*time.Second, 15*time.Second)
	})
}

// A lane that is down lets TCP stand in, which the simulator does not have.
func TestTheOnlyLinksBlackHoleIsFoundWithinSeconds(t *testing.T) {
	inWorlds(t, 16, func(t *testing.T, seed uint64, draw *rand.Rand) {
		s, f := underWay(t, seed, cluster(2, 1+draw.IntN(4), 1), 2e6)
		outlet, mtu := s.loadedRelay(0).process.relay.core.Outlet(1), []int{400, 576, 1280, 1400}[seed%4]
		s.setMTU(0, 1, mtu)
		s.setMTU(1, 0, mtu)
		began := s.now
		s.wait(300 * time.Millisecond) // for what has already crossed
		for s.rateOf(f, 100*time.Millisecond) == 0 && (mtu >= 1280 || outlet.State().Up) {
			s.expect(s.now-began < 5*time.Second, "at an MTU of %d the lane neither delivers nor gives way", mtu)
		}
	})
}

func TestNoChunkIsLeftOnACollapsedLinkBesideADetour(t *testing.T) {
	inWorlds(t, 24, func(t *testing.T, seed uint64, draw *rand.Rand) {
		s, f := underWay(t, seed, cluster(3, 1+draw.IntN(4), 1), []float64{300e3, 2e6}[draw.IntN(2)])
		s.links[0][1].linkSpec = slowLink(5e3)
		s.neverWaits(f, 8*time.Second, 15*time.Second)
	})
}

func TestResendsInHasteDoNotKeepToACrawlingDetour(t *testing.T) {
	inWorlds(t, 96, func(t *testing.T, seed uint64, draw *rand.Rand) {
		s, f := underWay(t, seed, cluster(3, 2, 1), 1e6)
		s.links[1][2].linkSpec, s.links[2][1].linkSpec = slowLink(6e3), slowLink(6e3)
		s.wait(8 * time.Second)
		for turn := range 3 {
			reader, relay := s.hostAt[1][0], s.relayAt[1][turn%2]
			s.pause(reader)
			s.wait(time.Duration(1500+draw.IntN(2500)) * time.Millisecond)
			s.kill(relay)
			s.resume(reader)
			s.wait(2 * time.Second)
			s.start(relay)
			s.neverWaits(f, 15*time.Second, 20*time.Second)
		}
	})
}
