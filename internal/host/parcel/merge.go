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

// A folder that exists takes several renames to fill. It never moves, and only the copy's own names in it are touched.
// Every file that is replaced leaves before any new one comes, so those names never hold both. Beside the destination:
//
//	.braid-merging-HASH/ID/record         what is needed to undo the merge (undo.go); it is renamed once that is not to be
//	.braid-merging-HASH/ID/new/PATH       what has yet to move in
//	.braid-merging-HASH/ID/old/PATH       the files that have moved out
//	.braid-merging-HASH/ID/displaced-N    what another program put under entry N's name while that was free
//	.braid-merging-HASH/ID/withdrawn-N    entry N, once an undo has taken it out again
//
// Every rename is from or to ID, so a merge can make no more once another claim has renamed that.
// Nothing old is deleted until all is synced, and a last check has shown that the destination's name leads to the folders that were filled.
const mergingPrefix = ".braid-merging-"

// change is what the record says of one of the copy's entries.
type change struct {
	Path     string
	IsDir    bool
	Old, New uint64 // the identities of what had the name, and of what was staged
}

func (c change) isOldFolder() bool { return c.IsDir && c.Old != 0 }

type merge struct {
	*claim
	changes                     []change          // in the manifest's order
	renames                     []change          // those of them that need one: files and new folders, in folders that exist
	folders                     map[string]folder // by entry (folders.go)
	top, work, record, new, old string
	warning                     error // names what an undo could not put back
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

// run moves in all that is staged, or undoes its work. check has the last word on what is staged.
func (m *merge) run(staged string, check func(top string) error) error {
	for _, step := range []func() error{
		m.makeWork,
		m.writePointer,
		m.writeRecord,
		func() error { return m.rename(staged, m.new) },
		m.moveOut,
		func() error { return check(m.new) },
		m.checkWay,
		m.moveIn,
		m.syncWay,
		func() error { return m.checkEntries(func(change) bool { return true }) },
		m.checkPlace,
	} {
		if err := step(); err != nil {
			return m.fail(err)
		}
	}
	if err := cmp.Or(m.markDone(), m.syncFolders(m.work)); err != nil {
		if stuck := persist(func() error { return ifThere(m.rename(m.record+doneSuffix, m.record)) }); stuck != nil {
			return errors.Join(err, stuck)
		}
		return m.fail(err)
	}
	m.tidy()
	return nil
}

// tidy clears up after a copy that has succeeded, whatever comes of this.
func (m *merge) tidy() {
	if err := persist(m.clear); err != nil && m.watch.Warn != nil {
		m.watch.Warn(fmt.Errorf("delete what is left of a finished copy to %s: %w", m.to, err))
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

func (m *merge) writeRecord() error {
	var record bytes.Buffer
	_ = gob.NewEncoder(&record).Encode(m.changes) // plain data cannot fail
	return cmp.Or(m.writeFile(m.record, record.Bytes()), m.syncFolders(m.top, "."))
}

func (m *merge) moveOut() error {
	made := map[string]bool{m.work: true}
	var left []string
	for _, c := range m.changes {
		if c.IsDir || c.Old == 0 {
			continue
		}
		to := path.Join(m.old, c.Path)
		if err := m.makeFolder(path.Dir(to), made); err != nil {
			return err
		}
		if err := m.moveAside(c, to); err != nil {
			return m.blame(c, err)
		}
		left = append(left, c.Path)
	}
	names := slices.Sorted(maps.Keys(made))
	return cmp.Or(inParallel(context.Background(), syncers, len(names), func(_, i int) error { return m.syncFolders(names[i]) }), m.syncHolders(left))
}

// moveAside frees a file's name. It fails if another program has put a folder there.
func (m *merge) moveAside(c change, to string) error {
	if err := ifThere(m.take(c.Path, to)); err != nil {
		return err
	}
	info, err := m.look(to)
	if info != nil && info.IsDir() {
		return fs.ErrExist
	}
	return err
}

// displaceTries is how often a file's name is freed for it, while another program keeps taking that.
const displaceTries = 100

func (m *merge) displaced(n int) string { return fmt.Sprintf("%s/displaced-%d", m.work, n) }

// makeFolder makes a folder, and those above it up to one that has been made. MkdirAll would bring back a merge that was taken over.
func (m *merge) makeFolder(name string, made map[string]bool) error {
	if made[name] {
		return nil
	}
	made[name] = true
	return cmp.Or(m.makeFolder(path.Dir(name), made), m.mkdir(name, 0o700))
}

// moveIn moves a new folder whole, unless another program has made it meanwhile.
func (m *merge) moveIn() error {
	moved := map[string]bool{}
	var named []string
	for n, c := range m.changes {
		moved[c.Path] = moved[path.Dir(c.Path)]
		if moved[c.Path] || c.isOldFolder() {
			continue
		}
		err := m.put(path.Join(m.new, c.Path), c.Path)
		for try := 0; try < displaceTries && !c.IsDir && errors.Is(err, fs.ErrExist); try++ {
			if err := m.moveAside(c, m.displaced(n)); err != nil {
				return m.blame(c, err)
			}
			err = m.put(path.Join(m.new, c.Path), c.Path)
		}
		moved[c.Path], named = err == nil, append(named, c.Path)
		if c.IsDir && errors.Is(err, fs.ErrExist) {
			err = m.at(c.Path, func(in disk, name string) error {
				info, err := in.identify(name)
				if err != nil || info == nil || !info.IsDir() {
					return cmp.Or(err, fs.ErrExist)
				}
				return m.hold(c.Path, in, name, info, m.hasRoom())
			})
		}
		if err != nil {
			return m.blame(c, err)
		}
	}
	return m.syncHolders(named)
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

const doneSuffix = ".done"

// markDone is the one step after which recovery leaves the folder as it is. It must be synced before clear.
func (m *merge) markDone() error { return m.rename(m.record, m.record+doneSuffix) }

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
