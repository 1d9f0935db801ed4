package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/known"
)

func TestAPartnerThatKeepsRestartingIsLeft(t *testing.T) {
	heavy(t)
	for _, life := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(life.String(), func(t *testing.T) {
			cfg := cluster(2, 2, 1)
			cfg.relays[0] = 1
			s := begin(t, cfg)
			f, m := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless), s.relayAt[1][0]
			s.isolate(m, true, false) // it never lives long enough to say that it is alone
			var restart func()
			restart = func() {
				s.kill(m)
				s.start(m)
				s.after(life, restart)
			}
			restart()
			s.wait(10 * time.Second)
			rate := s.rateOf(f, 40*time.Second)
			s.expect(rate > 2e6/2, "the stream has %.0f bytes a second", rate)
		})
	}
}

func TestAChokedLaneRunsUpNoDebt(t *testing.T) {
	heavy(t)
	s := begin(t, chain(cluster(2, 1, 1), 10e3))
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.wait(20 * time.Second)
	s.setMTU(0, 1, 600)
	s.wait(5 * time.Minute)
	s.setMTU(0, 1, 0)
	s.expect(s.rateOf(f, 40*time.Second) > 0, "nothing has crossed since the hole closed")
}

// A chunk that is ready late in its step must not yield to every chunk of newer steps.
func TestJobsThatNeverRestStarveNoOther(t *testing.T) {
	heavy(t)
	s := begin(t, chain(cluster(2, 1, 1), 500e3))
	add := func(name string, size int, how training) *job {
		how.work = func(uint64, uint32) []collective.Spec {
			return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: size}}
		}
		return s.addJob(collective.JobConfig{Name: name, Hosts: s.everyHost(), Schedule: collective.Ring, Codec: codec.Raw}, how, math.MaxUint64)
	}
	for i := range 4 {
		add(fmt.Sprint(i), (i+4)<<17, training{groups: 1})
	}
	late := add("late", 64<<10, training{groups: 2, stagger: 5 * time.Second})
	s.commits(late, 2)
}

// Now and then the bit that a relay flips in a scout is one that does not matter.
func TestOneLuckyScoutDoesNotClearALostWay(t *testing.T) {
	heavy(t)
	cfg := cluster(2, 2, 1)
	cfg.laneRate = 1e6
	s := begin(t, cfg)
	s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	bad := s.relayAt[1][0]
	s.wait(time.Second)
	s.setTamper(bad, 1)
	s.wait(6 * time.Second)
	before := bad.process.relay.core.Stats().Delivered
	s.wait(2 * time.Minute)
	strayed := bad.process.relay.core.Stats().Delivered - before
	s.expect(strayed < 50e3, "%d bytes have gone back to it", strayed)
}

func TestOneHostFillsATrunkOfSlowLanes(t *testing.T) {
	cfg := cluster(2, 8, 1)
	cfg.laneRate = 0.3e6
	s := begin(t, cfg)
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.wait(3 * time.Second)
	rate := s.rateOf(f, 5*time.Second)
	s.expect(rate > 0.7*2e6, "the stream has %.0f bytes a second", rate)
}

// A dead host is missing from its site's row, just as one beyond a cut is.
func TestTheSearchForADeadHostSeldomTakesALaneThatIsInUse(t *testing.T) {
	heavy(t)
	cfg := chain(cluster(2, 8, 3), 400e3)
	cfg.relays[0] = 1
	s := begin(t, cfg)
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.oneWay(s.hostAt[0][1], s.hostAt[1][1], endless)
	s.wait(3 * time.Second)
	s.powerOff(s.hostAt[1][1])
	s.cutRack(s.relayAt[1][7], s.hostAt[1][2])
	stalled := 0
	for range 240 {
		if s.rateOf(f, time.Second) == 0 {
			stalled++
		}
	}
	s.expect(stalled < 30, "the stream to a live host stood still for %d s of 240", stalled)
}

func TestACollapseOfOneDirectionLeavesChunksRoom(t *testing.T) {
	heavy(t)
	s := begin(t, cluster(2, 4, 1))
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.wait(3 * time.Second)
	s.links[0][1].capacity, s.links[0][1].queue = 20e3, 3*time.Second
	s.wait(2 * time.Minute)
	rate := s.rateOf(f, 2*time.Minute)
	s.expect(rate > 0.45*20e3, "the stream has %.0f bytes a second", rate)
}

// Each site's rack has one relay, and so one lane to the other site, which both of that site's parts need.
func TestEveryPairOfPartsOfTwoSplitSitesKeepsMoving(t *testing.T) {
	known.Issue(t, "parts-of-split-sites-take-turns", "has stood still for")
	s := begin(t, chain(cluster(2, 4, 2), 400e3))
	var flows []*flow
	for i := range 4 {
		flows = append(flows, s.oneWay(s.hostAt[0][i/2], s.hostAt[1][i%2], endless))
	}
	s.wait(3 * time.Second)
	s.cutRack(s.relayAt[0][0], s.hostAt[0][1])
	s.cutRack(s.relayAt[1][3], s.hostAt[1][1])
	s.wait(time.Minute)
	const longest = 15 * time.Second
	for range 8 {
		var before [4]int
		for i, f := range flows {
			before[i] = f.ends[1].read
		}
		s.wait(longest)
		for i, f := range flows {
			s.expect(f.ends[1].read > before[i], "%v has stood still for %v", f, longest)
		}
	}
}

func TestALongStepOfARingStarvesNoOtherJob(t *testing.T) {
	heavy(t)
	s := begin(t, chain(cluster(2, 1, 1), 500e3))
	add := func(name string, size int) *job {
		work := func(uint64, uint32) []collective.Spec {
			return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: size}}
		}
		cfg := collective.JobConfig{Name: name, Hosts: s.everyHost(), Schedule: collective.Ring, Codec: codec.Raw}
		return s.addJob(cfg, training{groups: 1, work: work}, math.MaxUint64)
	}
	long := add("long", 48<<20)
	s.wait(5 * time.Second)
	s.commits(add("short", 64<<10), 5)
	s.expect(long.commits == 0, "the long step has ended already")
	s.slowly("the long step commits", func() bool { return long.commits > 0 })
}

func TestACollapsedLinkCarriesSomethingEveryMinute(t *testing.T) {
	known.Issue(t, "collapsed-link-settles-slowly", "nothing has arrived for a minute")
	for world := range uint64(16) {
		s := beginFrom(t, world%8+1, cluster(2, 16, 1))
		s.wait(3 * time.Second)
		var f *flow
		if world >= 8 { // the stream is under way at the collapse
			f = s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
			s.wait(2 * time.Second)
		}
		for _, l := range []*link{s.links[0][1], s.links[1][0]} {
			l.capacity, l.queue = 10e3, 30*time.Second
		}
		if f == nil {
			f = s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
		}
		for moved, goal := s.now, f.ends[1].read+500e3; f.ends[1].read < goal; {
			if s.rateOf(f, time.Second) > 0 {
				moved = s.now
			}
			s.expect(s.now-moved < time.Minute, "nothing has arrived for a minute")
		}
	}
}
