// Package gcm gives AES-128-GCM as fast as the processor allows.
//
// The standard library does one block to an instruction, which made sealing the largest cost of
// a host. With VAES and AVX-512 this does four. Everywhere else, in FIPS mode, and when built
// with the tag purego, it is the standard library's. The two are tested to give the same bits.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"
)

// The sizes, in bytes.
const (
	KeySize   = 16
	NonceSize = 12
	TagSize   = 16
)

// New returns an AEAD, which is safe for concurrent use. As with any, what it
// writes must lie exactly over what it reads, or not overlap it at all.
func New(key [KeySize]byte) cipher.AEAD {
	if aead := newWide(&key); aead != nil {
		return aead
	}
	return newPortable(key)
}

func newPortable(key [KeySize]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic("gcm: " + err.Error()) // only a key's size can be wrong
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic("gcm: " + err.Error())
	}
	return aead
}
