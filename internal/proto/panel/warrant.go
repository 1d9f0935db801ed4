package panel

import (
	"crypto/sha256"
	"slices"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/wire"
)

// One relay's word is enough for a view, a fence or an end: hosts act on it, and other relays take it in. So each goes
// everywhere with a *warrant*, the signature of the host that first said it. A relay can keep quiet about such a fact, but cannot make one up.
//
// A warrant is good even once its key has been revoked. Otherwise to replace a key would wipe its runs from every disk.

// signedMark ends the id of a run that has warrants. Since the id says so, no relay can pass the run off as one without.
// Every new run has it. Disks still have runs from 0.2.0 that do not, which founders must find and end.
var signedMark = [...]byte{0x5e, 0xa1, 0xed, 0x03}

const markAt = len(RunID{}) - len(signedMark)

// AsSigned returns the id with that mark.
func (id RunID) AsSigned() RunID {
	copy(id[markAt:], signedMark[:])
	return id
}

// Signed reports whether nothing is stored or believed of the run but what a host has signed.
func (id RunID) Signed() bool { return id == id.AsSigned() }

// Warrant is the digest of a host's certificate, and then its signature.
type Warrant []byte

// digestSize need only tell a cluster's certificates apart: the one that it leads to is checked.
const digestSize = 8

func digestOf(certificate []byte) string {
	sum := sha256.Sum256(certificate)
	return string(sum[:digestSize])
}

func (w Warrant) signer() string { return string(w[:min(len(w), digestSize)]) }

// Warrants are a record's. That of the standing is empty before Fenced, and that of the view once the run is finished.
type Warrants struct{ View, Standing Warrant }

// Certificates are those that a message's warrants name, each once.
type Certificates [][]byte

// mostCertificates is the tag on every list of them.
const mostCertificates = 64

func (cs Certificates) of(w Warrant) []byte {
	for _, c := range cs {
		if digestOf(c) == w.signer() {
			return c
		}
	}
	return nil
}

func (r *Record) viewText() []byte {
	return wire.AppendStored([]byte("braid view\x00"), wire.Format3, Record{Run: r.Run, Name: r.Name, Elastic: r.Elastic, View: r.View})
}

func standingText(run RunID, s Standing) []byte {
	return slices.Concat([]byte("braid standing\x00"), run[:], []byte{byte(s)})
}

// warrant gives a question those of the facts that it would have a relay store.
func (q *Question) warrant(certificate []byte, sign func([]byte) []byte) {
	q.Warrants, q.Certificate = Warrants{}, certificate
	if !q.Run.Signed() || q.Verb < Claim {
		return
	}
	warrant := func(text []byte) Warrant { return append(Warrant(digestOf(certificate)), sign(text)...) }
	if q.Verb <= Fence {
		q.Warrants.View = warrant(new(q.record()).viewText())
	}
	if q.Verb >= Fence {
		q.Warrants.Standing = warrant(standingText(q.Run, q.Verb.standing()))
	}
}

// memo remembers what was costly to find, up to a number of keys. Then it begins again.
type memo[K comparable, V any] map[K]V

// mostMemos is well over the processes that ask one relay at a time.
const mostMemos = 1 << 13

func (m *memo[K, V]) put(key K, value V) {
	if *m == nil || len(*m) >= mostMemos {
		*m = memo[K, V]{}
	}
	(*m)[key] = value
}

// examiner checks hosts' signatures. It is not safe for concurrent use.
type examiner struct {
	notary  keyring.Notary
	holders memo[[sha256.Size]byte, keyring.Signer] // by certificate
	good    memo[[sha256.Size]byte, bool]           // by warrant and text: each relay shows the same ones
}

// holder returns nil unless the certificate is a host's.
func (e *examiner) holder(certificate []byte) keyring.Signer {
	key := sha256.Sum256(certificate)
	if e.holders[key] == nil {
		holder, err := e.notary.CheckAnyHost(certificate)
		if err != nil {
			return nil
		}
		e.holders.put(key, holder)
	}
	return e.holders[key]
}

func (e *examiner) warrants(w Warrant, text []byte, cs Certificates) bool {
	key := sha256.Sum256(slices.Concat(wire.AppendNumbers(nil, uint64(len(w))), w, text))
	certificate := cs.of(w)
	if certificate == nil {
		return false
	}
	if !e.good[key] {
		if holder := e.holder(certificate); holder != nil && holder.Signed(text, w[digestSize:]) {
			e.good.put(key, true)
		}
	}
	return e.good[key]
}

func (e *examiner) believesStanding(run RunID, s Standing, w Warrant, cs Certificates) bool {
	return !run.Signed() || s < Fenced || e.warrants(w, standingText(run, s), cs)
}

// believes reports whether a record has the warrants that it needs.
func (e *examiner) believes(r *Record, w Warrants, cs Certificates) bool {
	switch {
	case !r.Run.Signed():
		return true
	case r.Standing < Fenced && r.Standing != r.View.standing():
		return false
	}
	return e.believesStanding(r.Run, r.Standing, w.Standing, cs) && (r.Standing.Finished() || e.warrants(w.View, r.viewText(), cs))
}

// warrantsAt returns those of a message's record. A relay that lies may leave them out.
func warrantsAt(all []Warrants, i int) Warrants {
	if i >= len(all) {
		return Warrants{}
	}
	return all[i]
}

// certify adds the certificates of some warrants to a list.
func (x index) certify(cs Certificates, warrants ...Warrant) Certificates {
	for _, w := range warrants {
		if len(w) == 0 {
			continue
		}
		c := x.tx.Get(keyCertificate + w.signer())
		if !slices.ContainsFunc(cs, func(listed []byte) bool { return slices.Equal(listed, c) }) {
			cs = append(slices.Clip(cs), slices.Clone(c))
		}
	}
	return cs
}

// keepCertificates saves those that the disk lacks for an entry's warrants.
func (x index) keepCertificates(e *entry, cs Certificates) {
	for _, w := range []Warrant{e.warrants.View, e.warrants.Standing} {
		if key := keyCertificate + w.signer(); len(w) > 0 && x.tx.Get(key) == nil {
			x.tx.Put(key, cs.of(w))
		}
	}
}
