package sim

import (
	"slices"
	"testing"
	"time"
)

// The plan's trees take 0.58 s. From the third step on, all slices have a calendar's.
func TestAFragmentGoesByItsCalendarWhateverFails(t *testing.T) {
	heavy(t)
	const scale, size = 20, 213e6 / 20
	cfg := cluster(6, 2, 2)
	cfg.laneRate = 2500 * bytesPerMbit / scale
	sc := standard(t, "larkspur").Scale(scale)
	cfg.link = func(from, to int) linkSpec { return linkAt(sc, from, to, 0) }
	s := begin(t, cfg)
	job := s.joinBulk()
	var took []time.Duration
	for range 5 {
		s.wait(time.Second / 2)
		took = append(took, job.step(size, 8, 0))
	}
	s.expect(slices.Sorted(slices.Values(took[2:]))[1] < 530*time.Millisecond, "steps took %v", took)
	for _, fault := range []func(){
		func() { s.kill(s.relayAt[1][0]) },
		func() { s.links[0][4].cut, s.links[4][0].cut = true, true },
		func() { s.links[2][3].capacity /= 20 },
	} {
		s.wait(time.Second / 2)
		s.after(100*time.Millisecond, fault)
		took := job.step(size, 8, 0)
		s.expect(took < 2*time.Second, "with a fault a step took %v", took)
	}
}
