package udp

import (
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/proto/wire"
)

// BenchmarkColdChunk times a lane's work on chunks that have left the caches, as they do while they queue.
func BenchmarkColdChunk(b *testing.B) {
	const data = 40
	blocks := make([]block, 2048)
	for _, i := range rand.Perm(len(blocks)) {
		blocks[i] = newBlock(sealedChunk(0, wire.ChunkSize), data)
	}
	out, buf, scratch := box{id: 1, keys: testKeys}, make([]byte, MaxBatch), make([]byte, maxPacket)
	b.Run("seal", func(b *testing.B) {
		for n := 0; b.Loop(); n++ {
			buf = buf[:0]
			for i := range data {
				buf = out.sealHead(buf[:len(buf)+headerSize], 1, blocks[n%len(blocks)].shard(i, scratch))
			}
		}
	})
	b.Run("parity", func(b *testing.B) {
		for b.Loop() {
			blocks[0].shard(data, scratch) // by then it has been fetched
		}
	})
}
