package sim

import (
	"testing"
	"time"
)

func TestProbesThatAShaperLetsThroughDoNotInflateALink(t *testing.T) {
	t.Parallel()
	const capacity, relays = 8e6, 8
	cfg := cluster(3, relays, 1)
	cfg.laneRate = 1.1 * capacity / relays // so the first probes are too slow to find the tokens
	cfg.link = func(from, to int) linkSpec {
		return linkSpec{capacity: capacity, delay: 30 * time.Millisecond, queue: 50 * time.Millisecond}
	}
	s := &script{newWorld(scriptSeed(), cfg), t}
	s.shape(50 * time.Millisecond)
	s.bootUntilReady()
	job := s.joinBulk()
	for step := range 3 {
		s.wait(5 * time.Second)
		lead := s.relayAt[0][0].process
		for from, row := range lead.relay.core.Table(lead.now()) {
			for to, l := range row.Links {
				s.expect(l.Capacity < 1.6*capacity, "before step %d, the link %d>%d is believed to carry %.1f times what it does", step, from, to, l.Capacity/capacity)
			}
		}
		job.step(2*capacity, 4, 0)
	}
}
