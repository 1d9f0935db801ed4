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
)

// No call renames several files at once, so a merge into a folder that exists goes through symbolic links. The folder never moves,
// and only the copy's own names in it are touched. A reader who opens those finds all the old files or all the new, at every moment:
//
//  1. Each name becomes a link that leads, through one shared link, to its old file (links.go).
//  2. One rename turns the shared link to the new files.
//  3. Each name gets the file that it leads to (settle.go).
//
// A failure turns the shared link back, and ends with the same third step. Beside the destination:
//
//	.braid-merging-HASH/ID/plan        what is needed to end the merge after a kill; it is renamed once the new files are to stay
//	.braid-merging-HASH/ID/new/PATH    the new files
//	.braid-merging-HASH/ID/SLOT-KEY    see slot
//
// Every rename is from or to ID, so a merge can make no more once another claim has renamed that.
// Nothing old is deleted until all is synced, and a last check has shown that the destination's name leads to the folders that were filled.
const mergingPrefix = ".braid-merging-"

// change is what the record says of one of the copy's entries.
type change struct {
	Path     string
	IsDir    bool
	Old, New uint64 // the identities of what had the name, and of what was staged
	Key      uint64 // names it among the links. It is drawn at random, so that only those who can read its link can reach it there.
}

func (c change) isOldFolder() bool { return c.IsDir && c.Old != 0 }

type merge struct {
	*claim
	changes                     []change          // in the manifest's order
	renames                     []change          // those of them that need one: files and new folders, in folders that exist
	folders                     map[string]folder // by entry (folders.go)
	top, work, record, new, old string
	warning                     error // names what could not be put in its place

	base, view string // the lowest folder that holds all the renames, and the name in it of the folder that the links lead to
	viewed     disk   // that folder, if it is open
}

func (c *claim) newMerge() *merge {
	top := hidden(mergingPrefix, c.name)
	work := fmt.Sprintf("%s/%016x", top, c.id)
	return &merge{claim: c, folders: map[string]folder{}, top: top, work: work, record: work + "/record", new: work + "/new", old: work + "/old"}
}

// find returns what has each of the copy's paths below one of the claim's own. It follows no link.
func (m *merge) find(top string) (map[string]fs.FileInfo, error) {
	found := map[string]fs.FileInfo{}
	for i, c := range m.changes {
		if parent := found[path.Dir(c.Path)]; i > 0 && (parent == nil || !parent.IsDir()) {
			continue
		}
		info, err := m.identify(path.Join(top, c.Path))
		if err != nil {
			return nil, err
		}
		if info != nil {
			found[c.Path] = info
		}
	}
	return found, nil
}

// describe notes what is staged, and what has its names. It holds each folder that is there, or else the one that is staged.
func (m *merge) describe(entries []Entry, staged string) error {
	for _, e := range entries {
		m.changes = append(m.changes, change{Path: e.Path, IsDir: e.Mode.IsDir()})
	}
	coming, err := m.find(staged)
	if err != nil {
		return err
	}
	existed := map[string]bool{}
	for i, c := range m.changes {
		var there fs.FileInfo
		if i == 0 || existed[path.Dir(c.Path)] {
			there, err = m.occupant(c.Path)
		}
		switch own := coming[c.Path]; {
		case err != nil:
		case own == nil || own.IsDir() != c.IsDir:
			err = fs.ErrNotExist
		case there != nil && there.IsDir() != c.IsDir:
			err = fs.ErrExist
		case c.IsDir && there == nil:
			err = m.hold(c.Path, m.disk, path.Join(staged, c.Path), own, m.hasRoom())
		case c.IsDir:
			existed[c.Path] = true
			err = m.at(c.Path, func(in disk, name string) error { return m.hold(c.Path, in, name, there, m.hasRoom()) })
		}
		if err != nil {
			return m.blame(c, err)
		}
		m.changes[i].Old, m.changes[i].New = identity(there), identity(coming[c.Path])
		if !existed[c.Path] && (i == 0 || existed[path.Dir(c.Path)]) {
			m.renames = append(m.renames, m.changes[i])
		}
	}
	return nil
}

// run puts in place all that is staged, or undoes its work. check has the last word on what is staged.
func (m *merge) run(staged string, check func(top string) error) error {
	if err := inSequence(
		m.makeWork,
		func() error { return m.checkLinks(m.work) },
		m.writePointer,
		func() error { return m.makeFolders(staged) },
		m.writePlan,
		func() error { return m.rename(staged, m.new) },
		func() error { return check(m.new) },
		m.makeView,
		m.divertAll,
		m.checkWay,
		func() error { return m.turn(newSide) },
		m.syncWay,
		func() error { return m.checkEntries(func(change) bool { return true }) },
		m.checkPlace,
	); err != nil {
		return m.fail(err)
	}
	if err := cmp.Or(m.rename(m.plan(undecided), m.plan(done)), m.syncFolders(m.work)); err != nil {
		if stuck := persist(func() error { return ifThere(m.rename(m.plan(done), m.plan(undecided))) }); stuck != nil {
			return errors.Join(err, stuck)
		}
		return m.fail(err)
	}
	m.tidy(m.finish)
	return nil
}

// tidy clears up after a copy that has succeeded, whatever comes of this.
func (m *merge) tidy(step func() error) {
	if err := errors.Join(persist(step), m.warning); err != nil && m.watch.Warn != nil {
		m.watch.Warn(fmt.Errorf("clear up after a finished copy to %s: %w", m.to, err))
	}
}

func (m *merge) makeWork() error {
	if err := m.mkdir(m.top, 0o777); errors.Is(err, fs.ErrExist) {
		return m.errTaken()
	} else if err != nil {
		return err
	}
	return m.mkdir(m.work, 0o700)
}

func (m *merge) writeGob(name string, value any) error {
	var record bytes.Buffer
	_ = gob.NewEncoder(&record).Encode(value) // plain data cannot fail
	return cmp.Or(m.writeFile(name, record.Bytes()), m.syncFolders(m.top, "."))
}

func (m *merge) blame(c change, err error) error {
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another program wrote %s during the copy", path.Join(m.to, c.Path))
	}
	return fmt.Errorf("replace %s: %w", path.Join(m.to, c.Path), cmp.Or(errors.Unwrap(err), err))
}

// syncHolders syncs the folders that hold some entries.
func (m *merge) syncHolders(entries []string) error {
	byHolder := map[string]string{}
	for _, entry := range entries {
		byHolder[path.Join(entry, "..")] = entry
	}
	entries = slices.Sorted(maps.Values(byHolder))
	return inParallel(context.Background(), syncers, len(entries), func(_, i int) error {
		return m.at(entries[i], func(in disk, _ string) error { return in.syncFolders(".") })
	})
}

// clear removes what is left of a merge that has no record.
func (m *merge) clear() error {
	err := m.removeAll(m.work)
	if isHeldOpen(err) { // a later copy removes it
		err = m.rename(m.work, fmt.Sprintf("%s/%s-%016x", m.partial, tryPrefix, rand.Uint64()))
	}
	if err == nil {
		err = m.remove(m.top)
	}
	if err == nil {
		for _, pointer := range m.pointers() {
			_ = m.offered.remove(pointer) // one that is left does no harm
		}
	}
	return err
}
