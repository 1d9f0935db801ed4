package parcel

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/filetree"
)

// refuseToLink imitates protected_hardlinks, for a file of another user.
func refuseToLink(t *testing.T, name string) {
	other := must(os.Lstat(name)).Sys().(*syscall.Stat_t).Ino
	linkat = func(source int, from string, target int, to string, flags int) error {
		if s := new(unix.Stat_t); unix.Fstatat(source, from, s, unix.AT_SYMLINK_NOFOLLOW) == nil && s.Ino == other {
			return unix.EPERM
		}
		return unix.Linkat(source, from, target, to, flags)
	}
	pin := must(os.Open(name)) // so that no other file gets its number
	t.Cleanup(func() {
		linkat = unix.Linkat
		pin.Close()
	})
}

func TestAMergeThatReadersCouldNotSeeAtOnceIsRefusedBeforeAnythingChanges(t *testing.T) {
	for why, lack := range map[string]func(*bench){
		"since its file system lacks symbolic": func(*bench) { symlinkat = func(string, int, string) error { return unix.EPERM } },
		"or hard links":                        func(*bench) { linkat = func(int, string, int, string, int) error { return unix.EIO } },
		"run/sub/b can be neither linked":      func(b *bench) { refuseToLink(b.T, b.target+"/run/sub/b") },
	} {
		t.Run(why, func(t *testing.T) {
			defer func() { symlinkat, linkat = unix.Symlinkat, unix.Linkat }()
			b := newBench(t, checkpoint("new", "a", "sub/b"), checkpoint("old", "a", "sub/b"), false)
			lack(b)
			outcome := b.copy(func() error {
				if wrong := must(filetree.Read(b.target)).Differences(b.old); wrong != nil {
					t.Error(wrong)
				}
				return nil
			})
			if said := fmt.Sprint(outcome); !strings.Contains(said, why) || !strings.HasSuffix(said, "copy to a new name") {
				t.Error(outcome)
			}
			b.to = "next"
			must(0, b.copy(nil))
		})
	}
}

func TestAMergeIsRefusedWhereOtherUsersCannotFollowItsLinks(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "c"), checkpoint("old", "a"), true)
	if os.Chown(b.target+"/run", os.Geteuid()+1, -1) != nil {
		t.Skip("only root can make another user's folder")
	}
	must(0, os.Chmod(b.target+"/run", 0o777|fs.ModeSticky))
	if outcome := b.copy(nil); !strings.Contains(fmt.Sprint(outcome), "run is sticky") {
		t.Error(outcome)
	}
	b.holds("run/a", "olda")
}

// The old files are a link, a link to that from another folder, and another user's file. The copy also brings a folder.
func TestAMergeOntoOddFilesThatIsKilledAnywhereLeavesOneCheckpoint(t *testing.T) {
	inMemory(t)
	for at, more := 1, true; more && !t.Failed(); at++ {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			sent, old := checkpoint("new", "a", "sub/b", "theirs", "sub/more/c"), checkpoint("old", "blob", "theirs")
			sent["run/sub/more"] = sent["run"]
			old["run/a"], old["run/sub/b"] = filetree.Node{Mode: fs.ModeSymlink, Data: "blob"}, filetree.Node{Mode: fs.ModeSymlink, Data: "../blob"}
			b, count := newBench(t, sent, old, true), new(atomic.Int64)
			refuseToLink(t, b.target+"/run/theirs")
			b.killed = true
			b.judge(b.commit(failing(count, at, forever, context.Canceled)))
			more = int(count.Load()) >= at
		})
	}
}

func TestAFolderThatIsMovedAwayAfterAKillIsStillWhole(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "sub/b"), checkpoint("old", "a", "sub/b"), true)
	b.killOnceLinked("run/sub/b")
	away := t.TempDir()
	must(0, os.Rename(b.target+"/run", away+"/run"))
	if warning := Recover(b.Context(), b.root); !strings.Contains(fmt.Sprint(warning), "was moved while") {
		t.Error(warning)
	}
	b.target = away
	b.holds("run/a", "olda")
	b.holds("run/sub/b", "oldsub/b")
}

// mergeAsOfVersion02 leaves what that version did, if it was killed after so many renames. It reports whether those were all.
func (b *bench) mergeAsOfVersion02(renames int) (all bool) {
	l := must(b.receive(new(Watch)))
	defer l.Close()
	m := l.newMerge()
	defer m.closeFolders()
	m.resolved = "run"
	must(0, inSequence(func() error { return m.describe(l.Entries, l.staged(0)) }, m.makeWork, m.writePointer))
	type entry struct {
		Path     string
		IsDir    bool
		Old, New uint64
	}
	var record []entry
	var out, in [][2]string
	for _, c := range m.changes {
		record = append(record, entry{c.Path, c.IsDir, c.Old, c.New})
		if !c.IsDir && c.Old != 0 {
			out = append(out, [2]string{path.Join("run", c.Path), path.Join(m.old, c.Path)})
		}
	}
	for _, c := range m.renames {
		in = append(in, [2]string{path.Join(m.new, c.Path), path.Join("run", c.Path)})
	}
	must(0, m.writeGob(m.record, record))
	steps := slices.Concat([][2]string{{l.staged(0), m.new}}, out, in, [][2]string{{m.record, m.record + ".done"}})
	for _, step := range steps[:renames] {
		must(0, m.root.MkdirAll(path.Dir(step[1]), 0o700))
		must(0, m.rename(step[0], step[1]))
	}
	return renames == len(steps)
}

func TestWhatAnInterruptedCopyOfVersion02LeftIsRecovered(t *testing.T) {
	for renames, all := 0, false; !all; renames++ {
		b := newBench(t, checkpoint("new", "a", "sub/b", "c"), checkpoint("old", "a", "sub/b", "log"), renames%2 == 0)
		all = b.mergeAsOfVersion02(renames)
		must(0, Recover(b.Context(), b.root))
		if b.read("after a restart") != all {
			t.Errorf("after %d renames it has the wrong files", renames)
		}
		b.judge(context.Canceled)
		renameat2 = unix.Renameat2
	}
}

func TestRecoveryKeepsTheFilesThatVersion02MovedOutApartFromALaterCheckpoint(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "sub/b"), checkpoint("old", "a", "sub/b"), true)
	b.mergeAsOfVersion02(3)
	b.save("run/a", "later")
	warning, kept := Recover(b.Context(), b.root), must(fs.Glob(b.root.FS(), "run.braid-kept-*"))
	if _, err := b.root.Lstat("run/sub/b"); err == nil || len(kept) != 1 || !strings.Contains(fmt.Sprint(warning), kept[0]) {
		t.Fatalf("sub/b: %v; it kept %q, and said %v", err, kept, warning)
	}
	b.holds("run/a", "later")
	b.holds(kept[0]+"/sub/b", "oldsub/b")
}
