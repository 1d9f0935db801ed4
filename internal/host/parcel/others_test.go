package parcel

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/filetree"
	"github.com/braid-net/braid/internal/lab/known"
)

// These tests have another program use the folder that a copy is merged into.

// save writes a file as trainers do: under another name, and then a rename.
func (b *bench) save(name, text string) {
	must(0, os.MkdirAll(filepath.Dir(b.target+"/"+name), 0o700))
	must(0, os.WriteFile(b.target+"/saving", []byte(text), 0o600))
	must(0, os.Rename(b.target+"/saving", b.target+"/"+name))
}

func (b *bench) holds(name, text string) {
	b.Helper()
	if got, err := os.ReadFile(b.target + "/" + name); err != nil || string(got) != text {
		b.Errorf("%q holds %.20q, not %.20q: %v", name, got, text, err)
	}
}

func (b *bench) isLink(name string) bool {
	text, _ := b.root.Readlink(name)
	return strings.Contains(text, mergingPrefix)
}

// once returns a fault that acts as soon as a moment has come. With no act, it kills.
func once(come func() bool, act func() error) func() error {
	var mu sync.Mutex
	var came bool
	return func() error {
		mu.Lock()
		defer mu.Unlock()
		first := !came && come()
		came = came || first
		switch {
		case came && act == nil:
			return context.Canceled
		case first:
			return act()
		}
		return nil
	}
}

// onceLinked acts as soon as a name has become a link.
func (b *bench) onceLinked(name string, act func() error) func() error {
	return once(func() bool { return b.isLink(name) }, act)
}

// killOnceLinked makes the copy, and kills it as soon as a name has become a link.
func (b *bench) killOnceLinked(name string) {
	b.Helper()
	if outcome := b.commit(b.onceLinked(name, nil)); !errors.Is(outcome, context.Canceled) {
		b.Fatal("it was not killed: ", outcome)
	}
}

func TestACopyJoinsAFolderThatAnotherProgramMakesMeanwhile(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		must(0, os.RemoveAll(b.target+"/run/sub"))
		save := sync.OnceFunc(func() { b.save("run/sub/west", "west") })
		if err := b.commit(func() error {
			if int(count.Add(1)) == at {
				save()
			}
			return nil
		}); err != nil {
			b.Error(err)
		}
		save()
		b.holds("run/sub/west", "west")
		b.holds("run/sub/b", "newsub/b")
	})
}

func TestANewFolderThatIsTakenBackLeavesAnotherProgramsFile(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), filetree.Tree{}, true)
	var mu sync.Mutex
	if b.copy(func() error {
		mu.Lock()
		defer mu.Unlock()
		if os.Remove(b.target+"/run/c") == nil {
			b.save("run/west", "west")
			return unix.EIO
		}
		return nil
	}) == nil {
		t.Error("it succeeded")
	}
	b.holds("run/west", "west")
}

func TestRecoveryLeavesALaterCheckpointAlone(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		b.commit(failing(count, at, forever, context.Canceled))
		isNew := b.read("after the kill")
		b.save("run/a", "later")
		warning := Recover(b.Context(), b.root)
		b.holds("run/a", "later")
		b.holds("run/sub/b", map[bool]string{false: "oldsub/b", true: "newsub/b"}[isNew])
		for _, kept := range must(fs.Glob(b.root.FS(), "run.braid-kept-*")) {
			if !isNew || !strings.Contains(fmt.Sprint(warning), kept) {
				b.Errorf("it kept %q, and said %v", kept, warning)
			}
			b.holds(kept+"/sub/b", "oldsub/b")
		}
	})
}

func TestAMergeDoesNotSplitACheckpointThatIsSavedByARename(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		b.save("run/saving/0", "shard")
		var mu sync.Mutex
		shards, finish := 1, sync.OnceFunc(func() { must(0, b.root.Rename("run/saving", "run/step-9")) })
		must(0, b.commit(func() error {
			mu.Lock()
			defer mu.Unlock()
			if n := int(count.Add(1)); n >= at {
				finish()
			} else if n%10 == 0 {
				b.save(fmt.Sprint("run/saving/", shards), "shard")
				shards++
			}
			return nil
		}))
		finish()
		for n := range shards {
			b.holds(fmt.Sprint("run/step-9/", n), "shard")
		}
	})
}

func TestRecoveryLeavesAProgramItsWorkingFolder(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		b.commit(failing(count, at, forever, context.Canceled))
		working := must(b.root.OpenRoot("run"))
		defer working.Close()
		must(0, Recover(b.Context(), b.root))
		if _, err := working.ReadFile("a"); err != nil {
			b.Error(err)
		}
	})
}

func TestRecoveryFindsAMergeBelowAFolderThatItMayNotWrite(t *testing.T) {
	sent := filetree.Tree{"run": {Mode: os.ModeDir | 0o700}, "run/a": {Mode: 0o600}, "run/c": {Mode: 0o600}} // empty, so that any user can send them
	b := newBench(t, sent, filetree.Tree{"team": {Mode: os.ModeDir | 0o700}}, false)
	b.to = "team/run"
	must(0, os.Chmod(b.target+"/team", 0o777))
	must(0, os.Chmod(b.target, 0o555))
	must(0, os.Chmod(filepath.Dir(b.target), 0o755)) // an agent can reach the path that it offers
	defer os.Chmod(b.target, 0o700)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	unix.Setfsuid(65534) // root may write anything; for other users this does nothing
	defer unix.Setfsuid(os.Geteuid())
	must(0, b.root.Mkdir(b.to, 0o700))
	must(0, b.root.WriteFile("team/run/a", []byte("old"), 0o600))
	b.killOnceLinked("team/run/a")
	must(0, Recover(b.Context(), b.root))
	if got, err := b.root.ReadFile("team/run/a"); string(got) != "old" {
		t.Errorf("it holds %q: %v", got, err)
	}
}

func TestAMergeDoesNoWorkForNamesThatTheCopyLacks(t *testing.T) {
	var operations [2]atomic.Int64
	for i := range operations {
		b := newBench(t, checkpoint("new", "a", "c"), checkpoint("old", "a"), true)
		for n := range 50 * i {
			b.save(fmt.Sprintf("run/step-%d/shard", n), "")
		}
		must(0, b.commit(failing(&operations[i], 0, 0, nil)))
	}
	if small, large := operations[0].Load(), operations[1].Load(); large != small {
		t.Errorf("%d operations in a large folder, and %d in a small one", large, small)
	}
}

func TestAReplacedFileThatIsStillOpenFailsNoCopy(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), checkpoint("old", "a"), false)
	for range 2 {
		must(0, b.copy(func() error { // NFS keeps it in its folder, under another name
			for _, old := range must(filepath.Glob(b.target + "/.braid-*/*/view/old")) {
				must(0, os.WriteFile(old+"/.nfs0001", nil, 0o600))
			}
			return nil
		}))
	}
	b.judge(nil)
}

func TestAKilledMergeLeavesAllTheFilesEvenBeforeRecovery(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), checkpoint("old", "a"), true)
	b.killOnceLinked("run/a")
	b.holds("run/a", "olda")
}

// failAfterANewcomer has a file take a name just before the call that gives that to the copy's link. The copy then fails.
func failAfterANewcomer(t *testing.T, name string, flags bool) {
	b := newBench(t, checkpoint("new", "a", "c", "d"), checkpoint("old", "a"), flags)
	exchange := renameat2
	defer func() { linkat, replace, renameat2 = unix.Linkat, unix.Renameat, exchange }()
	var saved atomic.Bool
	intrude := func(to string) {
		if to == name && !saved.Swap(true) {
			b.save("run/"+name, "other")
		}
	}
	replace = func(source int, from string, target int, to string) error {
		intrude(to)
		return unix.Renameat(source, from, target, to)
	}
	linkat = func(source int, from string, target int, to string, flags int) error {
		intrude(to)
		return unix.Linkat(source, from, target, to, flags)
	}
	if flags {
		renameat2 = func(source int, from string, target int, to string, flags uint) error {
			intrude(to)
			return exchange(source, from, target, to, flags)
		}
	}
	b.commit(b.onceLinked("run/d", func() error { return unix.EIO }))
	b.holds("run/"+name, "other")
}

func TestAFileThatAppearsAtTheLastMomentIsGivenBack(t *testing.T) {
	failAfterANewcomer(t, "a", true)
	failAfterANewcomer(t, "c", true)
	failAfterANewcomer(t, "c", false)
}

func TestWithNoExchangeAFileThatReplacesOneAtTheLastMomentIsGivenBack(t *testing.T) {
	known.Issue(t, "nfs-rename-replaces-a-newcomer", "run/a. holds")
	failAfterANewcomer(t, "a", false)
}

// Another program saves files, under the copy's names too, during a merge, after its kill, and during recoveries that are killed in turn.
func TestDrawnMergesLoseNothingOfAnotherProgram(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*landingSeeds; seed++ {
		t.Run(fmt.Sprint("first=", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 2))
			sent, old, flags, operations := filetree.Draw(r, "run", true), filetree.Draw(r, "run", true), r.IntN(2) == 0, new(atomic.Int64)
			must(0, newBench(t, sent, old, flags).commit(failing(operations, 0, 0, nil)))
			b, span, paths, shares := newBench(t, sent, old, flags), int(operations.Load()), sent.Paths(), r.IntN(2) == 0
			var mu sync.Mutex
			saved, mayBeReplaced, merging, shared := map[string]string{}, map[string]bool{}, true, false
			write := func() {
				name := paths[r.IntN(len(paths))]
				if sent[name].Mode.IsDir() {
					name += fmt.Sprint("/other-", r.IntN(3))
				} else if !shares {
					return
				} else {
					mayBeReplaced[name], shared = merging, true
				}
				saved[name] = fmt.Sprint("other ", r.Uint64())
				b.save(name, saved[name])
			}
			disturbed := func() func() error {
				fault := failing(new(atomic.Int64), 1+r.IntN(span*5/4), []int{1, forever, forever}[r.IntN(3)], unix.EIO)
				return func() error {
					mu.Lock()
					defer mu.Unlock()
					if r.IntN(span) < 3 {
						write()
					}
					return fault()
				}
			}
			outcome := b.commit(disturbed())
			said := fmt.Sprint(outcome)
			for merging = false; r.IntN(3) > 0; {
				if r.IntN(2) == 0 {
					write()
				}
				if c, err := newClaim(t.Context(), disk{b.root, &Watch{Fault: disturbed(), Warn: func(err error) { said += err.Error() }}}, "run"); err == nil {
					c.close()
				}
			}
			said += fmt.Sprint(Recover(t.Context(), b.root))

			got, kept := must(filetree.Read(b.target)), map[string]bool{}
			var olds, news []string
			for name, n := range got {
				if top, _, _ := strings.Cut(name, "/"); top != "run" {
					kept[n.Data] = true
					if !shared || !strings.Contains(said, top) {
						t.Errorf("%q was kept for no reason, or in silence: %s", name, said)
					}
				}
			}
			for name, n := range b.new {
				switch _, named := sent[name]; {
				case saved[name] != "" || n.Mode.IsDir() || (n == old[name] && got[name] == n):
				case !named:
					t.Errorf("%q was changed, and is not the copy's", name)
				case got[name] == n:
					news = append(news, name)
				case got[name] == old[name]:
					olds = append(olds, name)
				default:
					t.Errorf("the old %q is lost", name)
				}
			}
			if (outcome == nil || news != nil) && olds != nil {
				t.Errorf("with the outcome %v, %q are new and %q old", outcome, news, olds)
			}
			for name, text := range saved {
				replaced := got[name] == b.new[name] && olds == nil
				if !mayBeReplaced[name] || !(replaced || kept[text]) {
					b.holds(name, text)
				}
			}
		})
	}
}
