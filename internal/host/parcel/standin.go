package parcel

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"

	"golang.org/x/sys/unix"
)

// A stand-in is a tree of hard links to all that a folder holds. It is swapped with the folder, so whoever looks
// during a merge, or after one that was cut short, finds all the old files.

// folderID tells a folder from any other, even a later one with the same inode number.
type folderID struct {
	Inode uint64
	Born  int64
}

func (d disk) identify(folder string) (folderID, error) {
	s, err := d.statFolder(folder)
	return folderID{s.Ino, s.Btime.Sec*1e9 + int64(s.Btime.Nsec)}, err
}

func (m *merge) isStandIn(name string) (bool, error) {
	if info, err := m.look(name); info == nil || !info.IsDir() || m.StandIn == (folderID{}) {
		return false, err
	}
	id, err := m.identify(name)
	return id == m.StandIn, err
}

func isReadOnly(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS)
}

// makeStandIn makes none where folders cannot be swapped, or some file cannot be linked.
func (m *merge) makeStandIn(at string) error {
	m.Linked = map[string]uint64{}
	err := cmp.Or(m.removeAll(at), m.mkdir(at, 0o700)) // an earlier try may have begun one
	if err == nil {
		err = m.exchange(at, m.replaced) // both are empty, so this only shows whether it works
	}
	if err == nil {
		err = m.link(at, ".")
	}
	if err == nil {
		m.StandIn, err = m.identify(at)
	}
	if m.StandIn == (folderID{}) {
		m.Linked = nil
	}
	if isReadOnly(err) || errors.Is(err, unix.EXDEV) || errors.Is(err, unix.EMLINK) {
		return nil
	}
	return ifSupported(err)
}

// link gives the stand-in one of the folder's paths, and all below it.
func (m *merge) link(standIn, within string) error {
	from, to := path.Join(m.name, within), path.Join(standIn, within)
	info, err := m.look(from)
	if info == nil || (info.IsDir() && isPartial(m.root.FS(), from)) {
		return err
	}
	m.Linked[within] = stamp(info)
	if !info.IsDir() {
		return m.unlessGone(from, m.watch.Do(func() error { return m.root.Link(from, to) }))
	}
	children, err := m.list(from)
	if err == nil && within != "." {
		err = m.mkdir(to, 0o700)
	}
	for _, child := range children {
		if err == nil {
			err = m.link(standIn, path.Join(within, child))
		}
	}
	if err != nil {
		return m.unlessGone(from, err)
	}
	return m.with(to, unix.O_DIRECTORY, 0, func(f *os.File) error {
		owner := info.Sys().(*syscall.Stat_t)
		_, _ = f.Chown(-1, int(owner.Gid)), f.Chown(int(owner.Uid), -1) // as far as this user may
		return cmp.Or(f.Chmod(info.Mode()|0o700), ifSupported(f.Sync()))
	})
}

// unlessGone drops an error about something that another program has deleted meanwhile.
func (d disk) unlessGone(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if info, unknown := d.look(name); info == nil {
			return unknown
		}
	}
	return err
}

// drain removes what has had the folder's name, if anything. What other programs have put there goes into the folder.
func (m *merge) drain(standIn, folder string) error {
	named := map[string]bool{}
	for _, move := range m.Moves {
		named[move.Path] = true
	}
	var visit func(within string) error
	visit = func(within string) error {
		from, to := path.Join(standIn, within), path.Join(folder, within)
		found, err := m.look(from)
		if found == nil {
			return err
		}
		linked, wasLinked := m.Linked[within]
		if !found.IsDir() && stamp(found) == linked {
			return m.remove(from)
		}
		there, err := m.look(to)
		switch {
		case err != nil:
			return err
		case found.IsDir() && (wasLinked || (there != nil && there.IsDir())):
			children, err := m.list(from)
			for _, child := range children {
				if named[within] {
					named[path.Join(within, child)] = true
				}
				err = cmp.Or(err, visit(path.Join(within, child)))
			}
			return cmp.Or(err, m.remove(from))
		case os.SameFile(found, there):
			return m.remove(from)
		case there != nil && !named[within] && m.StandIn == folderID{}: // the folder is still aside, so its own is the older
			if err := m.rename(to, keptName(to)); err != nil {
				return err
			}
		case there != nil && (named[within] || there.IsDir() || stamp(there) != linked):
			to = keptName(to)
		}
		if err := m.mkdirAll(path.Dir(to)); err != nil {
			return err
		}
		return cmp.Or(m.unlessGone(from, m.rename(from, to)), m.syncFolders(path.Dir(to)))
	}
	return visit(".")
}
