package parcel

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"time"
)

// Every merge ends here, whether it has succeeded, failed or been killed. Each step may be cut short and repeated.

// A verdict says which side stays. It is the end of the plan's name.
type verdict string

const (
	undecided verdict = ""      // the old side stays
	done      verdict = ".done" // the new side stays, and the old files are deleted
	adopted   verdict = ".kept" // the merge failed, but others had gone on from the new side. That stays, and the old files are kept apart.
)

func (m *merge) plan(v verdict) string { return m.work + "/plan" + string(v) }

// linger lets a reader who has just read a link reach the file that it led to.
var linger = 100 * time.Millisecond

// undoTries lets an undo outlast the burst of errors that failed its merge.
const undoTries = 5

// persist repeats a step until it succeeds, or has had undoTries.
func persist(step func() error) error {
	err := step()
	for try := 1; try < undoTries && err != nil; try++ {
		err = step()
	}
	return err
}

// fail undoes this merge, and adds to its error what could not be undone.
func (m *merge) fail(cause error) error {
	err := persist(m.finish)
	return errors.Join(cause, err, m.warning)
}

// recover takes over a merge that was cut short, if there is one, and finishes it.
func (m *merge) recover() error {
	earlier, err := m.list(m.top)
	if err != nil {
		return ifThere(err)
	}
	defer func() {
		if m.warning != nil && m.watch.Warn != nil {
			m.watch.Warn(m.warning)
		}
	}()
	for _, id := range earlier {
		if err := m.rename(path.Join(m.top, id), m.work); err != nil {
			return err
		}
		err := m.finish()
		m.closeFolders()
		m.mayStay = false // that merge was another copy's
		if err != nil {
			return err
		}
	}
	return m.remove(m.top)
}

// finish ends this claim's merge, unless another has taken it over. It undoes one that was not marked as done.
func (m *merge) finish() error {
	if work, err := m.look(m.work); work == nil {
		_ = m.remove(m.top) // if it is empty
		return err
	}
	if err := inSequence(m.followRecord, m.followPlan, func() error { return m.syncFolders(m.work) }, m.clear); err != nil {
		return fmt.Errorf("end an unfinished copy to %s, whose files may be in %s: %w", m.to, path.Join(path.Dir(m.to), m.work), err)
	}
	return nil
}

func (m *merge) followRecord() error {
	record, err := m.readFile(m.record)
	if err != nil {
		return ifThere(err)
	}
	return m.undo(record)
}

// followPlan leaves a file under each name that has a link, and then removes the plan.
func (m *merge) followPlan() error {
	v, found, err := m.readPlan()
	if !found || err != nil {
		return err
	}
	return inSequence(
		m.findView,
		func() (err error) {
			v, err = m.decide(v)
			return err
		},
		func() error { return m.syncFolders(m.work) },
		func() error { return m.eachFile(func(c change) error { return m.settle(c, v) }) },
		func() error { return m.keepLoser(v) },
		m.syncFound,
		m.removeView,
		func() error { return m.remove(m.plan(v)) })
}

func (m *merge) readPlan() (v verdict, found bool, err error) {
	for _, v := range []verdict{undecided, done, adopted} {
		data, err := m.readFile(m.plan(v))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var p plan
		if err == nil {
			err = gob.NewDecoder(bytes.NewReader(data)).Decode(&p)
		}
		if err == nil {
			m.changes, m.base, m.view = p.Changes, p.Base, p.View
		}
		return v, true, err
	}
	return undecided, false, nil
}

// findView opens the merge's folders and its view, wherever they are now.
func (m *merge) findView() (err error) {
	staged := map[string]fs.FileInfo{}
	for _, c := range m.changes {
		if c.IsDir && c.Old == 0 && err == nil {
			staged[c.Path], err = m.identify(m.slot(folderSlot, c))
		}
	}
	if err == nil {
		err = m.locate(staged)
	}
	if err != nil || m.viewed.root != nil {
		return err
	}
	return ifThere(m.within(m.base, func(in disk) error { return m.openView(in, m.view) }))
}

// decide turns an undecided merge back. If others have written any of its names since it showed the new files, that could mix
// what they wrote with files that they never saw. So the new ones stay.
func (m *merge) decide(v verdict) (verdict, error) {
	if v != undecided || m.viewed.root == nil {
		return v, nil
	}
	now, err := m.viewed.readLink("now")
	if err == nil && side(now) == newSide {
		written := false
		if err := m.eachFile(func(c change) error {
			there, unseen := m.occupant(c.Path)
			linked, unread := m.isLinked(c)
			changed, err := m.isChanged(c)
			written = written || changed || (there != nil && !linked)
			return cmp.Or(unseen, unread, err)
		}); err != nil {
			return v, err
		}
		if written {
			return adopted, m.rename(m.plan(undecided), m.plan(adopted))
		}
		err = m.turn(oldSide)
	}
	if err == nil {
		err = ifThere(m.viewed.syncFolders("."))
	}
	m.mayStay = m.mayStay && err != nil
	return v, err
}

// isLinked reports whether an entry's link has its name.
func (m *merge) isLinked(c change) (linked bool, err error) {
	err = m.at(c.Path, func(in disk, name string) (err error) {
		linked, err = m.isLink(in, name, c)
		return err
	})
	return linked, ifThere(err)
}

// isChanged reports whether a new file has been written through its link.
func (m *merge) isChanged(c change) (bool, error) {
	info, err := m.identify(path.Join(m.new, c.Path))
	return info != nil && identity(info) != c.New, err
}

// held is a file that a merge keeps under a name of its own. Its info is nil if there is none.
type held struct {
	in   disk
	name string
	info fs.FileInfo
}

// inSlot returns what a slot holds, unless that is the entry's own link.
func (m *merge) inSlot(kind string, c change) (held, error) {
	name := m.slot(kind, c)
	if err := between(m.disk, name, m.disk, name, finishSwap); err != nil {
		return held{}, err
	}
	return m.unlessLink(m.disk, name, c)
}

func (m *merge) unlessLink(in disk, name string, c change) (held, error) {
	info, err := in.look(name)
	if info != nil && info.Mode().Type() == fs.ModeSymlink {
		if own, err := m.isLink(in, name, c); own || err != nil {
			return held{}, err
		}
	}
	return held{in, name, info}, err
}

// file returns an entry's file on one side.
func (m *merge) file(c change, s side) (held, error) {
	if s == newSide {
		return m.unlessLink(m.disk, path.Join(m.new, c.Path), c)
	}
	if out, err := m.inSlot(outSlot, c); out.info != nil || err != nil || m.viewed.root == nil {
		return out, err
	}
	return m.unlessLink(m.viewed, oldSide.of(c), c)
}

// settle replaces an entry's link with the file that it leads to. It leaves alone a name that another program has taken or freed.
func (m *merge) settle(c change, v verdict) error {
	s := newSide
	if v == undecided {
		s = oldSide
	}
	file, err := m.file(c, s)
	if err != nil {
		return err
	}
	linked, err := m.isLinked(c)
	if linked {
		err = ifThere(m.at(c.Path, func(in disk, name string) error { return m.replaceLink(c, file, in, name) }))
	}
	if err != nil {
		return err
	}
	return m.giveBack(c, file)
}

// replaceLink leaves the file its other name, for a reader who is following the link.
func (m *merge) replaceLink(c change, file held, in disk, name string) error {
	back := m.slot(backSlot, c)
	if file.info == nil {
		return between(in, name, m.disk, back, replace)
	}
	if err := cmp.Or(m.remove(back), m.remove(back+swappedSuffix)); err != nil {
		return err
	}
	switch err := between(file.in, file.name, m.disk, back, link); {
	case err == nil:
		return between(m.disk, back, in, name, swap)
	case !errors.Is(err, errNoLink) && !isFull(err):
		return err
	case file.info.IsDir(): // only an exchange can have taken it out
		return between(file.in, file.name, in, name, exchange)
	}
	return between(file.in, file.name, in, name, replace)
}

// giveBack returns its name to what another program had put in the link's place at the last moment.
func (m *merge) giveBack(c change, file held) error {
	for swapped := false; ; swapped = true {
		taken, err := m.inSlot(backSlot, c)
		if err != nil || taken.info == nil || os.SameFile(taken.info, file.info) {
			return err
		}
		there, err := m.occupant(c.Path)
		if err != nil {
			return err
		}
		if swapped || !os.SameFile(there, file.info) {
			if err := m.put(taken.name, c.Path); !isPlaceLost(err) {
				return err
			}
			return m.keep(taken.name, c.Path)
		}
		if err := m.at(c.Path, func(in disk, name string) error { return between(m.disk, taken.name, in, name, swap) }); err != nil {
			return err
		}
	}
}

// keepLoser keeps apart those files of the side that does not stay which only a finished copy may delete.
func (m *merge) keepLoser(v verdict) error {
	switch v {
	case done:
		return nil
	case adopted:
		return m.keepOldSide()
	}
	unused, err := m.look(m.turner(newSide))
	if err == nil && unused == nil { // the new files were shown, and one may have been written as they were taken back
		err = m.eachFile(func(c change) error {
			if changed, err := m.isChanged(c); !changed || err != nil {
				return err
			}
			return m.keep(path.Join(m.new, c.Path), c.Path)
		})
	}
	for i := len(m.changes) - 1; i >= 0 && err == nil; i-- {
		if c := m.changes[i]; c.IsDir && c.Old == 0 {
			var there fs.FileInfo
			there, err = m.occupant(c.Path)
			if identity(there) == c.New {
				err = ifThere(m.at(c.Path, disk.removeIfEmpty))
			}
		}
	}
	return err
}

func (m *merge) keepOldSide() error {
	if err := m.eachFile(func(c change) error {
		file, err := m.file(c, oldSide)
		if file.info == nil || err != nil {
			return err
		}
		to := path.Join(m.old, c.Path)
		if kept, err := m.look(to); kept != nil || err != nil {
			return err
		}
		return inSequence(
			func() error { return m.watch.Do(func() error { return m.root.MkdirAll(path.Dir(to), 0o700) }) },
			func() error { return between(file.in, file.name, m.disk, to, replace) },
			func() error { return m.syncFolders(path.Dir(to)) })
	}); err != nil {
		return err
	}
	return ifThere(m.keep(m.old, "."))
}

// isAstray reports whether an entry's link has a name that the merge does not know: another program has moved it, or its folder.
func (m *merge) isAstray(c change) (bool, error) {
	if back, err := m.isLink(m.disk, m.slot(backSlot, c), c); back || err != nil {
		return false, err
	}
	names, err := m.countNames(m.slot(linkSlot, c))
	if names == 0 || err != nil {
		return false, err
	}
	others := names - 1
	for _, own := range []held{{in: m.disk, name: m.slot(outSlot, c)}, {in: m.viewed, name: oldSide.of(c)}} {
		if others == 0 || own.in.root == nil {
			break
		}
		if is, err := m.isLink(own.in, own.name, c); err != nil {
			return false, err
		} else if is {
			others--
		}
	}
	return others > 0, nil
}

// removeView leaves in place the files of any link that has gone astray, since that may be another program's only name for one.
func (m *merge) removeView() error {
	astray := map[string]bool{}
	var example string
	if err := m.eachFile(func(c change) (err error) {
		astray[c.Path], err = m.isAstray(c)
		if astray[c.Path] {
			example = c.Path
		}
		return err
	}); err != nil {
		return err
	}
	view := path.Join(m.base, m.view)
	if example != "" {
		m.warning = errors.Join(m.warning, fmt.Errorf("%s was moved while a copy had made it a link, so the files that it leads to stay in %s",
			path.Join(m.to, example), path.Join(m.to, view)))
	}
	if m.viewed.root == nil {
		return nil
	}
	time.Sleep(linger)
	if example == "" {
		return cmp.Or(ifThere(m.take(view, m.unplacedView())), ifThere(m.syncHolders([]string{view})))
	}
	return m.eachFile(func(c change) error {
		if astray[c.Path] {
			return nil
		}
		return cmp.Or(m.viewed.remove(oldSide.of(c)), m.viewed.remove(newSide.of(c)))
	})
}
