package sim

import (
	"testing"
	"time"
)

// wideMesh is a full mesh of sites with one relay and one host, whose links lose nothing.
func wideMesh(sites int) config {
	cfg := cluster(sites, 1, 1)
	cfg.link = func(int, int) linkSpec {
		return linkSpec{capacity: 6e6, delay: 20 * time.Millisecond, queue: 100 * time.Millisecond}
	}
	return cfg
}

// keepsMoving demands that a stream delivers something in every gap, for two minutes.
func (s *script) keepsMoving(f *flow, gap time.Duration) {
	s.t.Helper()
	moved := s.now
	for end := s.now + 2*time.Minute; s.now < end; {
		if s.rateOf(f, 100*time.Millisecond) > 0 {
			moved = s.now
		}
		s.expect(s.now-moved < gap, "the stream has delivered nothing for %v", gap)
	}
}

func TestAStreamKeepsMovingThroughASitesOnlyRelayWhenThatIsSlow(t *testing.T) {
	heavy(t)
	s := begin(t, wideMesh(2))
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.wait(5 * time.Second)
	s.slow(s.relayAt[1][0], 125e3)
	s.keepsMoving(f, 20*time.Second)
}

func TestAStreamKeepsMovingToAHostThatIsAMinuteBehind(t *testing.T) {
	heavy(t)
	s := begin(t, wideMesh(2))
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.wait(5 * time.Second)
	s.slow(s.hostAt[1][0], 25e3)
	s.keepsMoving(f, 20*time.Second)
}

func TestControlMessagesLeaveALinkThatCrawlsForAWideDetour(t *testing.T) {
	heavy(t)
	cfg := wideMesh(3)
	wide := cfg.link
	cfg.link = func(from, to int) linkSpec {
		if from+to == 1 {
			return slowLink(12.5e3)
		}
		return wide(from, to)
	}
	s := begin(t, cfg)
	s.wait(15 * time.Second)
	traffic, p := &shares{world: s.world}, pair{s.hostAt[0][0], s.hostAt[1][0]}
	traffic.shortStreams(p, 1000, 10*time.Millisecond)
	traffic.smallSteps(p)
	s.wait(30 * time.Second)
	streams, commits := traffic.claims[0].count(), traffic.claims[1].count()
	s.expect(streams > 3000 && commits > 4, "%d streams have ended, and %d steps", streams, commits)
}
