//go:build !purego

package tensor

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
)

// eachInstructionSet runs a test with each set of kernels that the processor has. Whatever it gives to portably runs with none.
func eachInstructionSet(t *testing.T, test func(t *testing.T, portably func(func()))) {
	hasAVX2, hasAVX512 := useAVX2, useAVX512
	defer func() { useAVX512 = hasAVX512 }()
	for _, name := range []string{"AVX2", "AVX-512"} {
		t.Run(name, func(t *testing.T) {
			useAVX512 = name == "AVX-512"
			if !hasAVX2 || (useAVX512 && !hasAVX512) {
				t.Skip("this processor does not have it")
			}
			test(t, func(do func()) {
				useAVX2 = false
				defer func() { useAVX2 = true }()
				do()
			})
		})
	}
}

// drawn returns values at any alignment: ordinary ones, tiny ones, or with a stretch of random
// bits, which hold NaNs, infinities, subnormals and sums that overflow.
func drawn(r *rand.Rand, dtype DType, elements int) []byte {
	skew := r.IntN(64)
	data := append(make([]byte, skew), bell(r, dtype, elements)...)[skew:]
	switch from := r.IntN(len(data) + 1); r.IntN(6) {
	case 0:
		for i := range r.IntN(len(data) - from + 1) {
			data[from+i] = byte(r.Uint32())
		}
	case 1:
		for at := 0; at < len(data); at += dtype.Size() {
			put(data[at:], dtype, float32(r.NormFloat64()*dtype.Least()*math.Ldexp(1, r.IntN(14)-2)))
		}
	}
	return data
}

func TestSumsMatchTheirPortableTwin(t *testing.T) {
	eachInstructionSet(t, func(t *testing.T, portably func(func())) {
		r := rand.New(rand.NewPCG(1, 2))
		for round := range 900 {
			dtype, elements := []DType{F32, BF16, F16}[round%3], r.IntN(1+3*blockLen>>r.IntN(6))
			terms := make([]Term, 1+r.IntN(4)+round/890*usualTerms)
			for i := range terms {
				terms[i] = Term{Data: drawn(r, dtype, elements), Shift: uint8(r.IntN(3) / 2), Weight: uint16(r.IntN(2) * r.IntN(1000))}
			}
			divisor, size, skew := 1+r.IntN(2)*r.IntN(9), elements*dtype.Size(), r.IntN(64)
			// The bytes around the two sums show a store that is out of bounds.
			add := func() (both []byte, total, partial Rounding) {
				both = bytes.Repeat([]byte{0xa5}, 2*size+512)
				total = Sum(both[skew:][:size], terms, dtype, divisor)
				_, partial = Partial(both[skew+size+256:][:size], terms, dtype)
				return both, total, partial
			}
			got, total, partial := add()
			portably(func() {
				if want, wantTotal, wantPartial := add(); !bytes.Equal(got, want) || total != wantTotal || partial != wantPartial {
					t.Fatalf("round %d: %d terms of %d %v over %d differ", round, len(terms), elements, dtype, divisor)
				}
			})
			if !Repeats(got[skew:][:size], make([]byte, size), terms, dtype, divisor) {
				t.Fatalf("round %d does not repeat", round)
			}
		}
	})
}

// Each value of the type is added to half of its last place, and to a little more and less. That has every tie, and the edge of the range.
func TestKernelsRoundAtEveryBoundary(t *testing.T) {
	eachInstructionSet(t, func(t *testing.T, portably func(func())) {
		const elements = 2 * Lanes
		for _, dtype := range []DType{BF16, F16} {
			terms := []Term{{Data: make([]byte, 2*elements)}, {Data: make([]byte, 2*elements)}}
			got, want := make([]byte, 2*elements), make([]byte, 2*elements)
			for bits := range 1 << 16 {
				below := binary.LittleEndian.AppendUint16(nil, uint16(bits^1))
				at := 2 * (bits % (elements - 2))
				clear(terms[0].Data)
				clear(terms[1].Data)
				for i, share := range []float32{0.5, 0.496, 0.504}[:1+bits/2%3] {
					binary.LittleEndian.PutUint16(terms[0].Data[at+2*i:], uint16(bits))
					put(terms[1].Data[at+2*i:], dtype, share*(get(terms[0].Data[at:], dtype)-get(below, dtype)))
				}
				rounding := Sum(got, terms, dtype, 1)
				portably(func() {
					if Sum(want, terms, dtype, 1) != rounding || !bytes.Equal(got, want) {
						t.Fatalf("%v rounds differently beside %#x", dtype, bits)
					}
				})
			}
		}
	})
}

func TestChecksMatchTheirPortableTwin(t *testing.T) {
	eachInstructionSet(t, func(t *testing.T, portably func(func())) {
		r := rand.New(rand.NewPCG(3, 4))
		for round := range 1800 {
			dtype := []DType{F32, BF16, F16}[round%3]
			data := drawn(r, dtype, round/3)
			got := CheckOf(data, dtype)
			portably(func() {
				if want := CheckOf(data, dtype); got != want {
					t.Fatalf("%d of %v: %v, and its twin %v", round/3, dtype, got, want)
				}
			})
		}
	})
}
