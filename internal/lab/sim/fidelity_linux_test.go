package sim

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// rig is two sites with a scenario's links and faults, and no processes.
func rig(t *testing.T, link scenario.Link, faults ...scenario.Fault) *striker {
	link.From, link.To, link.Mbps = "a", "b", scenario.Trace{{Mbps: 1000}}
	sc := &scenario.Scenario{Sites: []scenario.Site{{Name: "a"}, {Name: "b"}}, Links: []scenario.Link{link}, Faults: faults,
		Bottlenecks: []scenario.Bottleneck{{Name: "haul", Mbps: scenario.Trace{{Mbps: 3}, {AtS: 2, Mbps: 9}}}}}
	cfg := cluster(2, 16, 2)
	cfg.link = func(from, to int) linkSpec { return linkAt(sc, from, to, 0) }
	s := (&script{newWorld(1, cfg), t}).newStriker(sc)
	s.followTraces(time.Duration.Seconds)
	s.schedule(0, 0)
	return s
}

// offer sends, for four seconds, a full packet a millisecond between some pairs of relays, and returns how many a second arrive.
func (s *striker) offer(pairs int) (rate float64) {
	for range 4000 {
		s.wait(time.Millisecond)
		for i := range pairs {
			from, to := &process{machine: s.relayAt[0][i], world: s.world}, &process{machine: s.relayAt[1][i], world: s.world}
			from.sendPackets(to, make([]byte, pathMTU-ipOverhead), pathMTU-ipOverhead, func([]byte, int, time.Duration) { rate += 0.25 })
		}
	}
	s.wait(time.Second)
	return rate
}

// The emulator's tests have the same cases. A packet a millisecond is 12 Mbit/s.
func TestLinksAndMachinesCarryWhatTheScenarioSays(t *testing.T) {
	type faults = []scenario.Fault
	bond, senders, receivers := []scenario.Trace{{{Mbps: 3}}, {{Mbps: 3}}, {{Mbps: 3}}, {{Mbps: 3}}}, []string{"relay/a/0", "relay/a/17"}, []string{"relay/b/*"}
	for _, c := range []struct {
		name   string
		link   scenario.Link
		faults faults
		pairs  int
		want   float64
	}{
		{"one flow on a bond", scenario.Link{RouteMbps: bond}, nil, 1, 250},
		{"many flows on a bond", scenario.Link{RouteMbps: bond}, nil, 16, 1000},
		{"one flow, sprayed", scenario.Link{RouteMbps: bond, Spray: true}, nil, 1, 980},
		{"a limit for each flow", scenario.Link{FlowMbps: 3}, nil, 3, 750},
		{"UDP in its queue", scenario.Link{UDPMbps: 3}, nil, 3, 250},
		{"a bottleneck that widens", scenario.Link{Via: "haul"}, nil, 3, 500},
		{"every target is slow", scenario.Link{}, faults{{Do: scenario.Slow, Targets: senders, Mbps: 6}}, 3, 2000},
		{"packets in stolen time", scenario.Link{}, faults{{Do: scenario.Packets, Targets: receivers, PPS: 2000}, {Do: scenario.Steal, Targets: receivers, Pct: 75}}, 2, 1050},
		{"one fault outlasts another", scenario.Link{}, faults{{Do: scenario.Loss, Targets: senders, Pct: 50}, {Do: scenario.Loss, Targets: senders, Pct: 100, ForS: 2}}, 2, 500},
		{"a cut that ends", scenario.Link{}, faults{{Do: scenario.Cut, Targets: []string{"link/a/b"}, AfterS: 1, ForS: 1}}, 1, 750},
	} {
		if got := rig(t, c.link, c.faults...).offer(c.pairs); math.Abs(got/c.want-1) > 0.05 {
			t.Errorf("%s: %.0f packets a second arrived, want %.0f", c.name, got, c.want)
		}
	}
}

func TestAStolenProcessRunsOnlyInItsSlicesAndInOrder(t *testing.T) {
	s := rig(t, scenario.Link{}, scenario.Fault{Do: scenario.Steal, Targets: []string{"host/a/0"}, Pct: 75})
	p, ran := &process{machine: s.hostAt[0][0], world: s.world}, 0
	for i := range 1000 {
		p.after(time.Duration(i+1)*time.Millisecond, func() {
			s.expect(ran == i && p.ill.steal.Ran(time.Second) == time.Second/4 && p.ill.steal.Wait(s.now) == 0, "event %d ran after %d others", i, ran)
			ran++
		})
	}
	s.wait(2 * time.Second)
	s.expect(ran == 1000, "%d events ran", ran)
}
