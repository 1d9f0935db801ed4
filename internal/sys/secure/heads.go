package secure

import (
	"crypto/cipher"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/wire"
)

// SealedHead is what Heads makes of a text's first wire.OpaqueHead bytes.
const SealedHead = wire.OpaqueHead + tagSize

// Heads seals for one hop a text that, but for its head, hosts have sealed already:
//
//	header | sealed head | tag (16) | tail, as it is
//
// The header, of up to 16 bytes, and the tail's hash are associated data. So the head cannot be forged, and accidents to the tail show
// on this hop, where they are cheap to repair. A forged tail is left for the far host to find (journal/sealing-once.md).
//
// The zero value works, for one goroutine.
type Heads struct {
	head    [wire.OpaqueHead]byte
	summary [24]byte
}

func (h *Heads) bound(header, text []byte) []byte {
	return binary.BigEndian.AppendUint64(append(h.summary[:0], header...), xxh3.Hash(text[wire.OpaqueHead:]))
}

// Seal appends the text's sealed head to dst, which may be where the head is.
func (h *Heads) Seal(aead cipher.AEAD, dst, nonce, header, text []byte) []byte {
	h.head = [wire.OpaqueHead]byte(text)
	return aead.Seal(dst, nonce, h.head[:], h.bound(header, text))
}

// Open completes a text whose tail is in place, and reports whether it is intact. sealed may be where its head goes.
func (h *Heads) Open(aead cipher.AEAD, text, nonce, header, sealed []byte) bool {
	_, err := aead.Open(h.head[:0], nonce, sealed, h.bound(header, text))
	*(*[wire.OpaqueHead]byte)(text) = h.head
	return err == nil
}
