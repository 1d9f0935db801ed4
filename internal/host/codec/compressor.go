package codec

import (
	"github.com/braid-net/braid/internal/host/codec/lossless"
	"github.com/braid-net/braid/internal/host/tensor"
)

// A slice that does not shrink by one part in worthwhile goes raw, which spares its receivers the decoding.
const worthwhile = 64

// compressor is the coder of Lossless.
type compressor struct{ coder lossless.Coder }

func newCompressor() coder { return new(compressor) }

func (c *compressor) encode(room, values []byte, t tensor.DType) []byte {
	n, shrank := c.coder.Encode(room[:max(len(values)-len(values)/worthwhile-1, 0)], values, t == tensor.F16)
	if !shrank || n == 0 {
		return nil
	}
	return room[:n]
}

func (c *compressor) decode(dst, code []byte, _ tensor.DType) error { return c.coder.Decode(dst, code) }
