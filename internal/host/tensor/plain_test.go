package tensor

import (
	"math"
	"testing"
)

// Every rule is compared with Gloo's, on every type, in python/tests/test_programs.py.

func f64Term(v float64, weight uint16) Term {
	term := Term{Data: make([]byte, 8), Weight: weight}
	putFloat(term.Data, F64, v)
	return term
}

func TestAnAverageOfTheLargestFloat64sIsFinite(t *testing.T) {
	for weight := uint16(1); weight < 200; weight++ {
		partial := Term{Data: make([]byte, 8)}
		partial.Shift, _ = Partial(partial.Data, []Term{f64Term(math.MaxFloat64, weight), f64Term(math.MaxFloat64, 3)}, F64)
		result := make([]byte, 8)
		Sum(result, []Term{partial, f64Term(math.MaxFloat64, 7)}, F64, int(weight)+10)
		if got := getFloat(result, F64); math.IsInf(got, 0) || got < math.MaxFloat64*(1-1e-15) {
			t.Fatalf("with a weight of %d it is %g", weight, got)
		}
	}
}

func TestASumOfFloat64sIsInfiniteOnlyIfItIsOutOfRange(t *testing.T) {
	const most = math.MaxFloat64
	for _, c := range [][4]float64{{most, most, -most, most}, {most, most, 0, math.Inf(1)}, {math.Inf(-1), most, most, math.Inf(-1)}} {
		result := make([]byte, 8)
		Sum(result, []Term{f64Term(c[0], 0), f64Term(c[1], 0), f64Term(c[2], 0)}, F64, 1)
		if got := getFloat(result, F64); got != c[3] {
			t.Errorf("the sum of %v is %g, not %g", c[:3], got, c[3])
		}
	}
}
