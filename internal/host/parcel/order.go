package parcel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/host/onset"
)

// No copy replaces a file of one that was started later. So before a copy gets its name, its start is synced to
//
//	.braid-order-UID/HASH    the history of one destination
//
// in the highest folder on the way there that is on its mount, and that the process may write.
// Copies that share a file have the same destination, or one has its own within the other's, so each finds the other by name.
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

func orderFolder(base string) string { return path.Join(base, orderPrefix+strconv.Itoa(os.Geteuid())) }

func historyName(base, to string) string { return hidden(orderFolder(base)+"/", to) }

func (d disk) readHistory(name string) (h history, err error) {
	text, err := d.readFile(name)
	if err == nil && gob.NewDecoder(bytes.NewReader(text)).Decode(&h) != nil {
		h = history{Writers: []writer{{Mark: onset.Mark{Copy: xxh3.HashString(name)}}}}
	}
	return h, ifThere(err)
}

func (d disk) writeHistory(name string, h history) error {
	if len(h.Writers) == 0 {
		return d.remove(name)
	}
	var text bytes.Buffer
	_ = gob.NewEncoder(&text).Encode(h) // plain data cannot fail
	return d.writeFile(name, text.Bytes())
}

// with returns the history once another copy has written some files.
func (h history) with(mark onset.Mark, files map[uint64]bool) history {
	next, own := history{To: h.To}, writer{Mark: mark}
	for file := range files {
		own.Files = append(own.Files, file)
	}
	for _, w := range h.Writers {
		w.Files = slices.DeleteFunc(slices.Clone(w.Files), func(file uint64) bool { return files[file] })
		if len(w.Files) > 0 {
			next.Writers = append(next.Writers, w)
		}
	}
	if w := next.Writers; len(w) >= maxWriters {
		both := onset.Mark{Copy: rand.Uint64(), Start: w[0].Mark.Start.Cover(w[1].Mark.Start)}
		if w[0].Mark.Host == w[1].Mark.Host {
			both.Host = w[0].Mark.Host
		}
		next.Writers = slices.Replace(w, 0, 2, writer{both, append(w[0].Files, w[1].Files...)})
	}
	if len(files) > 0 {
		next.Writers = append(next.Writers, own)
	}
	return next
}

// Offers is the folders that a host offers. They are resolved once, so that one whose disk hangs holds up no other.
type Offers []string

// Add adds a folder.
func (o *Offers) Add(folder string) { *o = append(*o, followLinks(folder)) }

// OpenOutermost opens the highest that lies around a folder, or else that folder.
func (o Offers) OpenOutermost(offered *os.Root) (*os.Root, error) {
	inner := followLinks(offered.Name())
	for _, folder := range slices.Sorted(slices.Values(o)) {
		if strings.HasPrefix(inner, strings.TrimSuffix(folder, "/")+"/") {
			return os.OpenRoot(folder)
		}
	}
	return offered.OpenRoot(".")
}

// KeepOrder has the copy take its place among all those into a folder, which it borrows: the offered one, or one around that.
// It fails at once if the copy is known to be too early. Commit fails, and may be tried again, unless it is known not to be.
func (l *Landing) KeepOrder(top *os.Root, order Order) error {
	l.top, l.order = disk{top, l.watch}, order
	if err := l.checkOrder(); !errors.Is(err, onset.ErrUnordered) {
		return err
	}
	return nil
}

// way returns the folders from the top to the destination, and the path of that from each.
func (l *Landing) way() (bases, paths []string, err error) {
	var whole string
	err = l.watch.Do(func() (err error) {
		whole, err = filepath.Rel(followLinks(l.top.root.Name()), filepath.Join(followLinks(l.offered.root.Name()), l.resolved))
		return err
	})
	if err != nil || !filepath.IsLocal(whole) {
		return nil, nil, cmp.Or(err, errMoved("the offered folder"))
	}
	bases, paths = []string{"."}, []string{whole}
	for i := range len(whole) {
		if whole[i] == '/' {
			bases, paths = append(bases, whole[:i]), append(paths, whole[i+1:])
		}
	}
	return bases, paths, nil
}

// checkOrder fails unless the copy follows every other that wrote a file which checkFit has found.
func (l *Landing) checkOrder() error {
	bases, paths, err := l.way()
	for i := 0; i < len(bases) && err == nil; i++ {
		var there fs.FileInfo
		there, err = l.top.look(orderFolder(bases[i]))
		if there != nil {
			err = l.checkHistories(bases[i], paths[i])
		}
	}
	return err
}

func (l *Landing) checkHistories(base, to string) error {
	var destinations []string
	for above := path.Dir(to); above != "."; above = path.Dir(above) {
		destinations = append(destinations, above)
	}
	for _, e := range l.found {
		destinations = append(destinations, path.Join(to, e.Path))
	}
	replaced := hashFiles(to, l.found)
	if len(replaced) == 0 {
		return nil
	}
	return inParallel(context.Background(), readers, len(destinations), func(_, i int) error {
		h, err := l.top.readHistory(historyName(base, destinations[i]))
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
	base, to, err := l.chooseBase()
	if err != nil {
		return err
	}
	name := historyName(base, to)
	before, err := l.top.readHistory(name)
	if err != nil {
		return err
	}
	before.To, l.Histories = to, filepath.Join(l.top.root.Name(), orderFolder(base))
	err = l.top.writeHistory(name, before.with(l.order.Mark(), hashFiles(to, l.Entries)))
	if err == nil {
		err = commit()
	}
	if err != nil {
		_ = l.top.writeHistory(name, before) // one that stays can only fail an earlier copy
	}
	return err
}

func (l *Landing) chooseBase() (base, to string, err error) {
	home, err := l.statFolder(".")
	if err != nil {
		return "", "", err
	}
	bases, paths, err := l.way()
	for i, base := range bases {
		err = l.top.makeOrderFolder(base, home)
		if err != unix.EXDEV && !isReadOnly(err) {
			return base, paths[i], err
		}
	}
	return "", "", err
}

func (d disk) makeOrderFolder(base string, home unix.Statx_t) error {
	if folder, err := d.statFolder(base); err != nil || !isSameMount(folder, home) {
		return cmp.Or[error](err, unix.EXDEV)
	}
	if err := d.mkdir(orderFolder(base), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return cmp.Or(d.checkWritable(orderFolder(base)), d.syncFolders(base))
}

// Sweep deletes those of a Landing's Histories that are older than SweepAfter, and whose destination has gone. What it cannot, a later call does.
func Sweep(ctx context.Context, histories string) {
	root, err := os.OpenRoot(filepath.Dir(histories))
	if err != nil {
		return
	}
	defer root.Close()
	base := disk{root, new(Watch)}
	names, _ := base.list(orderFolder("."))
	for i := 0; i < len(names) && ctx.Err() == nil; i++ {
		name := path.Join(orderFolder("."), names[i])
		if h, _ := base.readHistory(name); h.To != "" {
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
