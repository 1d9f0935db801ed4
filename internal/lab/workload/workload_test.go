package workload

import (
	"slices"
	"testing"
)

func TestSplit(t *testing.T) {
	for _, c := range []struct {
		total, count int
		skew         float64
		want         []int
	}{
		{10, 3, 0, []int{3, 4, 3}},
		{110, 3, 1, []int{60, 30, 20}},
		{1, 3, 0, []int{0, 1, 0}},
		{0, 0, 0, nil},
	} {
		if got := Split(c.total, c.count, c.skew); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
