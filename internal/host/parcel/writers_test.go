package parcel

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/known"
)

// These tests have another program write the copy's own names, or use up the disk.

func (b *bench) appendTo(name string) {
	log := must(b.root.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
	defer log.Close()
	must(log.WriteString("a step"))
}

// onceGone returns a fault that acts once, as soon as a file has left its name.
func (b *bench) onceGone(name string, act func() error) func() error {
	var done atomic.Bool
	return func() error {
		if _, err := b.root.Lstat(name); err != nil && !done.Swap(true) {
			return act()
		}
		return nil
	}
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
	if b.commit(b.onceGone("run/sub/a", func() error {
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

func TestAMergeThatFailsGivesBackALaterCopysFiles(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		var mu sync.Mutex
		saved, fault := false, failing(count, at, 1, unix.EIO)
		later := b.onceGone("run/a", func() error {
			saved = true
			b.save("run/a", "later")
			b.save("run/sub/b", "later")
			return nil
		})
		outcome := b.commit(func() error {
			mu.Lock()
			defer mu.Unlock()
			later()
			return fault()
		})
		if _, err := b.root.Lstat("run/c"); err == nil || outcome == nil {
			b.holds("run/a", "newa")
			b.holds("run/sub/b", "newsub/b")
		} else if saved {
			b.holds("run/a", "later")
			b.holds("run/sub/b", "later")
		}
	})
}

func TestRecoveryPutsNoOldFileIntoANewFolderWithTheSameInode(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), checkpoint("old", "a"), true)
	b.killOnceGone("run/a")
	time.Sleep(20 * time.Millisecond) // birth times are as coarse as the kernel's tick
	must(0, b.root.RemoveAll("run"))
	b.save("run/other", "anew")
	warning := Recover(b.Context(), b.root)
	if _, err := b.root.Lstat("run/a"); err == nil || warning == nil {
		t.Errorf("run/a: %v; it said %v", err, warning)
	}
}

func TestAnUndoNeedsRoomForOnlyOneName(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "b", "c", "d"), checkpoint("old", "a"), true)
	b.commit(func() error {
		if _, err := b.root.Lstat("run/c"); err == nil {
			return unix.ENOSPC
		}
		return nil
	})
	c, err := newClaim(t.Context(), disk{b.root, &Watch{Fault: func() error {
		if len(must(fs.Glob(b.root.FS(), ".braid-merging-*/*/withdrawn-*"))) > 1 {
			return unix.ENOSPC
		}
		return nil
	}}}, "run")
	if err != nil {
		t.Fatal(err)
	}
	c.close()
	b.holds("run/a", "olda")
}

func TestAnUndoPutsBackTheOldFilesThoughALogWasWritten(t *testing.T) {
	known.Issue(t, "log-keeps-old-files-apart", `run/a. holds "", .*no such file`)
	b := newBench(t, checkpoint("new", "a", "log"), checkpoint("old", "a", "log"), true)
	b.killOnceGone("run/log")
	b.appendTo("run/log")
	t.Log(Recover(b.Context(), b.root))
	b.holds("run/a", "olda")
}
