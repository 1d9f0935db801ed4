package parcel

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"sync"

	"golang.org/x/sys/unix"
)

// Other programs may rename or replace any folder at any time. So a merge resolves each of its folders once, and from then on
// reaches an entry only through the folder that holds it, wherever that has gone.

// maxHeld is how many folders a merge keeps open. It leaves most descriptors to the rest of the process.
var maxHeld = func() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // it fails only for an unknown resource
	return int(files.Cur / 16)
}

// folder is one that a merge fills.
type folder struct {
	root *os.Root // if nil, each use opens it by name, and checks its identity
	id   uint64
}

// hold makes the folder that info describes the one that an entry stands for.
func (m *merge) hold(entry string, in disk, name string, info fs.FileInfo, keepOpen bool) (err error) {
	if earlier := m.folders[entry].root; earlier != nil {
		earlier.Close()
	}
	f := folder{id: identity(info)}
	if keepOpen {
		f.root, err = in.openFolder(name, info)
	}
	m.folders[entry] = f
	if errors.Is(err, fs.ErrPermission) { // that matters only if something must go into it
		return nil
	}
	return err
}

func (m *merge) hasRoom() bool { return len(m.folders) < maxHeld() }

func (m *merge) closeFolders() {
	for _, f := range m.folders {
		if f.root != nil {
			f.root.Close()
		}
	}
	clear(m.folders)
	if m.viewed.root != nil {
		m.viewed.root.Close()
		m.viewed = disk{}
	}
}

// at calls do with the folder that holds an entry, and its name there. It fails with fs.ErrNotExist if that folder is out of reach.
func (m *merge) at(entry string, do func(in disk, name string) error) error {
	if entry == "." {
		return do(m.disk, m.name)
	}
	return m.within(path.Dir(entry), func(in disk) error { return do(in, path.Base(entry)) })
}

// within is at, for the folder that an entry itself stands for.
func (m *merge) within(entry string, do func(in disk) error) error {
	f, known := m.folders[entry]
	switch {
	case !known:
		return fs.ErrNotExist
	case f.root != nil:
		return do(disk{f.root, m.watch})
	}
	return m.at(entry, func(in disk, name string) error {
		info, err := in.identify(name)
		if err != nil || identity(info) != f.id {
			return cmp.Or(err, fs.ErrNotExist)
		}
		root, err := in.openFolder(name, info)
		if err != nil {
			return err
		}
		defer root.Close()
		return do(disk{root, m.watch})
	})
}

// occupant describes what has an entry's name. It returns nil if nothing has.
func (m *merge) occupant(entry string) (info fs.FileInfo, err error) {
	err = m.at(entry, func(in disk, name string) (err error) {
		info, err = in.identify(name)
		return err
	})
	return info, ifThere(err)
}

// take moves what has an entry's name to one of the claim's own paths.
func (m *merge) take(entry, to string) error {
	return m.at(entry, func(in disk, name string) error { return between(in, name, m.disk, to, replace) })
}

// put gives an entry's name to one of the claim's own paths, if it is free.
func (m *merge) put(from, entry string) error {
	return m.at(entry, func(in disk, name string) error { return between(m.disk, from, in, name, renameIfFree) })
}

// checkEntries fails if any of some entries is missing, or is a folder other than the one that was filled.
// Others may write a file as soon as it has its name, so its identity proves nothing.
func (m *merge) checkEntries(among func(change) bool) error {
	for _, c := range m.changes {
		if !among(c) {
			continue
		}
		info, err := m.occupant(c.Path)
		right := info != nil && info.IsDir() == c.IsDir
		if f := m.folders[c.Path]; err == nil && right && c.IsDir {
			right = identity(info) == f.id
			if f.root != nil { // on an overlay, a folder's identity changes when it is first written
				right, err = disk{f.root, m.watch}.is(info.(folderInfo).FileInfo)
			}
		}
		if err != nil {
			return err
		}
		if !right {
			return errMoved(path.Join(m.to, c.Path))
		}
	}
	return nil
}

// checkWay fails unless the names that the sender gave still lead to the folders that were there when the merge began.
func (m *merge) checkWay() error {
	return cmp.Or(m.checkEntries(change.isOldFolder), m.checkPlace())
}

func errMoved(name string) error { return fmt.Errorf("%s was moved or deleted during the copy", name) }

// locate finds the folders of a record that are not open. For one that cannot be found, it takes any other that has its name.
// It makes no search for those that are still staged.
func (m *merge) locate(staged map[string]fs.FileInfo) error {
	nearby := sync.OnceValues(m.identifyNearby)
	for _, c := range m.changes {
		if !c.IsDir || m.folders[c.Path].root != nil {
			continue
		}
		info, err := m.occupant(c.Path)
		var moved string
		if want := cmp.Or(c.Old, c.New); err == nil && identity(info) != want && identity(staged[c.Path]) != want {
			var paths map[uint64]string
			paths, err = nearby()
			moved = paths[want]
		}
		if err == nil && moved != "" {
			info, err = m.offered.identify(moved)
		}
		switch {
		case err != nil || info == nil || !info.IsDir():
		case moved != "":
			err = m.hold(c.Path, m.offered, moved, info, true)
		default:
			err = m.at(c.Path, func(in disk, name string) error { return m.hold(c.Path, in, name, info, m.hasRoom()) })
		}
		if ifThere(err) != nil {
			return err
		}
	}
	return nil
}

// identifyNearby returns the paths of folders by their identities. It leaves out those that could pass for another:
// any with no birth time, and any on another device, such as a snapshot.
func (m *merge) identifyNearby() (map[uint64]string, error) {
	home, err := m.statFolder(".")
	if err != nil {
		return nil, err
	}
	paths := map[uint64]string{}
	return paths, m.offered.searchAround(m.resolved, func(name string) error {
		info, err := m.offered.identify(name)
		if f, ok := info.(folderInfo); ok && f.born != 0 && f.device == unix.Mkdev(home.Dev_major, home.Dev_minor) {
			paths[identity(f)] = name
		}
		return err
	})
}
