package sample

import (
	"encoding/binary"
	"math"
	"testing"
)

// Every finite 16-bit number must survive Get and Put, and the point halfway to
// the next must go to whichever of the two is even.
func TestHalvesRoundToNearestEven(t *testing.T) {
	for kind, known := range map[string]struct{ one, infinity uint16 }{BF16: {0x3f80, 0x7f80}, F16: {0x3c00, 0x7c00}} {
		get := func(bits uint16) float32 { return Get(binary.LittleEndian.AppendUint16(nil, bits), kind) }
		put := func(value float32) uint16 {
			var b [2]byte
			Put(b[:], kind, value)
			return binary.LittleEndian.Uint16(b[:])
		}
		if get(known.one) != 1 || !math.IsInf(float64(get(known.infinity)), 1) {
			t.Fatalf("%s has the wrong layout", kind)
		}
		for bits := range known.infinity - 1 {
			low, high := get(bits), get(bits+1)
			middle := low + (high-low)/2
			if put(low) != bits || put(-low) != bits|0x8000 || put(middle) != bits+bits&1 ||
				put(math.Nextafter32(middle, low)) != bits || put(math.Nextafter32(middle, high)) != bits+1 {
				t.Fatalf("%s rounds wrongly near %#x", kind, bits)
			}
		}
	}
}

func TestWholeInputsAreNonzeroAndSumExactly(t *testing.T) {
	for _, kind := range []string{F32, BF16, F16} {
		for sites, terms := range map[int]float64{2: 8, 8: 8, 9: 9, 16: 16, 26: 26} {
			data := make([]byte, 40_000)
			Fill(data, 1, kind, false, sites)
			for at := 0; at < len(data); at += Size(kind) {
				value := math.Abs(float64(Get(data[at:], kind)))
				if value == 0 || value != math.Trunc(value) || value*terms > math.Ldexp(1, Precision(kind)) {
					t.Fatalf("%s input for %d sites holds %g", kind, sites, value)
				}
			}
		}
	}
}
