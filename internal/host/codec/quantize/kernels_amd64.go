//go:build !purego

package quantize

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		encode = func(code, blocks []byte, b Bits) { encodeAVX2(code, blocks, b, b.steps()) }
		decode = func(blocks, code []byte, b Bits) { decodeAVX2(blocks, code, b, 1/b.steps()) }
		within, subtract = withinAVX2, subtractAVX2
	}
}

// Each of these takes at least one block.

func encodeAVX2(code, blocks []byte, b Bits, steps float32)

func decodeAVX2(blocks, code []byte, b Bits, step float32)

func withinAVX2(got, want []byte, relative, absolute float32) bool

func subtractAVX2(dst, a, b []byte, scale, limit float32)
