package braid

import (
	"context"
	"unsafe"
)

// BFloat16 holds the bits of a [BF16] element.
type BFloat16 uint16

// Float16 holds the bits of an [F16] element.
type Float16 uint16

// Element is a Go type that has a [DType].
type Element interface {
	float32 | float64 | BFloat16 | Float16 | uint8 | int8 | int16 | int32 | int64
}

// AllReduce is [Step.AllReduce] for slices of numbers, so that the element type cannot be given wrongly.
func AllReduce[T Element](ctx context.Context, s *Step, g *Group, dst, src []T, r Reduction) *Op {
	return s.AllReduce(ctx, g, Bytes(dst), Bytes(src), DTypeOf[T](), r)
}

// ReduceScatter is [Step.ReduceScatter] for slices of numbers.
func ReduceScatter[T Element](ctx context.Context, s *Step, g *Group, dst, src []T, r Reduction) *Op {
	return s.ReduceScatter(ctx, g, Bytes(dst), Bytes(src), DTypeOf[T](), r)
}

// Bytes returns the memory of a slice, not a copy, for the calls that take no element type.
// Like the rest of Braid, it is for little-endian machines.
func Bytes[T Element](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*DTypeOf[T]().Size())
}

// DTypeOf returns the element type of a []T.
func DTypeOf[T Element]() DType {
	var element T
	switch any(element).(type) {
	case float32:
		return F32
	case float64:
		return F64
	case BFloat16:
		return BF16
	case Float16:
		return F16
	case uint8:
		return U8
	case int8:
		return I8
	case int16:
		return I16
	case int32:
		return I32
	case int64:
		return I64
	}
	panic("braid: an Element has no DType")
}
