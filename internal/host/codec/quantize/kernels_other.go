//go:build !amd64 || purego

package quantize

func encode(code, blocks []byte, b Bits) { encodePortable(code, blocks, b) }

func decode(blocks, code []byte, b Bits) { decodePortable(blocks, code, b) }

func within(got, want []byte, relative, absolute float32) bool {
	return withinPortable(got, want, relative, absolute)
}

func subtract(dst, a, b []byte, scale, limit float32) { subtractPortable(dst, a, b, scale, limit) }
