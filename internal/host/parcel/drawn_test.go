package parcel

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/filetree"
	"github.com/braid-net/braid/internal/proto/wire"
)

var (
	landingSeeds = flag.Uint64("seeds", 30, "how many landings to draw")
	firstSeed    = flag.Uint64("first", 0, "the first one's seed")
)

// bench is a source named run, and a target that it is copied to with no network.
type bench struct {
	*testing.T
	source         *Source
	target         string
	root           *os.Root
	sent, old, new filetree.Tree
	to             string
	killed         bool // a merge or its undo was stopped for good
	noLinks        bool // hard links are refused
}

// useRenames makes them as on NFS, unless they have flags.
func useRenames(t *testing.T, flags bool) {
	usual := linger
	linger = 0
	if !flags {
		renameat2 = func(int, string, int, string, uint) error { return unix.EINVAL }
	}
	t.Cleanup(func() { renameat2, linger = unix.Renameat2, usual })
}

func newBench(t *testing.T, sent, old filetree.Tree, flags bool) *bench {
	useRenames(t, flags)
	return setBench(t, sent, old)
}

func setBench(t *testing.T, sent, old filetree.Tree) *bench {
	b, from := &bench{T: t, target: t.TempDir(), sent: sent, old: old, new: old.With(sent), to: "run"}, t.TempDir()
	must(0, sent.Write(from))
	must(0, old.Write(b.target))
	b.source, b.root = must(List(t.Context(), os.DirFS(from), "run")), must(os.OpenRoot(b.target))
	t.Cleanup(func() { b.root.Close() })
	return b
}

// receive stores and verifies the copy.
func (b *bench) receive(watch *Watch) (*Landing, error) {
	l, err := Land(b.Context(), b.root, b.to, b.source.Manifest, watch)
	if err != nil {
		return nil, err
	}
	err = l.KeepOrder(startNow())
	kept := map[int64]bool{}
	for _, p := range l.TakeKept() {
		kept[int64(p.Offset)] = true
	}
	for at := int64(0); at < l.Size() && err == nil; at += wire.ChunkSize {
		if piece := make([]byte, min(wire.ChunkSize, l.Size()-at)); !kept[at] {
			must(b.source.ReadAt(piece, at))
			_, err = l.WriteAt(piece, at)
		}
	}
	if err == nil {
		err = l.Verify(b.Context(), must(DigestOf(b.Context(), b.source, l.Size())))
	}
	return l, err
}

func (b *bench) copy(fault func() error) error {
	l, err := b.receive(&Watch{Fault: fault})
	if l == nil {
		return err
	}
	defer l.Close()
	if err == nil {
		err = l.Commit(b.Context())
	}
	if err != nil {
		l.Discard()
	}
	return err
}

// commit is copy, with faults only once all has been verified.
func (b *bench) commit(fault func() error) error {
	watch := new(Watch)
	l := must(b.receive(watch))
	defer l.Close()
	watch.Fault = fault
	return l.Commit(b.Context())
}

// opened returns what a reader gets from each of a tree's names.
func opened(t filetree.Tree) map[string]string {
	got := map[string]string{}
	for name, n := range t {
		for hops := 0; n.Mode == os.ModeSymlink && hops < len(t); hops++ {
			n = t[path.Join(path.Dir(name), n.Data)]
		}
		if n.Mode.IsRegular() && n.Mode != 0 {
			got[name] = n.Data
		}
	}
	return got
}

// read is a loader that takes whichever files it finds. It can reach nothing but the destination, as in a container.
// It demands all the old files or all the new, and reports which.
func (b *bench) read(when string) (isNew bool) {
	b.Helper()
	got := map[string]string{}
	if root, err := b.root.OpenRoot("run"); err == nil {
		defer root.Close()
		must(0, fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
			if mergingName.MatchString(path.Base(name)) {
				return fs.SkipDir
			}
			if data, err := root.ReadFile(name); err == nil {
				got["run/"+name] = string(data)
			}
			return err
		}))
	} else if data, err := b.root.ReadFile("run"); err == nil {
		got["run"] = string(data)
	}
	isNew = maps.Equal(got, opened(b.new))
	if !isNew && !maps.Equal(got, opened(b.old)) {
		b.Errorf("%s, a reader got %.20q", when, got)
	}
	return isNew
}

func (b *bench) showsNew() bool {
	text, _ := b.root.ReadFile("run/a")
	return string(text) == "newa"
}

// watched is failing, with a reader who reads before each operation from the first that fails. Other tries cover the earlier ones.
func (b *bench) watched(count *atomic.Int64, first, many int, err error) func() error {
	fault := failing(count, first, many, err)
	return func() error {
		if n := int(count.Load()) + 1; n == first || n >= first+many {
			b.read("amid the work")
		}
		return fault()
	}
}

// judge demands the new tree after a success, and else the old or the new, which may have links only between a kill and recovery.
// It then has a restarted receiver finish the copy.
func (b *bench) judge(outcome error) {
	b.Helper()
	whole := func(when string, mayLink bool) {
		b.Helper()
		if !b.read(when) && outcome == nil {
			b.Fatalf("%s, a copy that succeeded is not there", when)
		}
		got := must(filetree.Read(b.target))
		if !mayLink && !maps.Equal(got, b.new) && !maps.Equal(got, b.old) {
			b.Fatalf("%s, with the outcome %v: %q", when, outcome, got.Differences(b.new))
		}
	}
	whole("at first", b.killed && len(must(filepath.Glob(b.target+"/.braid-merging-*/*/plan*"))) > 0)
	must(0, Recover(b.Context(), b.root))
	whole("after a restart", false)
	outcome = b.copy(nil)
	if left := must(filepath.Glob(b.target + "/.braid-[^o]*")); outcome != nil || len(left) > 0 {
		b.Fatalf("the next try gave %v, and left %q", outcome, left)
	}
	whole("after the next try", false)
}

// failing fails so many operations in a row, from the so-manieth on. Failing all that are left stands for a kill.
func failing(count *atomic.Int64, first, many int, err error) func() error {
	return func() error {
		if n := int(count.Add(1)); n >= first && n < first+many {
			return err
		}
		return nil
	}
}

const forever = 1 << 30

func TestDrawnLandingsLeaveTheOldTreeOrTheNew(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*landingSeeds; seed++ {
		t.Run(fmt.Sprint("first=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 1))
				isFolder, old := r.IntN(6) > 0, filetree.Tree{}
				sent := filetree.Draw(r, "run", isFolder)
				if r.IntN(4) > 0 {
					old = filetree.Draw(r, "run", isFolder)
				}
				flags, operations := r.IntN(2) == 0, new(atomic.Int64)
				must(0, newBench(t, sent, old, flags).copy(failing(operations, 0, 0, nil)))
				b, at := newBench(t, sent, old, flags), 1+r.IntN(int(operations.Load()))
				switch count := new(atomic.Int64); r.IntN(4) {
				case 0:
					must(0, b.copy(failing(count, at, 20, unix.EMFILE)))
					b.judge(nil)
				case 1:
					b.judge(b.copy(failing(count, at, 1+r.IntN(3), unix.EIO)))
				default:
					b.killed = true
					outcome := b.copy(failing(count, at, forever, context.Canceled))
					for outcome != nil && r.IntN(2) == 0 { // its successors are killed too, often as they undo its work
						outcome = b.copy(failing(new(atomic.Int64), 1+r.IntN(60), forever, context.Canceled))
					}
					b.judge(outcome)
				}
			})
		})
	}
}

func checkpoint(text string, names ...string) filetree.Tree {
	t := filetree.Tree{"run": {Mode: os.ModeDir | 0o700}, "run/sub": {Mode: os.ModeDir | 0o700}}
	for _, name := range names {
		t["run/"+name] = filetree.Node{Mode: 0o600, Data: text + name}
	}
	return t
}

// inMemory spares a test's thousands of syncs their disk.
func inMemory(t *testing.T) {
	if unix.Access("/dev/shm", unix.W_OK) == nil {
		t.Setenv("TMPDIR", "/dev/shm")
	}
}

// atEveryPoint tries a merge again and again, with the number of each of its operations in turn. try counts those.
func atEveryPoint(t *testing.T, try func(b *bench, count *atomic.Int64, at int)) {
	inMemory(t)
	for _, flags := range []bool{true, false} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			useRenames(t, flags)
			var next atomic.Int64
			var workers sync.WaitGroup
			for range min(runtime.GOMAXPROCS(0), 8) {
				workers.Go(func() {
					for more := true; more && !t.Failed(); {
						at, count := int(next.Add(1)), new(atomic.Int64)
						t.Run(fmt.Sprint(at), func(t *testing.T) {
							try(setBench(t, checkpoint("new", "a", "sub/b", "c"), checkpoint("old", "a", "sub/b", "log")), count, at)
						})
						more = int(count.Load()) >= at
					}
				})
			}
			workers.Wait()
		})
	}
}

func TestAMergeThatIsKilledAnywhereLeavesOneCheckpoint(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		b.killed = true
		b.judge(b.commit(b.watched(count, at, forever, context.Canceled)))
	})
}

func TestARecoveryThatIsKilledAnywhereLeavesOneCheckpoint(t *testing.T) {
	for _, moment := range []func(*bench) bool{
		(*bench).showsNew,
		func(b *bench) bool { return b.showsNew() && !b.isLink("run/a") },
	} {
		atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
			b.killed = true
			outcome := b.commit(once(func() bool { return moment(b) }, nil))
			if c, err := newClaim(b.Context(), disk{b.root, &Watch{Fault: b.watched(count, at, forever, context.Canceled)}}, "run"); err == nil {
				c.close()
			}
			b.judge(outcome)
		})
	}
}

func TestAMergeThatFailsOnceUndoesItself(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		outcome := b.commit(b.watched(count, at, 1, unix.EIO))
		if got := must(filetree.Read(b.target)); !maps.Equal(got, b.new) && (outcome == nil || !maps.Equal(got, b.old)) {
			b.Errorf("with the outcome %v: %q", outcome, got.Differences(b.old))
		}
	})
}

func TestAMergeKeepsTheFolderAndWhatOthersWriteInIt(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		folder, before := b.target+"/run", must(os.Stat(b.target+"/run"))
		log := must(os.OpenFile(folder+"/log", os.O_WRONLY|os.O_APPEND, 0))
		defer log.Close()
		write := sync.OnceFunc(func() {
			must(0, os.MkdirAll(folder+"/sub", 0o700))
			must(0, os.WriteFile(folder+"/sub/note", []byte("note"), 0o600))
			must(log.WriteString("more"))
		})
		must(0, b.commit(func() error {
			if int(count.Add(1)) == at {
				write()
			}
			return nil
		}))
		write()
		b.new["run/sub/note"], b.new["run/log"] = filetree.Node{Mode: 0o600, Data: "note"}, filetree.Node{Mode: 0o600, Data: "oldlogmore"}
		if wrong := must(filetree.Read(b.target)).Differences(b.new); wrong != nil || !os.SameFile(before, must(os.Stat(folder))) {
			b.Errorf("it is another folder, or %q", wrong)
		}
	})
}

func TestAFolderThatIsMadeAnewAfterAKillIsLeftAlone(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		b.commit(failing(count, at, forever, context.Canceled))
		anew := checkpoint("anew", "a", "c")
		must(0, os.RemoveAll(b.target+"/run"))
		must(0, anew.Write(b.target))
		if err := Recover(b.Context(), b.root); err != nil && !strings.Contains(err.Error(), "is kept as run.braid-kept-") {
			b.Error(err)
		}
		got := must(filetree.Read(b.target))
		maps.DeleteFunc(got, func(name string, _ filetree.Node) bool { return strings.HasPrefix(name, "run.braid-kept-") })
		if wrong := got.Differences(anew); wrong != nil {
			b.Error(wrong)
		}
	})
}

func TestAFileThatIsDeletedAsAFolderGetsItsNameFailsTheCopy(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), filetree.Tree{}, true)
	var mu sync.Mutex
	var entered *os.Root // as by rm -rf, which deletes a file as soon as the folder has left the partial one
	outcome := b.commit(func() error {
		mu.Lock()
		defer mu.Unlock()
		if staged := must(filepath.Glob(b.target + "/.braid-partial-*/try*/data")); staged == nil {
			entered.Remove("c")
		} else if entered == nil {
			entered = must(os.OpenRoot(staged[0]))
		}
		return nil
	})
	entered.Close()
	b.judge(outcome)
}

func TestNamesThatTheTargetCannotTellApartAreRefused(t *testing.T) {
	b := newBench(t, checkpoint("new", "Cat", "cat"), filetree.Tree{}, true)
	outcome := b.copy(func() error { // once there is a Cat, it is also found as cat
		for _, made := range must(filepath.Glob(b.target + "/.braid-partial-*/try*/data/Cat")) {
			os.Link(made, filepath.Dir(made)+"/cat")
		}
		return nil
	})
	if outcome == nil || !strings.Contains(outcome.Error(), "cannot tell run/cat from another name") {
		t.Error(outcome)
	}
	b.judge(outcome)
}

func TestAFolderGetsItsFilesBackThoughAProgramWroteUnderItsNameAfterAKill(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		outcome := b.commit(failing(count, at, forever, context.Canceled))
		must(0, os.MkdirAll(b.target+"/run", 0o700))
		must(0, os.WriteFile(b.target+"/run/note", nil, 0o600))
		b.old["run/note"], b.new["run/note"] = filetree.Node{Mode: 0o600}, filetree.Node{Mode: 0o600}
		must(0, Recover(b.Context(), b.root))
		b.judge(outcome)
	})
}

// On some network file systems a lock does not reach other machines, which then take a merge for one that was cut short.
func TestAMergeStopsOnceAnotherMachineBeginsToUndoIt(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		outcome := b.commit(func() error {
			if int(count.Add(1)) == at {
				before := b.isLink("run/a")
				b.killed = true                       // the other machine's undo is
				stall := &Watch{Fault: func() error { // it gets as far as putting one file back
					if before && !b.isLink("run/a") {
						return context.Canceled
					}
					return nil
				}}
				other := claim{disk: disk{b.root, stall}, offered: disk{b.root, stall}, to: "run", name: "run"}
				other.newMerge().recover()
			}
			return nil
		})
		b.judge(outcome)
	})
}

func TestAFileThatAnotherProgramReplacesDuringAMergeKeepsItsName(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		must(0, b.commit(func() error {
			if int(count.Add(1)) == at {
				must(0, os.MkdirAll(b.target+"/run", 0o700))
				must(0, os.WriteFile(b.target+"/later", []byte("later"), 0o600))
				must(0, os.Rename(b.target+"/later", b.target+"/run/log"))
			}
			return nil
		}))
		if got := string(must(os.ReadFile(b.target + "/run/log"))); int(count.Load()) >= at && got != "later" {
			b.Errorf("it holds %q", got)
		}
	})
}
