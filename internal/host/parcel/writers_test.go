package parcel

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/filetree"
)

// These tests have another program write the copy's own names, or use up the disk.

func (b *bench) appendTo(name string) {
	log := must(b.root.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
	defer log.Close()
	must(log.WriteString("a step"))
}

func TestALogUnderOneOfTheCopysNamesFailsNoCopy(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		if err := b.commit(func() error {
			if int(count.Add(1)) == at {
				b.appendTo("run/a")
			}
			return nil
		}); err != nil {
			b.Error(err)
		}
		b.holds("run/sub/b", "newsub/b")
		b.holds("run/c", "newc")
	})
}

func TestAFolderThatIsRenamedIntoPlaceDuringAMergeStaysWhole(t *testing.T) {
	names := []string{"sub/a", "sub/b", "sub/c"}
	b := newBench(t, checkpoint("new", names...), checkpoint("old", names...), true)
	if b.commit(b.onceLinked("run/sub/a", func() error {
		must(0, b.root.Rename("run/sub", "run/previous"))
		for _, name := range names {
			b.save("run/"+name, "later")
		}
		return nil
	})) == nil {
		t.Error("it succeeded")
	}
	for _, name := range names {
		b.holds("run/"+name, "later")
	}
}

func TestAMergeLeavesALaterCopysFiles(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		saved, fault := false, failing(count, at, 1, unix.EIO)
		later := b.onceLinked("run/sub/b", func() error {
			saved = true
			b.save("run/a", "later")
			b.save("run/sub/b", "later")
			return nil
		})
		b.commit(func() error { return cmp.Or(later(), fault()) })
		if saved {
			b.holds("run/a", "later")
			b.holds("run/sub/b", "later")
		}
	})
}

func TestRecoveryPutsNoOldFileIntoANewFolderWithTheSameInode(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), checkpoint("old", "a"), true)
	b.killOnceLinked("run/a")
	time.Sleep(20 * time.Millisecond) // birth times are as coarse as the kernel's tick
	must(0, b.root.RemoveAll("run"))
	b.save("run/other", "anew")
	must(0, Recover(b.Context(), b.root))
	if left := must(fs.Glob(b.root.FS(), "run/*")); len(left) != 1 {
		t.Error(left)
	}
}

func TestAnUndoNeedsNoNewName(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "b", "c", "d"), checkpoint("old", "a"), true)
	outcome := b.commit(once(b.showsNew, nil))
	linkat = func(int, string, int, string, int) error { return unix.ENOSPC }
	defer func() { linkat = unix.Linkat }()
	must(0, Recover(b.Context(), b.root))
	if wrong := must(filetree.Read(b.target)).Differences(b.old); wrong != nil || outcome == nil {
		t.Error(wrong, outcome)
	}
}

func TestAnUndoPutsBackTheOldFilesThoughALogWasWritten(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "log"), checkpoint("old", "a", "log"), true)
	b.killOnceLinked("run/log")
	b.appendTo("run/log")
	must(0, Recover(b.Context(), b.root))
	b.holds("run/a", "olda")
	b.holds("run/log", "oldloga step")
}

func TestALineThatIsLoggedAfterAKillIsNeverLost(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		b.commit(failing(count, at, forever, context.Canceled))
		version := map[bool]string{false: "old", true: "new"}[b.read("after the kill")]
		b.appendTo("run/a")
		if err := Recover(b.Context(), b.root); err != nil && version == "old" {
			b.Error(err)
		}
		b.holds("run/a", version+"aa step")
		b.holds("run/sub/b", version+"sub/b")
	})
}

func TestAFileThatIsSetAsideDuringAMergeIsNotLost(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		var had []byte
		outcome := b.commit(func() error {
			if int(count.Add(1)) == at {
				had = must(b.root.ReadFile("run/a"))
				must(0, b.root.Rename("run/a", "run/previous"))
			}
			return nil
		})
		if outcome != nil { // a copy that fails takes back its files, whatever their names
			b.holds("run/previous", "olda")
		} else if had != nil {
			b.holds("run/previous", string(had))
		}
	})
}
