package braid

import (
	"context"
	"reflect"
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
func DTypeOf[T Element]() DType { return dtypes[reflect.TypeFor[T]()] }

var dtypes = map[reflect.Type]DType{
	reflect.TypeFor[float32]():  F32,
	reflect.TypeFor[float64]():  F64,
	reflect.TypeFor[BFloat16](): BF16,
	reflect.TypeFor[Float16]():  F16,
	reflect.TypeFor[uint8]():    U8,
	reflect.TypeFor[int8]():     I8,
	reflect.TypeFor[int16]():    I16,
	reflect.TypeFor[int32]():    I32,
	reflect.TypeFor[int64]():    I64,
}
