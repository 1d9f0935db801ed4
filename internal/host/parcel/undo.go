package parcel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
)

// A record, in place of a plan, belongs to a new folder that is being taken back (lone.go), or to a merge that version 0.2 left unfinished.
// Such a merge moved all the old files out, and then the new ones in. In its .braid-merging-HASH/ID:
//
//	record         its changes; it is renamed once they are not to be undone
//	new/PATH       what has yet to move in
//	old/PATH       the files that have moved out
//	displaced-N    what another program put under entry N's name while that was free
//	withdrawn-N    entry N, once an undo has taken it out again

// undo takes out all the new files, and only then puts back the old. It may be cut short and repeated.
func (m *merge) undo(record []byte) error {
	m.changes = nil
	if err := gob.NewDecoder(bytes.NewReader(record)).Decode(&m.changes); err != nil {
		return err
	}
	staged, err := m.find(m.new)
	if err == nil {
		err = m.locate(staged)
	}
	if err != nil {
		return err
	}
	for _, step := range []func(there map[string]fs.FileInfo) error{m.withdraw, m.restore} {
		there, err := m.occupants()
		if err == nil {
			err = step(there)
		}
		if err == nil {
			err = m.syncFound()
		}
		if err != nil {
			return err
		}
	}
	return m.rename(m.record, m.record+string(done))
}

// occupants returns what has each entry's name.
func (m *merge) occupants() (there map[string]fs.FileInfo, err error) {
	there = map[string]fs.FileInfo{}
	for i := 0; i < len(m.changes) && err == nil; i++ {
		there[m.changes[i].Path], err = m.occupant(m.changes[i].Path)
	}
	return there, err
}

// syncFound syncs every folder, since an earlier undo may have changed any. One that cannot be opened must not hold up the rest for good.
func (m *merge) syncFound() error {
	folders := slices.Sorted(maps.Keys(m.folders))
	return cmp.Or(m.syncFolders("."), inParallel(context.Background(), syncers, len(folders), func(_, i int) error {
		if err := m.within(folders[i], func(in disk) error { return in.syncFolders(".") }); !errors.Is(err, fs.ErrPermission) {
			return ifThere(err)
		}
		return nil
	}))
}

// withdraw takes out the copy's own files that are unchanged, and its own folders that are then empty.
func (m *merge) withdraw(there map[string]fs.FileInfo) (err error) {
	for n, c := range slices.Backward(m.changes) {
		own := c.New != 0 && identity(there[c.Path]) == c.New
		if !c.IsDir {
			err = m.withdrawFile(c, own, fmt.Sprintf("%s/withdrawn-%d", m.work, n))
			if err == nil {
				err = m.withdrawFile(c, false, fmt.Sprintf("%s/displaced-%d", m.work, n))
			}
		} else if own {
			err = ifThere(m.at(c.Path, disk.removeIfEmpty))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withdrawFile looks at a file again once it is out, and gives it back if another program wrote it at the last moment.
func (m *merge) withdrawFile(c change, own bool, out string) error {
	if own {
		if err := ifThere(m.take(c.Path, out)); err != nil {
			return err
		}
	}
	if info, err := m.identify(out); info == nil || err != nil {
		return err
	} else if identity(info) == c.New {
		return m.remove(out) // at once, so that the undo needs no room on the disk
	}
	if err := m.put(out, c.Path); !isPlaceLost(err) {
		return err
	}
	return m.keep(out, c.Path)
}

// restore puts back the old files. If others have written any of the copy's names, that could mix two checkpoints, so it keeps them apart.
func (m *merge) restore(there map[string]fs.FileInfo) error {
	old, err := m.find(m.old)
	if err != nil {
		return err
	}
	var files []string
	written := false
	for _, c := range m.changes {
		if c.IsDir {
			written = written || (old[c.Path] != nil && m.folders[c.Path].id != c.Old)
			continue
		}
		written = written || (there[c.Path] != nil && identity(there[c.Path]) != c.Old)
		if c.Old != 0 && old[c.Path] != nil {
			files = append(files, c.Path)
		}
	}
	if written && len(files) > 0 {
		return m.keepOld(old)
	}
	for _, file := range files {
		if err := m.put(path.Join(m.old, file), file); isPlaceLost(err) {
			return m.keepOld(old)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// keepOld keeps the old files apart. Those that others wrote after the merge began are not old, and go back.
func (m *merge) keepOld(old map[string]fs.FileInfo) error {
	for _, c := range m.changes {
		if info := old[c.Path]; !c.IsDir && info != nil && identity(info) != c.Old {
			if err := m.put(path.Join(m.old, c.Path), c.Path); err != nil && !isPlaceLost(err) {
				return err
			}
		}
	}
	return ifThere(m.keep(m.old, ".")) // a lone file may just have gone back
}

// isPlaceLost reports whether a rename failed because its name has been taken, or its folder has gone.
func isPlaceLost(err error) bool {
	return errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// keep gives a visible name, beside the destination, to what cannot go back to its path within that.
func (m *merge) keep(from, within string) error {
	kept := fmt.Sprintf("%.50s.braid-kept-%08x", m.name, rand.Uint32())
	if err := m.rename(from, kept); err != nil {
		return err
	}
	m.warning = errors.Join(m.warning, fmt.Errorf("others have written %s since a copy began to replace it, so what it held before is kept as %s",
		path.Join(m.to, within), path.Join(path.Dir(m.to), kept)))
	return nil
}
