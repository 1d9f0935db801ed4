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
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A folder that exists takes several renames to fill, and must not have its name between them. So it is moved aside, filled, and
// put back. It stays the same folder, for programs that are in it and mounts that are of it. Where the file system allows,
// a stand-in with the old files has its name meanwhile (standin.go). Beside the destination:
//
//	.braid-merging-HASH/ID/record        what is needed to undo the merge; synced before anything moves
//	.braid-merging-HASH/ID/folder        the folder, or before and after that its stand-in
//	.braid-merging-HASH/ID/replaced/N    the file that move N replaces
//
// At the top of the offered folder, .braid-merging-HASH.path names the destination, for Recover.
const mergingPrefix, pointerSuffix = ".braid-merging-", ".path"

type mergeRecord struct {
	Moves   []move
	StandIn folderID          // zero if there is none
	Linked  map[string]uint64 // what the stand-in was given: each one's stamp, by its path
}

type merge struct {
	*claim
	mergeRecord
	top, work, record, aside, replaced, pointer string
}

func (c *claim) newMerge() *merge {
	top := hidden(mergingPrefix, c.name)
	work := fmt.Sprintf("%s/%016x", top, c.id)
	return &merge{claim: c, top: top, work: work, record: work + "/record", aside: work + "/folder", replaced: work + "/replaced",
		pointer: hidden(mergingPrefix, c.to) + pointerSuffix}
}

// run makes all the moves from a staged folder, or none. check has the last word on the result, before that has its name.
func (m *merge) run(moves []move, staged string, check func(top string) error) error {
	m.Moves = moves
	err := m.moveAside(path.Join(path.Dir(staged), "stand-in"))
	if err == nil {
		err = m.fill(staged)
	}
	if err == nil {
		err = check(m.aside)
	}
	if err == nil {
		err = m.putBack()
	}
	if err != nil {
		return errors.Join(err, m.newMerge().abandon())
	}
	return m.clear()
}

func (m *merge) moveAside(standIn string) error {
	if err := m.mkdir(m.top, 0o777); errors.Is(err, fs.ErrExist) {
		return m.errTaken()
	} else if err != nil {
		return err
	}
	if err := cmp.Or(m.mkdir(m.work, 0o777), m.mkdir(m.replaced, 0o700)); err != nil {
		return err
	}
	if err := m.offered.writeFile(m.pointer, []byte(m.to)); err != nil && !isReadOnly(err) { // the next copy to that name needs no pointer
		return err
	}
	if err := m.makeStandIn(standIn); err != nil {
		return err
	}
	var record bytes.Buffer
	_ = gob.NewEncoder(&record).Encode(m.mergeRecord) // plain data cannot fail. JSON would alter names that are not UTF-8
	if err := cmp.Or(m.writeFile(m.record, record.Bytes()), m.syncFolders(m.top, ".")); err != nil {
		return err
	}
	leave := m.rename
	if m.StandIn != (folderID{}) {
		if err := m.rename(standIn, m.aside); err != nil {
			return err
		}
		leave = m.exchange
	}
	if err := leave(m.name, m.aside); err != nil {
		return fmt.Errorf("%s cannot be moved there, so its files cannot be replaced together; copy to a new name: %w", m.to, err)
	}
	return m.syncFolders(m.work, ".")
}

func (m *merge) backup(move int) string { return path.Join(m.replaced, strconv.Itoa(move)) }

func (m *merge) fill(staged string) error {
	return m.eachMove(func(n int, to string) error {
		if m.Moves[n].Replaces {
			if err := m.rename(to, m.backup(n)); err != nil {
				return err
			}
		}
		return m.rename(path.Join(staged, m.Moves[n].Path), to)
	})
}

// undo takes back as much of fill as was done. It may be repeated.
func (m *merge) undo() error {
	return m.eachMove(func(n int, to string) error {
		if m.Moves[n].Replaces {
			return ifThere(m.rename(m.backup(n), to))
		}
		return m.removeAll(to)
	})
}

// eachMove changes each move's name in the folder that is aside, and syncs them all.
func (m *merge) eachMove(change func(n int, to string) error) error {
	changed := map[string]bool{}
	for n, move := range m.Moves {
		to := path.Join(m.aside, move.Path)
		if err := change(n, to); err != nil {
			return fmt.Errorf("replace %s: %w", path.Join(m.to, move.Path), cmp.Or(errors.Unwrap(err), err))
		}
		changed[path.Dir(to)] = true
	}
	folders := slices.Sorted(maps.Keys(changed))
	return inParallel(context.Background(), syncers, len(folders), func(_, i int) error { return ifThere(m.syncFolders(folders[i])) })
}

// putBack gives the folder its name again.
func (m *merge) putBack() (err error) {
	if m.StandIn != (folderID{}) {
		return m.exchange(m.aside, m.name)
	}
	for range 100 { // a program may make the folder anew, to write in it
		err = m.rename(m.aside, m.name)
		if !errors.Is(err, fs.ErrExist) {
			break
		}
		if err := m.drain(m.name, m.aside); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return err
}

// clear removes what is left once the folder has its name.
func (m *merge) clear() error {
	err := m.syncFolders(".", m.work)
	if err == nil {
		err = m.drain(m.aside, m.name)
	}
	if err == nil {
		err = cmp.Or(m.removeAll(m.work), m.remove(m.top))
	}
	if err == nil {
		_ = m.offered.remove(m.pointer) // one that is left does no harm
	}
	return err
}

// recover takes over a merge that was cut short, if there is one, and abandons it.
func (m *merge) recover() error {
	earlier, err := m.list(m.top)
	if err != nil {
		return ifThere(err)
	}
	for _, id := range earlier {
		if err := m.rename(path.Join(m.top, id), m.work); err != nil {
			return err
		}
		if err := m.abandon(); err != nil {
			return err
		}
	}
	return m.remove(m.top)
}

// abandon ends this claim's merge, unless another has taken it over. The folder is then as it was, unless it had been put back already.
func (m *merge) abandon() error {
	if work, err := m.look(m.work); work == nil {
		_ = m.remove(m.top) // if it is empty
		return err
	}
	aside, err := m.look(m.aside)
	if aside != nil {
		err = m.restore()
	}
	if err == nil {
		err = m.clear()
	}
	if err != nil {
		return fmt.Errorf("undo an unfinished copy to %s, whose files may be in %s: %w", m.to, path.Join(path.Dir(m.to), m.work), err)
	}
	return nil
}

func (m *merge) restore() error {
	record, err := m.readFile(m.record)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(record)).Decode(&m.mergeRecord)
	}
	if err != nil {
		return err
	}
	if back, err := m.isStandIn(m.aside); back || err != nil {
		return err
	}
	if err := m.undo(); err != nil {
		return err
	}
	standing, unknown := m.isStandIn(m.name)
	switch other, err := m.look(m.name); {
	case err != nil || unknown != nil:
		return cmp.Or(err, unknown)
	case other == nil:
		return m.rename(m.aside, m.name)
	case standing, m.StandIn == folderID{} && other.IsDir() && !slices.ContainsFunc(m.Moves, m.isTaken):
		return m.putBack()
	}
	return m.rename(m.aside, keptName(m.name)) // what has the name may be another checkpoint, and the two must not mix
}

// isTaken reports whether a move's name may be in use, in a folder that has been made in place of the one that is aside.
func (m *merge) isTaken(move move) bool {
	info, err := m.look(path.Join(m.name, move.Path))
	return info != nil || err != nil
}

// keptName is for something whose own name another program has taken meanwhile.
func keptName(name string) string {
	return path.Join(path.Dir(name), fmt.Sprintf("%.50s.braid-kept-%08x", path.Base(name), rand.Uint32()))
}

// Recover puts back the folders within root that a process was merging copies into when it ended.
func Recover(ctx context.Context, root *os.Root) error {
	offered := disk{root, new(Watch)}
	names, failures := offered.list(".")
	for _, name := range names {
		if !mergingName.MatchString(name) || !strings.Contains(name, pointerSuffix) {
			continue
		}
		to, err := offered.readFile(name)
		if err == nil && name == hidden(mergingPrefix, string(to))+pointerSuffix {
			var c *claim
			c, err = newClaim(ctx, offered, string(to))
			if err == nil {
				c.release()
				c.close()
			}
		}
		if err == nil {
			err = offered.remove(name)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
