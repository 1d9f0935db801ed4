package braid_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/filetree"
	"github.com/braid-net/braid/internal/lab/stage"
)

var (
	copySeeds     = flag.Uint64("copy-seeds", 30, "how many copies to draw")
	firstCopySeed = flag.Uint64("copy-first", 0, "the first one's seed")
)

// Package parcel draws disk errors and kills at each operation of a receiver. These are whole copies.
func TestDrawnCopiesAreExactOrChangeNothing(t *testing.T) {
	for seed := *firstCopySeed; seed < *firstCopySeed+*copySeeds; seed++ {
		t.Run(fmt.Sprint("copy-first=", seed), func(t *testing.T) {
			stage.Perform(t, 2, 1, func(s *stage.Stage) { drawCopy(s, rand.New(rand.NewPCG(seed, 2))).run() })
		})
	}
}

// Folders are renamed and replaced, and links repointed, from the offered path down, before any of the receiver's operations on its disk.
func TestDrawnCopiesLoseNothingWhenFoldersMove(t *testing.T) {
	defer func() { *braid.DiskFault = nil }()
	for seed := *firstCopySeed; seed < *firstCopySeed+*copySeeds; seed++ {
		t.Run(fmt.Sprint("copy-first=", seed), func(t *testing.T) {
			r, span, moments := rand.New(rand.NewPCG(seed, 4)), copyAmidMoves(t, seed, nil), map[int]bool{}
			for range 1 + r.IntN(4)/3 {
				moments[span-min(r.IntN(span), r.IntN(span))] = true // more often late, when there is more to undo
			}
			copyAmidMoves(t, seed, moments)
		})
	}
}

// copyAmidMoves returns how many operations the receiver made.
func copyAmidMoves(t *testing.T, seed uint64, moments map[int]bool) (operations int) {
	source, world := t.TempDir(), t.TempDir()
	mover, sent, err := filetree.NewMover(rand.New(rand.NewPCG(seed, 3)), world)
	var mu sync.Mutex
	*braid.DiskFault = func() error {
		mu.Lock()
		defer mu.Unlock()
		operations++
		if moments[operations] {
			mover.Move()
		}
		return nil
	}
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		s.Succeeds(errors.Join(err, sent.Write(source)))
		offering(s, 1, world+"/"+filetree.Offered)
		outcome := bootForObjects(s, 0).Copy(s.Context(), os.DirFS(source), "run", targets("in/"+filetree.Destination, "b"), braid.CopyOptions{})
		time.Sleep(time.Second)
		mu.Lock()
		defer mu.Unlock()
		if wrong := mover.Judge(outcome == nil, true); wrong != nil || (outcome != nil && mover.Moves == nil) {
			s.Errorf("after %q, with the outcome %v: %q", mover.Moves, outcome, wrong)
		}
	})
	return operations
}

// drawnCopy is a copy of run, from site a to site b.
type drawnCopy struct {
	*stage.Stage
	rand             *rand.Rand
	source, target   string
	sent, old        filetree.Tree
	sender, receiver *stage.Actor

	refused bool // the target has something in the way
	mayFail bool
	unheard bool // the sender may not learn that the copy was made
}

func drawCopy(s *stage.Stage, r *rand.Rand) *drawnCopy {
	isFolder := r.IntN(6) > 0
	d := &drawnCopy{Stage: s, rand: r, source: s.TempDir(), target: s.TempDir(), sent: filetree.Draw(r, "run", isFolder), old: filetree.Draw(r, "other", true)}
	if r.IntN(4) > 0 {
		maps.Copy(d.old, filetree.Draw(r, "run", isFolder))
	}
	for _, name := range d.sent.Paths() {
		if d.old[name].Mode.IsDir() && r.IntN(12) == 0 {
			other, _ := filepath.Rel(filepath.Dir(name), "other")
			d.old.Replace(name, []filetree.Node{{Mode: fs.ModeSymlink, Data: other}, {Mode: 0o600}}[r.IntN(2)])
			d.refused = true
		}
	}
	s.Succeeds(d.sent.Write(d.source))
	s.Succeeds(d.old.Write(d.target))
	d.sender, d.receiver = bootForObjects(s, 0), offering(s, 1, d.target)
	return d
}

// anyFile returns a file below the folders that match a pattern, or "".
func (d *drawnCopy) anyFile(pattern string) (chosen string) {
	for n, name := range filesBelow(pattern) {
		if d.rand.IntN(n+1) == 0 {
			chosen = name
		}
	}
	return chosen
}

func (d *drawnCopy) strike() {
	fault := d.rand.IntN(9)
	d.Logf("fault %d", fault)
	d.mayFail = fault > 1
	switch fault {
	case 0:
		d.receiver.Kill()
		time.AfterFunc(time.Second, func() { offering(d.Stage, 1, d.target) })
	case 1:
		d.Split(0)
		time.AfterFunc(20*time.Second, func() { d.Split() })
	case 2:
		d.unheard = true
		d.sender.Kill()
		d.sender = bootForObjects(d.Stage, 0)
	case 3:
		scramble(d.anyFile(d.source))
	case 4:
		os.Truncate(d.anyFile(d.source), int64(d.rand.IntN(100_000)))
	case 5:
		os.WriteFile(d.source+"/run/added", nil, 0o600)
	case 6:
		scramble(d.anyFile(d.target + staged))
	case 7:
		os.Remove(d.anyFile(d.target + "/.braid-partial-*"))
	case 8:
		removeAll(d.target + "/.braid-partial-*")
	}
}

func (d *drawnCopy) read(folder string) filetree.Tree {
	tree, err := filetree.Read(folder)
	d.Succeeds(err)
	return tree
}

func (d *drawnCopy) run() {
	// Each opening takes a moment, so that a fault can fall between any two.
	slow := hooked{os.DirFS(d.source), func() { time.Sleep(200 * time.Millisecond / time.Duration(len(d.sent)+4)) }}
	var struck atomic.Bool
	sender := d.sender
	time.AfterFunc(time.Duration(d.rand.Int64N(int64(1200*time.Millisecond))), func() {
		d.strike()
		struck.Store(true)
	})
	outcome := sender.Copy(d.Context(), slow, "run", targets("in", "b"), braid.CopyOptions{})
	d.Until("the fault", struck.Load)
	time.Sleep(2 * time.Second)
	got, changed := d.read(d.target), d.read(d.source)
	isNew := maps.Equal(got, d.old.With(d.sent)) || maps.Equal(got, d.old.With(changed))
	d.Logf("the outcome: %v", outcome)
	switch {
	case outcome == nil && (!isNew || d.refused):
		d.Fatalf("it succeeded, but %q", got.Differences(d.old.With(changed)))
	case outcome != nil && !d.mayFail && !d.refused:
		d.Fatal("it failed for no reason")
	case outcome != nil && !maps.Equal(got, d.old) && !(isNew && d.unheard):
		d.Fatalf("it failed, and %q", got.Differences(d.old))
	case !d.refused:
		d.Succeeds(d.sender.Copy(d.Context(), os.DirFS(d.source), "run", targets("in", "b"), braid.CopyOptions{}))
		if wrong := d.read(d.target).Differences(d.old.With(changed)); wrong != nil {
			d.Fatalf("after the next try, %q", wrong)
		}
	}
}
