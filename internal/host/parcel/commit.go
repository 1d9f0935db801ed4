package parcel

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"sync"
)

// syncers is how many files are synced at once, so that a file system can put them in one transaction.
const syncers = 32

// Commit syncs the copy, whose bytes must all have been written, and only then gives it its name, which it syncs too.
func (l *Landing) Commit() error {
	var all sync.WaitGroup
	var failures [syncers]error
	for n := range failures {
		all.Go(func() {
			for i := n; i < len(l.Entries) && failures[n] == nil; i += syncers {
				if !l.Entries[i].Mode.IsDir() {
					failures[n] = l.blame(i, syncOpened(l.create(i))) // an empty one is made only now
				}
			}
		})
	}
	all.Wait()
	err := cmp.Or(failures[:]...)
	for i, e := range l.Entries {
		if e.Mode.IsDir() && err == nil {
			err = syncOpened(l.root.Open(l.staged(i)))
		}
	}
	if err == nil {
		err = l.move(l.staged(0), l.to)
	}
	for folder := l.to; folder != "." && err == nil; { // Land may have made any of them
		folder = path.Dir(folder)
		err = syncOpened(l.root.Open(folder))
	}
	if err == nil {
		l.Discard()
	}
	return err
}

// move renames a file or a folder, or puts what a folder holds into one that exists.
func (l *Landing) move(from, to string) error {
	if info, err := l.root.Stat(to); err != nil || !info.IsDir() {
		return l.root.Rename(from, to)
	}
	children, err := fs.ReadDir(l.root.FS(), from)
	for _, child := range children {
		if err == nil {
			err = l.move(path.Join(from, child.Name()), path.Join(to, child.Name()))
		}
	}
	return cmp.Or(err, syncOpened(l.root.Open(to)))
}

func syncOpened(f *os.File, err error) error {
	if err != nil {
		return err
	}
	return cmp.Or(f.Sync(), f.Close())
}
