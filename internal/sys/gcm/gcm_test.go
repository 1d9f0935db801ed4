package gcm

import (
	"bytes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"testing"
)

// compare holds New to the standard library, and to the bytes that it was given to write.
func compare(t *testing.T, key [KeySize]byte, nonce, plain, header []byte) {
	t.Helper()
	aead, want := New(key), newPortable(key).Seal(nil, nonce, plain, header)
	fence := bytes.Repeat([]byte{0xa5}, 65)
	room := bytes.Join([][]byte{fence, plain, make([]byte, TagSize), fence}, nil)
	place := room[len(fence):][:len(plain)]
	sealed := aead.Seal(place[:0], nonce, place, header)
	if !bytes.Equal(sealed, want) || !bytes.Equal(aead.Seal(fence[:1:1], nonce, plain, header)[1:], want) {
		t.Fatalf("%d bytes after %d in the clear are sealed differently", len(plain), len(header))
	}
	opened, err := aead.Open(sealed[:0], nonce, sealed, header)
	if err != nil || !bytes.Equal(opened, plain) {
		t.Fatalf("%d bytes after %d in the clear do not open: %v", len(plain), len(header), err)
	}
	if !bytes.Equal(room, bytes.Join([][]byte{fence, plain, want[len(plain):], fence}, nil)) {
		t.Fatalf("with %d bytes, it wrote outside them", len(plain))
	}
}

func TestEveryLengthMatchesTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	draw := func(n int) []byte {
		b := make([]byte, n)
		source.Read(b)
		return b
	}
	for size := range 3200 {
		compare(t, [KeySize]byte(draw(KeySize)), draw(NonceSize), draw(size), draw(size%70))
		compare(t, [KeySize]byte(draw(KeySize)), draw(NonceSize), draw(size%70), draw(size))
	}
	for _, size := range []int{1<<16 - 1, 1<<20 + 5} { // the counter carries into its second and third bytes
		compare(t, [KeySize]byte(draw(KeySize)), draw(NonceSize), draw(size), nil)
	}
}

func FuzzSeal(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, KeySize+NonceSize), []byte("plain"), []byte("clear"))
	f.Fuzz(func(t *testing.T, secrets, plain, header []byte) {
		var padded [KeySize + NonceSize]byte
		copy(padded[:], secrets)
		compare(t, [KeySize]byte(padded[:]), padded[KeySize:], plain, header)
	})
}

func TestNoFlippedBitOpens(t *testing.T) {
	const headerSize = 21
	aead, head := New([KeySize]byte{1}), make([]byte, NonceSize+headerSize)
	all := aead.Seal(head, head[:NonceSize], make([]byte, 1100), head[NonceSize:])
	for bit := range 8 * len(all) {
		all[bit/8] ^= 1 << (bit % 8)
		_, err := aead.Open(nil, all[:NonceSize], all[len(head):], all[NonceSize:len(head)])
		if err == nil {
			t.Fatalf("it opens with bit %d flipped", bit)
		}
		all[bit/8] ^= 1 << (bit % 8)
	}
	_, err := aead.Open(nil, head[:NonceSize], all[:TagSize-1], nil)
	if err == nil {
		t.Error("it opens less than a tag")
	}
}

func BenchmarkSeal(b *testing.B) {
	for _, size := range []int{64, 1400, 56 << 10} {
		for i, aead := range []cipher.AEAD{newPortable([KeySize]byte{}), New([KeySize]byte{})} {
			b.Run(fmt.Sprint(size, []string{"/portable", "/best"}[i]), func(b *testing.B) {
				plain, room, nonce := make([]byte, size), make([]byte, 0, size+TagSize), make([]byte, NonceSize)
				b.SetBytes(int64(size))
				b.ReportAllocs()
				for b.Loop() {
					aead.Seal(room, nonce, plain, nonce)
				}
			})
		}
	}
}
