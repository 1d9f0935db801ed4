package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/partner"
)

// Each test here is a bug that the simulator found. journal/bugs-simulator.md tells their stories.

func TestStepSurvivesLateNewsOfARestart(t *testing.T) {
	s := begin(t, cluster(2, 1, 2))
	j := s.train(16<<10, training{})
	s.commits(j, 1)
	// Plain hosts of different sites do not talk in forming a view. Until one has
	// begun a step in the new view, it is not told that the other has restarted.
	survivor, victim := s.hostAt[0][1], s.hostAt[1][1]
	s.kill(victim)
	s.start(victim)
	s.hooks.toHost = func(p *process, f *wire.Frame) {
		if p.machine == survivor && f.Kind() == wire.KindPacket && f.Source() == victim.host() {
			f.B[len(f.B)-1]++
		}
	}
	s.tampered = true
	s.until("the new view forms", func() bool { return j.trainers[victim].joined })
	s.wait(500 * time.Millisecond)
	s.hooks.toHost = nil
	s.commits(j, 2)
	s.end()
}

func TestDamagedPlanDoesNotLockTheControllerOut(t *testing.T) {
	s := begin(t, cluster(2, 1, 1))
	s.until("there is a plan", func() bool { return s.settling.planPending() == nil })
	p := s.hostAt[1][0].process
	damaged := *p.host.core.Access.Plan.Plan
	damaged.Version |= 1 << 40
	p.host.core.Access.Plan.Offer(p.now(), &damaged, 0)
	s.wait(mesh.PlanLife)
	s.end()
}

func TestAbandonedDialLeavesNoHalfOpenStream(t *testing.T) {
	s := begin(t, cluster(2, 1, 1))
	from, to := s.hostAt[0][0].process, s.hostAt[1][0].process
	s.delivered(s.stream(from.machine, to.machine, 1))
	s.wait(time.Second)
	// The first of the dialler's stream messages is its open, and the second its reset.
	seen := 0
	s.hooks.toHost = func(p *process, f *wire.Frame) {
		if p == to && carries(f, transport.TypeStream) {
			seen++
			if seen == 2 {
				s.tampered = true
				f.B[len(f.B)-1]++
			}
		}
	}
	from.run(func() {
		dial := from.host.core.Streams.Dial(from.now(), to.machine.host(), s.flows[0].port)
		from.after(time.Millisecond, func() { dial.Abort(from.now()) })
	})
	s.until("the reset is lost", func() bool { return s.tampered })
	s.end()
}

func TestOnlyPartnerIsCutOffFromItsSite(t *testing.T) {
	cfg := cluster(2, 1, 1)
	cfg.relays[0] = 2
	s := begin(t, cfg)
	f := s.stream(s.hostAt[0][0], s.hostAt[1][0], 4<<20)
	s.wait(500 * time.Millisecond)
	s.isolate(s.relayAt[1][0].process.relay.pairings[0].partner.machine, true, false)
	s.delivered(f)
	s.end()
}

// Acknowledgements are sent once, so they must not take a link that leads nowhere.
func TestALinkLeadsOnlyToARelayThatIsCutOffFromItsSite(t *testing.T) {
	s := begin(t, cluster(3, 2, 1))
	s.narrow(s.relayAt[0][0], s.relayAt[2][0])
	s.isolate(s.relayAt[0][0], true, false)
	s.wait(20 * time.Second)
	s.delivered(s.stream(s.hostAt[0][0], s.hostAt[2][0], 4<<20))
	s.end()
}

func TestHomeRelayCannotReachTheLead(t *testing.T) {
	s := begin(t, cluster(2, 3, 3))
	for _, m := range s.relayAt[1][1:] {
		s.estrange(m, s.relayAt[1][0])
		s.wait(10 * time.Second)
		s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][m.id], 1<<20))
		s.end()
		s.restore(m)
		s.wait(5 * time.Second)
	}
}

// Only gossip can tell a site of a path through a third.
func TestGossipArrivesAtARelayThatCannotReachTheLead(t *testing.T) {
	s := begin(t, cluster(3, 3, 1))
	s.cutLink(0, 2, true)
	s.kill(s.relayAt[1][0])
	s.kill(s.relayAt[1][1]) // so all that site 0 hears comes to its relay 2
	s.estrange(s.relayAt[0][2], s.relayAt[0][0])
	s.wait(10 * time.Second)
	s.delivered(s.stream(s.hostAt[0][0], s.hostAt[2][0], 1<<20))
	s.end()
}

func TestHostReachesOneRelayOfThree(t *testing.T) {
	s := begin(t, cluster(2, 3, 2))
	s.wait(2 * partner.ReturnEvery)
	host := s.hostAt[1][1]
	s.estrange(s.relayAt[1][0], host)
	s.estrange(s.relayAt[1][1], host)
	s.delivered(s.stream(s.hostAt[0][0], host, 1<<20))
	s.end()
}

// The packets that waited for a sleeping relay once passed for a link of 9 kB/s,
// which then had its traffic back.
func TestWakingRelayStallsNothing(t *testing.T) {
	t.Parallel()
	for i := range 12 {
		sleep := time.Duration(i+1) * 400 * time.Millisecond
		s := begin(t, cluster(4, 2, 1))
		j := s.train(256<<10, training{})
		s.commits(j, 4)
		s.wait(sleep / 20) // at another point of the step each time
		sleeper := s.relayAt[0][i%2]
		s.pause(sleeper)
		s.wait(sleep)
		s.resume(sleeper)
		for range 8 {
			began := s.now
			s.commits(j, 1)
			s.expect(s.now-began < time.Second, "after a sleep of %v, a step took %v", sleep, s.now-began)
		}
		s.end()
	}
}

// Each small write had a buffer to itself, and only its bytes counted against the window.
func TestSmallWritesToSilentRelaysShareBuffers(t *testing.T) {
	s := begin(t, cluster(1, 2, 2))
	from := s.hostAt[0][0]
	b := behaviour{size: 4 << 20, piece: 100, pace: 10 * time.Microsecond}
	f := s.addFlow(from, s.hostAt[0][1], 0, b, behaviour{size: 1, piece: 64 << 10}, false)
	s.until("the stream has begun", func() bool { return f.ends[1].read > 1<<20 })
	for _, m := range s.relayAt[0] {
		s.pause(m)
	}
	s.watch(2*time.Second, func() {
		held := from.process.host.core.Streams.Buffered()
		s.expect(held < 16<<20, "its streams hold %d bytes", held)
	})
	for _, m := range s.relayAt[0] {
		s.resume(m)
	}
	s.delivered(f)
}

// A relay that cannot hear the lead leads itself, and plans may all come to the site on other relays' lanes.
func TestRivalOfTheLeadGetsPlans(t *testing.T) {
	for rival := 1; rival < 3; rival++ {
		cfg := cluster(2, 3, 1)
		cfg.relays[0] = 1
		s := begin(t, cfg)
		s.until("there is a plan", func() bool { return s.settling.planPending() == nil })
		s.estrange(s.relayAt[1][rival], s.relayAt[1][0])
		s.estrange(s.relayAt[1][0], s.hostAt[1][0])
		s.estrange(s.relayAt[1][3-rival], s.hostAt[1][0])
		s.wait(2 * mesh.PlanLife)
		s.end()
	}
}

func TestAReaderThatWasCutOffForAnHourIsToldOfADeath(t *testing.T) {
	heavy(t)
	s := begin(t, cluster(2, 2, 1))
	writer := s.hostAt[0][0]
	f := s.oneWay(writer, s.hostAt[1][0], endless)
	s.wait(time.Second)
	s.cutLink(0, 1, true)
	ended, witness := mesh.Ended{Process: writer.process.host.core.Process()}, s.relayAt[0][1].process
	s.kill(writer)
	witness.relay.core.HostEnded(witness.now(), ended)
	s.wait(time.Hour)
	s.expect(!f.ends[1].readOver, "the reader was told across the cut")
	s.cutLink(0, 1, false)
	s.slowly("the reader is told", func() bool { return f.ends[1].readOver })
}
