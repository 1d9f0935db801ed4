package quantize

import (
	"encoding/binary"
	"math"
)

// These are the kernels in plain Go. Those in assembly must give the same bits.
// All take whole blocks of F32.

// The kernels in use.
var encode, decode, within, subtract = encodePortable, decodePortable, withinPortable, subtractPortable

const (
	signBit = 1 << 31
	// halfBias makes an int4 step count fit four bits without a sign.
	halfBias = 8
)

func get(p []byte, i int) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(p[4*i:])) }

func put(p []byte, i int, f float32) { binary.LittleEndian.PutUint32(p[4*i:], math.Float32bits(f)) }

// largestBits returns the bits of a block's largest magnitude, taking a NaN as larger than any.
func largestBits(block []byte) (largest uint32) {
	for i := range BlockLen {
		largest = max(largest, binary.LittleEndian.Uint32(block[4*i:])&^signBit)
	}
	return largest
}

func scaleOf(code []byte) float32 {
	return math.Float32frombits(uint32(binary.LittleEndian.Uint16(code)) << scaleShift)
}

func encodePortable(code, blocks []byte, b Bits) {
	steps := b.steps()
	for ; len(blocks) > 0; code, blocks = code[b.blockSize():], blocks[wideBlock:] {
		// A scale of zero could not be divided by.
		binary.LittleEndian.PutUint16(code, uint16(max(largestBits(blocks)>>scaleShift, 1)))
		scale := scaleOf(code)
		round := func(i int) byte {
			share := min(max(get(blocks, i)/scale, -1), 1)
			return byte(int8(math.RoundToEven(float64(share * steps))))
		}
		for i := range code[scaleSize:b.blockSize()] {
			if b == 8 {
				code[scaleSize+i] = round(i)
			} else {
				code[scaleSize+i] = (round(i) + halfBias) | (round(BlockLen/2+i)+halfBias)<<4
			}
		}
	}
}

func decodePortable(blocks, code []byte, b Bits) {
	step := 1 / b.steps()
	for ; len(code) > 0; code, blocks = code[b.blockSize():], blocks[wideBlock:] {
		scale := scaleOf(code)
		for i, count := range code[scaleSize:b.blockSize()] {
			if b == 8 {
				put(blocks, i, float32(float32(int8(count))*step)*scale)
			} else {
				put(blocks, i, float32(float32(int8(count&15)-halfBias)*step)*scale)
				put(blocks, BlockLen/2+i, float32(float32(int8(count>>4)-halfBias)*step)*scale)
			}
		}
	}
}

func withinPortable(got, want []byte, relative, absolute float32) bool {
	for ; len(want) > 0; got, want = got[wideBlock:], want[wideBlock:] {
		allowed := float32(math.Float32frombits(largestBits(want))*relative) + absolute
		for i := range BlockLen {
			off := get(got, i) - get(want, i)
			if !(off <= allowed && -off <= allowed) {
				return false
			}
		}
	}
	return true
}

// subtractPortable sets dst to (a-b) times scale, within limit either way.
func subtractPortable(dst, a, b []byte, scale, limit float32) {
	for i := range len(dst) / 4 {
		put(dst, i, min(max((get(a, i)-get(b, i))*scale, -limit), limit))
	}
}
