package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func (s *script) spent() (sum float64) {
	for _, p := range s.live(relayRole) {
		sum += p.relay.core.Stats().Spent
	}
	return sum
}

// setPrices changes the cluster file of running relays. Sites 0 and 1 are on one continent, and 2 and 3 on another.
func (s *script) setPrices(price, slowdown float64) {
	for site := range s.relays {
		s.policies[site] = make([]mesh.Policy, len(s.relays))
		for to := range s.relays {
			if to/2 != site/2 {
				s.policies[site][to] = mesh.Policy{Price: price, Slowdown: slowdown}
			}
		}
	}
	for _, p := range s.live(relayRole) {
		p.relay.core.Reconfigure([]uint8{0, 1}, s.policies[p.site], mesh.Uplink{})
	}
	s.wait(2 * time.Second)
}

// On four like sites the fastest step sends four gradients between the continents. Two will do, in twice the time.
func TestStepsFollowPricesThatChangeWhileAJobRuns(t *testing.T) {
	for name, controlled := range map[string]bool{"with a controller": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const size = 12 << 20
			s := begin(t, cluster(4, 2, 1))
			job := s.joinBulk()
			if !controlled {
				s.kill(s.controllers[0])
			}
			s.wait(3 * time.Second)
			step := func() (seconds, gradients float64) {
				before := s.spent()
				seconds = job.step(size, 4, 0).Seconds()
				return seconds, (s.spent() - before) * mesh.Gigabyte / size
			}
			free, cost := step()
			s.expect(cost == 0, "with no prices a step costs %v", cost)
			for _, c := range []struct{ slowdown, gradients float64 }{{0, 4}, {0.5, 3}, {1, 2}, {0, 4}} {
				s.setPrices(1, c.slowdown)
				took, gradients := step()
				t.Logf("with a slowdown of %v a step takes %.2f times as long, and pays for %.2f gradients", c.slowdown, took/free, gradients)
				overhead := 1.2  // of headers, parity and repairs
				if !controlled { // and hosts' own trees are rougher
					overhead = 1.25
				}
				s.expect(took < 1.12*free*(1+c.slowdown) && gradients < overhead*c.gradients, "that is too slow, or too dear")
			}
		})
	}
}

// From 0 to 1 there is a free link, and two detours that each pay twice. Twice the least time needs only half of one.
func TestAStreamKeepsToThePlannedPartOfADearPath(t *testing.T) {
	t.Parallel()
	const size = 40 << 20
	s := begin(t, cluster(4, 2, 1))
	s.setPrices(1, 1)
	began, before := s.now, s.spent()
	s.delivered(s.addFlow(s.hostAt[0][0], s.hostAt[1][0], 0, behaviour{size: size, piece: 64 << 10}, behaviour{size: 1, piece: 1}, false))
	pace, paid := size/(s.now-began).Seconds()/2e6, (s.spent()-before)*mesh.Gigabyte/size
	t.Logf("it goes at %.2f of a link, and pays for %.2f times its bytes", pace, paid)
	s.expect(pace > 1.2 && paid < 0.9, "one and a half links would pay for 0.67")
}
