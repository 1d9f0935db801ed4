package braid_test

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/stage"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// staged matches what has come of the copies into a folder.
const staged = "/.braid-partial-*/try*/data"

// hooked calls a function before each opening.
type hooked struct {
	fs.FS
	before func()
}

func (h hooked) Open(name string) (fs.File, error) {
	h.before()
	return h.FS.Open(name)
}

// midway is a folder that is read slowly. It calls a function once, when a copy has stored a megabyte in another.
func midway(source, target string, do func()) fs.FS {
	var done atomic.Bool
	var opens atomic.Int64
	return hooked{os.DirFS(source), func() {
		time.Sleep(20*time.Millisecond + time.Duration(opens.Add(1))) // so nothing else runs at that instant
		var stored int64
		for _, name := range filesBelow(target + staged) {
			if info, err := os.Stat(name); err == nil {
				stored += info.Size()
			}
		}
		if stored > 1e6 && !done.Swap(true) {
			do()
		}
	}}
}

func filesBelow(pattern string) (names []string) {
	tops, _ := filepath.Glob(pattern)
	for _, top := range tops {
		filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				names = append(names, name)
			}
			return nil
		})
	}
	return names
}

func removeAll(pattern string) {
	names, _ := filepath.Glob(pattern)
	for _, name := range names {
		os.RemoveAll(name)
	}
}

// scramble changes every byte of a file, and neither its size nor its time.
func scramble(name string) {
	if info, err := os.Stat(name); err == nil {
		f, _ := os.OpenFile(name, os.O_WRONLY, 0)
		f.Write(noise(99, int(info.Size())))
		f.Close()
		os.Chtimes(name, time.Time{}, info.ModTime())
	}
}

func TestACopyFailsAndReplacesNothingIfEitherEndIsDisturbed(t *testing.T) {
	for name, c := range map[string]struct {
		disturb func(source, target string)
		want    string
	}{
		"a file that has come is deleted": {func(_, in string) { removeAll(in + staged + "/a") }, "run/a was deleted during the copy"},
		"the disk loses a write":          {func(_, in string) { scramble(filesBelow(in + staged + "/a")[0]) }, "does not hold what was written"},
		"an empty file is written":        {func(from, _ string) { os.Truncate(from+"/run/empty", 1) }, "run/empty changed"},
		"a file that was sent grows":      {func(from, _ string) { os.Truncate(from+"/run/a", 9) }, "run/a changed"},
		"a file is added":                 {func(from, _ string) { os.WriteFile(from+"/run/z", nil, 0o600) }, "run changed"},
		"a file keeps its time":           {func(from, _ string) { scramble(from + "/run/a") }, "run changed"},
		"a link takes the folder's place": {func(_, in string) { os.Symlink("other", in+"/run") }, "run is a link there"},
	} {
		t.Run(name, func(t *testing.T) {
			stage.Perform(t, 2, 1, func(s *stage.Stage) {
				old := files{"other/a": "old"}
				source, in := folderOf(s, files{"run/a": "new", "run/big": string(noise(1, 4e6)), "run/empty": ""}), folderOf(s, old)
				offering(s, 1, in)
				disturbed := midway(source, in, func() { c.disturb(source, in) })
				s.FailsWith(bootForObjects(s, 0).Copy(s.Context(), disturbed, "run", targets("in", "b"), braid.CopyOptions{}), c.want)
				time.Sleep(time.Second)
				removeAll(in + "/.braid-partial-*")
				holds(s, in, old)
			})
		})
	}
}

func TestALinkWithinTheDestinationIsNotFollowed(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		old := files{"run/step-100/model": "100"}
		source, in := folderOf(s, files{"run/best/model": "200"}), folderOf(s, old)
		s.Succeeds(os.Symlink("step-100", in+"/run/best"))
		offering(s, 1, in)
		s.FailsWith(bootForObjects(s, 0).Copy(s.Context(), os.DirFS(source), "run", targets("in", "b"), braid.CopyOptions{}), "run/best is a link there")
		holds(s, in, old)
	})
}

func TestAFileThatGoesOnPastItsSizeIsRefused(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		offering(s, 1, s.TempDir())
		s.FailsWith(bootForObjects(s, 0).Copy(s.Context(), os.DirFS("/proc"), "version", targets("in", "b"), braid.CopyOptions{}), "holds more than the 0 bytes")
	})
}

func TestOnlyBraidsOwnPartialFoldersAreLeftOut(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		sent := files{"run/.braid-partial-notes/a": "a", "run/.braid-partial-0123456789abcdef/b": "b"}
		source, in := folderOf(s, sent), s.TempDir()
		a, b := offering(s, 0, source), offering(s, 1, in)
		ctx, interrupt := context.WithCancel(s.Context())
		s.FailsWith(b.Copy(ctx, midway(folderOf(s, files{"f": string(noise(1, 4e6))}), source+"/run", interrupt), "f", targets("in/run/", "a"), braid.CopyOptions{}), "canceled")
		s.Succeeds(a.Copy(s.Context(), os.DirFS(source), "run", targets("in", "b"), braid.CopyOptions{}))
		holds(s, in, sent)
	})
}

func TestANewHardLinkIsNoChange(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		sent := files{"f": string(noise(1, 4e6))}
		source, in := folderOf(s, sent), s.TempDir()
		offering(s, 1, in)
		linked := midway(source, in, func() { os.Link(source+"/f", source+"/g") })
		s.Succeeds(bootForObjects(s, 0).Copy(s.Context(), linked, "f", targets("in", "b"), braid.CopyOptions{}))
		holds(s, in, sent)
	})
}

func TestACopyBeginsAgainIfWhatWasKeptIsOfAnotherVersion(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		a, source, in := bootForObjects(s, 0), folderOf(s, files{"f": string(noise(1, 4e6))}), s.TempDir()
		offering(s, 1, in)
		ctx, interrupt := context.WithCancel(s.Context())
		s.FailsWith(a.Copy(ctx, midway(source, in, interrupt), "f", targets("in", "b"), braid.CopyOptions{}), "canceled")
		scramble(source + "/f")
		s.Succeeds(a.Copy(s.Context(), os.DirFS(source), "f", targets("in", "b"), braid.CopyOptions{}))
		holds(s, in, files{"f": string(noise(99, 4e6))})
	})
}

func TestAStaleCopyCannotWriteIntoItsSuccessor(t *testing.T) {
	stage.Perform(t, 3, 1, func(s *stage.Stage) {
		later := files{"f": string(noise(2, 12e6))}
		a, b, first, second, in := bootForObjects(s, 0), bootForObjects(s, 1), folderOf(s, files{"f": string(noise(1, 4e6))}), folderOf(s, later), s.TempDir()
		offering(s, 2, in)
		outcome, begun := make(chan error, 1), make(chan struct{})
		var paused atomic.Bool
		stale := hooked{midway(first, in, func() {
			paused.Store(true)
			time.AfterFunc(time.Second, func() {
				removeAll(in + "/.braid-partial-*")
				outcome <- b.Copy(s.Context(), midway(second, in, func() { close(begun) }), "f", targets("in", "c"), braid.CopyOptions{})
			})
		}), func() {
			if paused.Load() {
				<-begun
			}
		}}
		s.FailsWith(a.Copy(s.Context(), stale, "f", targets("in", "c"), braid.CopyOptions{}), "deleted during the copy")
		s.Succeeds(<-outcome)
		holds(s, in, later)
	})
}

func TestAVanishedSenderGivesWayToAnother(t *testing.T) {
	stage.Perform(t, 3, 1, func(s *stage.Stage) {
		a, in := bootForObjects(s, 0), s.TempDir()
		offering(s, 2, in)
		a.Copy(s.Context(), midway(folderOf(s, files{"f": string(noise(1, 4e6))}), in, a.Kill), "f", targets("in", "c"), braid.CopyOptions{})
		s.Succeeds(bootForObjects(s, 1).Copy(s.Context(), os.DirFS(folderOf(s, files{"f": "later"})), "f", targets("in", "c"), braid.CopyOptions{}))
		holds(s, in, files{"f": "later"})
	})
}

func TestADisplacedSenderDoesNotReplaceTheLaterCopy(t *testing.T) {
	for _, names := range [][2]string{{"run/f", "run/f"}, {"run/f", "run"}, {"run", "run/f"}, {"run", "run/other"}} {
		stage.Perform(t, 3, 1, func(s *stage.Stage) {
			a, b, in, stale := bootForObjects(s, 0), bootForObjects(s, 1), s.TempDir(), string(noise(1, 4e6))
			offering(s, 2, in)
			outcome, second := make(chan error, 1), os.DirFS(folderOf(s, files{"run/f": "later", "run/other": "later"}))
			err := a.Copy(s.Context(), midway(folderOf(s, files{"run/f": stale}), filepath.Dir(in+"/"+names[0]), func() {
				s.Split(0)
				go func() {
					outcome <- b.Copy(s.Context(), second, names[1], targets("in/"+names[1], "c"), braid.CopyOptions{})
					s.Split()
				}()
			}), names[0], targets("in/"+names[0], "c"), braid.CopyOptions{})
			s.Succeeds(<-outcome)
			if names[1] == "run/other" { // they have no file in common
				s.Succeeds(err)
				return
			}
			s.FailsWith(err, "a later copy has written")
			if text, _ := os.ReadFile(in + "/run/f"); string(text) != "later" {
				s.Errorf("%q: the later file was replaced", names)
			}
		})
	}
}

func TestADisplacedSenderDoesNotReplaceTheLaterCopyAfterARestart(t *testing.T) {
	for _, names := range [][2]string{{"run/f", "run/f"}, {"run/f", "run"}, {"run", "run/f"}, {"run", "run/other"}} {
		stage.Perform(t, 3, 1, func(s *stage.Stage) {
			a, b, in, stale, later := bootForObjects(s, 0), bootForObjects(s, 1), s.TempDir(), string(noise(1, 4e6)), string(noise(2, 4e6))
			receiver := offering(s, 2, in)
			outcome, second := make(chan error, 1), os.DirFS(folderOf(s, files{"run/f": later, "run/other": "later"}))
			err := a.Copy(s.Context(), midway(folderOf(s, files{"run/f": stale}), filepath.Dir(in+"/"+names[0]), func() {
				s.Split(0)
				go func() {
					outcome <- b.Copy(s.Context(), second, names[1], targets("in/"+names[1], "c"), braid.CopyOptions{})
					receiver.Kill()
					time.Sleep(time.Second)
					offering(s, 2, in)
					s.Split()
				}()
			}), names[0], targets("in/"+names[0], "c"), braid.CopyOptions{})
			s.Succeeds(<-outcome)
			if names[1] == "run/other" { // they have no file in common
				s.Succeeds(err)
				return
			}
			s.FailsWith(err, "has written to "+names[0])
			if text, _ := os.ReadFile(in + "/run/f"); string(text) != later {
				s.Errorf("%q: the later file was replaced", names)
			}
			if left, _ := filepath.Glob(filepath.Dir(in+"/"+names[0]) + "/.braid-[^o]*"); left != nil {
				s.Errorf("%q: %q is left", names, left)
			}
		})
	}
}

func TestASenderThatWasNeverAnsweredDoesNotReplaceTheLaterCopyAfterARestart(t *testing.T) {
	overtakeAnUnansweredCopy(t, true)
}

func TestASenderThatWasNeverAnsweredDoesNotReplaceTheLaterCopy(t *testing.T) {
	overtakeAnUnansweredCopy(t, false)
}

func overtakeAnUnansweredCopy(t *testing.T, restart bool) {
	defer func() { *braid.DiskFault = nil }()
	stage.Perform(t, 3, 1, func(s *stage.Stage) {
		var cut atomic.Bool
		heard, outcome := make(chan struct{}), make(chan error, 1)
		*braid.DiskFault = func() error { // the receiver looks at its disk before it answers
			if !cut.Swap(true) {
				s.Split(0)
				close(heard)
			}
			return nil
		}
		a, b, in := bootForObjects(s, 0), bootForObjects(s, 1), s.TempDir()
		stale, later := os.DirFS(folderOf(s, files{"f": "stale"})), os.DirFS(folderOf(s, files{"f": "later"}))
		receiver := offering(s, 2, in)
		go func() { outcome <- a.Copy(s.Context(), stale, "f", targets("in", "c"), braid.CopyOptions{}) }()
		<-heard
		s.Succeeds(b.Copy(s.Context(), later, "f", targets("in", "c"), braid.CopyOptions{}))
		if restart {
			receiver.Kill()
			time.Sleep(time.Second)
			offering(s, 2, in)
		}
		s.Split()
		err := <-outcome
		if text, _ := os.ReadFile(in + "/f"); string(text) != "later" {
			s.Errorf("the later file was replaced")
		}
		s.FailsWith(err, "has written to f")
	})
}

func TestAReceiverThatDiesAmidOrAfterItsRenamesOnlyDelaysACopy(t *testing.T) {
	defer func() { *braid.DiskFault = nil }()
	for _, c := range []struct {
		name, renamed string
		finished      bool
	}{{"run/a", "run/a", true}, {"run", "run/a", false}, {"run", "run/b", false}, {"run", "run/b", true}} {
		stage.Perform(t, 2, 1, func(s *stage.Stage) {
			sent := files{"run/a": "new", "run/b": "new"}
			source, in := folderOf(s, sent), folderOf(s, files{"run/a": "old", "run/b": "old"})
			var died, restarted atomic.Bool
			*braid.DiskFault = func() error {
				text, _ := os.ReadFile(in + "/" + c.renamed)
				records, _ := filepath.Glob(in + "/.braid-merging-*/*/plan")
				if restarted.Load() || (!died.Load() && (string(text) != "new" || (c.finished && records != nil))) {
					return nil
				}
				if !died.Swap(true) {
					s.Split(1)
				}
				return errors.New("the receiver is dead")
			}
			a, receiver, outcome := bootForObjects(s, 0), offering(s, 1, in), make(chan error, 1)
			go func() {
				outcome <- a.Copy(s.Context(), os.DirFS(source), c.name, targets("in/"+c.name, "b"), braid.CopyOptions{})
			}()
			s.Until("the rename", died.Load)
			receiver.Kill()
			time.Sleep(20 * time.Second) // its tries at an undo fail meanwhile
			restarted.Store(true)
			offering(s, 1, in)
			s.Split()
			s.Succeeds(<-outcome)
			if c.name != "run" {
				sent["run/b"] = "old"
			}
			holds(s, in, sent)
		})
	}
}

func TestACopyDoesNotFollowALinkThatMovedWhileItsReceiverRestarted(t *testing.T) {
	for _, next := range []string{"8", "empty"} {
		stage.Perform(t, 2, 1, func(s *stage.Stage) {
			in := folderOf(s, files{"7/f": "seven", "8/f": "eight", "empty/other": ""})
			s.Succeeds(os.Symlink("7", in+"/current"))
			receiver := offering(s, 1, in)
			err := bootForObjects(s, 0).Copy(s.Context(), midway(folderOf(s, files{"f": string(noise(1, 4e6))}), in+"/7", func() {
				time.AfterFunc(0, receiver.Kill)
				time.AfterFunc(time.Second, func() {
					s.Succeeds(errors.Join(os.Remove(in+"/current"), os.Symlink(next, in+"/current")))
					offering(s, 1, in)
				})
			}), "f", targets("in/current/", "b"), braid.CopyOptions{})
			if next == "empty" { // as after a restart on a new disk
				s.Succeeds(err)
			} else {
				s.FailsWith(err, "holds current/f was moved")
			}
			holds(s, in+"/8", files{"f": "eight"})
		})
	}
}

func TestASourceWithAnAbsoluteLinkIsLeftAsItIs(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		shared := folderOf(s, files{"run/a": "a"})
		s.Succeeds(os.Symlink(folderOf(s, files{"f": "f"})+"/f", shared+"/run/link"))
		offering(s, 1, shared)
		s.Succeeds(bootForObjects(s, 0).Copy(s.Context(), os.DirFS(shared), "run", targets("in", "b"), braid.CopyOptions{}))
		_, err := os.Readlink(shared + "/run/link")
		s.Succeeds(err)
	})
}

func TestALinkToTheSourceIsReplaced(t *testing.T) {
	for _, link := range []func(from, to string) error{os.Link, func(from, to string) error {
		relative, _ := filepath.Rel(filepath.Dir(to), from)
		return os.Symlink(relative, to)
	}} {
		stage.Perform(t, 2, 1, func(s *stage.Stage) {
			shared := folderOf(s, files{"step/a": "nine"})
			s.Succeeds(errors.Join(os.Mkdir(shared+"/best", 0o700), os.Chmod(shared+"/step", 0o700), link(shared+"/step/a", shared+"/best/a"), link(shared+"/step/a", shared+"/b")))
			a := bootForObjects(s, 0)
			offering(s, 1, shared)
			s.Succeeds(a.Copy(s.Context(), os.DirFS(shared), "step", targets("in/best", "b"), braid.CopyOptions{}))
			s.Succeeds(a.Copy(s.Context(), os.DirFS(shared), "step/a", targets("in/b", "b"), braid.CopyOptions{}))
			s.Succeeds(os.WriteFile(shared+"/step/a", []byte("ten"), 0o600))
			holds(s, shared, files{"step/a": "ten", "best/a": "nine", "b": "nine"})
		})
	}
}

func TestAnEndpointClosesOnlyOnceItsMergeIsOver(t *testing.T) {
	defer func() { *braid.DiskFault = nil }()
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		sent := files{"run/a": "new", "run/b": "new"}
		source, in := folderOf(s, sent), folderOf(s, files{"run/a": "old", "run/b": "old"})
		var merging atomic.Bool
		*braid.DiskFault = func() error {
			if _, err := os.Readlink(in + "/run/a"); err == nil || merging.Load() {
				merging.Store(true)
				time.Sleep(time.Second)
			}
			return nil
		}
		a, b := bootForObjects(s, 0), offering(s, 1, in)
		go a.Copy(s.Context(), os.DirFS(source), "run", targets("in", "b"), braid.CopyOptions{Patience: 5 * time.Second})
		s.Until("the merge", merging.Load)
		b.Close()
		holds(s, in, sent)
	})
}

func TestACopyThatItsSenderNoLongerHearsReplacesNothing(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		source, in := folderOf(s, files{"f": "new"}), folderOf(s, files{"f": "old"})
		offering(s, 1, in)
		s.Drop(func(from, _ mesh.Host) bool { // the target falls silent once it has the bytes
			for _, name := range append(filesBelow(in+staged), in+"/f") {
				if text, _ := os.ReadFile(name); string(text) == "new" {
					return from.Site == 1
				}
			}
			return false
		})
		s.FailsWith(bootForObjects(s, 0).Copy(s.Context(), os.DirFS(source), "f", targets("in", "b"), braid.CopyOptions{Patience: 2 * time.Second}), "no answer")
		if text, _ := os.ReadFile(in + "/f"); string(text) != "old" {
			s.Errorf("the file holds %q", text)
		}
	})
}

func TestACopyOntoItsOwnSourceReachesItsOtherTargets(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		sent := files{"run/a": string(noise(1, 1e6)), "run/b": "b"}
		source, in := folderOf(s, sent), s.TempDir()
		time.AfterFunc(5*time.Second, func() { offering(s, 1, in) })
		s.Succeeds(offering(s, 0, source).Copy(s.Context(), os.DirFS(source), "run", targets("in", "a", "b"), braid.CopyOptions{}))
		holds(s, source, sent)
		holds(s, in, sent)
	})
}

func TestACopyWaitsForATargetThatRefusesItWhileRestarting(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		stopping, in := bootForObjects(s, 1), s.TempDir()
		time.AfterFunc(5*time.Second, func() {
			stopping.Kill()
			offering(s, 1, in)
		})
		s.Succeeds(bootForObjects(s, 0).Copy(s.Context(), os.DirFS(folderOf(s, files{"f": "new"})), "f", targets("in", "b"), braid.CopyOptions{}))
		holds(s, in, files{"f": "new"})
	})
}

func TestAListThatTakesLongToCrossIsNotSilence(t *testing.T) {
	stage.Perform(t, 3, 1, func(s *stage.Stage) {
		a := bootForObjects(s, 0)
		offering(s, 1, s.TempDir())
		conn, err := a.Dial(s.Context(), "b/0:3")
		s.Succeeds(err)
		conn.Write([]byte(`{"to":`))
		s.Succeeds(braid.NewTalk(conn, time.Second).Hear(new(braid.Report), braid.MaxReport))

		// And the sender hears those reports, from a target that takes its time over the list.
		long := fstest.MapFS{}
		for n := range 40 {
			long[strings.Repeat("x", 1e6)+strconv.Itoa(n)] = new(fstest.MapFile)
		}
		slow, err := bootForObjects(s, 2).Listen(braid.CopyPort)
		s.Succeeds(err)
		go braid.ServeTalks(slow, func(t *braid.Talk) {
			for range 5 {
				time.Sleep(time.Second)
				t.Say(braid.Report{})
			}
			t.Say(braid.Report{Error: "it was heard out"})
			t.Hear(new(json.RawMessage), braid.MaxReport)
			time.Sleep(time.Second)
		})
		s.FailsWith(a.Copy(s.Context(), long, ".", targets("in/run", "c"), braid.CopyOptions{Patience: 3 * time.Second}), "it was heard out")
	})
}

func TestAPublishedFileThatChangesAndKeepsItsTimeIsAnError(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		a, b, folder := bootForObjects(s, 0), bootForObjects(s, 1), folderOf(s, files{"f": string(versionOf(3))})
		f, err := os.Open(folder + "/f")
		s.Succeeds(errors.Join(err, a.PublishFrom("weights", 3, f, int64(len(versionOf(3))))))
		scramble(folder + "/f")
		_, _, err = b.Subscribe(braid.Addr{Site: "a"}, "weights").Next(s.Context())
		s.FailsWith(err, "version 3 failed at its publisher: the data changed")
	})
}
