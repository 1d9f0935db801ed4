package panel

import (
	"iter"
	"maps"
	"slices"
)

// maxUnsaved is how many keys may wait for a disk to mend before claims are refused: some thousands of runs, in a few megabytes.
const maxUnsaved = 1 << 14

// unsaved is what has been written while the disk could not be. A nil value is a deletion.
type unsaved map[string][]byte

// saveTo writes it all.
func (u unsaved) saveTo(tx Tx) {
	for _, key := range slices.Sorted(maps.Keys(u)) {
		if u[key] == nil {
			tx.Delete(key)
		} else {
			tx.Put(key, u[key])
		}
	}
}

// overlay is a transaction that reads the disk, and writes only to memory.
type overlay struct {
	Tx
	unsaved unsaved
}

func (o overlay) Put(key string, value []byte) { o.unsaved[key] = append([]byte{}, value...) }
func (o overlay) Delete(key string)            { o.unsaved[key] = nil }

func (o overlay) Get(key string) []byte {
	if value, changed := o.unsaved[key]; changed {
		return value
	}
	return o.Tx.Get(key)
}

func (o overlay) Scan(prefix, after string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		changed := slices.DeleteFunc(keysOf(o.unsaved, prefix, after), func(key string) bool { return o.unsaved[key] == nil })
		for key, value := range o.Tx.Scan(prefix, after) {
			for ; len(changed) > 0 && changed[0] <= key; changed = changed[1:] {
				if !yield(changed[0], o.unsaved[changed[0]]) {
					return
				}
			}
			if _, hidden := o.unsaved[key]; !hidden && !yield(key, value) {
				return
			}
		}
		for _, key := range changed {
			if !yield(key, o.unsaved[key]) {
				return
			}
		}
	}
}
