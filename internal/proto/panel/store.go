package panel

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
)

// Storage is a relay's disk: keys in order, with transactions. One goroutine uses it at a time.
type Storage interface {
	// Update runs a transaction. If it returns nil, whatever that wrote has been synced; one that wrote nothing syncs nothing.
	// After an error, all that it read is void, and all that it wrote may or may not be there.
	// One that writes nothing can fail only with ErrSwapped.
	Update(do func(Tx)) error
}

// ErrSwapped is what Update returns, wrapped, once the storage holds other contents: none after damage, or those of a file that it could not read before.
var ErrSwapped = errors.New("its contents have been swapped")

// ErrUnread is what a write fails with while the storage is empty only because its disk has hung ever since it was opened.
var ErrUnread = errors.New("its disk does not answer, and it has yet to read its file")

// Tx is one transaction. Values are never modified, and those that it returns last only as long as it does.
type Tx interface {
	Get(key string) []byte // nil if there is none
	Put(key string, value []byte)
	Delete(key string)
	// Scan yields, in order, the entries whose keys are the prefix and then something higher than after. Nothing is written meanwhile.
	Scan(prefix, after string) iter.Seq2[string, []byte]
	// Size returns about how many bytes are in use.
	Size() int64
	// Damaged says that an entry makes no sense. Update then empties the storage.
	Damaged(err error)
}

// Memory is a Storage that lasts as long as the value does. The zero value is empty.
type Memory struct {
	// Fault, if not nil, is what every transaction that writes fails with.
	Fault error
	// Syncs counts the transactions that have written.
	Syncs int

	entries map[string][]byte // replaced by each of those, so a copy of a Memory is a snapshot
}

// Update implements Storage.
func (m *Memory) Update(do func(Tx)) error {
	tx := memoryTx{entries: m.entries}
	do(&tx)
	switch {
	case tx.damage != nil:
		m.entries = nil
		return errors.Join(ErrSwapped, tx.damage)
	case !tx.written:
		return nil
	case m.Fault == nil:
		m.entries, m.Syncs = tx.entries, m.Syncs+1
	}
	return m.Fault
}

type memoryTx struct {
	entries map[string][]byte
	written bool
	damage  error
}

func (tx *memoryTx) Get(key string) []byte        { return tx.entries[key] }
func (tx *memoryTx) Put(key string, value []byte) { tx.own()[key] = value }
func (tx *memoryTx) Delete(key string)            { delete(tx.own(), key) }
func (tx *memoryTx) Damaged(err error)            { tx.damage = err }

func (tx *memoryTx) own() map[string][]byte {
	if !tx.written {
		tx.entries, tx.written = maps.Collect(maps.All(tx.entries)), true
	}
	return tx.entries
}

func (tx *memoryTx) Scan(prefix, after string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range keysOf(tx.entries, prefix, after) {
			if !yield(key, tx.entries[key]) {
				return
			}
		}
	}
}

// keysOf returns those that Tx.Scan would yield.
func keysOf(entries map[string][]byte, prefix, after string) (keys []string) {
	for key := range entries {
		if rest, ok := strings.CutPrefix(key, prefix); ok && rest > after {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (tx *memoryTx) Size() (size int64) {
	for key, value := range tx.entries {
		size += int64(len(key) + len(value))
	}
	return size
}
