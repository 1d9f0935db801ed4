package parcel

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
)

// A copy that changes only one name does so in one rename. It needs no record, since a kill leaves all that is old or all that is new.

// errAppeared says that another program has just made the folder that was to be new, and that nothing has changed.
var errAppeared = errors.New("another program keeps making the copy's folders")

// placeFolder gives a new folder its name, after which others may change it. So check comes before that, once it has
// left the partial folder, which a user may be deleting.
func (m *merge) placeFolder(staged string, c change, check func(top string) error) error {
	err := m.makeWork()
	if err == nil {
		_ = m.writePointer() // with none, it is the next copy that clears up after a kill
		err = cmp.Or(m.rename(staged, m.new), check(m.new))
	}
	if err != nil {
		return m.fail(err)
	}
	if err := m.put(path.Join(m.new, c.Path), c.Path); errors.Is(err, fs.ErrExist) {
		return cmp.Or(m.rename(m.new, staged), m.clear(), errAppeared)
	} else if err != nil {
		return m.fail(m.blame(c, err))
	}
	if err := m.confirm(c); err != nil {
		return m.fail(errors.Join(err, persist(func() error { return m.writeGob(m.record, m.changes) })))
	}
	m.tidy(m.clear)
	return nil
}

// placeFile gives a file its name. The one that it replaces lives on as spare, until the last check has passed.
func (m *merge) placeFile(from, spare string, c change) error {
	var named bool
	err := m.at(c.Path, func(in disk, name string) (err error) {
		named, err = m.replaceSparing(from, spare, in, name)
		return err
	})
	if err == nil {
		err = m.confirm(c)
	} else {
		err = m.blame(c, err)
	}
	if err != nil && named {
		undone := persist(func() error { return m.takeBack(spare, c) })
		if undone != nil && c.Old != 0 {
			m.hasSpare = true
			undone = fmt.Errorf("put back the old file, which may be %s until the next copy: %w", path.Join(path.Dir(m.to), spare), undone)
		}
		return errors.Join(err, undone, m.warning)
	}
	return err
}

// replaceSparing never leaves the name free. It reports whether the new file has got it.
func (m *merge) replaceSparing(from, spare string, in disk, name string) (named bool, err error) {
	err = ifThere(between(in, name, m.disk, spare, link))
	if err == nil {
		err = between(m.disk, from, in, name, replace)
		return err == nil, err
	}
	if !errors.Is(err, errNoLink) && !isFull(err) {
		return false, err
	}
	if err := m.rename(from, spare); err != nil {
		return false, err
	}
	err = between(m.disk, spare, in, name, exchange)
	if errors.Is(err, fs.ErrNotExist) {
		err = between(m.disk, spare, in, name, replace)
	}
	if err != nil {
		if err := cmp.Or(ifSupported(err), m.rename(spare, from)); err != nil {
			return false, err
		}
		if err := ifThere(m.duplicate(in, name, spare)); err != nil {
			return false, err
		}
		err = between(m.disk, from, in, name, replace)
		return err == nil, err
	}
	old, err := m.look(spare)
	if old != nil && old.IsDir() {
		err = fs.ErrExist
	}
	return true, err
}

// duplicate makes a spare of a file that can be neither linked nor exchanged.
func (m *merge) duplicate(in disk, name, spare string) error {
	old, err := in.look(name)
	switch {
	case old == nil:
		return err
	case !old.Mode().IsRegular():
		return errors.New("it is no plain file, and its file system can neither link nor exchange it; remove it first")
	}
	const step = 8 << 20 // so that each operation is short
	for at := int64(0); at <= old.Size() && err == nil; at += step {
		err = in.with(name, os.O_RDONLY, 0, func(from *os.File) error {
			to, err := m.root.OpenFile(spare, os.O_WRONLY|os.O_CREATE, old.Mode().Perm()|0o600)
			if err != nil {
				return err
			}
			return cmp.Or(errorOf(io.Copy(io.NewOffsetWriter(to, at), io.NewSectionReader(from, at, step))), to.Sync(), to.Close())
		})
	}
	return err
}

// confirm syncs an entry's new name, and makes the last check.
func (m *merge) confirm(c change) error {
	return cmp.Or(m.syncHolders([]string{c.Path}), m.syncWay(), m.checkWay())
}

// takeBack undoes placeFile. It may be repeated.
func (m *merge) takeBack(spare string, c change) error {
	now, unseen := m.occupant(c.Path)
	old, err := m.identify(spare)
	own := identity(now) == c.New
	switch {
	case err != nil || unseen != nil:
		return cmp.Or(err, unseen)
	case old == nil || identity(old) == c.New:
		err = m.withdrawFile(c, own, path.Join(path.Dir(spare), "withdrawn"))
	case !own:
		err = m.keep(spare, c.Path)
	default:
		back := replace
		if old.IsDir() { // only an exchange can have taken it out
			back = exchange
		}
		err = m.at(c.Path, func(in disk, name string) error { return between(m.disk, spare, in, name, back) })
	}
	return cmp.Or(err, ifThere(m.syncHolders([]string{c.Path})))
}
