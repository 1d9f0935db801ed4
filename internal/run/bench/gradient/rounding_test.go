package gradient

import (
	"slices"
	"testing"
)

// Worst cases add up, so int4's bound is half of a block's largest partial sum at
// six sites, and at sixteen is more than all of it.
func TestALossyBoundHidesNoLostOrDoubledChunk(t *testing.T) {
	const chunk, chunks = 56 << 10, 10
	for codec, counts := range map[string][]int{"int8": {2, 3, 6, 16}, "int4": {2, 3, 6}} {
		for _, name := range []string{"f32", "bf16", "f16"} {
			for _, sites := range counts {
				s, all := NewStep(mustFormat(t, name), Floats, sites, 1, 0).Through(codec), firstRanks(sites)
				elements := chunk * chunks / s.format.size
				right := sumOf(s, 0, elements, all...)
				for bug, wrong := range map[string][]byte{
					"lost":      sumOf(s, 0, elements, all[1:]...),
					"doubled":   sumOf(s, 0, elements, append(all, 0)...),
					"misplaced": slices.Concat(right[chunk:], right[:chunk]),
				} {
					for part := range chunks {
						if s.Check(right, 0, part, chunks) != nil || s.Check(wrong, 0, part, chunks) == nil {
							t.Errorf("%s of %s, %d sites: chunk %d passed though %s, or failed though right", codec, name, sites, part, bug)
						}
					}
				}
			}
		}
	}
}
