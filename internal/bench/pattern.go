package bench

import (
	"encoding/binary"
	"math"

	"github.com/braid-net/braid"
)

// Inputs are whole numbers from 1 to 16. Every partial sum of up to 16 of them
// is exact even in bf16, so results are compared bit for bit, and one
// contribution that is missing or added twice always shows.
const (
	valueBits = 4
	maxSites  = 64 / valueBits
)

// A pattern is every site's input to one shard in one iteration. One hash of an
// element's index yields all the sites' values, so any host can work out the
// true sum for about the cost of making its own input, and without Braid's
// arithmetic.
type pattern struct {
	seed  uint64
	sites int
	width int
	bits  *[maxSites<<valueBits + 1]uint32 // of each possible sum
}

var encodings = map[braid.DType]*[maxSites<<valueBits + 1]uint32{
	braid.F32:  encode(func(f32 uint32) uint32 { return f32 }),
	braid.BF16: encode(func(f32 uint32) uint32 { return f32 >> 16 }),
	braid.F16:  encode(func(f32 uint32) uint32 { return f32>>13 - (127-15)<<10 }),
}

func encode(narrow func(f32 uint32) uint32) *[maxSites<<valueBits + 1]uint32 {
	var table [maxSites<<valueBits + 1]uint32
	for n := 1; n < len(table); n++ {
		table[n] = narrow(math.Float32bits(float32(n)))
	}
	return &table
}

func newPattern(t braid.DType, sites, iteration, shard int) pattern {
	return pattern{seed: seedOf(iteration, shard), sites: sites, width: t.Size(), bits: encodings[t]}
}

func seedOf(iteration, index int) uint64 { return hash(hash(0, iteration), index) }

// hash is the i'th output of SplitMix64.
func hash(seed uint64, i int) uint64 {
	x := seed + uint64(i+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// fill writes a site's input.
func (p pattern) fill(buf []byte, site int) {
	for i := range len(buf) / p.width {
		bits := p.bits[1+hash(p.seed, i)>>(site*valueBits)&(1<<valueBits-1)]
		if p.width == 4 {
			binary.LittleEndian.PutUint32(buf[4*i:], bits)
		} else {
			binary.LittleEndian.PutUint16(buf[2*i:], uint16(bits))
		}
	}
}

// countWrong counts the elements that are not the sum of all sites' inputs.
func (p pattern) countWrong(buf []byte) (wrong int64) {
	const lowNibbles, everyByte = 0x0f0f0f0f0f0f0f0f, 0x0101010101010101
	used := ^uint64(0) >> (64 - p.sites*valueBits)
	for i := range len(buf) / p.width {
		values := hash(p.seed, i) & used
		// Add the nibbles in pairs, then gather the pairs in the top byte.
		sum := int((values&lowNibbles+values>>4&lowNibbles)*everyByte>>56) + p.sites
		var got uint32
		if p.width == 4 {
			got = binary.LittleEndian.Uint32(buf[4*i:])
		} else {
			got = uint32(binary.LittleEndian.Uint16(buf[2*i:]))
		}
		if got != p.bits[sum] {
			wrong++
		}
	}
	return wrong
}

// fillStream writes a stream's bytes from offset on. The offset and the
// buffer's length must be multiples of 8.
func fillStream(buf []byte, seed uint64, offset int64) {
	for i := range len(buf) / 8 {
		binary.LittleEndian.PutUint64(buf[8*i:], hash(seed, int(offset/8)+i))
	}
}
