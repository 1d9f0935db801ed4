package tensor

import (
	"math/rand/v2"
	"testing"
)

// The inputs are random bits, so among them are infinities, NaNs and sums that overflow.
func TestEverySumRepeatsAndNoDamagedOneDoes(t *testing.T) {
	r := rand.NewChaCha8([32]byte{1})
	for dtype := DType(1); dtype != 0; dtype++ {
		if !dtype.Valid() {
			continue
		}
		sum, spare := make([]byte, 5000*dtype.Size()), make([]byte, 5000*dtype.Size())
		terms := make([]Term, 3)
		for i := range terms {
			terms[i].Data = make([]byte, len(sum))
			r.Read(terms[i].Data)
		}
		for name, add := range map[string]func() (divisor int){
			"a sum":         func() int { Sum(sum, terms, dtype, 1); return 1 },
			"a partial sum": func() int { shift, _ := Partial(sum, terms, dtype); return 1 << shift },
		} {
			divisor := add()
			if !Repeats(sum, spare, terms, dtype, divisor) {
				t.Errorf("%v: %s does not repeat", dtype, name)
			}
			sum[r.Uint64()%uint64(len(sum))] ^= 1
			if Repeats(sum, spare, terms, dtype, divisor) {
				t.Errorf("%v: %s repeats with a bit flipped", dtype, name)
			}
		}
	}
}
