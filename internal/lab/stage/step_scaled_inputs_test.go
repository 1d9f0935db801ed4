package stage

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid"
)

// The first site's input is beyond the range of float32, and the others bring the sum back within it.
func TestAScaledInputCountsItsTimes(t *testing.T) {
	t.Parallel()
	int8s, _ := braid.ParseCodec("int8")
	inputs, shifts := []float32{0x1p127, -0x1p127, -0x1p127}, []uint8{2, 1, 0}
	for _, cfg := range []braid.JobConfig{{}, {Reproducible: true}, {MinSites: 2}, {Codec: int8s, ErrorFeedback: true}} {
		t.Run(fmt.Sprint(cfg.Reproducible, cfg.MinSites, cfg.Codec), func(t *testing.T) {
			OnStage(t, 3, 1, func(s *Stage) {
				jobs, _ := s.JoinAll(cfg, s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
				for _, size := range []int{1, 50_000, 50_000} {
					sums := make([][]float32, len(jobs))
					aborted := s.StepTogether(jobs, func(i int, step *braid.Step) {
						g, _ := jobs[i].Group(0)
						sums[i] = make([]float32, size)
						braid.AllReduce(s.Context(), step, g.Scaled(shifts[i]), sums[i], slices.Repeat(inputs[i:i+1], size), braid.Sum)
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
	OnStage(t, 2, 1, func(s *Stage) {
		jobs, _ := s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(1, 0))
		for _, call := range []struct {
			t     braid.DType
			r     braid.Reduction
			shift uint8
		}{{braid.F32, braid.Average, 1}, {braid.F32, braid.Max, 1}, {braid.I32, braid.Sum, 1}, {braid.F32, braid.Sum, 17}} {
			aborted := s.StepTogether(jobs, func(i int, step *braid.Step) {
				g, _ := jobs[i].Group(0)
				step.AllReduce(s.Context(), g.Scaled(call.shift), make([]byte, 4), make([]byte, 4), call.t, call.r)
			})
			if !strings.Contains(aborted.Reason, "scaled") {
				s.Errorf("%+v gives %+v", call, aborted)
			}
		}
	})
}
