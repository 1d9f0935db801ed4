package udp

import (
	"math"
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/braid-net/braid/internal/wire"
)

const (
	// A frame's shards, parity included, fit the bits of one word.
	maxShards = 64
	maxParity = 7
	// parityRisk is the chance that an urgent frame may still need a round
	// trip. A step's tail is some hundreds of frames, and any one delays it.
	parityRisk = 0.001
)

// parityFor returns how many parity shards bring a frame within parityRisk.
func parityFor(shards int, loss float64) int {
	for parity := range maxParity {
		n := shards + parity
		term, safe := math.Pow(1-loss, float64(n)), 0.0
		for lost := 0; lost <= parity; lost++ {
			safe += term
			term *= float64(n-lost) / float64(lost+1) * loss / (1 - loss)
		}
		if 1-safe <= parityRisk {
			return parity
		}
	}
	return maxParity
}

var coders [maxShards][maxParity + 1]struct {
	once sync.Once
	reedsolomon.Encoder
}

// coder returns a code whose parity shards are the first few of the longest
// code's, as a Cauchy matrix's are, so a receiver need not know how many were made.
func coder(data, parity int) reedsolomon.Encoder {
	c := &coders[data][parity]
	c.once.Do(func() {
		var err error
		c.Encoder, err = reedsolomon.New(data, parity,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic("udp: " + err.Error())
		}
	})
	return c.Encoder
}

// block is a frame as shards, at either end. Any data of them give it back.
// The parity of a frame of one shard is copies of it.
type block struct {
	frame  *wire.Frame
	parity *wire.Frame // nil until there is any
	data   int         // how many shards the frame is cut into
	size   int         // of each
	have   uint64      // the shards that have arrived
}

func newBlock(frame *wire.Frame, data int) block {
	return block{frame: frame, data: data, size: (len(frame.B) + data - 1) / data}
}

func (b *block) complete() bool { return bits.OnesCount64(b.have) >= b.data }

func (b *block) shard(i int) []byte {
	switch {
	case b.data == 1:
		return b.frame.B
	case i < b.data:
		return b.frame.B[i*b.size : (i+1)*b.size] // the last may reach past the frame's length, within its buffer
	case b.parity == nil:
		b.parity = wire.Alloc(maxParity * b.size)
	}
	return b.parity.B[(i-b.data)*b.size:][:b.size]
}

// encode pads the last shard and computes parity. shards is scratch space.
func (b *block) encode(parity int, shards *[maxShards][]byte) {
	clear(b.frame.B[len(b.frame.B) : b.data*b.size])
	if parity == 0 || b.data == 1 {
		return
	}
	for i := range b.data + parity {
		shards[i] = b.shard(i)
	}
	if err := coder(b.data, parity).Encode(shards[:b.data+parity]); err != nil {
		panic("udp: " + err.Error())
	}
}

// decode fills in the missing data shards of a complete block.
func (b *block) decode(shards *[maxShards][]byte) error {
	if b.data == 1 || bits.TrailingZeros64(^b.have) >= b.data {
		return nil
	}
	for i := range b.data + maxParity {
		if shards[i] = b.shard(i); b.have>>i&1 == 0 {
			shards[i] = shards[i][:0:b.size] // empty with room, so that it is rebuilt in place
		}
	}
	return coder(b.data, maxParity).ReconstructData(shards[:b.data+maxParity])
}

func (b *block) release() {
	b.frame.Release()
	b.parity.Release()
	b.frame, b.parity = nil, nil
}
