package udp

import (
	"math"
	"math/bits"
	"time"

	"github.com/klauspost/reedsolomon"

	"github.com/braid-net/braid/internal/proto/memory"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A frame is cut into at most maxData shards. The rest of the 256 indices are
// parity, from a Cauchy matrix, so any shards give the frame back once there
// are as many as it was cut into. Parity is computed when it is sent, and a
// repair is always a shard that has not been sent before.
const (
	maxData   = 64
	maxShards = 256
)

// How far beyond the loss expected a round of shards provides, in standard deviations.
const (
	// A step's tail is some hundreds of frames, and any one that needs another
	// round trip delays it. This leaves about one chance in a thousand.
	urgentMargin = 3.0
	// A spell of chunks that is over within youngSpell, as a small step's is, waits for round trips and not for the link. So it
	// gets more, for about one chance in a hundred thousand. A long step's tail would lose more by those bytes than it gains.
	youngMargin = 4.5
	// In mid-step other frames hide a round trip, but hardly a third one.
	repairMargin = 1.25
)

// A spell begins with the first chunk after a rest.
const spellRest, youngSpell = 100 * time.Millisecond, 300 * time.Millisecond

// spell is a lane's latest.
type spell struct{ began, last time.Duration }

// margin notes a chunk, and returns the margin that it gets if it is urgent.
func (s *spell) margin(now time.Duration) float64 {
	if now-s.last >= spellRest {
		s.began = now
	}
	s.last = now
	if now-s.began < youngSpell {
		return youngMargin
	}
	return urgentMargin
}

// mostUrgentLoss is the most loss that urgent parity provides for. At a crowded link's,
// it would send each control frame five or six times, and fill the lane with copies.
const mostUrgentLoss = 0.1

// shardsFor returns how many shards to send so that need of them arrive, with a margin.
func shardsFor(need int, loss, margin float64) int {
	expected := float64(need) * loss
	// Where few losses are expected, they have a longer tail than a normal distribution.
	skew := min(margin*margin/10, 40*margin*expected)
	spare := (expected + margin*math.Sqrt(expected)) / (1 - loss)
	return min(need+int(math.Round(spare+skew)), maxShards/2)
}

var field reedsolomon.LowLevel

// weight returns what a data shard is multiplied by in a parity shard.
func weight(parity, data int) byte { return reedsolomon.Inv(byte(parity ^ data)) }

// block is a frame as shards, at either end.
type block struct {
	frame *wire.Frame
	data  int                    // how many shards the frame is cut into
	size  int                    // of each
	have  [maxShards / 64]uint64 // the shards that have arrived
	count int                    // how many they are
}

func newBlock(frame *wire.Frame, data int) block {
	return block{frame: frame, data: data, size: (len(frame.B) + data - 1) / data}
}

func (b *block) has(index int) bool { return b.have[index/64]>>(index%64)&1 != 0 }

func (b *block) add(index int) {
	if !b.has(index) {
		b.have[index/64] |= 1 << (index % 64)
		b.count++
	}
}

func (b *block) complete() bool { return b.count >= b.data }

// dataShard may reach past the frame's length, within its buffer.
func (b *block) dataShard(index int) []byte { return b.frame.B[index*b.size : (index+1)*b.size] }

// fetchBeyond has a shard that will soon be needed brought from memory, while the one given is sealed or opened.
func (b *block) fetchBeyond(index int) {
	const ahead = 2
	if index+ahead < b.data {
		memory.Fetch(b.dataShard(index + ahead))
	}
}

// pad fills the last data shard with zeros.
func (b *block) pad() { clear(b.frame.B[len(b.frame.B) : b.data*b.size]) }

// shard returns any shard of a padded block. Parity is computed in scratch.
func (b *block) shard(index int, scratch []byte) []byte {
	if index < b.data {
		b.fetchBeyond(index)
		return b.dataShard(index)
	}
	clear(scratch[:b.size])
	for i := range b.data {
		b.addTo(scratch, weight(index, i), i)
	}
	return scratch[:b.size]
}

// addTo adds a multiple of a data shard to the start of sum, and may spoil the bytes after that.
// It runs on to a whole number of registers, since the odd bytes would cost half as much as all the others.
func (b *block) addTo(sum []byte, times byte, index int) {
	const register = 64
	from := b.frame.B[index*b.size : cap(b.frame.B)]
	n := min((b.size+register-1)/register*register, len(from), len(sum))
	field.GalMulSliceXor(times, from[:n], sum[:n])
}

// assembly is a block that is being received.
type assembly struct {
	block
	parity  *wire.Frame   // the parity shards, in order of arrival; nil until there is one
	indices [maxData]byte // theirs
	spares  int           // how many they are
}

func (a *assembly) parityShard(n int) []byte { return a.parity.B[n*a.size : (n+1)*a.size] }

// put copies in a shard of a block that is not yet complete.
func (a *assembly) put(index int, shard []byte) {
	if a.has(index) {
		return
	}
	a.add(index)
	if index < a.data {
		copy(a.dataShard(index), shard)
		a.fetchBeyond(index)
		return
	}
	if a.parity == nil {
		a.parity = wire.Alloc(a.data * a.size)
	}
	copy(a.parityShard(a.spares), shard)
	a.indices[a.spares] = byte(index)
	a.spares++
}

// equations holds, for each parity shard, the weights of the data shards that are missing.
type equations [maxData][maxData]byte

// decode fills in the missing data shards of a complete block. It solves only
// for those, so its cost follows the loss and not the size of the frame.
func (a *assembly) decode(rows *equations) {
	n := a.spares
	for row := range n {
		var sum [maxPacket]byte
		copy(sum[:], a.parityShard(row))
		unknowns := rows[row][:0]
		for i := range a.data {
			if w := weight(int(a.indices[row]), i); a.has(i) {
				a.addTo(sum[:], w, i)
			} else {
				unknowns = append(unknowns, w)
			}
		}
		copy(a.parityShard(row), sum[:])
	}
	// Every square part of a Cauchy matrix has an inverse, so no pivot is zero.
	for pivot := range n {
		scale := reedsolomon.Inv(rows[pivot][pivot])
		field.GalMulSlice(scale, rows[pivot][:], rows[pivot][:])
		field.GalMulSlice(scale, a.parityShard(pivot), a.parityShard(pivot))
		for row := range n {
			if w := rows[row][pivot]; row != pivot {
				field.GalMulSliceXor(w, rows[pivot][:], rows[row][:])
				field.GalMulSliceXor(w, a.parityShard(pivot), a.parityShard(row))
			}
		}
	}
	missing := ^a.have[0]
	for row := range n {
		copy(a.dataShard(bits.TrailingZeros64(missing)), a.parityShard(row))
		missing &= missing - 1
	}
}

func (a *assembly) release() {
	a.frame.Release()
	a.parity.Release()
	a.frame, a.parity = nil, nil
}
