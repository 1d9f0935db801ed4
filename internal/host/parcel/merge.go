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
const mergingPrefix = ".braid-merging-"

// change is what the record says of one of the copy's entries.
type change struct {
	Path     string
	IsDir    bool
	Old, New uint64 // the identities of what had the name, and of what was staged
}

// folderInfo adds a folder's birth time, since a new folder often gets a deleted one's inode number.
type folderInfo struct {
	fs.FileInfo
	born uint64
}

// identity tells a folder from others, and a file from others and from its own later versions. It is 0 for nothing.
func identity(info fs.FileInfo) uint64 {
	switch {
	case info == nil:
		return 0
	case info.IsDir():
		return ^info.Sys().(*syscall.Stat_t).Ino ^ info.(folderInfo).born
	}
	return stamp(info)
}

type merge struct {
	*claim
	changes                     []change // in the manifest's order
	top, work, record, new, old string
	warning                     error // names what an undo could not put back
}

func (c *claim) newMerge() *merge {
	top := hidden(mergingPrefix, c.name)
	work := fmt.Sprintf("%s/%016x", top, c.id)
	return &merge{claim: c, top: top, work: work, record: work + "/record", new: work + "/new", old: work + "/old"}
}

// identify is look, with all that identity needs.
func (m *merge) identify(name string) (fs.FileInfo, error) {
	info, err := m.look(name)
	if info == nil || !info.IsDir() {
		return info, err
	}
	s, err := m.statFolder(name)
	return folderInfo{info, uint64(s.Btime.Sec)*1e9 + uint64(s.Btime.Nsec)}, ifThere(err)
}

// find returns what has each of the copy's paths below top. It follows no link.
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

// describe notes what is staged, and what has its names.
func (m *merge) describe(entries []Entry, staged string) error {
	for _, e := range entries {
		m.changes = append(m.changes, change{Path: e.Path, IsDir: e.Mode.IsDir()})
	}
	coming, err := m.find(staged)
	if err != nil {
		return err
	}
	there, err := m.find(m.name)
	for i, c := range m.changes {
		if info := there[c.Path]; info != nil && info.IsDir() != c.IsDir {
			return m.blame(c, fs.ErrExist)
		}
		m.changes[i].Old, m.changes[i].New = identity(there[c.Path]), identity(coming[c.Path])
	}
	return err
}

// run moves in all that is staged, or undoes its work. check has the last word on what is staged.
func (m *merge) run(staged string, check func(top string) error) error {
	for _, step := range []func() error{
		m.begin,
		func() error { return m.rename(staged, m.new) },
		m.moveOut,
		func() error { return check(m.new) },
		m.moveIn,
		m.checkPresent,
		m.markDone,
	} {
		if err := step(); err != nil {
			return m.fail(err)
		}
	}
	return m.clear()
}

// begin syncs the record, and the pointer by which Recover finds it.
func (m *merge) begin() error {
	if err := m.mkdir(m.top, 0o777); errors.Is(err, fs.ErrExist) {
		return m.errTaken()
	} else if err != nil {
		return err
	}
	if err := cmp.Or(m.mkdir(m.work, 0o700), m.mkdir(m.old, 0o700), m.writePointer()); err != nil {
		return err
	}
	var record bytes.Buffer
	_ = gob.NewEncoder(&record).Encode(m.changes) // plain data cannot fail
	return cmp.Or(m.writeFile(m.record, record.Bytes()), m.syncFolders(m.top, "."))
}

func (m *merge) moveOut() error {
	changed := map[string]bool{m.old: true}
	for _, c := range m.changes {
		if c.IsDir || c.Old == 0 {
			continue
		}
		from, to := path.Join(m.name, c.Path), path.Join(m.old, c.Path)
		if err := m.makeFolder(path.Dir(to), changed); err != nil {
			return err
		}
		if err := m.moveAside(c, to); err != nil {
			return m.blame(c, err)
		}
		changed[path.Dir(from)] = true
	}
	return m.syncAll(changed)
}

// moveAside frees a file's name. It fails if another program has put a folder there, or has replaced the file's folder with its own.
func (m *merge) moveAside(c change, to string) error {
	if err := ifThere(m.rename(path.Join(m.name, c.Path), to)); err != nil {
		return err
	}
	switch info, err := m.look(to); {
	case info == nil:
		return err
	case info.IsDir():
		return fs.ErrExist
	case identity(info) == c.Old:
		return nil
	}
	within := path.Dir(c.Path)
	parent := m.changes[max(0, slices.IndexFunc(m.changes, func(p change) bool { return p.Path == within }))]
	info, err := m.identify(path.Join(m.name, within))
	if err == nil && parent.Old != 0 && identity(info) != parent.Old {
		return fs.ErrExist
	}
	return err
}

// displaceTries is how often a file's name is freed for it, while another program keeps taking that.
const displaceTries = 100

func (m *merge) displaced(n int) string { return fmt.Sprintf("%s/displaced-%d", m.work, n) }

// checkPresent fails if an entry is missing. Others may write a file as soon as it has its name, so sizes prove nothing.
func (m *merge) checkPresent() error {
	there, err := m.find(m.name)
	if err != nil {
		return err
	}
	for _, c := range m.changes {
		if info := there[c.Path]; info == nil || info.IsDir() != c.IsDir {
			return m.blame(c, fs.ErrNotExist)
		}
	}
	return nil
}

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
	changed, moved := map[string]bool{}, map[string]bool{}
	for n, c := range m.changes {
		moved[c.Path] = moved[path.Dir(c.Path)]
		if moved[c.Path] || (c.IsDir && c.Old != 0) {
			continue
		}
		to := path.Join(m.name, c.Path)
		err := m.renameIfFree(path.Join(m.new, c.Path), to)
		for try := 0; try < displaceTries && !c.IsDir && errors.Is(err, fs.ErrExist); try++ {
			if err := m.moveAside(c, m.displaced(n)); err != nil {
				return m.blame(c, err)
			}
			err = m.renameIfFree(path.Join(m.new, c.Path), to)
		}
		moved[c.Path], changed[path.Dir(to)] = err == nil, true
		if c.IsDir && errors.Is(err, fs.ErrExist) {
			if info, _ := m.look(to); info != nil && info.IsDir() {
				continue
			}
		}
		if err != nil {
			return m.blame(c, err)
		}
	}
	return m.syncAll(changed)
}

func (m *merge) blame(c change, err error) error {
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another program wrote %s during the copy", path.Join(m.to, c.Path))
	}
	return fmt.Errorf("replace %s: %w", path.Join(m.to, c.Path), cmp.Or(errors.Unwrap(err), err))
}

func (m *merge) syncAll(folders map[string]bool) error {
	names := slices.Sorted(maps.Keys(folders))
	return inParallel(context.Background(), syncers, len(names), func(_, i int) error { return m.syncFolders(names[i]) })
}

// markDone is the one step after which the folder is left as it is.
func (m *merge) markDone() error { return m.rename(m.record, m.record+".done") }

// clear removes what is left of a merge that has no record.
func (m *merge) clear() error {
	err := m.syncFolders(m.work)
	if err == nil {
		err = m.removeAll(m.work)
	}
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
