package collective

import (
	"math"
	"slices"
)

// MaxWeight bounds a site's weight, so that the total is exact in float32.
const MaxWeight = math.MaxUint16

// weights says how many times each site counts in an average. They are in their
// lowest terms, so equal weights are all 1 and cost neither time nor a rounding.
type weights struct {
	byRank []int
	total  int
}

func newWeights(given []int, ranks int) weights {
	w := weights{byRank: slices.Repeat([]int{1}, ranks)}
	copy(w.byRank, given)
	common := 0
	for _, weight := range w.byRank {
		common = greatestCommonDivisor(common, weight)
	}
	for rank := range w.byRank {
		w.byRank[rank] /= common
		w.total += w.byRank[rank]
	}
	return w
}

func greatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// ownWeight returns how many times this member's input counts.
func (o *Op) ownWeight() uint16 {
	if !o.spec.Average {
		return 1
	}
	j := o.step.job
	return uint16(j.weights.byRank[j.rank])
}
