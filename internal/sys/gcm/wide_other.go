//go:build !amd64 || purego

package gcm

import "crypto/cipher"

func newWide(*[KeySize]byte) cipher.AEAD { return nil }
