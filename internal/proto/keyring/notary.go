package keyring

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Notary is a host's or a relay's Credentials, for what they say to each other of runs (package panel).
//
// Its checks go by the authority and the name alone. Dates have no part, since a node that is connected
// outlives its certificate, and what is stored outlives its signer. Revocation is left to the caller.
type Notary interface {
	// Certificate returns the node's own, and a function that signs with its key.
	Certificate() (certificate []byte, sign func(text []byte) []byte)
	// CheckRelay returns the holder of a certificate of that very relay's.
	CheckRelay(site mesh.Site, id uint8, certificate []byte) (Signer, error)
	// CheckAnyHost returns the holder of a certificate of some host's.
	CheckAnyHost(certificate []byte) (Signer, error)
	// Draw fills p with bytes that nobody can guess.
	Draw(p []byte)
}

// Share is the public half of a Private.
type Share = [shareSize]byte

// Private is an X25519 key that one process has drawn.
type Private struct{ key *ecdh.PrivateKey }

// DrawPrivate returns a new one.
func DrawPrivate(n Notary) Private {
	var secret [shareSize]byte
	n.Draw(secret[:])
	return Private{must(ecdh.X25519().NewPrivateKey(secret[:]))}
}

// Share returns its public half.
func (p Private) Share() Share { return Share(p.key.PublicKey().Bytes()) }

// agree returns the secret that only this process and another share's have. It fails for a share that gives none.
func (p Private) agree(other Share) ([]byte, error) {
	shared, err := p.key.ECDH(must(ecdh.X25519().NewPublicKey(other[:])))
	if err != nil {
		return nil, err
	}
	return hkdf.Extract(sha256.New, shared, nil)
}

// AnswerKey returns the one with which a relay tags its answers to one incarnation of a host. Each gives the other's share.
func (p Private) AnswerKey(other Share, site mesh.Site, relay uint8, incarnation uint64) ([]byte, error) {
	secret, err := p.agree(other)
	if err != nil {
		return nil, err
	}
	info := wire.AppendU64s(append([]byte("braid answers\x00"), byte(site), relay), incarnation)
	return hkdf.Expand(sha256.New, secret, string(info), sha256.Size)
}

// Tag returns the HMAC-SHA-256 of some texts in a row.
func Tag(key []byte, texts ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(slices.Concat(texts...))
	return mac.Sum(nil)
}
