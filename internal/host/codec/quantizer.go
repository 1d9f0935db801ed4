package codec

import (
	"github.com/braid-net/braid/internal/host/codec/quantize"
	"github.com/braid-net/braid/internal/host/tensor"
)

// quantizer is the rounder of Int8 and Int4.
type quantizer struct {
	coder quantize.Coder
	bits  quantize.Bits
}

func newQuantizer(bits quantize.Bits) func() rounder {
	return func() rounder { return &quantizer{bits: bits} }
}

func (q *quantizer) encode(room, values []byte, t tensor.DType) []byte {
	size := q.bits.Size(len(values) / t.Size())
	if size >= len(values) || !q.coder.Encode(room[:size], values, t, q.bits) {
		return nil
	}
	return room[:size]
}

func (q *quantizer) decode(dst, code []byte, t tensor.DType) error {
	return q.coder.Decode(dst, code, t, q.bits)
}

func (q *quantizer) within(rounded, exact []byte, t tensor.DType) bool {
	return q.coder.Within(rounded, exact, t, q.bits)
}
