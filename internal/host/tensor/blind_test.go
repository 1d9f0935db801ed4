package tensor

import (
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/lab/known"
)

func TestAnAdderThatSwapsTwoElementsIsSeen(t *testing.T) {
	known.Issue(t, "adder-errors-that-cancel", "a wrong sum passed")
	const elements = 1024
	r := rand.New(rand.NewPCG(5, 6))
	terms := []Term{{Data: bell(r, F32, elements)}, {Data: bell(r, F32, elements)}}
	var expected Check
	for _, term := range terms {
		check := CheckOf(term.Data, F32)
		expected.Add(term, &check)
	}
	sum := make([]byte, 4*elements)
	rounding := Sum(sum, terms, F32, 1)
	first, other := get(sum, F32), get(sum[4*Lanes:], F32)
	put(sum, F32, other)
	put(sum[4*Lanes:], F32, first)
	if check := CheckOf(sum, F32); expected.Explains(&check, &rounding, F32, elements, len(terms), 1) {
		t.Error("a wrong sum passed the check")
	}
}
