package codec

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/host/tensor"
)

// Sites may have different processors. `make portable` holds the kernels in Go, and arm64, to the bits that amd64 gave.
func TestEveryMachineGivesTheSameBits(t *testing.T) {
	all, w := sha256.New(), new(Worker)
	for _, c := range All {
		r := rand.New(rand.NewPCG(1, 2))
		for range 200 {
			tr := randomTree(r)
			tr.Codec = c
			result, err := tr.sum(w)
			fmt.Fprint(all, result, err)
		}
	}
	if got, want := fmt.Sprintf("%x", all.Sum(nil)[:8]), "7e4f1d6642712c31"; got != want {
		t.Errorf("the results hash to %s, not %s; if you have added a codec, put the new hash here", got, want)
	}
}

func TestEveryMachineGivesTheSameNaN(t *testing.T) {
	term := func(v float64) tensor.Term {
		return tensor.Term{Data: binary.LittleEndian.AppendUint64(nil, math.Float64bits(v))}
	}
	for rule, first := range map[tensor.Rule]float64{tensor.Add: math.Inf(1), tensor.Multiply: 0} {
		result := make([]byte, 8)
		tensor.Sum(result, []tensor.Term{term(first), term(math.Inf(-1))}, tensor.F64.With(rule), 1)
		if got := binary.LittleEndian.Uint64(result); got != 0x7ff8<<48 {
			t.Errorf("the %v of %v and -Inf has the bits %x", rule, first, got)
		}
	}
}
