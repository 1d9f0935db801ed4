package parcel

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The root package's tests send whole copies.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func oneFile(size int64, stamp uint64) Manifest {
	return Manifest{Entries: []Entry{{".", 0o644, size}}, Stamp: stamp}
}

func TestALaterTryKeepsOnlyIntactPiecesOfTheSameFiles(t *testing.T) {
	root := must(os.OpenRoot(t.TempDir()))
	defer root.Close()
	first := must(Land(t.Context(), root, "f", oneFile(4*wire.ChunkSize, 1), new(Watch)))
	for _, i := range []int64{0, 2, 3} {
		must(first.WriteAt(bytes.Repeat([]byte{7}, wire.ChunkSize), i*wire.ChunkSize))
	}
	damaged := must(first.root.OpenFile(first.staged(0), os.O_WRONLY, 0))
	must(damaged.WriteAt([]byte{0}, 2*wire.ChunkSize+5))
	damaged.Close()
	first.Close()
	for stamp, want := range []int{2, 0} {
		later := must(Land(t.Context(), root, "f", oneFile(4*wire.ChunkSize, uint64(stamp+1)), new(Watch)))
		if kept := later.TakeKept(); len(kept) != want || (want > 0 && kept[1].Offset != 3*wire.ChunkSize) {
			t.Errorf("with stamp %d it kept %v", stamp+1, kept)
		}
		later.Close()
	}
}

func TestTwoCopiesDoNotWriteOneDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := must(os.OpenRoot(t.TempDir()))
		defer root.Close()
		defer must(Land(t.Context(), root, "f", oneFile(1, 1), new(Watch))).Close()
		if _, err := Land(t.Context(), root, "f", oneFile(1, 2), new(Watch)); err == nil || !strings.Contains(err.Error(), "another copy is writing f") {
			t.Error(err)
		}
	})
}

func TestACopyThatCannotFitIsRefusedAndLeavesNothing(t *testing.T) {
	folder := t.TempDir()
	root := must(os.OpenRoot(folder))
	defer root.Close()
	var disk syscall.Statfs_t
	if syscall.Statfs(folder, &disk) != nil || disk.Blocks == 0 || disk.Bavail >= transfer.MaxObject/uint64(disk.Bsize) {
		t.Skip("any copy fits this disk")
	}
	if _, err := Land(t.Context(), root, "f", oneFile(transfer.MaxObject, 1), new(Watch)); !errors.Is(err, syscall.ENOSPC) || len(must(os.ReadDir(folder))) > 0 {
		t.Error(err)
	}
}

func FuzzManifest(f *testing.F) {
	for _, second := range []string{`"a","size":3`, `"../a"`, `"/a"`, `"a/b"`, `"."`, `"a","size":-1`, `"a","mode":8388608`, `"a","size":9223372036854775807`} {
		f.Add([]byte(`{"entries":[{"path":".","mode":2147484141},{"path":` + second + `},{"path":"z","size":1}]}`))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var m Manifest
		json.Unmarshal(text, &m)
		l, err := layOut(m)
		if err != nil {
			return
		}
		for _, e := range l.Entries {
			if !filepath.IsLocal(e.Path) || e.Mode&os.ModeSetuid != 0 {
				t.Errorf("%+v was accepted", e)
			}
		}
		size := min(l.Size(), 100)
		l.split(make([]byte, size), l.Size()-size, func(i int, part []byte, at int64) error {
			if at < 0 || len(part) == 0 || at+int64(len(part)) > l.Entries[i].Size {
				t.Fatalf("%d bytes at %d of %+v", len(part), at, l.Entries[i])
			}
			return nil
		})
	})
}
