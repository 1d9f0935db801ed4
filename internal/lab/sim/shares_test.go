package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
)

// One part of a host's traffic must not stop another that has nothing wrong with it.

// flawless is a full mesh of coarse links that lose nothing, with round trips of 60 ms.
func flawless(sites, relays, hosts int, capacity float64) config {
	cfg := cluster(sites, relays, hosts)
	cfg.coarse = true
	cfg.link = func(int, int) linkSpec { return linkSpec{capacity: capacity, delay: 30 * time.Millisecond} }
	return cfg
}

var (
	eagerReader   = behaviour{piece: 64 << 10}
	stalledReader = behaviour{piece: 64 << 10, stall: time.Hour}
	endlessWriter = behaviour{piece: 64 << 10, size: endless}
)

func TestShortStreamsStarveNoLongOne(t *testing.T) {
	heavy(t)
	const loops, capacity = 200, 1e6
	s := begin(t, flawless(2, 1, 1, capacity))
	from, to := s.hostAt[0][0], s.hostAt[1][0]
	long := s.oneWay(from, to, endless)
	s.wait(2 * time.Second)
	var short [loops]*flow
	var renew func()
	renew = func() {
		for i, f := range short {
			if f == nil || f.ends[1].sawEOF {
				short[i] = s.oneWay(from, to, 5000+100*i)
			}
		}
		s.after(10*time.Millisecond, renew)
	}
	renew()
	s.wait(5 * time.Second)
	rate := s.rateOf(long, 40*time.Second)
	s.expect(rate > capacity/loops/2, "the long stream has %.0f bytes a second", rate)
}

func TestAStalledReaderHoldsBackNoBackgroundStream(t *testing.T) {
	heavy(t)
	s := begin(t, flawless(2, 1, 1, 5e6))
	from, to := s.hostAt[0][0], s.hostAt[1][0]
	f := s.addFlow(from, to, 0, behaviour{size: endless, piece: 64 << 10, background: true}, eagerReader, false)
	s.addFlow(from, to, 0, endlessWriter, stalledReader, false)
	s.wait(5 * time.Second)
	rate := s.rateOf(f, 5*time.Second)
	s.expect(rate > 5e6/2, "the background stream has %.0f bytes a second", rate)
}

func TestStalledReadersHoldBackNoStreamToTheirOwnHost(t *testing.T) {
	heavy(t)
	s := begin(t, flawless(3, 1, 1, 25e6))
	to := s.hostAt[1][0]
	f := s.oneWay(s.hostAt[2][0], to, endless)
	s.wait(3 * time.Second)
	alone := s.rateOf(f, time.Second)
	for i := range 1000 {
		s.addFlow(s.hostAt[0][0], to, time.Duration(i)*10*time.Millisecond, endlessWriter, stalledReader, false)
	}
	s.wait(15 * time.Second)
	beside := s.rateOf(f, 3*time.Second)
	s.expect(beside > alone/2, "the stream had %.0f bytes a second, and beside stalled readers %.0f", alone, beside)
}

func TestASlowHostLeavesItsSitesLinkToOthers(t *testing.T) {
	heavy(t)
	for seed := range uint64(2) {
		s := beginFrom(t, seed+1, flawless(2, 2, 2, 12e6))
		toSlow := s.oneWay(s.hostAt[0][0], s.hostAt[1][1], endless)
		s.wait(4 * time.Second)
		s.slow(s.hostAt[1][1], 125e3)
		slowRate := s.rateOf(toSlow, 100*time.Second)
		s.expect(slowRate > 125e3/4, "the stream to the slow host has %.0f bytes a second", slowRate)
		healthy := s.oneWay(s.hostAt[0][1], s.hostAt[1][0], endless)
		s.wait(3 * time.Second)
		rate := s.rateOf(healthy, 5*time.Second)
		s.expect(rate > 12e6/2, "the stream between healthy hosts has %.0f bytes a second", rate)
		s.expect(s.stats().Resent < 500, "%d messages have been sent again", s.stats().Resent)
	}
}

func TestDialsThatWaitLeaveTheLinkToOthers(t *testing.T) {
	heavy(t)
	const capacity, port = 1e6, 9999
	s := begin(t, flawless(2, 1, 2, capacity))
	f := s.oneWay(s.hostAt[0][1], s.hostAt[1][1], endless)
	from, to := s.hostAt[0][0].process, s.hostAt[1][0].process
	_, err := to.host.core.Streams.Listen(port)
	s.expect(err == nil, "%v", err)
	from.run(func() {
		for range 12_000 {
			from.host.core.Streams.Dial(from.now(), to.machine.host(), port)
		}
	})
	s.wait(15 * time.Second)
	rate := s.rateOf(f, 5*time.Second)
	s.expect(rate > capacity*2/3, "the stream between other hosts has %.0f bytes a second", rate)
}

func TestStreamsThatBeganWithoutAControllerFollowItsFirstPlan(t *testing.T) {
	heavy(t)
	cfg := flawless(3, 1, 1, 5e6)
	like := cfg.link
	cfg.link = func(from, to int) linkSpec {
		l := like(from, to)
		if from+to == 1 {
			l.capacity = 500e3
		}
		return l
	}
	s := begin(t, cfg)
	s.kill(s.controllers[0])
	s.wait(10 * time.Second)
	from := s.hostAt[0][0]
	for range 200 {
		s.oneWay(from, s.hostAt[1][0], 100e3)
	}
	s.wait(time.Second)
	s.start(s.controllers[0])
	s.wait(10 * time.Second)
	s.expect(sentVia(from, 0, 2, 1) > 10e6, "the detour has carried %d bytes", sentVia(from, 0, 2, 1))
}

func TestManyDialsToOneHostHoldUpNoneToItsNeighbour(t *testing.T) {
	s := begin(t, flawless(2, 1, 2, 2.5e6))
	s.wait(3 * time.Second)
	s.slow(s.hostAt[1][0], 125e3)
	from := s.hostAt[0][0]
	for range 8000 {
		s.oneWay(from, s.hostAt[1][0], 0)
	}
	s.wait(time.Second)
	f := s.oneWay(from, s.hostAt[1][1], 0)
	began := s.now
	s.until("the dial is answered", func() bool { return f.dialled && f.ends[0].stream.Established() })
	s.expect(s.now-began < time.Second, "the dial took %v", s.now-began)
}

func TestThousandsOfResetsAreSentAboutOnce(t *testing.T) {
	heavy(t)
	const streams = 8000
	cfg := cluster(2, 1, 1)
	cfg.link = func(int, int) linkSpec {
		return linkSpec{capacity: 500e3, delay: 5 * time.Millisecond, queue: 100 * time.Millisecond}
	}
	s := begin(t, cfg)
	from, idle := s.hostAt[0][0], behaviour{size: 1, piece: 1}
	for range streams {
		f := s.addFlow(from, s.hostAt[1][0], 0, idle, idle, false)
		f.ends[0].resting, f.ends[1].resting = true, true
	}
	s.wait(30 * time.Second)
	before := s.stats().Resent
	from.process.run(func() {
		for _, f := range s.flows {
			e := &f.ends[0]
			e.aborted, e.closed = true, true
			e.stream.Abort(e.process.now())
		}
	})
	s.until("the resets have arrived", from.process.host.core.Quiet)
	s.expect(s.stats().Resent-before < streams/2, "%d were sent again", s.stats().Resent-before)
}

func TestASlowHostsQueueIsFilledOnlyOnce(t *testing.T) {
	heavy(t)
	s := begin(t, flawless(2, 1, 1, 4e6))
	from, to := s.hostAt[0][0], s.hostAt[1][0]
	s.oneWay(from, to, endless)
	s.slow(to, 250e3)
	s.wait(time.Minute)
	for range 150 {
		s.wait(time.Second)
		lag := from.process.host.core.Access.Table.Lag(to.host()).Wait
		s.expect(lag < 3*time.Second, "chunks wait %v for the slow host", lag)
	}
}

func TestTwoHostsStreamsBothAdvanceBesideAStepOnAThinLink(t *testing.T) {
	heavy(t)
	for _, capacity := range []float64{300e3, 700e3, 1e6} {
		s := begin(t, flawless(2, 1, 2, capacity))
		traffic := &shares{world: s.world, capacity: capacity}
		long := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
		s.wait(3 * time.Second)
		traffic.pairJob("large", pair{s.hostAt[0][1], s.hostAt[1][1]}, collective.Spec{Kind: collective.Gather, Size: 70 * int(capacity)}, 1, 1, 0)
		s.wait(3 * time.Second)
		traffic.shortStreams(pair{s.hostAt[0][1], s.hostAt[1][0]}, 1, time.Second)
		rate, count := s.rateOf(long, time.Minute), traffic.claims[0].count()
		s.expect(rate > capacity/20 && float64(count) >= capacity/100e3, "at %v bytes a second, the long stream has %.0f, and %d short ones ended", capacity, rate, count)
	}
}
