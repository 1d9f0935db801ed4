// Package parcel makes one run of bytes of a file or a folder, so that it can be sent as one transfer.Object
// however many files it has (source.go), and makes files of those bytes again (landing.go).
//
// Neither end trusts names, times or the cache. The sender reads and lists its source a second time before it gives the digest.
// The receiver locks the destination (claim.go), reads the copy back from its disk (verify.go), and only then renames it
// (commit.go), unless a later copy was there first (order.go). If that takes several renames, readers see them all at once (merge.go).
//
// It opens a file for each read or write, so it holds no more descriptors than it has callers.
package parcel

import (
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/braid-net/braid/internal/host/transfer"
)

// maxEntries bounds a manifest, which every host holds in memory.
const maxEntries = 1_000_000

// Manifest lists what is sent. Its bytes are those of its files, in this order.
type Manifest struct {
	Entries []Entry `json:"entries"`         // the first is ".", and a folder comes before what it holds
	Stamp   uint64  `json:"stamp"`           // if it is the same, an earlier copy is worth resuming
	Place   uint64  `json:"place,omitempty"` // tells the source from links to it, on a file system that both ends share
	// Holder is the identity of the folder that holds the destination. A sender gives back the last that it has heard of, when it tries again.
	Holder uint64 `json:"holder,omitempty"`
}

// Entry is a file or a folder.
type Entry struct {
	Path string      `json:"path"`
	Mode fs.FileMode `json:"mode"` // only its permissions, and fs.ModeDir
	Size int64       `json:"size,omitempty"`
}

// layout says where each file's bytes are.
type layout struct {
	Manifest
	ends []int64 // by entry
}

// layOut checks a manifest, which may have come from another host.
func layOut(m Manifest) (layout, error) {
	if len(m.Entries) == 0 || len(m.Entries) > maxEntries || m.Entries[0].Path != "." {
		return layout{}, fmt.Errorf("a copy has from 1 to %d files and folders, and lists its top first", maxEntries)
	}
	l, isFolder, end := layout{Manifest: m}, map[string]bool{}, int64(0)
	for i, e := range m.Entries {
		_, twice := isFolder[e.Path]
		switch {
		case twice, !fs.ValidPath(e.Path), i > 0 && !isFolder[path.Dir(e.Path)], e.Mode&^(fs.ModePerm|fs.ModeDir) != 0, e.Size < 0, e.Mode.IsDir() && e.Size > 0:
			return layout{}, fmt.Errorf("%q cannot be in a list of files", e.Path)
		case mergingName.MatchString(path.Base(e.Path)):
			return layout{}, fmt.Errorf("%s belongs to a copy into this folder, which is not finished", e.Path)
		case orderName.MatchString(path.Base(e.Path)):
			return layout{}, fmt.Errorf("%s has a name that receivers keep for themselves", e.Path)
		case e.Size > transfer.MaxObject-end:
			return layout{}, fmt.Errorf("%q takes the copy past 16 TiB", e.Path)
		}
		isFolder[e.Path], end = e.Mode.IsDir(), end+e.Size
		l.ends = append(l.ends, end)
	}
	return l, nil
}

// Size returns the bytes of all the files.
func (l *layout) Size() int64 { return l.ends[len(l.ends)-1] }

// split calls do for each file that has a part of p, which lies at an offset within Size.
func (l *layout) split(p []byte, offset int64, do func(entry int, part []byte, at int64) error) (n int, err error) {
	for n < len(p) {
		i, _ := slices.BinarySearch(l.ends, offset+1)
		size := min(len(p)-n, int(l.ends[i]-offset))
		if err := do(i, p[n:][:size], offset-l.ends[i]+l.Entries[i].Size); err != nil {
			return n, err
		}
		n, offset = n+size, offset+int64(size)
	}
	return n, nil
}
