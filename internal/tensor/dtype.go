// Package tensor adds arrays of floating-point values held as little-endian
// bytes. Whatever the element type, it adds in float32 and rounds once. A
// partial sum keeps its type's width, and is scaled down if it would overflow.
package tensor

import "fmt"

// DType is an element type. The zero value is not valid.
type DType uint8

// The element types. Their numbers travel on the wire.
const (
	F32  DType = iota + 1 // IEEE 754 binary32
	BF16                  // the upper half of a binary32
	F16                   // IEEE 754 binary16
)

// Valid reports whether t is a known type.
func (t DType) Valid() bool { return t >= F32 && t <= F16 }

// Size returns the bytes in one element, or 0 if t is not valid.
func (t DType) Size() int {
	switch t {
	case F32:
		return 4
	case BF16, F16:
		return 2
	}
	return 0
}

func (t DType) String() string {
	switch t {
	case F32:
		return "f32"
	case BF16:
		return "bf16"
	case F16:
		return "f16"
	}
	return fmt.Sprintf("dtype(%d)", uint8(t))
}

// Parse returns the type that String gives this name.
func Parse(name string) (DType, error) {
	for t := F32; t.Valid(); t++ {
		if t.String() == name {
			return t, nil
		}
	}
	return 0, fmt.Errorf("unknown element type %q: use f32, bf16 or f16", name)
}
