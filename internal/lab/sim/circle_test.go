package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
)

// attached returns the relays that a host is connected to.
func attached(host *process) (ids []uint8) {
	for _, r := range host.host.core.Access.Relays() {
		if r.Port() != nil {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

func (s *script) meanAttached() float64 {
	hosts, sum := s.live(hostRole), 0
	for _, p := range hosts {
		sum += len(attached(p))
	}
	return float64(sum) / float64(len(hosts))
}

// beginCircles starts two sites of 12 relays, of which each host takes 3.
func beginCircles(t *testing.T) *script {
	cfg := cluster(2, 12, 4)
	cfg.block = 4
	s := begin(t, cfg)
	s.wait(15 * time.Second)
	return s
}

func TestConnectionsGrowAsHostsPlusRelays(t *testing.T) {
	for _, size := range [][2]int{{64, 40}, {1400, 256}, {4096, 256}, {4096, 16}} {
		hosts, relays := size[0], size[1]
		if got := hosts * relays / access.Block(hosts, relays); got > 16*(hosts+relays) {
			t.Errorf("%d hosts and %d relays make %d connections", hosts, relays, got)
		}
	}
	s := beginCircles(t)
	s.commits(s.train(100<<10, training{}), 3)
	s.expect(s.meanAttached() <= 4, "a host is attached to %.1f relays, and needs 3 and the trunk's one", s.meanAttached())
	s.end()
}

func TestAHostOutlivesItsCircleAndThenReturnsToIt(t *testing.T) {
	s := beginCircles(t)
	host := s.hostAt[0][1]
	circle := attached(host.process)
	last := slices.IndexFunc(s.relayAt[0], func(m *machine) bool { return !slices.Contains(circle, uint8(m.id)) })
	for _, m := range slices.Delete(slices.Clone(s.relayAt[0]), last, last+1) {
		s.kill(m)
	}
	s.delivered(s.stream(host, s.hostAt[1][2], 1<<20))
	for _, m := range s.relayAt[0] {
		s.start(m)
	}
	s.until("the host has only its circle", func() bool { return slices.Equal(attached(host.process), circle) })
	s.end()
}
