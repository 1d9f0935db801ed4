package bench

import "encoding/binary"

func seedOf(iteration, index int) uint64 { return hash(hash(0, iteration), index) }

// hash is the i'th output of SplitMix64.
func hash(seed uint64, i int) uint64 {
	x := seed + uint64(i+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// fillStream writes a stream's bytes from offset on. The offset and the
// buffer's length must be multiples of 8.
func fillStream(buf []byte, seed uint64, offset int64) {
	for i := range len(buf) / 8 {
		binary.LittleEndian.PutUint64(buf[8*i:], hash(seed, int(offset/8)+i))
	}
}
