// Package tensor adds arrays of floating-point values held as little-endian
// bytes. Whatever a gradient's element type, it adds in float32 and rounds once. A
// partial sum keeps its type's width, and is scaled down if it would overflow.
//
// It also adds float64 and integers, and combines any type in ways other than
// adding (plain.go). Those are for counters, flags and statistics.
package tensor

import (
	"fmt"
	"slices"
	"strings"
)

// DType is an element type and, in its upper bits, the Rule that combines two
// elements. So members that agree on the type agree on both. The zero value is not valid.
type DType uint8

// The element types. Their numbers travel on the wire.
const (
	F32  DType = iota + 1 // IEEE 754 binary32
	BF16                  // the upper half of a binary32
	F16                   // IEEE 754 binary16
	F64
	U8
	I8
	I16
	I32
	I64
)

var (
	typeNames = []string{F32: "f32", BF16: "bf16", F16: "f16", F64: "f64", U8: "u8", I8: "i8", I16: "i16", I32: "i32", I64: "i64"}
	typeSizes = []int{F32: 4, BF16: 2, F16: 2, F64: 8, U8: 1, I8: 1, I16: 2, I32: 4, I64: 8}
)

// Rule says how two elements are combined. Integers wrap round.
type Rule uint8

// The rules. The last three are for integers only.
const (
	Add Rule = iota
	Multiply
	Min
	Max
	And
	Or
	Xor
)

var ruleNames = []string{"sum", "product", "min", "max", "and", "or", "xor"}

func (r Rule) String() string {
	if r > Xor {
		return fmt.Sprintf("rule(%d)", uint8(r))
	}
	return ruleNames[r]
}

const ruleShift = 4

// With returns the type whose elements are t's, and are combined by the rule.
func (t DType) With(r Rule) DType { return t.Element() | DType(r)<<ruleShift }

// Element returns t without its rule.
func (t DType) Element() DType { return t & (1<<ruleShift - 1) }

// Rule returns how t's elements are combined.
func (t DType) Rule() Rule { return Rule(t >> ruleShift) }

// Gradient reports whether t is float32, bfloat16 or float16, and is added.
func (t DType) Gradient() bool { return t >= F32 && t <= F16 }

// Integer reports whether t's elements are whole numbers.
func (t DType) Integer() bool { return t.Element() >= U8 && t.Element() <= I64 }

// Valid reports whether t is a known type, with a rule that suits it.
func (t DType) Valid() bool {
	if t.Integer() {
		return t.Rule() <= Xor
	}
	return t.Element() >= F32 && t.Element() <= F64 && t.Rule() <= Max
}

// Size returns the bytes in one element, or 0 if t is not valid.
func (t DType) Size() int {
	if !t.Valid() {
		return 0
	}
	return typeSizes[t.Element()]
}

// String names the element type.
func (t DType) String() string {
	if !t.Element().Valid() {
		return fmt.Sprintf("dtype(%d)", uint8(t))
	}
	return typeNames[t.Element()]
}

// Parse returns the type that String gives this name.
func Parse(name string) (DType, error) {
	if i := slices.Index(typeNames, name); i > 0 {
		return DType(i), nil
	}
	return 0, fmt.Errorf("unknown element type %q: use one of%s", name, strings.Join(typeNames, " "))
}
