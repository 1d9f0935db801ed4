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
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A copy is built in a hidden folder beside its destination, which its writer keeps locked:
//
//	.braid-partial-HASH/lock
//	.braid-partial-HASH/try/data              the file or folder, to be renamed
//	.braid-partial-HASH/try/pieces-1-STAMP    8 bytes of each piece's hash, once it has been written
//
// Neither is synced until the end. A later try with the same stamp keeps the pieces that still have their hashes.
// Anything else that is found there, such as another version than 1, is thrown away.
const (
	partialPrefix = ".braid-partial-"
	// lockPatience lets a try that has just been cut short leave.
	lockPatience = 3 * time.Second
	// Smaller files than largeFile are written faster together, at the end.
	largeFile = 1 << 20
)

// Landing is a copy that is being received. Goroutines may share its ReadAt and WriteAt.
type Landing struct {
	layout
	root        *os.Root
	to, partial string
	lock        *os.File
	ledger      *os.File
	kept        []transfer.Piece
}

// Land prepares for a copy to a path within root, which it borrows.
func Land(ctx context.Context, root *os.Root, to string, m Manifest) (l *Landing, err error) {
	if !fs.ValidPath(to) || to == "." || strings.Contains(to, partialPrefix) {
		return nil, fmt.Errorf("%q is not a path within the folder", to)
	}
	l = &Landing{root: root, to: to, partial: path.Join(path.Dir(to), fmt.Sprintf("%s%016x", partialPrefix, xxh3.HashString(path.Base(to))))}
	l.layout, err = layOut(m)
	if err == nil {
		err = l.checkKinds()
	}
	if err == nil {
		err = l.claim(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := l.prepare(ctx); err != nil {
		if ctx.Err() == nil {
			l.Discard()
		}
		l.Close()
		return nil, err
	}
	return l, nil
}

// checkKinds refuses to put a file in a folder's place, or the reverse.
func (l *Landing) checkKinds() error {
	for i, e := range l.Entries {
		name := path.Join(l.to, e.Path)
		_, absent := l.root.Lstat(name)
		switch info, err := l.root.Stat(name); {
		case absent != nil && i == 0:
			return nil
		case absent == nil && err != nil && e.Mode.IsDir():
			return fmt.Errorf("%s is a link there, which leads to no folder within the offered one", name)
		case err != nil:
		case info.IsDir() && !e.Mode.IsDir():
			return fmt.Errorf("%s is a folder there; to copy into a folder, end the destination with a slash", name)
		case !info.IsDir() && e.Mode.IsDir():
			return fmt.Errorf("%s is a file there, and a folder cannot replace it", name)
		}
	}
	return nil
}

// claim makes the partial folder, and locks it.
func (l *Landing) claim(ctx context.Context) (err error) {
	if err := l.root.MkdirAll(path.Dir(l.to), 0o777); err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < lockPatience && ctx.Err() == nil; time.Sleep(lockPatience / 100) {
		if err := l.root.Mkdir(l.partial, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		name := path.Join(l.partial, "lock")
		l.lock, err = l.root.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
		if err == nil {
			err = os.NewSyscallError("flock", unix.Flock(int(l.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB))
		}
		// Its last holder may have removed it meanwhile.
		locked, _ := l.lock.Stat()
		if named, _ := l.root.Stat(name); err == nil && os.SameFile(locked, named) {
			return nil
		}
		l.lock.Close()
		if err != nil && !errors.Is(err, unix.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("another copy is writing %s; of hosts that share a file system, name only one", l.to)
}

// prepare finds what an earlier try has left, and makes room for the rest.
func (l *Landing) prepare(ctx context.Context) (err error) {
	ledger := path.Join(l.partial, "try", fmt.Sprintf("pieces-1-%016x", l.Stamp))
	l.ledger, err = l.root.OpenFile(ledger, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		err = cmp.Or(l.root.RemoveAll(path.Dir(ledger)), l.root.Mkdir(path.Dir(ledger), 0o700))
		if err == nil {
			l.ledger, err = l.root.Create(ledger)
		}
	}
	if err != nil {
		return err
	}
	needed := l.Size() - l.findKept(ctx)
	var disk unix.Statfs_t
	if err := cmp.Or(context.Cause(ctx), unix.Fstatfs(int(l.lock.Fd()), &disk)); err != nil {
		return err
	}
	if free := disk.Bavail * uint64(disk.Bsize); free < uint64(needed) && disk.Blocks > 0 {
		return fmt.Errorf("%s needs %.1f MB, and its disk has %.1f MB free: %w", l.to, float64(needed)/1e6, float64(free)/1e6, unix.ENOSPC)
	}
	for i, e := range l.Entries {
		if e.Mode.IsDir() && err == nil {
			err = l.root.MkdirAll(l.staged(i), e.Mode.Perm()|0o700)
		}
	}
	return err
}

// findKept returns the bytes of the pieces that it finds.
func (l *Landing) findKept(ctx context.Context) (bytes int64) {
	buffer, hash := make([]byte, wire.ChunkSize), make([]byte, 8)
	for at := int64(0); at < l.Size() && ctx.Err() == nil; at += wire.ChunkSize {
		if _, err := l.ledger.ReadAt(hash, at/wire.ChunkSize*8); err != nil {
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

func (l *Landing) staged(entry int) string {
	return path.Join(l.partial, "try", "data", l.Entries[entry].Path)
}

func (l *Landing) create(entry int) (*os.File, error) {
	return l.root.OpenFile(l.staged(entry), os.O_WRONLY|os.O_CREATE, l.Entries[entry].Mode|0o600)
}

// WriteAt stores one whole piece.
func (l *Landing) WriteAt(p []byte, offset int64) (int, error) {
	n, err := l.split(p, offset, func(i int, part []byte, at int64) error {
		f, err := l.create(i)
		if err != nil {
			return l.blame(i, err)
		}
		_, err = f.WriteAt(part, at)
		// The disk starts now, so that little is left for Commit, which hears of any error.
		if l.Entries[i].Size >= largeFile {
			_ = unix.SyncFileRange(int(f.Fd()), at, int64(len(part)), unix.SYNC_FILE_RANGE_WRITE)
		}
		return l.blame(i, cmp.Or(err, f.Close()))
	})
	if err == nil {
		_, err = l.ledger.WriteAt(wire.AppendU64s(nil, transfer.PieceAt(p, int(offset)).Hash.Lo), offset/wire.ChunkSize*8)
		err = l.blame(0, err)
	}
	return n, err
}

// blame gives an error the name that the sender knows, in place of the hidden one.
func (l *Landing) blame(entry int, err error) error {
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		return fmt.Errorf("write %s: %w", path.Join(l.to, l.Entries[entry].Path), failed.Err)
	}
	return err
}

// ReadAt implements io.ReaderAt, for pieces that have been stored. It works during and after Commit too.
func (l *Landing) ReadAt(p []byte, offset int64) (int, error) {
	return l.split(p, offset, func(i int, part []byte, at int64) error {
		err := l.read(l.staged(i), part, at)
		if errors.Is(err, fs.ErrNotExist) {
			err = l.read(path.Join(l.to, l.Entries[i].Path), part, at)
		}
		return err
	})
}

func (l *Landing) read(name string, part []byte, at int64) error {
	f, err := l.root.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(part, at)
	return err
}

// Discard removes what has been stored and not committed. What it cannot, the next try does.
func (l *Landing) Discard() {
	_ = l.root.RemoveAll(path.Join(l.partial, "try"))
	_ = l.root.Remove(path.Join(l.partial, "lock")) // last but one, since another copy may then begin
	_ = l.root.Remove(l.partial)
}

// Close leaves what has been stored for a later try.
func (l *Landing) Close() {
	l.ledger.Close()
	l.lock.Close()
}
