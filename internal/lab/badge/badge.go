// Package badge stands in for nodes' certificates in virtual time, where real ones would need a clock and
// cost more than all else. Anyone can forge a badge, but damage to what it has signed shows.
package badge

import (
	"bytes"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// size is about that of a real certificate, so that hellos load a slow link as much.
const size = 440

// Badge is a keyring.Credentials, for one process. Its randomness follows from its host's name.
type Badge struct {
	// Serial tells a host's certificates apart.
	Serial byte

	host    mesh.Host
	random  *rand.ChaCha8
	revoked [][]byte
}

// Of returns a host's.
func Of(h mesh.Host) *Badge {
	return &Badge{host: h, random: rand.NewChaCha8([32]byte(certificate(h, 0)))}
}

// OfRelay returns a relay's, for one of its lives.
func OfRelay(site mesh.Site, id uint8, life uint64) *Badge {
	b, seed := Of(relayAsHost(site, id)), certificate(relayAsHost(site, id), 0)
	binary.BigEndian.PutUint64(seed[4:], life)
	b.random.Seed([32]byte(seed))
	return b
}

// relayAsHost gives a relay a number that no host has.
func relayAsHost(site mesh.Site, id uint8) mesh.Host {
	return mesh.Host{Site: site, ID: mesh.MaxHosts + uint16(id)}
}

func certificate(h mesh.Host, serial byte) []byte {
	c := make([]byte, size)
	c[0], c[1], c[2], c[3] = serial, byte(h.Site), byte(h.ID>>8), byte(h.ID)
	return c
}

// Revoke has this badge's process refuse one certificate.
func (b *Badge) Revoke(h mesh.Host, serial byte) {
	b.revoked = append(b.revoked, certificate(h, serial))
}

// Certificate implements keyring.Credentials.
func (b *Badge) Certificate() ([]byte, func([]byte) []byte) {
	own := holder{b, certificate(b.host, b.Serial)}
	return own.certificate, own.sign
}

// Check implements keyring.Credentials.
func (b *Badge) Check(h mesh.Host, c []byte) (keyring.Signer, error) {
	if its := (holder{b, c}); len(c) > 0 && bytes.Equal(c, certificate(h, c[0])) && !its.Revoked() {
		return its, nil
	}
	return nil, errors.New("not a good badge of that host's")
}

// CheckRelay implements keyring.Notary.
func (b *Badge) CheckRelay(site mesh.Site, id uint8, c []byte) (keyring.Signer, error) {
	return b.Check(relayAsHost(site, id), c)
}

// CheckAnyHost implements keyring.Notary.
func (b *Badge) CheckAnyHost(c []byte) (keyring.Signer, error) {
	if len(c) != size || binary.BigEndian.Uint16(c[2:]) >= mesh.MaxHosts {
		return nil, errors.New("not a host's badge")
	}
	return holder{b, c}, nil
}

// Revocations implements keyring.Credentials.
func (b *Badge) Revocations() string { return strconv.Itoa(len(b.revoked)) }

// Draw implements keyring.Credentials.
func (b *Badge) Draw(p []byte) { _, _ = b.random.Read(p) }

type holder struct {
	judge       *Badge
	certificate []byte
}

func (h holder) sign(text []byte) []byte {
	sum := sha512.Sum512(slices.Concat(h.certificate[:4], text))
	return sum[:]
}

func (h holder) Signed(text, signature []byte) bool { return bytes.Equal(h.sign(text), signature) }

func (h holder) Revoked() bool {
	return slices.ContainsFunc(h.judge.revoked, func(c []byte) bool { return bytes.Equal(c, h.certificate) })
}
