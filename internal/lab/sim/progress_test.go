package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/known"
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

// starvedHub runs three jobs on a star whose hub has one relay, and gives that rivals for its processor.
func starvedHub(t *testing.T, seed uint64, rivals int) {
	cfg := only(cluster(5, 2, 2), func(a, b int) bool { return a == 0 || b == 0 })
	cfg.relays[0] = 1
	s := beginFrom(t, seed, cfg)
	var jobs []*job
	for i := range 3 {
		jobs = append(jobs, s.trainAs(collective.JobConfig{Name: fmt.Sprint("j", i)}, 128<<10))
	}
	s.commits(jobs[0], 1)
	hub := s.relayAt[0][0]
	hub.speed, hub.ill.rivals = 500e6, rivals
	for _, j := range jobs {
		s.commits(j, 1)
	}
}

func TestJobsAdvanceBehindAnOnlyRelayThatIsShortOfProcessor(t *testing.T) {
	heavy(t)
	for _, rivals := range []int{19, 59, 79} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(rivals, " rivals, seed ", seed+1), func(t *testing.T) {
				t.Parallel()
				starvedHub(t, seed+1, rivals)
			})
		}
	}
}

func TestJobsAdvanceBehindARelayThatControlFramesAloneOverload(t *testing.T) {
	known.Issue(t, "stalls-on-starved-processors", "never came about that more steps commit|aborted .* for no reason")
	for seed := range uint64(4) {
		starvedHub(t, seed+1, 199)
	}
}

func TestAnImpatientJobCommitsAlongAThinChainOfSixteenSites(t *testing.T) {
	known.Issue(t, "thin-chain-of-sixteen-sites", "never came about that more steps commit|aborted .* for no reason")
	s := begin(t, chain(cluster(16, 1, 1), 2e6))
	j := s.trainAs(collective.JobConfig{Name: "hasty", Patience: 2 * time.Second}, 64<<10)
	s.commits(j, 1)
	for a := range 15 {
		s.links[a][a+1].linkSpec, s.links[a+1][a].linkSpec = slowLink(30e3), slowLink(30e3)
	}
	s.commits(j, 1)
}

// trainAs is train, for a job with a name and patience of its own.
func (s *script) trainAs(cfg collective.JobConfig, size int) *job {
	cfg.Hosts, cfg.Schedule = s.everyHost(), collective.Trees
	work := func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: size}}
	}
	return s.addJob(cfg, training{groups: s.hosts[0], work: work}, math.MaxUint64)
}

func TestALinkThatPassesOnlySmallPacketsIsLeftWithinSeconds(t *testing.T) {
	for seed := range uint64(6) {
		s := beginFrom(t, seed+1, cluster(3, 3, 1))
		f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
		for _, p := range s.live(controllerRole) {
			s.kill(p.machine)
		}
		s.wait(5 * time.Second)
		s.setMTU(0, 1, 400)
		s.setMTU(1, 0, 400)
		s.wait(2 * time.Second)
		s.expect(s.rateOf(f, 10*time.Second) > 0, "the stream has stood still for 10 s beside a sound detour")
	}
}
