package gradient

import (
	"math"
	"slices"
)

// roundingBlock elements share a scale in a lossy codec.
const roundingBlock = 32

// bounds has, for each lossy codec, how far it may move an element, as a share of the largest magnitude in its block.
var bounds = map[string]float64{"int8": 1.0 / 254, "int4": 1.0 / 14}

// Through returns the step as it is summed with a codec. For a lossy one, results
// are then held to the bound in docs/arithmetic.md.
func (s *Step) Through(codec string) *Step {
	e, lossy := bounds[codec]
	if !lossy {
		return s
	}
	each := e + 0x1p-20 + math.Ldexp(2, -s.format.precision)
	rounded := *s
	rounded.exact, rounded.rounding = false, math.Pow(1+each, float64(s.ranks))-1
	return &rounded
}

// allow sets how far each element of a block may be from its sum.
func (s *Step) allow(b *blockSum) {
	if s.rounding == 0 {
		slack := s.slack()
		for i, magnitude := range &b.magnitude {
			b.allowed[i] = slack * magnitude
		}
		return
	}
	// No partial sum is beyond the total of the positive inputs, or that of the negative.
	for i, magnitude := range &b.magnitude {
		b.allowed[i] = (magnitude + math.Abs(b.sum[i])) / 2
	}
	for block := range slices.Chunk(b.allowed[:], roundingBlock) {
		reach := slices.Max(block)
		for i := range block {
			block[i] = s.rounding * reach
		}
	}
}
