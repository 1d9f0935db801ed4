//go:build !purego

package gcm

import (
	"crypto/cipher"
	"crypto/fips140"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/cpuid/v2"
)

var haveWide = cpuid.CPU.Supports(cpuid.AESNI, cpuid.VAES, cpuid.VPCLMULQDQ, cpuid.AVX512F, cpuid.AVX512BW, cpuid.AVX512VL, cpuid.BMI2)

const (
	blockSize = 16
	// stride blocks are multiplied and added for each reduction. The assembly has the same number.
	stride = 64
	// The 32-bit counter is 1 for the tag, and from 2 for the message, which must not make it wrap.
	tagCounter, firstCounter = 1, 2
	maxMessage               = (1<<32 - firstCounter) * blockSize
)

var errOpen = errors.New("gcm: message is not authentic")

type block [blockSize]byte

// wide is GCM as in NIST SP 800-38D, in two passes. Nothing in it branches on a secret or looks one up.
//
// GHASH is done as POLYVAL on reversed blocks, which spares reflecting their bits: see RFC 8452, appendix A.
type wide struct {
	roundKeys [11]block
	// The hash key to the power of stride, down to the first. A last register may reach three blocks further.
	powers [stride + 3]block
}

func newWide(key *[KeySize]byte) cipher.AEAD {
	if !haveWide || fips140.Enabled() {
		return nil
	}
	g := new(wide)
	expandKey(&g.roundKeys, key)
	var h block
	g.crypt(h[:], h[:], make([]byte, NonceSize), 0)
	g.powers[stride-1] = timesX(h.reversed())
	for i := stride - 2; i >= 0; i-- {
		previous := g.powers[i+1].reversed()
		absorb(&g.powers[i], &g.powers, previous[:]) // one block is multiplied by the first power
	}
	return g
}

func (b block) reversed() block {
	slices.Reverse(b[:])
	return b
}

// timesX is RFC 8452's mulX_POLYVAL.
func timesX(b block) (product block) {
	le := binary.LittleEndian
	low, high := le.Uint64(b[:8]), le.Uint64(b[8:])
	carry := -(high >> 63)
	le.PutUint64(product[:8], (low<<1)^(carry&1))
	le.PutUint64(product[8:], (high<<1|low>>63)^(carry&(0xc2<<56)))
	return product
}

func (*wide) NonceSize() int { return NonceSize }
func (*wide) Overhead() int  { return TagSize }

func (g *wide) Seal(dst, nonce, plain, header []byte) []byte {
	if len(plain) > maxMessage {
		panic("gcm: message is too long")
	}
	dst, out := extend(dst, len(plain)+TagSize)
	sealed := out[:len(plain)]
	g.crypt(sealed, plain, nonce, firstCounter)
	*(*block)(out[len(plain):]) = g.tag(nonce, sealed, header)
	return dst
}

// Open writes nothing unless the message is authentic.
func (g *wide) Open(dst, nonce, message, header []byte) ([]byte, error) {
	size := len(message) - TagSize
	if size < 0 || size > maxMessage {
		return nil, errOpen
	}
	want := g.tag(nonce, message[:size], header)
	if subtle.ConstantTimeCompare(want[:], message[size:]) != 1 {
		return nil, errOpen
	}
	dst, out := extend(dst, size)
	g.crypt(out, message[:size], nonce, firstCounter)
	return dst, nil
}

func extend(b []byte, n int) (whole, added []byte) {
	whole = slices.Grow(b, n)[:len(b)+n]
	return whole, whole[len(b):]
}

func (g *wide) crypt(dst, src, nonce []byte, counter uint32) {
	if len(nonce) != NonceSize {
		panic("gcm: nonce has the wrong size")
	}
	var first block
	copy(first[:], nonce)
	binary.BigEndian.PutUint32(first[NonceSize:], counter)
	xorKeyStream(dst[:len(src)], src, &g.roundKeys, &first)
}

func (g *wide) tag(nonce, sealed, header []byte) block {
	var sum, bits block
	binary.BigEndian.PutUint64(bits[:8], 8*uint64(len(header)))
	binary.BigEndian.PutUint64(bits[8:], 8*uint64(len(sealed)))
	absorb(&sum, &g.powers, header)
	absorb(&sum, &g.powers, sealed)
	absorb(&sum, &g.powers, bits[:])
	low, high := binary.LittleEndian.Uint64(sum[:8]), binary.LittleEndian.Uint64(sum[8:])
	binary.BigEndian.PutUint64(sum[:8], high)
	binary.BigEndian.PutUint64(sum[8:], low)
	g.crypt(sum[:], sum[:], nonce, tagCounter)
	return sum
}

//go:noescape
func expandKey(roundKeys *[11]block, key *[KeySize]byte)

// xorKeyStream is AES in counter mode, from the counter block first.
//
//go:noescape
func xorKeyStream(dst, src []byte, roundKeys *[11]block, first *block)

// absorb hashes data, padded with zeros to whole blocks, into a sum that is kept reversed.
//
//go:noescape
func absorb(sum *block, powers *[stride + 3]block, data []byte)
