package parcel

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A copy is built in a hidden folder beside its destination, which its writer keeps locked:
//
//	.braid-partial-HASH/lock
//	.braid-partial-HASH/try-STAMP-ID/data      the file or folder, to be renamed
//	.braid-partial-HASH/try-STAMP-ID/pieces    8 bytes of each piece's hash, once it has been written
//	.braid-partial-HASH/try-STAMP-ID/replaced-ID    the file that a lone one has just replaced (lone.go)
//
// None is synced until the end. A later try with the same stamp renames the folder, so that the earlier can no longer
// reach it, and keeps the pieces that still have their hashes. Any other try is thrown away.
const (
	partialPrefix = ".braid-partial-"
	lockName      = "lock"
	tryPrefix     = "try"
	// Smaller files than largeFile are written faster together, at the end.
	largeFile = 1 << 20
)

// Landing is a copy that is being received. Goroutines may share its ReadAt and WriteAt.
type Landing struct {
	// Histories is the folder in which Commit has recorded the copy's start, after KeepOrder.
	Histories string

	layout
	*claim
	try     string
	ledger  *os.File
	kept    []transfer.Piece
	found   []Entry // see checkFit
	renames int     // how many names the copy would change, as of checkFit

	// From KeepOrder.
	order Order

	// From Verify.
	digest  transfer.Digest
	touched uint64 // see survey
	inPlace bool   // the destination is the source itself, and is left alone
}

// Land prepares for a copy to a path within root, which it borrows.
func Land(ctx context.Context, root *os.Root, to string, m Manifest, watch *Watch) (l *Landing, err error) {
	if !fs.ValidPath(to) || to == "." || strings.Contains(to, partialPrefix) || strings.Contains(to, mergingPrefix) || slices.ContainsFunc(strings.Split(to, "/"), orderName.MatchString) {
		return nil, fmt.Errorf("%q is not a path within the folder", to)
	}
	l = new(Landing)
	l.layout, err = layOut(m)
	if err == nil {
		l.claim, err = newClaim(ctx, disk{root, watch}, to)
	}
	if err != nil {
		return nil, err
	}
	alike := fmt.Sprintf("%s-%016x-", tryPrefix, l.Stamp)
	l.try = path.Join(l.partial, fmt.Sprintf("%s%016x", alike, l.id))
	err = cmp.Or(l.checkSyncs(), l.checkHolder(alike), l.checkFit())
	if err == nil {
		err = l.prepare(ctx, alike)
	}
	if err == nil && l.renames > 1 && !l.isSource() { // the merge would find this out only once all has come
		err = l.checkLinks(l.try)
	}
	if err != nil {
		if ctx.Err() == nil {
			l.Discard()
		}
		l.Close()
		return nil, err
	}
	return l, nil
}

// checkHolder sets Holder. It fails if the copy began in another folder, and could replace something in this one.
// Identities need not outlast a restart, so an earlier try whose name begins alike also shows that the folder is the same.
func (l *Landing) checkHolder(alike string) error {
	holder, err := l.identify(".")
	first := l.Holder
	l.Holder = identity(holder)
	if err != nil || first == 0 || first == l.Holder {
		return err
	}
	there, unseen := l.look(l.name)
	tries, err := l.list(l.partial)
	if err := cmp.Or(unseen, err); err != nil || there == nil || slices.ContainsFunc(tries, func(name string) bool { return strings.HasPrefix(name, alike) }) {
		return err
	}
	return errMoved("the folder that holds " + l.to)
}

// prepare takes over an earlier try whose name begins alike, or makes every file anew.
func (l *Landing) prepare(ctx context.Context, alike string) error {
	earlier, err := l.list(l.partial)
	for _, name := range earlier {
		switch {
		case err != nil:
		case strings.HasPrefix(name, alike) && l.ledger == nil:
			err = l.resume(path.Join(l.partial, name))
		case strings.HasPrefix(name, tryPrefix):
			err = l.removeAll(path.Join(l.partial, name))
			if isHeldOpen(err) {
				err = nil
			}
		}
	}
	switch {
	case err != nil:
		return err
	case l.ledger != nil:
		return cmp.Or(l.checkRoom(l.Size()-l.findKept(ctx)), context.Cause(ctx))
	}
	if err := l.checkRoom(l.Size()); err != nil {
		return err
	}
	if err := l.makeEntries(ctx); err != nil {
		return err
	}
	return l.openLedger(os.O_CREATE) // last, to show that every entry has a name of its own
}

// resume opens the ledger of an earlier try, or throws the try away if it lacks a file.
func (l *Landing) resume(earlier string) error {
	if err := l.rename(earlier, l.try); err != nil {
		return err
	}
	if errorOf(l.survey(l.staged(0), false)) != nil || l.openLedger(0) != nil {
		return l.removeAll(l.try)
	}
	return nil
}

func (l *Landing) openLedger(flags int) error {
	return l.watch.Do(func() (err error) {
		l.ledger, err = l.root.OpenFile(path.Join(l.try, "pieces"), os.O_RDWR|flags, 0o600)
		return err
	})
}

func (l *Landing) checkRoom(needed int64) error {
	var space unix.Statfs_t
	if err := l.watch.Do(func() error { return unix.Fstatfs(int(l.lock.Fd()), &space) }); err != nil {
		return err
	}
	if free := space.Bavail * uint64(space.Bsize); free < uint64(needed) && space.Blocks > 0 {
		return fmt.Errorf("%s needs %.1f MB, and its disk has %.1f MB free: %w", l.to, float64(needed)/1e6, float64(free)/1e6, unix.ENOSPC)
	}
	return nil
}

// makeEntries is all that makes them. So one that is deleted stays missing, and no two can be the same file.
func (l *Landing) makeEntries(ctx context.Context) error {
	err := l.mkdir(l.try, 0o700)
	for i := 0; i < len(l.Entries) && err == nil; i++ {
		e := l.Entries[i]
		if e.Mode.IsDir() {
			err = l.mkdir(l.staged(i), e.Mode.Perm()|0o700)
		} else {
			err = l.with(l.staged(i), os.O_WRONLY|os.O_CREATE|os.O_EXCL, e.Mode|0o600, func(*os.File) error { return nil })
		}
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("its file system cannot tell %s from another name in the copy; it may ignore case", path.Join(l.to, e.Path))
		}
		err = cmp.Or(l.blame(i, err), context.Cause(ctx))
	}
	return err
}

// findKept returns the bytes of the pieces that it finds. They may be only in the cache, which Verify would show.
func (l *Landing) findKept(ctx context.Context) (bytes int64) {
	buffer, hash := make([]byte, wire.ChunkSize), make([]byte, 8)
	for at := int64(0); at < l.Size() && ctx.Err() == nil; at += wire.ChunkSize {
		if l.watch.Do(func() error { return errorOf(l.ledger.ReadAt(hash, at/wire.ChunkSize*8)) }) != nil {
			break
		}
		want, part := binary.BigEndian.Uint64(hash), buffer[:min(wire.ChunkSize, l.Size()-at)]
		if want == 0 {
			continue
		}
		_, err := l.split(part, at, func(i int, part []byte, at int64) error { return l.read(l.staged(i), part, at) })
		if p := transfer.PieceAt(part, int(at)); err == nil && p.Hash.Lo == want {
			l.kept, bytes = append(l.kept, p), bytes+int64(p.Size)
		}
	}
	return bytes
}

// TakeKept returns, once, the pieces that an earlier try has stored.
func (l *Landing) TakeKept() (kept []transfer.Piece) {
	kept, l.kept = l.kept, nil
	return kept
}

func (l *Landing) staged(entry int) string { return path.Join(l.try, "data", l.Entries[entry].Path) }

// WriteAt stores one whole piece.
func (l *Landing) WriteAt(p []byte, offset int64) (int, error) {
	n, err := l.split(p, offset, func(i int, part []byte, at int64) error {
		return l.blame(i, l.with(l.staged(i), os.O_WRONLY, 0, func(f *os.File) error {
			_, err := f.WriteAt(part, at)
			// The disk starts now, so that little is left for Verify, which finds any error.
			if l.Entries[i].Size >= largeFile {
				_ = unix.SyncFileRange(int(f.Fd()), at, int64(len(part)), unix.SYNC_FILE_RANGE_WRITE)
			}
			return err
		}))
	})
	if err == nil {
		hash := wire.AppendU64s(nil, transfer.PieceAt(p, int(offset)).Hash.Lo)
		err = l.blame(0, l.watch.Do(func() error { return errorOf(l.ledger.WriteAt(hash, offset/wire.ChunkSize*8)) }))
	}
	return n, err
}

// blame gives an error the name that the sender knows, in place of the hidden one.
func (l *Landing) blame(entry int, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("what had come of %s was deleted during the copy", path.Join(l.to, l.Entries[entry].Path))
	}
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		return fmt.Errorf("write %s: %w", path.Join(l.to, l.Entries[entry].Path), failed.Err)
	}
	return err
}

// ReadAt implements io.ReaderAt, for pieces that have been stored. It works during and after Commit too, but the
// caller must check the hash: the destination may hold something else.
func (l *Landing) ReadAt(p []byte, offset int64) (int, error) {
	return l.split(p, offset, func(i int, part []byte, at int64) error {
		err := l.read(l.staged(i), part, at)
		if errors.Is(err, fs.ErrNotExist) {
			err = l.read(path.Join(l.newMerge().new, l.Entries[i].Path), part, at)
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = l.read(path.Join(l.name, l.Entries[i].Path), part, at)
		}
		return err
	})
}

func (l *Landing) read(name string, part []byte, at int64) error {
	return l.with(name, os.O_RDONLY|unix.O_NONBLOCK, 0, func(f *os.File) error { return errorOf(f.ReadAt(part, at)) })
}

func errorOf[T any](_ T, err error) error { return err }

// Discard removes what has been stored and not committed. What it cannot, the next try does.
func (l *Landing) Discard() {
	l.ledger.Close()
	if !l.hasSpare {
		_ = l.removeAll(l.try)
	}
	l.release()
}

// Close leaves what has been stored for a later try.
func (l *Landing) Close() {
	l.ledger.Close()
	l.close()
}
