package parcel

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/filetree"
)

// These tests have another program move the folders and links that a copy goes through.

// newMovingBench draws the same world for the same seed.
func newMovingBench(t *testing.T, seed uint64) (*bench, *filetree.Mover) {
	r, world := rand.New(rand.NewPCG(seed, 3)), t.TempDir()
	mover, sent, err := filetree.NewMover(r, world)
	b := newBench(t, must(sent, err), filetree.Tree{}, r.IntN(2) == 0)
	b.root.Close()
	b.target, b.to = world+"/"+filetree.Offered, filetree.Destination
	b.root = must(os.OpenRoot(b.target))
	b.noLinks = r.IntN(3) == 0
	if b.noLinks {
		refusal := []error{unix.EPERM, unix.EIO}[seed%2] // rclone gives the second
		linkat = func(int, string, int, string, int) error { return refusal }
		t.Cleanup(func() { linkat = unix.Linkat })
	}
	return b, mover
}

func (b *bench) hasRecord() (found bool) {
	filepath.WalkDir(filepath.Dir(b.target), func(name string, _ fs.DirEntry, _ error) error {
		found = found || filepath.Base(name) == "record" || filepath.Base(name) == "plan"
		return nil
	})
	return found
}

func TestDrawnMovesOfFoldersAndLinksLoseNothing(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*landingSeeds*5; seed++ {
		t.Run(fmt.Sprint("first=", seed), func(t *testing.T) {
			r, operations := rand.New(rand.NewPCG(seed, 4)), new(atomic.Int64)
			fewHeld := r.IntN(5) == 0
			if usual, few := maxHeld, r.IntN(2); fewHeld {
				maxHeld = func() int { return few }
				defer func() { maxHeld = usual }()
			}
			b, _ := newMovingBench(t, seed)
			if err := b.copy(nil); b.noLinks && strings.Contains(fmt.Sprint(err), "cannot be changed at one moment") {
				b, mover := newMovingBench(t, seed)
				if wrong := mover.Judge(b.copy(nil) == nil, true); wrong != nil {
					t.Error(wrong)
				}
				return
			}
			b, _ = newMovingBench(t, seed)
			must(0, b.commit(failing(operations, 0, 0, nil)))
			b, mover := newMovingBench(t, seed)
			span, many := int(operations.Load()), []int{0, 0, 1, 3, forever, forever}[r.IntN(6)]
			count, moments := new(atomic.Int64), map[int]bool{}
			fault := failing(count, 1+r.IntN(span), many, unix.EIO)
			for range []int{0, 1, 1, 1, 2, 3}[r.IntN(6)] {
				moments[span-1-min(r.IntN(span), r.IntN(span))] = true // more often late, when there is more to undo
			}
			var mu sync.Mutex
			outcome := b.commit(func() error {
				mu.Lock()
				defer mu.Unlock()
				if moments[int(count.Load())] {
					mover.Move()
				}
				return fault()
			})
			undone := !(fewHeld && len(mover.Moves) > 0)
			if many == forever {
				if r.IntN(2) == 0 {
					mover.Move()
				}
				undone = undone && b.hasRecord() && !mover.Outside && must(disk{b.root, new(Watch)}.statFolder(".")).Btime.Sec != 0
				if offered, err := os.OpenRoot(b.target); err == nil {
					defer offered.Close()
					t.Log(Recover(t.Context(), offered))
				}
			}
			if outcome != nil && many == 0 && len(mover.Moves) == 0 {
				t.Error("it failed for no reason: ", outcome)
			}
			if wrong := mover.Judge(outcome == nil, undone); wrong != nil {
				t.Errorf("after %q and %d errors, with the outcome %v: %s", mover.Moves, many, outcome, strings.Join(wrong, "\n"))
			}
		})
	}
}

func TestARestartFindsAMergeWhoseFoldersHaveMoved(t *testing.T) {
	for moved, to := range map[string]string{"current": "runs/7/run", "runs": "aside/7/run", "runs/7": "aside/run", "runs/7/run": "aside"} {
		b := newBench(t, checkpoint("new", "a", "c"), filetree.Tree{}, true)
		b.save("runs/7/run/a", "old")
		must(0, b.root.Symlink("runs/7", "current"))
		b.to = "current/run"
		b.killOnceLinked("runs/7/run/a")
		must(0, b.root.Rename(moved, "aside"))
		must(0, Recover(b.Context(), b.root))
		b.holds(to+"/a", "old")
	}
}

func TestARestartWarnsOfAMergeThatItCannotFind(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), filetree.Tree{}, true)
	b.save("7/run/a", "old")
	b.to = "7/run"
	b.killOnceLinked("7/run/a")
	must(0, os.Rename(b.target+"/7", t.TempDir()+"/7"))
	if err := Recover(b.Context(), b.root); !strings.Contains(fmt.Sprint(err), "the folder that held 7/run has gone") {
		t.Error(err)
	}
}

func TestACopyThroughALinkWaitsForAMergeAroundIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, checkpoint("new", "a", "c"), checkpoint("old", "a"), true)
		must(0, b.root.Symlink("run", "link"))
		later, outcome := newBench(t, filetree.Tree{"run": {Mode: 0o600, Data: "later"}}, filetree.Tree{}, true), make(chan error, 1)
		later.root.Close()
		later.root, later.to = b.root, "link/a"
		must(0, b.commit(b.onceLinked("run/a", func() error {
			go func() { outcome <- later.copy(nil) }()
			synctest.Wait()
			return nil
		})))
		must(0, <-outcome)
		b.holds("run/a", "later")
	})
}

func TestALoneFilesNameIsNeverFree(t *testing.T) {
	defer func() { linkat = unix.Linkat }()
	for _, flags := range []bool{true, true, false} {
		b := newBench(t, filetree.Tree{"run": {Mode: 0o600, Data: "new"}}, filetree.Tree{"run": {Mode: 0o600, Data: "old"}}, flags)
		must(0, b.commit(func() error { return errorOf(b.root.Lstat("run")) }))
		b.judge(nil)
		linkat = func(int, string, int, string, int) error { return unix.EPERM } // as for another user's file
	}
}

func TestAReaderMayChangeANewFolderAsSoonAsItAppears(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), filetree.Tree{}, true)
	if err := b.commit(func() error { return ifThere(b.root.Rename("run/c", "run/taken")) }); err != nil {
		t.Error(err)
	}
	b.holds("run/a", "newa")
}

func TestAnOldFileThatCannotBePutBackIsNotDiscarded(t *testing.T) {
	b := newBench(t, filetree.Tree{"run": {Mode: 0o600, Data: "new"}}, filetree.Tree{"run": {Mode: 0o600, Data: "old"}}, true)
	l := must(b.receive(new(Watch)))
	defer l.Close()
	l.watch.Fault = func() error {
		if string(must(b.root.ReadFile("run"))) == "new" {
			return unix.EIO
		}
		return nil
	}
	outcome := l.Commit(b.Context())
	l.watch.Fault = nil
	l.Discard()
	if kept := must(fs.Glob(b.root.FS(), ".braid-partial-*/*/replaced-*")); kept == nil || !strings.Contains(fmt.Sprint(outcome), kept[0]) {
		t.Errorf("it kept %q, and said %v", kept, outcome)
	}
}
