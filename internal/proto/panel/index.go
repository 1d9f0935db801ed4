package panel

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// What a Storage holds, by the first byte of the key. Numbers in keys are big-endian.
// Users' disks have this: to change it, raise the format in package runstore, and go on reading the old.
const (
	keyPulled      = "p" // a mesh.SiteSet: see Answer.Pulled
	keyEnds        = "e" // a number: see Pull.Ends; it counts shelved runs too
	keyWills       = "w" // a list of mesh.Will
	keyOldWill     = "o" // commits, seal: a mesh.Will
	keyUnmet       = "u" // a list of Address: see elders.go
	keyMarks       = "m" // 16 bytes: the mark of the last write, and the anchor's before it: see anchor.go
	keyRun         = "r" // id: an entry, or for a finished run the one byte of its standing, and wasElastic
	keyLastWord    = "s" // id: a lastWord; one for each signed run that is finished
	keyCertificate = "c" // digest: a certificate that a Warrant names
	keyOfName      = "n" // name, id: nothing; one for each unfinished run
	keyOfDelegate  = "d" // site, host, process, id: nothing; one for each of its delegates at this relay's site
)

const wasElastic = 1 << 7

// entry is an unfinished run on disk.
type entry struct {
	copy   uint64
	Record `wire:"message"`
	copied []uint64 `format:"3"` // see Answer.Copied

	witnessed []Process `format:"3"` // see Answer.Witnessed
	warrants  Warrants  `format:"3"`
	signed    bool      `format:"3"` // only on disk: a relay that keeps warrants wrote it
}

// lastWord is how a signed run finished.
type lastWord struct {
	standing Standing
	warrant  Warrant
}

// index reads and writes runs in one transaction, at a relay of one site.
type index struct {
	tx    Tx
	site  mesh.Site
	shelf shelf
}

func (id RunID) key() string { return string(id[:]) }

func nameKey(name uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(keyOfName), name))
}

func delegateKey(p Process) string {
	key := binary.BigEndian.AppendUint16(append([]byte(keyOfDelegate), byte(p.Host.Site)), p.Host.ID)
	return string(binary.BigEndian.AppendUint32(key, p.ID))
}

func runOf(key string) (id RunID) {
	copy(id[:], key[max(len(key)-len(id), 0):])
	return id
}

// get returns a run, whose standing is Unknown if there is none.
func (x index) get(id RunID) entry { return x.decode(id, x.tx.Get(keyRun+id.key())) }

// onDisk reports whether the disk itself has a run.
func (x index) onDisk(id RunID) bool {
	if o, ok := x.tx.(overlay); ok {
		x.tx = o.Tx
	}
	return x.tx.Get(keyRun+id.key()) != nil
}

// decode passes over a run that is shelved.
func (x index) decode(id RunID, value []byte) entry {
	if e := x.decodeWarranted(id, value); !x.shelf.holds(e) {
		return e
	}
	return entry{Record: Record{Run: id}}
}

func (x index) shelved(id RunID) bool {
	return len(x.shelf.signers) > 0 && x.shelf.holds(x.decodeWarranted(id, x.tx.Get(keyRun+id.key())))
}

// decodeWarranted passes over whatever a relay of 0.2.0 has stored of a signed run. Nobody would believe that, and no host that signs has counted on it.
func (x index) decodeWarranted(id RunID, value []byte) entry {
	e := x.decodeValue(id, value)
	if id.Signed() && e.Standing.Finished() {
		last := setting[lastWord](x, keyLastWord+id.key())
		e.Standing, e.warrants.Standing = last.standing, last.warrant
	} else if id.Signed() && !e.signed {
		return entry{Record: Record{Run: id}}
	}
	return e
}

func (x index) decodeValue(id RunID, value []byte) entry {
	switch len(value) {
	case 0:
		return entry{Record: Record{Run: id}}
	case 1:
		return entry{Record: Record{Run: id, Elastic: value[0]&wasElastic != 0, Standing: min(max(Standing(value[0]&^wasElastic), Closed), Ended)}}
	}
	return stored[entry](x.tx, value)
}

func stored[T any](tx Tx, value []byte) T {
	v, err := wire.DecodeStored[T](value)
	if err != nil {
		tx.Damaged(fmt.Errorf("an entry does not decode: %w", err))
		return *new(T)
	}
	return v
}

// put replaces what get returned, and writes only if they differ. It reports false if the record is too large, or the run is shelved.
func (x index) put(old, e entry) bool {
	e.signed = e.Run.Signed()
	key, value := keyRun+e.Run.key(), []byte{byte(e.Standing)}
	if !e.Standing.Finished() {
		value = wire.AppendStored(nil, wire.Format3, e)
	} else if e.Elastic {
		value[0] |= wasElastic
	}
	if len(value) > MaxRecord || x.shelved(e.Run) {
		return false
	}
	if e.signed && e.Standing.Finished() && e.Standing != old.Standing {
		x.tx.Put(keyLastWord+e.Run.key(), wire.AppendStored(nil, wire.Format3, lastWord{e.Standing, e.warrants.Standing}))
	}
	if e.Standing == Unknown || bytes.Equal(value, x.tx.Get(key)) {
		return true
	}
	x.tx.Put(key, value)
	if e.Standing == Ended && old.Standing != Ended {
		x.tx.Put(keyEnds, wire.AppendStored(nil, wire.Format3, setting[uint64](x, keyEnds)+xxh3.Hash(e.Run[:])))
	}
	before, after := x.pointers(old), x.pointers(e)
	for _, key := range before {
		if !slices.Contains(after, key) {
			x.tx.Delete(key)
		}
	}
	for _, key := range after {
		if !slices.Contains(before, key) {
			x.tx.Put(key, nil)
		}
	}
	return true
}

// pointers returns the keys by which a run is found.
func (x index) pointers(e entry) []string {
	if e.Standing == Unknown || e.Standing.Finished() {
		return nil
	}
	keys := []string{nameKey(e.Name) + e.Run.key()}
	for _, p := range e.delegates() {
		if p.Host.Site == x.site && (!slices.Contains(e.Gone, p) || (e.Run.Signed() && !slices.Contains(e.witnessed, p))) {
			keys = append(keys, delegateKey(p)+e.Run.key())
		}
	}
	return keys
}

// under yields the runs that the pointers with a prefix lead to, by ascending id.
func (x index) under(prefix string, after RunID) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for key := range x.tx.Scan(prefix, after.key()) {
			if !yield(x.get(runOf(key))) {
				return
			}
		}
	}
}

// setting returns the value of a key that is not a run's; zero if it has none.
func setting[T any](x index, key string) (v T) {
	if value := x.tx.Get(key); value != nil {
		return stored[T](x.tx, value)
	}
	return v
}

func (x index) pulled() mesh.SiteSet { return setting[mesh.SiteSet](x, keyPulled) }

func (x index) ends() uint64 { return setting[uint64](x, keyEnds) - x.shelf.ends }

func (x index) setPulled(sites mesh.SiteSet) {
	x.tx.Put(keyPulled, wire.AppendStored(nil, wire.Format3, sites))
}
