//go:build !purego

package quantize

import "golang.org/x/sys/cpu"

var useAVX2 = cpu.X86.HasAVX2

func encode(code, blocks []byte, b Bits) {
	if useAVX2 {
		encodeAVX2(code, blocks, b, b.steps())
	} else {
		encodePortable(code, blocks, b)
	}
}

func decode(blocks, code []byte, b Bits) {
	if useAVX2 {
		decodeAVX2(blocks, code, b, 1/b.steps())
	} else {
		decodePortable(blocks, code, b)
	}
}

func within(got, want []byte, relative, absolute float32) bool {
	if useAVX2 {
		return withinAVX2(got, want, relative, absolute)
	}
	return withinPortable(got, want, relative, absolute)
}

func subtract(dst, a, b []byte, scale, limit float32) {
	if useAVX2 {
		subtractAVX2(dst, a, b, scale, limit)
	} else {
		subtractPortable(dst, a, b, scale, limit)
	}
}

// Each of these takes at least one block.

//go:noescape
func encodeAVX2(code, blocks []byte, b Bits, steps float32)

//go:noescape
func decodeAVX2(blocks, code []byte, b Bits, step float32)

//go:noescape
func withinAVX2(got, want []byte, relative, absolute float32) bool

//go:noescape
func subtractAVX2(dst, a, b []byte, scale, limit float32)
