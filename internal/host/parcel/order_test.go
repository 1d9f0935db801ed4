package parcel

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/lab/filetree"
)

var (
	ticks atomic.Int64
	clock = onset.Clock{Host: "host", Name: "ticks", Now: func() time.Duration { return time.Duration(ticks.Add(1)) }, Wall: time.Now}
)

// startNow starts a copy, at a receiver that has just restarted.
func startNow() Order {
	return onset.NewReceiver(clock).Arrive(uint64(clock.Now()), clock.Begin(context.Background()).Start, onset.Age{})
}

// admits reports whether a copy that has some start may replace the bench's files.
func (b *bench) admits(start Order) bool {
	l := must(Land(b.Context(), b.root, b.to, b.source.Manifest, new(Watch)))
	defer l.Close()
	defer l.Discard()
	return l.KeepOrder(start) == nil && l.checkOrder() == nil
}

func TestNoFaultLeavesACopysFilesWithoutItsStart(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		earlier := startNow()
		outcome := b.commit(failing(count, at, 1, unix.EIO))
		if b.admits(earlier) != (outcome != nil) || !b.admits(startNow()) {
			b.Errorf("with the outcome %v, an earlier copy is admitted: %v", outcome, b.admits(earlier))
		}
	})
}

func TestAFullHistoryForgetsNoFile(t *testing.T) {
	var h history
	earlier := startNow()
	for file := range uint64(3 * maxWriters) {
		h = h.with(startNow(), map[uint64]bool{file: true})
	}
	if w := h.Writers[0]; len(h.Writers) != maxWriters || w.Files[0] != 0 || !errors.Is(earlier.Follows(w.Mark), onset.ErrEarlier) || startNow().Follows(w.Mark) != nil {
		t.Error(len(h.Writers), w)
	}
}

func TestADamagedHistoryFailsOnlyCopiesThatStartedBeforeItWasMet(t *testing.T) {
	b := newBench(t, checkpoint("new", "a"), filetree.Tree{}, true)
	must(0, b.copy(nil))
	must(0, b.root.WriteFile(historyName(orderFolder(".", 0), "run"), nil, 0o600))
	receiver := onset.NewReceiver(clock)
	for try := range uint64(2) {
		if b.admits(receiver.Arrive(try, clock.Begin(t.Context()).Start, onset.Age{})) != (try > 0) {
			t.Error("wrong in try ", try)
		}
	}
}

func TestOnlyOldHistoriesOfWhatHasGoneAreSwept(t *testing.T) {
	b := newBench(t, checkpoint("new", "a"), filetree.Tree{}, true)
	for n := range 4 {
		b.to = fmt.Sprint("runs/", n)
		must(0, b.copy(nil))
		if n&1 != 0 {
			must(0, b.root.RemoveAll(b.to))
		}
		if n&2 != 0 {
			must(0, b.root.Chtimes(historyName(orderFolder(".", 0), b.to), time.Time{}, time.Now().Add(-2*SweepAfter)))
		}
		Sweep(t.Context(), filepath.Join(b.target, orderFolder(".", 0)))
		if _, err := b.root.Stat(historyName(orderFolder(".", 0), b.to)); (err != nil) != (n == 3) {
			t.Error(n, err)
		}
	}
	if entries := must(List(t.Context(), os.DirFS(b.target), ".")).Entries; entries[1].Path != "runs" {
		t.Error("histories would be copied on: ", entries)
	}
}

func TestTheOrderOutlastsChangesAtTheReceiver(t *testing.T) {
	for name, change := range map[string]func(*bench){
		"a narrower offer": func(b *bench) { b.root, b.to = must(os.OpenRoot(b.target+"/runs")), "run" },
		"a wider offer": func(b *bench) {
			b.root, b.to = must(os.OpenRoot(filepath.Dir(b.target))), filepath.Base(b.target)+"/runs/run"
		},
		"a link in a folder's place": func(b *bench) {
			must(0, errors.Join(b.root.Rename("runs", "final"), b.root.Symlink("final", "runs")))
		},
		"a second user's record": func(b *bench) {
			must(0, errors.Join(b.root.Rename(orderPrefix+"0", orderPrefix+"1"), b.root.Mkdir(orderPrefix+"0", 0o555)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b, earlier := newBench(t, checkpoint("new", "a"), filetree.Tree{}, true), startNow()
			defer b.root.Close()
			b.to = "runs/run"
			must(0, b.copy(nil))
			change(b)
			if b.admits(earlier) {
				t.Error("an earlier copy is admitted")
			}
			must(0, b.copy(nil))
		})
	}
}

func TestAnyUserMayReadAHistory(t *testing.T) {
	defer unix.Umask(unix.Umask(0o077))
	b := newBench(t, checkpoint("new", "a"), filetree.Tree{}, true)
	must(0, b.copy(nil))
	name := must(filepath.Glob(b.target + "/" + orderPrefix + "*/*"))[0]
	if file, folder := must(os.Stat(name)).Mode(), must(os.Stat(filepath.Dir(name))).Mode(); file != 0o644 || folder.Perm() != 0o755 {
		t.Error(file, folder)
	}
}

func TestADamagedHistoryProtectsOtherFilesAfterTheNextCopy(t *testing.T) {
	b, earlier := newBench(t, checkpoint("new", "a"), filetree.Tree{}, true), startNow()
	must(0, b.copy(nil))
	must(0, os.Truncate(must(filepath.Glob(b.target + "/" + orderPrefix + "*/*"))[0], 9))
	next := *b
	next.source = newBench(t, checkpoint("new", "b"), filetree.Tree{}, true).source
	must(0, next.copy(nil))
	if b.admits(earlier) || !b.admits(startNow()) {
		t.Error("an earlier copy is admitted: ", b.admits(earlier))
	}
}
