package reduce

import (
	"math"
	"slices"
)

// MaxWeight bounds a site's weight, so that the total is exact in float32.
const MaxWeight = math.MaxUint16

// Weights says how many times each site counts in an average. They are in their
// lowest terms, so equal weights are all 1 and cost neither time nor a rounding.
type Weights struct {
	byRank []int
	total  int
}

func newWeights(given []int, ranks int) Weights {
	w := Weights{byRank: slices.Repeat([]int{1}, ranks)}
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

// weigh says how many times the terms of a task count. A weighted input is rounded if it travels, and the root's is
// not, so the bits would depend on where the root is. In a reproducible job, whose trees are stars, the root applies every weight.
// So do the roots of a sum that is added everywhere.
func (o *Op) weigh(t *Task, atRoot bool) {
	j := o.attempt.job
	atRootOnly := j.cfg.Reproducible || o.addedEverywhere()
	if !o.spec.Average || (atRootOnly && len(t.inputs) == 0 && !atRoot) {
		return
	}
	t.sum.Weight = uint16(j.weights.byRank[j.rank])
	t.sum.MeanWeight = uint16((j.weights.total + len(j.sites) - 1) / len(j.sites))
	for i, in := range t.inputs {
		if atRootOnly && in.ranks.Len() == 1 {
			t.sum.Weights[i] = uint16(j.weights.byRank[in.from])
		}
	}
}
