package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// Even trees would have each host pass 1.6 times its input. As a leaf it passes it once.
func TestSlowHostsPassEachSliceOnceFromTheirFirstStepUntilTheyRecover(t *testing.T) {
	const size, rate = 16 << 20, 3e6
	onLinks := seconds(size * 8 / (20 * 10e6)) // eight edges of twenty
	s := begin(t, flawless(5, 2, 1, 10e6))
	job := s.joinBulk()
	s.wait(2 * time.Second)
	slow := []*machine{s.hostAt[0][0], s.hostAt[2][0], s.hostAt[3][0]}
	for _, m := range slow {
		s.sicken(m, scenario.Illness{Mbps: rate / bytesPerMbit})
	}
	for step := range 2 {
		s.wait(time.Second)
		took, asLeaf := job.step(size, 4, 0), seconds(size/rate)
		s.expect(took < asLeaf*13/10, "slow step %d took %v, where a leaf needs %v", step, took, asLeaf)
	}
	for _, m := range slow {
		s.cure(m)
	}
	s.wait(time.Second)
	took := job.step(size, 4, 0)
	s.expect(took < onLinks*2, "once they had recovered a step took %v, where the links need %v", took, onLinks)
}

// One host of each site has over half of the bytes. By themselves those hosts would pass 1.6 times their input.
func TestSiblingsAddAndForwardForBusyHosts(t *testing.T) {
	const size, groups, skew, rate = 24 << 20, 4, 1.5, 5e6
	s := begin(t, flawless(5, 2, groups, 10e6))
	job := s.joinBulk()
	for _, m := range slices.Concat(s.hostAt...) {
		s.sicken(m, scenario.Illness{Mbps: rate / bytesPerMbit})
	}
	asLeaf := seconds(float64(scenario.Sizes(size, groups, skew, 4)[0]) / rate)
	for step := range 3 {
		s.wait(time.Second)
		took := job.step(size, groups, skew)
		t.Logf("step %d takes %v for %v", step, took, asLeaf)
		s.expect(took < asLeaf*3/2 || step == 0, "step %d took %v, where a leaf needs %v", step, took, asLeaf)
	}
}
