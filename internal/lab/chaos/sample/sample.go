// Package sample makes a chaos run's data from keys, so that the record need
// not hold it. It has its own number formats, and shares nothing with Braid's.
// The simulator's oracle uses them too.
package sample

import (
	"encoding/binary"
	"io"
	"math"
	"math/bits"
	"math/rand/v2"
)

// The element types. Any other name means plain bytes.
const (
	F32  = "f32"
	BF16 = "bf16"
	F16  = "f16"
)

// leastTerms is how many whole-number inputs can be added with no rounding, however few the sites.
const leastTerms = 8

// Size returns the bytes in one element.
func Size(kind string) int {
	switch kind {
	case F32:
		return 4
	case BF16, F16:
		return 2
	}
	return 1
}

// Precision returns the bits in a number's significand.
func Precision(kind string) int {
	switch kind {
	case BF16:
		return 8
	case F16:
		return 11
	}
	return 24
}

// Fill makes an input. Its numbers are never zero, so every one shows in a sum.
// Unless rounds is set they are whole, and so small that every sum over so many sites is exact.
func Fill(dst []byte, key uint64, kind string, rounds bool, sites int) {
	size := Size(kind)
	if size == 1 {
		_, _ = io.ReadFull(Bytes(key), dst) // it never ends
		return
	}
	random := rand.NewPCG(key, 0)
	largest := uint64(1) << (Precision(kind) - bits.Len(uint(max(sites, leastTerms)-1)))
	for at := 0; at < len(dst); at += size {
		draw := random.Uint64()
		value := float32(1 + draw&(largest-1))
		if rounds {
			value = math.Float32frombits(123<<23 + uint32(draw)%(6<<23)) // 1/16 to 4
		}
		if draw>>63 == 1 {
			value = -value
		}
		Put(dst[at:], kind, value)
	}
}

// Bytes returns endless random bytes.
func Bytes(key uint64) io.Reader {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], key)
	return rand.NewChaCha8(seed)
}

// Put writes a finite number that the type has room for, rounded to nearest even.
func Put(dst []byte, kind string, value float32) {
	bits := math.Float32bits(value)
	sign := uint16(bits>>31) << 15
	switch magnitude := math.Abs(float64(value)); {
	case kind == F32:
		binary.LittleEndian.PutUint32(dst, bits)
	case kind == BF16:
		binary.LittleEndian.PutUint16(dst, dropBits(bits, 16))
	case magnitude < 0x1p-14:
		binary.LittleEndian.PutUint16(dst, sign|uint16(math.RoundToEven(magnitude*0x1p24)))
	default:
		binary.LittleEndian.PutUint16(dst, sign|dropBits(bits&^(1<<31)-(127-15)<<23, 13))
	}
}

func dropBits(bits uint32, n int) uint16 {
	kept, dropped, half := bits>>n, bits&(1<<n-1), uint32(1)<<(n-1)
	if dropped > half || (dropped == half && kept&1 == 1) {
		kept++
	}
	return uint16(kept)
}

// Get reads a number.
func Get(src []byte, kind string) float32 {
	if kind == F32 {
		return math.Float32frombits(binary.LittleEndian.Uint32(src))
	}
	bits := uint32(binary.LittleEndian.Uint16(src))
	if kind == BF16 {
		return math.Float32frombits(bits << 16)
	}
	var value float32
	switch exponent, fraction := bits>>10&31, bits&1023; exponent {
	case 0:
		value = float32(fraction) * 0x1p-24
	case 31:
		value = math.Float32frombits(255<<23 | fraction<<13)
	default:
		value = math.Float32frombits((exponent+127-15)<<23 | fraction<<13)
	}
	if bits>>15 == 1 {
		return -value
	}
	return value
}
