package braid

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

// The first site's input is beyond the range of float32, and the others bring the sum back within it.
func TestAScaledInputCountsItsTimes(t *testing.T) {
	t.Parallel()
	int8s, _ := ParseCodec("int8")
	inputs, shifts := []float32{0x1p127, -0x1p127, -0x1p127}, []uint8{2, 1, 0}
	for _, cfg := range []JobConfig{{}, {Reproducible: true}, {MinSites: 2}, {Codec: int8s, ErrorFeedback: true}} {
		t.Run(fmt.Sprint(cfg.Reproducible, cfg.MinSites, cfg.Codec), func(t *testing.T) {
			onStage(t, 3, 1, func(s *stage) {
				jobs, _ := s.joinAll(cfg, s.boot(0, 0), s.boot(1, 0), s.boot(2, 0))
				for _, size := range []int{1, 50_000, 50_000} {
					sums := make([][]float32, len(jobs))
					aborted := s.stepTogether(jobs, func(i int, step *Step) {
						g, _ := jobs[i].Group(0)
						sums[i] = make([]float32, size)
						AllReduce(s.Context(), step, g.Scaled(shifts[i]), sums[i], slices.Repeat(inputs[i:i+1], size), Sum)
					})
					isOff := func(sum float32) bool { return !(math.Abs(float64(sum)/0x1p127-1) < 0.1) }
					if aborted.Cause != 0 || slices.ContainsFunc(slices.Concat(sums...), isOff) {
						s.Errorf("%d elements sum to %g, with %+v", size, sums[0][0], aborted)
					}
				}
			})
		})
	}
}

func TestOnlyASumOfFloatsIsScaled(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 1, func(s *stage) {
		jobs, _ := s.joinAll(JobConfig{}, s.boot(0, 0), s.boot(1, 0))
		for _, call := range []struct {
			t     DType
			r     Reduction
			shift uint8
		}{{F32, Average, 1}, {F32, Max, 1}, {I32, Sum, 1}, {F32, Sum, 17}} {
			aborted := s.stepTogether(jobs, func(i int, step *Step) {
				g, _ := jobs[i].Group(0)
				step.AllReduce(s.Context(), g.Scaled(call.shift), make([]byte, 4), make([]byte, 4), call.t, call.r)
			})
			if !strings.Contains(aborted.Reason, "scaled") {
				s.Errorf("%+v gives %+v", call, aborted)
			}
		}
	})
}
