package codec

import (
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/plant"
)

// The planted bugs of this package.

// unchecked reports whether the check of the sum is off: to measure its cost, or so
// that a planted bug gets as far as the independent checker that it is meant to test.
func unchecked() bool {
	return plant.On(plant.Unchecked) || plant.On(plant.DoubleAdd) || plant.On(plant.UncheckedBitFlip)
}

// spoilt picks the slices that a bug strikes.
func spoilt(s Slice) bool { return s.Number%3 == 1 }

// raise flips the top bit of the first value's exponent.
func raise(values []byte, s Slice) {
	if spoilt(s) && s.Type.Valid() && len(values) > 0 {
		values[s.Type.Size()-1] ^= 0x40
	}
}

func plantInTerms(list []tensor.Term, s Slice) []tensor.Term {
	if (plant.On(plant.DoubleAdd) || plant.On(plant.AdderRepeats)) && len(list) > 1 && spoilt(s) {
		return append(list, list[0])
	}
	return list
}

func plantInTerm(values []byte, s Slice) {
	if plant.On(plant.TermBitFlip) {
		raise(values, s)
	}
	if plant.On(plant.TermNudge) && spoilt(s) && s.Type == tensor.F32 && len(values) > 4*tensor.Lanes*16 {
		values[0] ^= 1
	}
}

func plantInSum(values []byte, s Slice) {
	if plant.On(plant.AdderBitFlip) {
		raise(values, s)
	}
	if plant.On(plant.AdderSwaps) && spoilt(s) && s.Type.Valid() && len(values) > tensor.Lanes*s.Type.Size() {
		for i := range s.Type.Size() {
			other := i + tensor.Lanes*s.Type.Size()
			values[i], values[other] = values[other], values[i]
		}
	}
}

func plantInDecoded(values []byte, s Slice) {
	if plant.On(plant.DecoderBitFlip) && spoilt(s) && len(values) > 0 {
		values[0] ^= 1
	}
}

func plantInCode(code []byte, s Slice) {
	if plant.On(plant.EncoderBitFlip) && spoilt(s) {
		code[len(code)/2] ^= 0x40
	}
}
