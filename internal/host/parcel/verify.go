package parcel

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// syncers is how many files are synced at once, so that a file system can put them in one transaction.
	syncers = 32
	// syncSpan is how much of a file is waited for at once, so that a slow disk is seen to move.
	syncSpan = 4 << 20
	// So many readers each take readSpan bytes at a time, which keeps a disk's queue full.
	readers, readSpan = 8, 16 * wire.ChunkSize
	// blockSize is what a read that bypasses the cache is aligned to.
	blockSize = 4096
)

// inParallel calls do with each number below count, until one call fails or ctx ends.
func inParallel(ctx context.Context, workers, count int, do func(worker, i int) error) error {
	var all sync.WaitGroup
	var next atomic.Int64
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for worker := range min(workers, count) {
		all.Go(func() {
			for i := int(next.Add(1)); i <= count && ctx.Err() == nil; i = int(next.Add(1)) {
				if err := do(worker, i-1); err != nil {
					cancel(err)
				}
			}
		})
	}
	all.Wait()
	return context.Cause(ctx)
}

// DigestOf reads and hashes so many bytes.
func DigestOf(ctx context.Context, r io.ReaderAt, size int64) (transfer.Digest, error) {
	var mu sync.Mutex
	var sum transfer.Digest
	var buffers [readers][]byte
	err := inParallel(ctx, readers, int(max((size+readSpan-1)/readSpan, 1)), func(worker, i int) error {
		if buffers[worker] == nil {
			buffers[worker] = make([]byte, min(readSpan, size))
		}
		start := i * readSpan
		span := buffers[worker][:min(readSpan, int(size)-start)]
		if err := transfer.ReadFull(r, span, start); err != nil {
			return err
		}
		for at := 0; at < len(span) || at == 0; at += wire.ChunkSize {
			p := transfer.PieceAt(span[at:min(at+wire.ChunkSize, len(span))], start+at)
			mu.Lock()
			sum.Add(p)
			mu.Unlock()
		}
		return nil
	})
	return sum, err
}

// Verify syncs the copy, whose bytes must all have been written, and checks that what the disk then holds has the sender's digest.
//
// A sync that succeeds does not show that. Linux reports a failed write once, perhaps to an earlier process, or never if it has
// dropped the file from its cache. And it goes on serving the pages that it could not write.
func (l *Landing) Verify(ctx context.Context, want transfer.Digest) error {
	l.inPlace = l.isSource() && l.verify(ctx, l.name, want) == nil
	if l.inPlace {
		return nil
	}
	touched, err := l.survey(l.staged(0), true)
	if err != nil {
		return err
	}
	l.digest, l.touched = want, touched
	return l.verify(ctx, l.staged(0), want)
}

// verifyAgain reads the copy back once more, if anything has touched it since Verify began.
func (l *Landing) verifyAgain(ctx context.Context) error {
	if touched, err := l.survey(l.staged(0), true); err != nil || touched == l.touched {
		return err
	}
	return l.verify(ctx, l.staged(0), l.digest)
}

// isSource reports whether the destination looks like the very files that are being sent. Other targets may still need those.
// A link to them, symbolic or hard, is not they, unless it is the very name that the sender gave.
func (l *Landing) isSource() bool {
	var all, place uint64
	_ = l.watch.Do(func() error {
		place = placeOf(l.root.FS(), l.name, l.Entries[0].Mode.IsDir())
		return nil
	})
	named, stat := place != 0 && place == l.Place, l.offered.root.Lstat
	if named { // its links may lead anywhere
		stat = func(name string) (fs.FileInfo, error) { return os.Stat(l.offered.root.Name() + "/" + name) }
	}
	for _, e := range l.Entries {
		var info fs.FileInfo
		err := l.watch.Do(func() (err error) {
			info, err = stat(path.Join(l.to, e.Path))
			return err
		})
		if err != nil || (!named && !info.IsDir() && info.Sys().(*syscall.Stat_t).Nlink > 1) {
			return false
		}
		all = addStamp(all, e.Path, stamp(info))
	}
	return all == l.Stamp
}

func (l *Landing) verify(ctx context.Context, top string, want transfer.Digest) error {
	err := inParallel(ctx, syncers, len(l.Entries), func(_, i int) error {
		e := l.Entries[i]
		if e.Mode.IsDir() {
			return l.blame(i, l.syncFolders(path.Join(top, e.Path)))
		}
		return l.blame(i, l.inspect(top, i, 0, func(f *os.File) error { return l.syncFile(f, e.Size) }))
	})
	if err != nil {
		return err
	}
	got, err := DigestOf(ctx, uncached{l, top}, l.Size())
	if err == nil && got != want {
		return fmt.Errorf("its disk does not hold what was written to %s: %w", l.to, unix.EIO)
	}
	return err
}

// inspect opens a file to verify it. In a destination that is the source, links may lead out of the offered folder; what is read there is only hashed.
func (l *Landing) inspect(top string, entry, flags int, use func(*os.File) error) error {
	if top != l.name {
		return l.with(path.Join(top, l.Entries[entry].Path), flags, 0, use)
	}
	return l.watch.Do(func() error {
		f, err := os.OpenFile(l.offered.root.Name()+"/"+path.Join(l.to, l.Entries[entry].Path), flags|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		return cmp.Or(use(f), f.Close())
	})
}

// syncFile also drops the file from the cache, for file systems that ignore O_DIRECT.
func (d disk) syncFile(f *os.File, size int64) (err error) {
	for at := int64(0); at+syncSpan < size && err == nil; at += syncSpan {
		err = d.watch.Do(func() error {
			return ifSupported(unix.SyncFileRange(int(f.Fd()), at, syncSpan, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
		})
	}
	if err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	defer dropCache(f)
	return f.Sync()
}

func dropCache(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) } // it fails only where there is no cache

// uncached reads a copy from the disk itself, at most readSpan bytes at a time.
type uncached struct {
	landing *Landing
	top     string
}

func (u uncached) ReadAt(p []byte, offset int64) (int, error) {
	l := u.landing
	return l.split(p, offset, func(i int, part []byte, at int64) error {
		err := l.inspect(u.top, i, unix.O_DIRECT, func(f *os.File) error { return readBlocks(f, part, at) })
		if err != nil && ifSupported(err) == nil {
			err = l.inspect(u.top, i, 0, func(f *os.File) error { return errorOf(f.ReadAt(part, at)) })
		}
		if err == io.EOF {
			err = fs.ErrNotExist
		}
		return l.blame(i, err)
	})
}

var blockBuffers = sync.Pool{New: func() any { return new([readSpan + 3*blockSize]byte) }}

// readBlocks fills part by reading the whole blocks that it lies in, as O_DIRECT demands.
func readBlocks(f *os.File, part []byte, at int64) error {
	buffer := blockBuffers.Get().(*[readSpan + 3*blockSize]byte)
	defer blockBuffers.Put(buffer)
	skip := int(at % blockSize)
	blocks := buffer[-uintptr(unsafe.Pointer(buffer))%blockSize:][:(skip+len(part)+blockSize-1)/blockSize*blockSize]
	if n, err := f.ReadAt(blocks, at-int64(skip)); n < skip+len(part) {
		return err
	}
	copy(part, blocks[skip:])
	return nil
}

// survey fails unless every entry is below top, with all its bytes if it should be whole. It returns a hash of the files' ctimes.
func (l *Landing) survey(top string, whole bool) (uint64, error) {
	var touched atomic.Uint64
	err := inParallel(context.Background(), readers, len(l.Entries), func(_, i int) error {
		e := l.Entries[i]
		switch info, err := l.look(path.Join(top, e.Path)); {
		case info == nil:
			return l.blame(i, cmp.Or(err, fs.ErrNotExist))
		case info.Mode().Type() != e.Mode.Type(), !info.IsDir() && (info.Size() > e.Size || (whole && info.Size() < e.Size)):
			return fmt.Errorf("what had come of %s was changed during the copy", path.Join(l.to, e.Path))
		case !info.IsDir():
			touched.Add(xxh3.HashStringSeed(e.Path, uint64(info.Sys().(*syscall.Stat_t).Ctim.Nano())))
		}
		return nil
	})
	return touched.Load(), err
}

func (l *Landing) checkWhole(top string) error { return errorOf(l.survey(top, true)) }
