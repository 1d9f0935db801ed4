package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// pulseClock returns the time by which a relay's lanes pulse.
func pulseClock(p *process) time.Duration {
	outlet := p.relay.core.Outlet(1 - p.site)
	return outlet.Report(p.now(), outlet.State()).Clock
}

func TestRelaysWithSkewedClocksPulseTogether(t *testing.T) {
	s := begin(t, cluster(2, 4, 1))
	relays := s.relayAt[0]
	together := func(when string) {
		t.Helper()
		s.wait(6 * time.Second)
		var pulses, own []time.Duration
		for _, m := range relays {
			if m.running() {
				pulses, own = append(pulses, pulseClock(m.process)), append(own, time.Duration(m.process.now().UnixNano()))
			}
		}
		s.expect(slices.Max(own)-slices.Min(own) > time.Second, "%s, the relays' own clocks agree, so nothing is tested", when)
		s.expect(slices.Max(pulses)-slices.Min(pulses) < time.Millisecond, "%s, the relays pulse by %v", when, pulses)
	}
	together("at first")
	s.jump(relays[2], 1234*time.Millisecond)
	together("after a clock has jumped")
	s.jump(relays[0], 77*time.Millisecond)
	together("after the lead's has")
	s.kill(relays[0])
	together("under a new lead")
}

func TestATrunkOfRelaysTakesHalfBesideTenants(t *testing.T) {
	t.Parallel()
	const capacity = 12.5e6
	cfg := cluster(2, 4, 2)
	cfg.laneRate = capacity / 8
	cfg.link = func(int, int) linkSpec {
		return linkSpec{capacity: capacity, delay: 50 * time.Millisecond, queue: 100 * time.Millisecond}
	}
	s := begin(t, cfg)
	job := s.joinBulk()
	s.addTenant(0, 1, "cubic", 4, s.rand)
	s.wait(5 * time.Second)
	const size = 40 << 20
	job.step(size, 2, 0)
	share := size / job.step(size, 2, 0).Seconds() / capacity
	lead := s.relayAt[0][0].process
	table := lead.relay.core.Table(lead.now())
	crowded, own := table[0].Links[1], table[1].Links[0]
	t.Logf("a share of %.2f; %+v", share, crowded)
	s.expect(share > 0.35 && share < 0.7, "the job had %.2f of the link", share)
	s.expect(crowded.Width > 1 && crowded.Shared() && !own.Shared(), "the table has %+v, and back %+v", crowded, own)
	s.expect(crowded.Share() > 0.35 && crowded.Share() < mesh.MaxShare+0.1, "the table has %+v", crowded)
}

// The queue holds three packets and tenants keep it full, so most of Braid's are lost and the link is believed very slow.
func TestALinkThatSinksBesideTenantsOnlyDelaysSteps(t *testing.T) {
	heavy(t)
	cfg := cluster(2, 2, 1)
	cfg.link = func(int, int) linkSpec {
		return linkSpec{capacity: 500e3, delay: 2 * time.Millisecond, queue: 10 * time.Millisecond}
	}
	s := begin(t, cfg)
	s.addTenant(0, 1, "cubic", 8, s.rand)
	j, least := s.train(4000, training{compute: 10 * time.Millisecond}), 500e3
	for range 12 {
		before := j.commits
		for range 50 {
			s.wait(100 * time.Millisecond)
			least = min(least, s.hostAt[0][0].process.host.core.Access.Table[0].Links[1].Capacity)
		}
		s.expect(j.commits > before, "no step has committed for 5 s")
	}
	s.expect(least < 30e3, "it sank only to %.0f bytes a second, so nothing is tested", least)
}
