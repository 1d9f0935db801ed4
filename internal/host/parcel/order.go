package parcel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/proto/wire"
)

// No copy replaces a file of one that was started later. So before a copy gets its name, its start is synced to
//
//	.braid-order-N/HASH    the history of one destination
//
// in the highest folder on the way there, from the offered one, that is on its mount and that the process may write.
// N counts from 0, up to the first that the process may write. Any user may read them, and a copy reads those of every folder above or in it, offered or not.
// Copies that share a file have the same destination, or one has its own within the other's, so each finds the other by name.
// A destination that is reached through a link has two names, and a history for each.
// Only a claim writes a history.
const (
	orderPrefix = ".braid-order-"
	// maxWriters is how many copies a history tells apart. Older ones count as one, which is as late as the last of them.
	maxWriters = 64
	// SweepAfter is how long a history outlives its last copy, if its destination has gone.
	SweepAfter = 24 * time.Hour
)

// Order knows when a copy was started. An *onset.Arrival is one.
type Order interface {
	Mark() onset.Mark
	Follows(other onset.Mark) error
	Fold(a, b onset.Mark) onset.Mark
	AnyUntilNow() onset.Mark
}

// history says which copies to a destination were the last to write each of its files. Its paths begin at the folder that holds its own.
type history struct {
	To      string
	Writers []writer // oldest first
}

type writer struct {
	Mark  onset.Mark
	Files []uint64 // hashes of their paths; none stands for all, in a history that is damaged
}

func orderFolder(base string, n int) string { return path.Join(base, orderPrefix+strconv.Itoa(n)) }

func historyName(folder, to string) string { return hidden(folder+"/", to) }

// tree is where histories are read: an *os.Root, or above.
type tree interface {
	Lstat(name string) (fs.FileInfo, error)
	ReadFile(name string) ([]byte, error)
}

// above takes absolute paths. An os.Root would need the right to list each folder on the way.
type above struct{}

func (above) Lstat(name string) (fs.FileInfo, error) { return os.Lstat(name) }
func (above) ReadFile(name string) ([]byte, error)   { return os.ReadFile(name) }

// readHistory takes one that it may not read for damaged.
func readHistory(watch *Watch, in tree, name string) (h history, err error) {
	var text []byte
	damage := xxh3.HashString(name)
	err = watch.Do(func() error {
		info, err := in.Lstat(name)
		if err == nil && info.Mode().IsRegular() {
			damage ^= stamp(info)
			text, err = in.ReadFile(name)
		}
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return h, ifThere(err)
	}
	body := text[:max(0, len(text)-8)]
	if !bytes.Equal(text, withSum(body)) || gob.NewDecoder(bytes.NewReader(body)).Decode(&h) != nil {
		h = history{Writers: []writer{{Mark: onset.Mark{Copy: damage}}}}
	}
	return h, nil
}

func withSum(body []byte) []byte { return wire.AppendU64s(slices.Clip(body), xxh3.Hash(body)) }

func (d disk) writeHistory(name string, h history) error {
	if len(h.Writers) == 0 {
		return d.remove(name)
	}
	var text bytes.Buffer
	_ = gob.NewEncoder(&text).Encode(h) // plain data cannot fail
	return d.makeFile(name, func(f *os.File) error {
		_ = f.Chmod(0o644) // whatever the umask; some file systems have no modes
		return errorOf(f.Write(withSum(text.Bytes())))
	})
}

// with returns the history once another copy has written some files.
func (h history) with(order Order, files map[uint64]bool) history {
	next, own := history{To: h.To}, writer{Mark: order.Mark()}
	for file := range files {
		own.Files = append(own.Files, file)
	}
	for _, w := range h.Writers {
		if w.Mark.Start == nil {
			w.Mark = order.AnyUntilNow()
		}
		w.Files = slices.DeleteFunc(slices.Clone(w.Files), func(file uint64) bool { return files[file] })
		if w.Files == nil || len(w.Files) > 0 {
			next.Writers = append(next.Writers, w)
		}
	}
	if w := next.Writers; len(w) >= maxWriters {
		both := writer{Mark: order.Fold(w[0].Mark, w[1].Mark)}
		if w[0].Files != nil { // only the oldest can stand for all
			both.Files = slices.Concat(w[0].Files, w[1].Files)
		}
		next.Writers = slices.Replace(w, 0, 2, both)
	}
	if len(files) > 0 {
		next.Writers = append(next.Writers, own)
	}
	return next
}

// KeepOrder has the copy take its place among all those to its files.
// It fails at once if the copy is known to be too early. Commit fails, and may be tried again, unless it is known not to be.
func (l *Landing) KeepOrder(order Order) error {
	l.order = order
	if err := l.checkOrder(); !errors.Is(err, onset.ErrUnordered) {
		return err
	}
	return nil
}

// names returns the offered folder's absolute path, and the destination's within that: with no link, and as the copy gave it.
func (l *Landing) names() (top string, names []string, err error) {
	err = l.watch.Do(func() error {
		top = followLinks(l.offered.root.Name())
		return nil
	})
	return top, slices.Compact([]string{l.resolved, l.to}), err
}

// wayTo yields each folder above a path, highest first, and the rest of the path from there.
func wayTo(name string) iter.Seq2[string, string] {
	return func(yield func(base, rest string) bool) {
		for i := range len(name) {
			if name[i] != '/' && (i == 0 || name[i-1] == '/') && !yield(path.Clean(name[:i]), name[i:]) {
				return
			}
		}
	}
}

// checkOrder fails unless the copy follows every other that wrote a file which checkFit has found.
func (l *Landing) checkOrder() error {
	top, names, err := l.names()
	if err != nil {
		return err
	}
	var bases []base
	for _, name := range names {
		for folder, rest := range wayTo(top) {
			bases = append(bases, base{above{}, folder, ".", path.Join(rest, name)})
		}
		for folder, rest := range wayTo(name) {
			bases = append(bases, base{l.offered.root, folder, ".", rest})
		}
	}
	for _, e := range l.found {
		if e.Mode.IsDir() { // it may be offered too
			bases = append(bases, base{l.root, path.Join(l.name, e.Path), e.Path, "."})
		}
	}
	for _, b := range bases {
		// The process need not be able to enter a folder that is above a relative offer, or that gets no file.
		if err := l.checkBase(b); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// base is a folder that may hold histories, which know one of the copy's entries by the path to.
type base struct {
	in                tree
	folder, entry, to string
}

func (l *Landing) checkBase(b base) error {
	for n := 0; ; n++ {
		var there fs.FileInfo
		err := l.watch.Do(func() (err error) {
			there, err = b.in.Lstat(orderFolder(b.folder, n))
			return err
		})
		if err == nil && there.IsDir() {
			err = l.checkHistories(b, orderFolder(b.folder, n))
		}
		if err != nil {
			return ifThere(err)
		}
	}
}

func (l *Landing) checkHistories(b base, folder string) error {
	var destinations []string
	for outer := path.Dir(b.to); outer != "."; outer = path.Dir(outer) {
		destinations = append(destinations, outer)
	}
	var found []Entry
	for _, e := range l.found {
		e.Path, _ = filepath.Rel(b.entry, e.Path)
		if filepath.IsLocal(e.Path) {
			found, destinations = append(found, e), append(destinations, path.Join(b.to, e.Path))
		}
	}
	replaced := hashFiles(b.to, found)
	if len(replaced) == 0 {
		return nil
	}
	return inParallel(context.Background(), readers, len(destinations), func(_, i int) error {
		h, err := readHistory(l.watch, b.in, historyName(folder, destinations[i]))
		for _, w := range h.Writers {
			if w.Files == nil || slices.ContainsFunc(w.Files, func(file uint64) bool { return replaced[file] }) {
				if err := l.order.Follows(w.Mark); err != nil {
					return fmt.Errorf("%w to %s; run this one again to replace that", err, l.to)
				}
			}
		}
		return err
	})
}

func hashFiles(to string, entries []Entry) map[uint64]bool {
	files := map[uint64]bool{}
	for _, e := range entries {
		if !e.Mode.IsDir() {
			files[xxh3.HashString(path.Join(to, e.Path))] = true
		}
	}
	return files
}

// inOrder commits the copy unless it is too early. Its history is written first, so that no kill leaves its files without one.
func (l *Landing) inOrder(commit func() error) error {
	if l.order == nil {
		return commit()
	}
	if err := l.checkOrder(); err != nil {
		return err
	}
	top, names, err := l.names()
	if err != nil {
		return err
	}
	return l.record(top, names, commit)
}

// record adds the copy to the history of each of its names, and takes that back if commit fails.
func (l *Landing) record(top string, names []string, commit func() error) error {
	if len(names) == 0 {
		return commit()
	}
	folder, to, err := l.chooseFolder(names[0])
	if err != nil {
		return err
	}
	name := historyName(folder, to)
	before, err := readHistory(l.watch, l.offered.root, name)
	if err != nil {
		return err
	}
	before.To, l.Histories = to, path.Join(top, folder)
	err = l.offered.writeHistory(name, before.with(l.order, hashFiles(to, l.Entries)))
	if err == nil {
		err = l.record(top, names[1:], commit)
	}
	if err != nil && !l.mayStay {
		_ = l.offered.writeHistory(name, before) // one that stays can only fail an earlier copy
	}
	return err
}

func (l *Landing) chooseFolder(destination string) (folder, to string, err error) {
	home, err := l.statFolder(".")
	if err != nil {
		return "", "", err
	}
	for base, to := range wayTo(destination) {
		folder, err = l.offered.makeOrderFolder(base, home)
		if err != unix.EXDEV && !isReadOnly(err) {
			return folder, to, err
		}
	}
	return "", "", err
}

func (d disk) makeOrderFolder(base string, home unix.Statx_t) (string, error) {
	if folder, err := d.statFolder(base); err != nil || !isSameMount(folder, home) {
		return "", cmp.Or[error](err, unix.EXDEV)
	}
	for n := 0; ; n++ {
		folder := orderFolder(base, n)
		taken := d.mkdir(folder, 0o755)
		if taken != nil && !errors.Is(taken, fs.ErrExist) {
			return "", taken
		}
		if err := d.checkWritable(folder); taken == nil || !isReadOnly(err) {
			return folder, cmp.Or(err, d.with(folder, unix.O_DIRECTORY, 0, func(f *os.File) error {
				_ = f.Chmod(0o755) // as in writeHistory
				return nil
			}), d.syncFolders(base))
		}
	}
}

// Sweep deletes those of a Landing's Histories that are older than SweepAfter, and whose destination has gone. What it cannot, a later call does.
func Sweep(ctx context.Context, histories string) {
	root, err := os.OpenRoot(filepath.Dir(histories))
	if err != nil {
		return
	}
	defer root.Close()
	base := disk{root, new(Watch)}
	names, _ := base.list(filepath.Base(histories))
	for i := 0; i < len(names) && ctx.Err() == nil; i++ {
		name := path.Join(filepath.Base(histories), names[i])
		if h, _ := readHistory(base.watch, root, name); h.To != "" {
			_ = (&claim{disk: base, offered: base, to: h.To}).inTurn(ctx, func() error {
				there, unseen := base.look(h.To)
				if info, _ := base.look(name); there == nil && unseen == nil && info != nil && time.Since(info.ModTime()) > SweepAfter {
					return base.remove(name)
				}
				return nil
			})
		}
	}
}
