package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	keyLabel = "braid packets\x00"
	keySize  = 16
	// A key seals at most 2^epochBits packets: 2^32 blocks, well within the 2^34.5 that RFC 8446 allows AES-GCM.
	epochBits = 20
)

// session is what this process shares with one other.
type session struct {
	peer   party
	signer Signer
	secret []byte
	out    *key
	in     [2]atomic.Pointer[key] // by the epoch's last bit, since packets of two may be on their way
}

type key struct {
	epoch  uint64
	cipher cipher.AEAD
}

func epochOf(nonce [wire.NonceSize]byte) uint64 {
	return binary.BigEndian.Uint64(nonce[:]) >> (64 - countBits + epochBits)
}

func appendHost(b []byte, h mesh.Host) []byte {
	return binary.BigEndian.AppendUint16(append(b, byte(h.Site)), h.ID)
}

func (s *session) derive(from, to party, epoch uint64) *key {
	info := []byte(keyLabel)
	for _, p := range []party{from, to} {
		info = append(wire.AppendU64s(appendHost(info, p.host), p.incarnation), p.share[:]...)
	}
	secret := must(hkdf.Expand(sha256.New, s.secret, string(wire.AppendU64s(info, epoch)), keySize))
	return &key{epoch, must(cipher.NewGCM(must(aes.NewCipher(secret))))}
}

func (s *session) sealer(self party, epoch uint64) cipher.AEAD {
	if s.out == nil || s.out.epoch != epoch {
		s.out = s.derive(self, s.peer, epoch)
	}
	return s.out.cipher
}

func (s *session) decrypt(self party, f *wire.Frame) {
	epoch := epochOf(f.Nonce())
	kept := &s.in[epoch%2]
	if k := kept.Load(); k != nil && k.epoch == epoch {
		f.Decrypt(k.cipher)
	} else if k := s.derive(s.peer, self, epoch); f.Decrypt(k.cipher) {
		kept.Store(k)
	}
}
