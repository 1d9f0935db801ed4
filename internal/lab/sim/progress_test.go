package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Whatever has a path advances, however poor that is.

func TestAHostSendsThroughARelayWhoseSiblingHasTheOnlyLane(t *testing.T) {
	heavy(t)
	for gateway := range 2 {
		cfg := cluster(2, 2, 1)
		cfg.relays[1] = 1
		s := begin(t, cfg)
		s.narrow(s.relayAt[0][gateway], s.relayAt[1][0])
		s.estrange(s.relayAt[0][gateway], s.hostAt[0][0])
		s.wait(20 * time.Second)
		s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][0], 3e6))
		s.commits(s.train(64<<10, training{}), 2)
	}
}

func TestAHostWhoseOwnNetworkIsFullStillSendsChunks(t *testing.T) {
	heavy(t)
	const card = 250e3
	for seed := range uint64(4) {
		s := beginFrom(t, seed+1, flawless(2, 8, 1, 12e6))
		f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
		s.wait(3 * time.Second)
		s.slow(s.hostAt[0][0], card)
		s.wait(5 * time.Second)
		rate := s.rateOf(f, 30*time.Second)
		s.expect(rate > card/2, "the stream has %.0f bytes a second", rate)
	}
}

// The step's two passes along the chain need less than 20 s of its links' time.
func TestAStepCommitsAlongAThinChainOfSixteenSites(t *testing.T) {
	heavy(t)
	for seed := range uint64(3) {
		cfg := chain(cluster(16, 1, 1), 2e6)
		s := beginFrom(t, seed+1, cfg)
		j := s.train(64<<10, training{})
		s.commits(j, 1)
		for a := range 15 {
			s.links[a][a+1].linkSpec, s.links[a+1][a].linkSpec = slowLink(30e3), slowLink(30e3)
		}
		for range 3 {
			s.commits(j, 1)
		}
	}
}

// Left to the hosts, one world in twenty to fifty fails, so it looks at many.
func TestAWayThroughADamagingRelayIsLeftWithinSeconds(t *testing.T) {
	heavy(t)
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			cfg := chain(cluster(3, 1, 1), 2e6)
			cfg.relays[1] = 2
			s := beginFrom(t, seed+1, cfg)
			f := s.oneWay(s.hostAt[0][0], s.hostAt[2][0], endless)
			s.wait(2 * time.Second)
			s.setTamper(s.relayAt[1][0], 0.8)
			s.wait(12 * time.Second)
			rate := s.rateOf(f, 2*time.Second)
			s.expect(rate > 2e6*2/3, "the stream has %.0f bytes a second", rate)
		})
	}
}

func TestProbesDoNotRefillACollapsedLinksBuffer(t *testing.T) {
	s := begin(t, cluster(2, 16, 1))
	s.wait(3 * time.Second)
	for _, l := range []*link{s.links[0][1], s.links[1][0]} {
		l.capacity, l.queue = 10e3, 30*time.Second
	}
	s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	probed := func() (bytes uint64) {
		for _, m := range s.relayAt[0] {
			bytes += m.process.relay.core.Stats().Link[mesh.Probes]
		}
		return bytes
	}
	s.until("the buffer fills", func() bool { return s.links[0][1].backlog(s.now) > 10*time.Second })
	before := probed()
	s.until("it drains", func() bool { return s.links[0][1].backlog(s.now) < 5*time.Second })
	s.expect(probed() == before, "probes added %d bytes to it", probed()-before)
}
