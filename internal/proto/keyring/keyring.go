// Package keyring holds the keys that a host shares with each of its peers, and that no relay has.
//
// A process draws an X25519 key when it starts, and keeps it only in memory. It tells its peers the public
// half, its share, in packets that are signed with its certificate's key (signed.go). Two shares give
// a secret, and that a key for each direction and epoch (session.go).
//
// No key meets a nonce twice. Keys follow from this process's share, which no other has. A nonce begins with a
// count of all the packets that the process has sealed, for any peer, so it does not matter how often keys are dropped and agreed again.
package keyring

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Credentials are a host's certificate, its trust in others', and its randomness.
type Credentials interface {
	Notary
	// Check returns the holder of a certificate, unless that is not now a good one of that very host's.
	Check(h mesh.Host, certificate []byte) (Signer, error)
	// Revocations changes whenever more has been revoked.
	Revocations() string
}

// Signer is the holder of a certificate.
type Signer interface {
	Signed(text, signature []byte) bool
	Revoked() bool
}

const (
	shareSize = 32
	// A nonce is a count, which lasts nine years at a million packets a second, and then random bytes.
	// Those are for a process that is restored from a snapshot of its memory, and so repeats its count.
	countBits = 48
)

// party is one process of a host.
type party struct {
	host        mesh.Host
	incarnation uint64
	share       [shareSize]byte
}

// Ring is one process's keys. Any goroutine may call Decrypt, and one at a time all else.
type Ring struct {
	credentials Credentials
	self        party
	private     Private
	count       uint64
	nonce       [wire.NonceSize]byte
	reviewed    string // the revocations, when the sessions were last held against them

	mu       sync.RWMutex // a leaf; only Decrypt takes it to read
	sessions map[mesh.Host]*session
}

// New returns a ring that has no peers.
func New(credentials Credentials, self mesh.Host, incarnation uint64) *Ring {
	private := DrawPrivate(credentials)
	return &Ring{credentials: credentials, private: private, sessions: make(map[mesh.Host]*session),
		self: party{self, incarnation, private.Share()}}
}

// must is for calls that fail only if a size is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic("keyring: " + err.Error())
	}
	return v
}

// Draw fills p with bytes that nobody can guess.
func (r *Ring) Draw(p []byte) { r.credentials.Draw(p) }

// Has reports whether there are keys for a host.
func (r *Ring) Has(h mesh.Host) bool { return r.sessions[h] != nil }

// Next returns the key of one packet to a host that the ring Has.
func (r *Ring) Next(to mesh.Host) wire.Key {
	r.count++
	if r.count>>countBits != 0 {
		panic("keyring: the nonces have run out")
	}
	binary.BigEndian.PutUint64(r.nonce[:], r.count<<(64-countBits))
	r.credentials.Draw(r.nonce[countBits/8:])
	return wire.Key{Cipher: r.sessions[to].sealer(r.self, epochOf(r.nonce)), Nonce: r.nonce}
}

// Decrypt prepares any frame for wire.Open, if it holds a sealed packet to this process from one that there are keys for.
// It reports whether it does, genuine or not. A second call costs nothing, so a host can make the first outside its lock.
func (r *Ring) Decrypt(f *wire.Frame) bool {
	p, ok := f.Peek()
	if !ok || !p.Sealed || p.To != r.self.incarnation || f.Dest() != r.self.host {
		return false
	}
	r.mu.RLock()
	s := r.sessions[f.Source()]
	r.mu.RUnlock()
	if s == nil || s.peer.incarnation != p.From {
		return false
	}
	if !f.Tried() {
		s.decrypt(r.self, f)
	}
	return true
}

// DropRevoked forgets the keys of all whose certificates have been revoked, and returns those hosts, in no order.
func (r *Ring) DropRevoked() []mesh.Host {
	revocations := r.credentials.Revocations()
	if revocations == r.reviewed {
		return nil
	}
	r.reviewed = revocations
	revoked := slices.DeleteFunc(slices.Collect(maps.Keys(r.sessions)), func(h mesh.Host) bool { return !r.sessions[h].signer.Revoked() })
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, h := range revoked {
		delete(r.sessions, h)
	}
	return revoked
}
