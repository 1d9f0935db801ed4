package sim

import (
	"slices"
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

// Relays that stall for so long take each other for dead, so a site's lead changes every second or so.
func TestStarvedMachinesKeepTheirLinksCapacity(t *testing.T) {
	heavy(t)
	s := begin(t, cluster(3, 2, 2))
	from, j := s.hostAt[0][0], s.train(256<<10, training{})
	s.oneWay(from, s.hostAt[1][0], endless)
	s.wait(3 * time.Second)
	var stall func(p *process)
	stall = func(p *process) {
		p.paused = true
		s.after(seconds(0.2*s.rand.ExpFloat64()), func() {
			s.wake(p)
			s.after(3*time.Millisecond, func() { stall(p) })
		})
	}
	for _, p := range slices.Concat(s.live(relayRole), s.live(hostRole), s.live(controllerRole)) {
		stall(p)
	}
	s.wait(2 * time.Minute)
	before, most := j.commits, 0.0
	for range 60 {
		s.wait(time.Second)
		most = max(most, from.process.host.core.Access.Table[0].Links[1].Capacity)
	}
	s.expect(j.commits > before+1 && most > 1e6, "in the third minute %d steps committed, and the link was believed to carry at most %.0f bytes a second", j.commits-before, most)
}
