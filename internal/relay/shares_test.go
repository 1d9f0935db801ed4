package relay

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestFetchesKeepAnEighthBesideAnyJobs(t *testing.T) {
	for _, weights := range [][]mesh.Weight{{100}, {1000}, {100, 100, 100, 100, 100, 100, 100, 100, 100, 100}, {10000, 50}} {
		var s shares
		now := time.Unix(1e9, 0)
		plain := s.admit(now, mesh.Badge{Weight: mesh.PlainWeight}, 1e6)
		for i, weight := range weights {
			s.admit(now, mesh.Badge{Party: uint32(i + 1), Weight: weight}, 1e6)
		}
		if part := plain.weight / s.weight; math.Abs(part-0.125) > 0.005 {
			t.Errorf("beside jobs of weights %v they have %.3f", weights, part)
		}
	}
}
