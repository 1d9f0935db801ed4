package lossless

import "encoding/binary"

// These are the kernels in plain Go. Those in assembly must give the same bits.

// The kernels in use. They take a sieve by value, which keeps it off the heap.
var split, merge, sift, unsift = splitPortable, mergePortable, siftPortable, unsiftPortable

const lowOfHalves = 0x00010001

// splitPortable deals the bytes of src's rotated words to the planes, from at on.
func splitPortable(planes *[4]plane, at int, src []byte) {
	n := len(src) / 4
	p0, p1, p2, p3 := planes[0][at:][:n], planes[1][at:][:n], planes[2][at:][:n], planes[3][at:][:n]
	for i := range p0 {
		word := binary.LittleEndian.Uint32(src[4*i:])
		word = word<<1&^lowOfHalves | word>>15&lowOfHalves
		p0[i], p1[i], p2[i], p3[i] = byte(word), byte(word>>8), byte(word>>16), byte(word>>24)
	}
}

// mergePortable undoes splitPortable.
func mergePortable(dst []byte, planes *[4]plane, at int) {
	n := len(dst) / 4
	p0, p1, p2, p3 := planes[0][at:][:n], planes[1][at:][:n], planes[2][at:][:n], planes[3][at:][:n]
	for i := range p0 {
		word := uint32(p0[i]) | uint32(p1[i])<<8 | uint32(p2[i])<<16 | uint32(p3[i])<<24
		binary.LittleEndian.PutUint32(dst[4*i:], (word&^lowOfHalves)>>1|(word&lowOfHalves)<<15)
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
	for at := 0; len(codes) > 0; at, codes = at+groupLen, codes[4*s.width:] {
		for part := range groupLen / 8 {
			var eight uint64
			for i, b := range [8]byte(p[at+8*part:]) {
				code := codeOf[b]
				eight |= uint64(code) << (8 * i)
				p[missed] = b
				missed += int((uint32(code) - 1) >> 31)
			}
			for bit := range s.width {
				codes[4*bit+part] = gatherBits(eight >> bit)
			}
		}
	}
	return missed
}

// unsiftPortable undoes siftPortable, and returns how many bytes it took from missed.
func unsiftPortable(p *plane, codes []byte, missed *plane, s sieve) (taken int) {
	for at := 0; len(codes) > 0; at, codes = at+groupLen, codes[4*s.width:] {
		for part := range groupLen / 8 {
			var eight uint64
			for bit := range s.width {
				eight |= scatterBits(codes[4*bit+part]) << bit
			}
			out := (*[8]byte)(p[at+8*part:])
			for i := range out {
				code := uint32(eight>>(8*i)) % (1 << maxWidth)
				fell := (code - 1) >> 31
				out[i] = s.symbols[code] | missed[taken]&byte(-fell)
				taken += int(fell)
			}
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
