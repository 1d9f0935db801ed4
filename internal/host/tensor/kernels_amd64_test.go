//go:build !purego

package tensor

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Random bits hold every kind of value: NaNs, infinities, subnormals and sums that overflow.
func TestSumsMatchTheirPortableTwin(t *testing.T) {
	if !useAVX2 {
		t.Skip("this processor runs only the portable twin")
	}
	defer func() { useAVX2 = true }()
	source := rand.NewChaCha8([32]byte{})
	r := rand.New(source)
	for round := range 900 {
		dtype, elements := []DType{F32, BF16, F16}[round%3], r.IntN(3*blockLen)
		terms := make([]Term, 1+r.IntN(4))
		for i := range terms {
			terms[i] = Term{Data: bell(r, dtype, elements), Shift: uint8(r.IntN(3) / 2), Weight: uint16(r.IntN(2) * r.IntN(1000))}
			source.Read(terms[i].Data[:r.IntN(2)*len(terms[i].Data)])
		}
		divisor := 1 + r.IntN(2)*r.IntN(7)
		var totals, partials [2][]byte
		for i := range 2 {
			useAVX2 = i == 0
			totals[i], partials[i] = make([]byte, len(terms[0].Data)), make([]byte, len(terms[0].Data))
			Sum(totals[i], terms, dtype, divisor)
			Partial(partials[i], terms, dtype)
		}
		if !bytes.Equal(totals[0], totals[1]) || !bytes.Equal(partials[0], partials[1]) {
			t.Fatalf("round %d: %d terms of %d %v over %d differ", round, len(terms), elements, dtype, divisor)
		}
	}
}

func TestChecksOfBF16MatchTheirPortableTwin(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for elements := range 2*blockLen + 40 {
		var got, want laneSums
		data, wide := bell(r, BF16, elements), make([]byte, 4*elements)
		got.addNarrow(data, BF16)
		widenPortable(wide, data, BF16)
		want.addPortable(wide)
		if got != want {
			t.Fatalf("%d elements differ", elements)
		}
	}
}

func TestNarrowLaneSumsMatchThemToo(t *testing.T) {
	defer func(was bool) { useAVX512 = was }(useAVX512)
	useAVX512 = false
	TestLaneSumsMatchTheirPortableTwin(t)
}
