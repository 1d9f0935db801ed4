package relay

import (
	"slices"
	"testing"
	"time"
)

// probesAt plays steps of two seconds that begin at the given seconds, each with so much notice, and returns when links are probed.
func probesAt(notice float64, starts ...float64) (at []float64) {
	var r rhythm
	for tenth := range int(10*starts[len(starts)-1]) + 1 {
		now := float64(tenth)/10 + 0.01
		within := func(from, to float64) bool {
			return slices.ContainsFunc(starts, func(start float64) bool { return now >= start+from && now < start+to })
		}
		if r.beat(time.Unix(1e9, int64(now*1e9)), within(0, 2), within(-notice, 0)) {
			at = append(at, float64(tenth)/10)
		}
	}
	return at
}

func TestATrainersWordTimesTheProbe(t *testing.T) {
	if got := probesAt(0.9, 1, 25, 32, 60); !slices.Equal(got, []float64{0.1, 24.1, 31.1, 59.1}) {
		t.Errorf("with word of each step, the probes are at %v", got)
	}
	if got := probesAt(0.1, 1, 11, 21); !slices.ContainsFunc(got, func(at float64) bool { return at > 19.8 && at < 20.3 }) {
		t.Errorf("word that comes too late has stopped the guess: the probes are at %v", got)
	}
}

func TestTheSecondStepFindsARecentProbeWhateverTheGap(t *testing.T) {
	for gap := 5.0; gap < 40; gap++ {
		got := probesAt(0, 1, 3+gap)
		if age := 3 + gap - got[len(got)-1]; age > max(3.2, gap/4) || len(got) > 9 {
			t.Errorf("in a first gap of %v s the probes are at %v", gap, got)
		}
	}
}
