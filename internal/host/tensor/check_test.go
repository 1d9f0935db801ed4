package tensor

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestConversionsMatchTheirPortableTwins(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, dtype := range []DType{BF16, F16} {
		var halves, wide []byte
		for bits := range 1 << 16 {
			half := binary.LittleEndian.AppendUint16(nil, uint16(bits))
			if v := get(half, dtype); finite(v) {
				halves = append(halves, half...)
				for _, low := range []uint32{0, 0x1000, 0x8000, r.Uint32N(1 << 16)} { // ties among them
					wide = binary.LittleEndian.AppendUint32(wide, math.Float32bits(v)|low)
				}
			}
		}
		want := make([]byte, 2*len(halves))
		widenPortable(want, halves, dtype)
		if !bytes.Equal(Widen(make([]byte, len(want)), halves, dtype), want) {
			t.Errorf("%v widens differently", dtype)
		}
		got, want := make([]byte, len(wide)/2), make([]byte, len(wide)/2)
		Narrow(got, wide, dtype)
		narrowPortable(want, wide, dtype)
		if !bytes.Equal(got, want) {
			t.Errorf("%v narrows differently", dtype)
		}
	}
}

// bell returns standard normal values.
func bell(r *rand.Rand, dtype DType, elements int) []byte {
	b := make([]byte, elements*dtype.Size())
	for at := 0; at < len(b); at += dtype.Size() {
		put(b[at:], dtype, float32(r.NormFloat64()))
	}
	return b
}

func TestTheAccountRoundsAsTheAdderDoes(t *testing.T) {
	for _, dtype := range []DType{BF16, F16} {
		var narrow [2]byte
		for high := range uint32(1 << 20) { // so the lowest bit that is set is at or below that of every tie
			for _, bits := range []uint32{high<<12 - 1, high << 12, high<<12 + 1} {
				f := math.Float32frombits(bits)
				put(narrow[:], dtype, f)
				want := get(narrow[:], dtype)
				if inRange := bits&^signBit < outOfRange[dtype]; inRange != finite(want) || (inRange && roundAfresh(f, dtype) != want) {
					t.Fatalf("%v: %#x rounds to %g, but afresh to %g; in range: %v", dtype, bits, want, roundAfresh(f, dtype), inRange)
				}
			}
		}
	}
}

// The sizes are those that docs/arithmetic.md gives, for a full slice.
func TestWhatTheCheckSeesAndWhatItCannot(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for dtype, least := range map[DType]float32{F32: 0.002, BF16: 0.004, F16: 0.004} {
		elements := 56 << 10 / dtype.Size()
		var terms []Term
		var expected Check
		for range 6 {
			data := bell(r, dtype, elements)
			check := CheckOf(data, dtype)
			terms = append(terms, Term{Data: data})
			expected.Add(terms[0], &check)
		}
		passes := func(terms []Term, spoil func(sum []byte)) bool {
			sum := make([]byte, len(terms[0].Data))
			rounding := Sum(sum, terms, dtype, 1)
			spoil(sum)
			check := CheckOf(sum, dtype)
			return expected.Explains(&check, &rounding, dtype, elements, 6, 1)
		}
		const mean = 1.954 // magnitude, of a sum of six
		// add changes the first element of a lane that is so small that any type can hold the change.
		add := func(sum []byte, i int, times float32) {
			for math.Abs(float64(get(sum[i*dtype.Size():], dtype))) > 0.02 {
				i += Lanes
			}
			put(sum[i*dtype.Size():], dtype, get(sum[i*dtype.Size():], dtype)+times*mean)
		}
		nothing := func([]byte) {}
		for bug, seen := range map[string]bool{
			"a lost term":       !passes(terms[1:], nothing),
			"a doubled term":    !passes(append(slices.Clone(terms), terms[2]), nothing),
			"one wrong element": !passes(terms, func(sum []byte) { add(sum, 77, least) }),
			"a NaN":             !passes(terms, func(sum []byte) { add(sum, 77, float32(math.NaN())) }),
			"zeros":             !passes(terms, func(sum []byte) { clear(sum[len(sum)/2:]) }),
		} {
			if !seen {
				t.Errorf("%v: %s was not seen", dtype, bug)
			}
		}
		for blind, passed := range map[string]bool{
			"no error":           passes(terms, nothing),
			"a small error":      passes(terms, func(sum []byte) { add(sum, 77, least/4) }),
			"errors that cancel": passes(terms, func(sum []byte) { add(sum, 77, least); add(sum, 77+400*Lanes, -least) }),
		} {
			if !passed {
				t.Errorf("%v: %s was seen, so the documents are too modest", dtype, blind)
			}
		}
	}
}
