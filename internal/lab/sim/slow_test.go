package sim

import (
	"fmt"
	"testing"
	"time"
)

// only keeps some of a cluster's links.
func only(cfg config, joined func(a, b int) bool) config {
	usual := cfg.link
	cfg.link = func(a, b int) linkSpec {
		if joined(a, b) {
			return usual(a, b)
		}
		return linkSpec{}
	}
	return cfg
}

func slowLink(capacity float64) linkSpec {
	return linkSpec{capacity: capacity, delay: 20 * time.Millisecond, queue: 300 * time.Millisecond}
}

// chain joins each site to the next, and no other.
func chain(cfg config, capacity float64) config {
	cfg.link = func(int, int) linkSpec { return slowLink(capacity) }
	return only(cfg, func(a, b int) bool { return a-b == 1 || b-a == 1 })
}

// spur leaves the first site one link, to the second.
func spur(cfg config, capacity float64) config {
	usual := cfg.link
	cfg.link = func(a, b int) linkSpec {
		if a+b == 1 {
			return slowLink(capacity)
		}
		return usual(a, b)
	}
	return only(cfg, func(a, b int) bool { return a+b == 1 || min(a, b) > 0 })
}

// beginFrom is begin with another seed.
func beginFrom(t *testing.T, seed uint64, cfg config) *script {
	t.Helper()
	s := &script{newWorld(seed, cfg), t}
	s.boot(10 * time.Millisecond)
	s.wait(100 * time.Millisecond)
	for _, p := range s.live(hostRole) {
		s.until("every host is ready", p.host.core.Reaches)
	}
	return s
}

// slowly is until, with time for what a lane held when its link collapsed, or for many round trips of several seconds.
func (s *script) slowly(what string, done func() bool) {
	s.t.Helper()
	start := s.now
	for ; !done(); s.wait(100 * time.Millisecond) {
		s.expect(s.now-start < 3*patience, "it never came about that %s", what)
	}
	s.t.Logf("%s after %v", what, s.now-start)
}

func TestVerySlowLinksAdvanceWhateverTheSeed(t *testing.T) {
	heavy(t)
	for _, sites := range []int{2, 6} {
		for seed := range uint64(30) {
			t.Run(fmt.Sprintf("%d sites, seed %d", sites, seed+1), func(t *testing.T) {
				t.Parallel()
				cfg := cluster(sites, 2, 1)
				cfg.link = func(int, int) linkSpec { return slowLink(10e3) }
				s := beginFrom(t, seed+1, cfg)
				start := s.now
				s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][0], 200e3))
				t.Logf("took %v", s.now-start)
			})
		}
	}
}

func TestALinkThatCollapsesUnderAJobStillCarriesChunks(t *testing.T) {
	heavy(t)
	for sites, capacity := range map[int]float64{3: 10e3, 6: 20e3} {
		t.Run(fmt.Sprint(sites, " sites"), func(t *testing.T) {
			s := begin(t, spur(cluster(sites, 1, 1), 2e6))
			j := s.train(1000, training{compute: time.Second})
			s.commits(j, 3)
			s.links[0][1].capacity = capacity
			f, before := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], 100e3), j.commits
			s.slowly("the stream is delivered, and steps commit", func() bool { return f.ends[1].sawEOF && j.commits >= before+2 })
		})
	}
}

// collapse lets the only link fall to 10 kB/s while its buffer stays deep, and then starts a stream.
func collapse(t *testing.T, relays int, queue time.Duration) (*script, *flow) {
	s := begin(t, cluster(2, relays, 1))
	s.wait(3 * time.Second)
	for _, l := range []*link{s.links[0][1], s.links[1][0]} {
		l.capacity, l.queue = 10e3, queue
	}
	return s, s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
}

func TestALinkThatCollapsesBehindADeepBufferIsMeasured(t *testing.T) {
	heavy(t)
	s, _ := collapse(t, 1, 5*time.Second)
	s.until("it is believed slow", func() bool { return s.hostAt[0][0].process.host.core.Access.Table[0].Links[1].Capacity < 50e3 })
}

func TestALinkWhoseQueueOutlastsEveryTimeoutCarriesChunks(t *testing.T) {
	heavy(t)
	s, f := collapse(t, 4, 30*time.Second)
	s.slowly("half a megabyte has arrived", func() bool { return f.ends[1].read > 500e3 })
}

func TestManyRelaysLeaveAVerySlowLinkRoomForChunks(t *testing.T) {
	heavy(t)
	for relays, capacity := range map[int]float64{8: 10e3, 16: 30e3, 40: 10e3} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			s := begin(t, cluster(2, relays, 1))
			f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
			s.wait(2 * time.Second)
			s.links[0][1].linkSpec, s.links[1][0].linkSpec = slowLink(capacity), slowLink(capacity)
			s.wait(30 * time.Second)
			rate := s.rateOf(f, time.Minute)
			s.expect(rate > capacity/10, "the stream has %.0f bytes a second", rate)
		})
	}
}

func TestTheEndsOfAChainOfSlowLinksHaveAPath(t *testing.T) {
	heavy(t)
	for sites, capacity := range map[int]float64{8: 30e3, 12: 100e3} {
		t.Run(fmt.Sprint(sites, " sites"), func(t *testing.T) {
			s := begin(t, chain(cluster(sites, 1, 1), capacity))
			s.wait(20 * time.Second)
			s.delivered(s.oneWay(s.hostAt[0][0], s.hostAt[sites-1][0], 100e3))
		})
	}
}

func TestAStepCommitsAlongAChainOfSlowLinks(t *testing.T) {
	heavy(t)
	s := begin(t, chain(cluster(6, 1, 1), 10e3))
	j := s.train(64, training{compute: time.Second})
	s.slowly("a step commits", func() bool { return j.commits > 0 })
}

func TestEverySiteBehindASlowLinkGetsPlans(t *testing.T) {
	heavy(t)
	s := begin(t, spur(cluster(6, 1, 1), 10e3))
	s.wait(20 * time.Second)
	since := s.controllers[0].process.controller.core.Plan().Version
	for _, p := range s.live(hostRole) {
		held := &p.host.core.Access.Plan
		s.until(fmt.Sprint(p, " has a new plan"), func() bool { return held.Plan != nil && held.Version > since })
	}
}

func TestALinkThatRecoversAtRestIsFoundTo(t *testing.T) {
	heavy(t)
	s := begin(t, spur(cluster(6, 1, 1), 2e6))
	s.wait(3 * time.Second)
	s.links[0][1].capacity = 12e3
	s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][0], 20e3))
	s.wait(time.Minute)
	s.restoreLink(0, 1)
	s.until("it is believed fast", func() bool { return s.hostAt[0][0].process.host.core.Access.Table[0].Links[1].Capacity > 200e3 })
	s.end()
}

// Chunks that several lanes hold share the link, so that none arrives for a minute.
func TestAStreamHasAQuarterOfALinkThatHasCollapsedUnderIt(t *testing.T) {
	heavy(t)
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			s := beginFrom(t, seed+1, cluster(2, 16, 1))
			f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
			s.wait(2 * time.Second)
			s.links[0][1].linkSpec, s.links[1][0].linkSpec = slowLink(10e3), slowLink(10e3)
			s.wait(30 * time.Second)
			rate := s.rateOf(f, time.Minute)
			s.expect(rate > 10e3/4, "the stream has %.0f bytes a second", rate)
		})
	}
}

func TestALeadThatComesDuringTheFirstProbesMeasuresAgain(t *testing.T) {
	const capacity = 40e6
	cfg := cluster(2, 4, 1)
	cfg.link = func(int, int) linkSpec {
		return linkSpec{capacity: capacity, delay: 60 * time.Millisecond, queue: 100 * time.Millisecond}
	}
	s := &script{newWorld(scriptSeed(), cfg), t}
	late := s.relayAt[0][0]
	for _, m := range s.machines {
		if m != late {
			s.start(m)
		}
	}
	believed := func() float64 {
		p := s.relayAt[0][1].process
		return p.relay.core.Table(p.now())[0].Links[1].Capacity
	}
	s.isolate(late, true, false)
	s.start(late)
	s.until("the first probes have begun", func() bool { return believed() > 0 })
	s.isolate(late, false, false)
	s.wait(3 * time.Second)
	s.expect(believed() > capacity/2, "the link is believed to carry %.0f bytes a second", believed())
}
