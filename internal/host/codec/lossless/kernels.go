package lossless

import "encoding/binary"

// These are the kernels in plain Go. Those in assembly must give the same bits.

// The kernels in use. They take planes and sieves by value, which keeps them off the heap.
var split, merge, survey, sift, unsift = splitPortable, mergePortable, surveyPortable, siftPortable, unsiftPortable

const lowOfHalves = 0x00010001

// splitPortable deals the bytes of src's rotated words to the planes, which are each a quarter as long.
func splitPortable(to planes, src []byte) {
	n := len(src) / 4
	p0, p1, p2, p3 := to[0][:n], to[1][:n], to[2][:n], to[3][:n]
	for i := range p0 {
		word := binary.LittleEndian.Uint32(src[4*i:])
		word = word<<1&^lowOfHalves | word>>15&lowOfHalves
		p0[i], p1[i], p2[i], p3[i] = byte(word), byte(word>>8), byte(word>>16), byte(word>>24)
	}
}

// mergePortable undoes splitPortable. A kernel may fetch the last argument meanwhile, as much of it as dst is long.
func mergePortable(dst []byte, from planes, _ []byte) {
	n := len(dst) / 4
	p0, p1, p2, p3 := from[0][:n], from[1][:n], from[2][:n], from[3][:n]
	for i := range p0 {
		word := uint32(p0[i]) | uint32(p1[i])<<8 | uint32(p2[i])<<16 | uint32(p3[i])<<24
		binary.LittleEndian.PutUint32(dst[4*i:], (word&^lowOfHalves)>>1|(word&lowOfHalves)<<15)
	}
}

// surveyPortable counts every step'th byte of p. There must be fewer than twice sampleLen of those.
func surveyPortable(c *census, p []byte, step int) {
	*c = census{}
	for i := 0; i < len(p); i += step {
		c.counts[p[i]]++
	}
	for b, count := range &c.counts {
		if count != 0 {
			c.seen[b/64] |= 1 << (b % 64)
		}
	}
}

// list writes each symbol's code: of one that is listed twice, the greater.
func (s *sieve) list(codeOf *[256]uint8) {
	for code := 1; code < 1<<s.width; code++ {
		codeOf[s.symbols[code]] = uint8(code)
	}
}

// siftPortable fills codes from as many groups of p as they have room for, and closes up
// at p's start the bytes that fall through. It returns how many did.
func siftPortable(codes []byte, p *plane, s sieve) (missed int) {
	var codeOf [256]uint8
	s.list(&codeOf)
	row := len(codes) / s.width
	for at := range row {
		var eight uint64
		for i, b := range [8]byte(p[8*at:]) {
			code := codeOf[b]
			eight |= uint64(code) << (8 * i)
			p[missed] = b
			missed += int((uint32(code) - 1) >> 31)
		}
		for bit := range s.width {
			codes[bit*row+at] = gatherBits(eight >> bit)
		}
	}
	return missed
}

// unsiftPortable undoes siftPortable, and returns how many bytes it took from missed.
func unsiftPortable(p *plane, codes []byte, missed *plane, s sieve) (taken int) {
	row := len(codes) / s.width
	for at := range row {
		var eight uint64
		for bit := range s.width {
			eight |= scatterBits(codes[bit*row+at]) << bit
		}
		out := (*[8]byte)(p[8*at:])
		for i := range out {
			code := uint32(eight>>(8*i)) % (1 << maxWidth)
			fell := (code - 1) >> 31
			out[i] = s.symbols[code] | missed[taken]&byte(-fell)
			taken += int(fell)
		}
	}
	return taken
}

const lowBits = 0x0101010101010101

// gatherBits packs the lowest bits of eight bytes into one.
func gatherBits(eight uint64) byte { return byte((eight & lowBits) * 0x0102040810204080 >> 56) }

// scatterBits undoes gatherBits.
func scatterBits(b byte) uint64 {
	return ((uint64(b)*lowBits)&0x8040201008040201 + 0x7f*lowBits) >> 7 & lowBits
}
