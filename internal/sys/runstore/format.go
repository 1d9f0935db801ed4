package runstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"strings"

	"go.etcd.io/bbolt"
)

// Format is the version of the file's layout, and of the keys and values that package panel keeps in it.
// Every later release must read every earlier format: testdata has a file of each.
//
// The file has two buckets. Each value ends with the CRC-32C (4) of its key and the rest of it.
//
//	about    "format": its number (8)
//	         "sum":    of all the checksums in runs (8), so that a lost entry shows too
//	runs     what panel.Acceptor writes
const Format = 1

var (
	aboutBucket, runsBucket = []byte("about"), []byte("runs")
	formatKey, sumKey       = []byte("format"), []byte("sum")
	castagnoli              = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

func seal(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(value), checksum(key, value))
}

// unseal panics if the entry is damaged, as bbolt does if its page is: see guarded.
func unseal(key, sealed []byte) []byte {
	end := len(sealed) - crc32.Size
	if end < 0 || checksum(key, sealed[:end]) != binary.BigEndian.Uint32(sealed[end:]) {
		panic("an entry fails its checksum")
	}
	return sealed[:end]
}

func putNumber(tx *bbolt.Tx, key []byte, n uint64) error {
	return tx.Bucket(aboutBucket).Put(key, seal(key, binary.BigEndian.AppendUint64(nil, n)))
}

func getNumber(tx *bbolt.Tx, key []byte) uint64 {
	return binary.BigEndian.Uint64(unseal(key, tx.Bucket(aboutBucket).Get(key)))
}

func writeFormat(tx *bbolt.Tx) error {
	for _, name := range [][]byte{aboutBucket, runsBucket} {
		if _, err := tx.CreateBucket(name); err != nil {
			return err
		}
	}
	return errors.Join(putNumber(tx, formatKey, Format), putNumber(tx, sumKey, 0))
}

// transaction implements panel.Tx. After its first error it is empty.
type transaction struct {
	runs    *bbolt.Bucket // nil if there is no file
	refusal error         // what a write fails with, if not nil
	sum     uint64
	size    int64
	written bool
	err     error
}

// guarded is round each call of bbolt, and not round the whole transaction: a bug of the caller's must not pass for damage.
func (t *transaction) guarded(do func() error) {
	if t.err == nil && t.runs != nil {
		t.err = guarded(do)
	}
}

func (t *transaction) load(tx *bbolt.Tx) error {
	return guarded(func() error {
		stats := tx.DB().Stats()
		t.size = tx.Size() - int64((stats.FreePageN+stats.PendingPageN)*tx.DB().Info().PageSize)
		t.runs, t.sum = tx.Bucket(runsBucket), getNumber(tx, sumKey)
		require(t.runs != nil, "it has no bucket for runs")
		return nil
	})
}

// commit is a variable so that a test can make it hang.
var commit = func(tx *bbolt.Tx, sum uint64) error {
	defer tx.Rollback() // after a commit it does nothing; nobody else will, if this has hung
	if err := putNumber(tx, sumKey, sum); err != nil {
		return err
	}
	return tx.Commit()
}

func (t *transaction) Damaged(err error) { t.err = errors.Join(errDamaged, err) }

func (t *transaction) Size() int64 { return t.size }

func (t *transaction) Get(key string) (value []byte) {
	t.guarded(func() error {
		if sealed := t.runs.Get([]byte(key)); sealed != nil {
			value = unseal([]byte(key), bytes.Clone(sealed))
		}
		return nil
	})
	return value
}

// write takes a key's present value out of the sum, and then changes it.
func (t *transaction) write(key string, change func() error) {
	t.written = true
	if t.err == nil {
		t.err = t.refusal
	}
	if old := t.Get(key); old != nil {
		t.sum -= uint64(checksum([]byte(key), old))
	}
	t.guarded(change)
}

func (t *transaction) Put(key string, value []byte) {
	t.write(key, func() error { return t.runs.Put([]byte(key), seal([]byte(key), value)) })
	t.sum += uint64(checksum([]byte(key), value))
}

func (t *transaction) Delete(key string) {
	t.write(key, func() error { return t.runs.Delete([]byte(key)) })
}

func (t *transaction) Scan(prefix, after string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var cursor *bbolt.Cursor
		next := func() (key, sealed []byte) {
			if cursor != nil {
				return cursor.Next()
			}
			cursor = t.runs.Cursor()
			return cursor.Seek([]byte(prefix + after + "\x00"))
		}
		for {
			key, value := "", []byte(nil)
			t.guarded(func() error {
				if found, sealed := next(); found != nil {
					key, value = string(found), unseal(found, bytes.Clone(sealed))
				}
				return nil
			})
			if key == "" || !strings.HasPrefix(key, prefix) || !yield(key, value) {
				return
			}
		}
	}
}
