package runstore

import (
	"bytes"
	"encoding/binary"
	"os"

	"go.etcd.io/bbolt"
)

// verify reads a whole file that has just been opened.
func (s *Store) verify(file *os.File) error {
	tx, err := s.begin(false)
	if err != nil {
		return err
	}
	defer s.end(tx)
	return guarded(func() error {
		p := newPages(tx, file)
		p.walk(uint64(tx.Cursor().Bucket().Root()))
		if getNumber(tx, formatKey) > Format {
			return s.newer()
		}
		var t transaction
		if err := t.load(tx); err != nil {
			return err
		}
		if root := t.runs.Root(); root != 0 { // a small bucket has no page of its own
			p.walk(uint64(root))
		}
		p.checkTheRest()
		for key, value := range t.Scan("", "") {
			require(t.Get(key) != nil, "an entry is out of its place")
			t.sum -= uint64(checksum([]byte(key), value))
		}
		require(t.sum == 0 || t.err != nil, "an entry is missing")
		return t.err
	})
}

func require(ok bool, damage string) {
	if !ok {
		panic(damage)
	}
}

// pages checks the shape of bbolt's tree before bbolt follows it. A page that leads back to itself, or gives a
// false length, would exhaust the stack or the heap, which ends a process for good. So it would in bbolt's own check.
//
//	page     id (8) | kind (2) | elements (2) | further pages that it covers (4) | elements
//	branch   offset of the key (4) | its size (4) | page (8)
//	leaf     flags (4) | offset of the key (4) | its size (4) | that of the value (4)
type pages struct {
	tx   *bbolt.Tx
	file *os.File
	size uint64
	used []bool
}

const (
	headerSize, elementSize = 16, 16
	branchPage, leafPage    = 1, 2
	metaPages               = 2
)

var native = binary.NativeEndian

func newPages(tx *bbolt.Tx, file *os.File) pages {
	info, err := file.Stat()
	require(err == nil && info.Size() >= tx.Size(), "it has been cut short")
	size := uint64(tx.DB().Info().PageSize)
	return pages{tx, file, size, make([]bool, uint64(tx.Size())/size)}
}

// read returns a page, which nothing else may use.
func (p pages) read(id uint64) []byte {
	info := p.info(id)
	for i := range uint64(info.OverflowCount) + 1 {
		require(!p.used[id+i] && p.info(id+i).Type != "free", "a page is used twice")
		p.used[id+i] = true
	}
	page := make([]byte, uint64(info.OverflowCount+1)*p.size)
	_, err := p.file.ReadAt(page, int64(id*p.size))
	require(err == nil && native.Uint64(page) == id, "a page cannot be read")
	return page
}

type pageInfo struct {
	Type          string
	OverflowCount int
}

func (p pages) info(id uint64) pageInfo {
	require(id < uint64(len(p.used)), "a page is beyond the end")
	info, _ := p.tx.Page(int(id)) // it fails only in a transaction that has ended
	return pageInfo{info.Type, info.OverflowCount}
}

// walk returns a subtree's first key.
func (p pages) walk(id uint64) (first []byte) {
	page := p.read(id)
	kind, elements := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	require(kind == leafPage || (kind == branchPage && elements > 0), "a page is of the wrong kind")
	for i := range elements {
		element := page[headerSize+i*elementSize:]
		word := func(n int) uint64 { return uint64(native.Uint32(element[4*n:])) }
		var key []byte
		if kind == leafPage {
			require(word(1)+word(2)+word(3) <= uint64(len(element)), "an entry overruns its page")
			key = element[word(1):][:word(2)]
		} else {
			key = element[word(0):][:word(1)]
			require(bytes.Equal(key, p.walk(native.Uint64(element[8:]))), "a page is under the wrong key") // which only a later write would show
		}
		if i == 0 {
			first = key
		}
	}
	return first
}

// checkTheRest requires the list of free pages to have just those that are not in use.
func (p pages) checkTheRest() {
	free := 0
	for id := uint64(metaPages); id < uint64(len(p.used)); id++ {
		switch kind := p.info(id).Type; {
		case kind == "free":
			free++
		case !p.used[id]:
			require(kind == "freelist", "a page has been lost")
			p.read(id)
		}
	}
	require(free == p.tx.DB().Stats().FreePageN, "the list of free pages is wrong")
}

// checkFreeLists comes first, since bbolt makes room for one as it opens a file. Each of the first two pages names one.
func checkFreeLists(file *os.File) {
	const offPageSize, offFreeList, freeListPage, long = 24, 48, 0x10, 0xffff
	at := func(offset uint64) []byte {
		b := make([]byte, 8)
		_, _ = file.ReadAt(b, int64(offset)) // bbolt finds what cannot be read
		return b
	}
	info, err := file.Stat()
	require(err == nil, "its size is unknown")
	for _, size := range []uint64{uint64(native.Uint32(at(offPageSize))), uint64(os.Getpagesize())} {
		for page := range uint64(metaPages) {
			list := native.Uint64(at(page*size+offFreeList)) * size
			if header := at(list + 8); native.Uint16(header) == freeListPage && native.Uint16(header[2:]) == long {
				require(native.Uint64(at(list+headerSize)) < uint64(info.Size())/8, "the list of free pages is too long")
			}
		}
	}
}
