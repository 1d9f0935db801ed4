package braid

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
			perform(t, 2, 1, func(s *stage) {
				old := files{"other/a": "old"}
				source, in := s.folderOf(files{"run/a": "new", "run/big": string(noise(1, 4e6)), "run/empty": ""}), s.folderOf(old)
				s.offering(1, in)
				disturbed := midway(source, in, func() { c.disturb(source, in) })
				s.failsWith(s.bootForObjects(0).Copy(s.Context(), disturbed, "run", targets("in", "b"), CopyOptions{}), c.want)
				time.Sleep(time.Second)
				removeAll(in + "/.braid-partial-*")
				s.holds(in, old)
			})
		})
	}
}

func TestALinkWithinTheDestinationIsNotFollowed(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		old := files{"run/step-100/model": "100"}
		source, in := s.folderOf(files{"run/best/model": "200"}), s.folderOf(old)
		s.succeeds(os.Symlink("step-100", in+"/run/best"))
		s.offering(1, in)
		s.failsWith(s.bootForObjects(0).Copy(s.Context(), os.DirFS(source), "run", targets("in", "b"), CopyOptions{}), "run/best is a link there")
		s.holds(in, old)
	})
}

func TestAFileThatGoesOnPastItsSizeIsRefused(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		s.offering(1, s.TempDir())
		s.failsWith(s.bootForObjects(0).Copy(s.Context(), os.DirFS("/proc"), "version", targets("in", "b"), CopyOptions{}), "holds more than the 0 bytes")
	})
}

func TestOnlyBraidsOwnPartialFoldersAreLeftOut(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		sent := files{"run/.braid-partial-notes/a": "a", "run/.braid-partial-0123456789abcdef/b": "b"}
		source, in := s.folderOf(sent), s.TempDir()
		a, b := s.offering(0, source), s.offering(1, in)
		ctx, interrupt := context.WithCancel(s.Context())
		s.failsWith(b.Copy(ctx, midway(s.folderOf(files{"f": string(noise(1, 4e6))}), source+"/run", interrupt), "f", targets("in/run/", "a"), CopyOptions{}), "canceled")
		s.succeeds(a.Copy(s.Context(), os.DirFS(source), "run", targets("in", "b"), CopyOptions{}))
		s.holds(in, sent)
	})
}

func TestANewHardLinkIsNoChange(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		sent := files{"f": string(noise(1, 4e6))}
		source, in := s.folderOf(sent), s.TempDir()
		s.offering(1, in)
		linked := midway(source, in, func() { os.Link(source+"/f", source+"/g") })
		s.succeeds(s.bootForObjects(0).Copy(s.Context(), linked, "f", targets("in", "b"), CopyOptions{}))
		s.holds(in, sent)
	})
}

func TestACopyBeginsAgainIfWhatWasKeptIsOfAnotherVersion(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		a, source, in := s.bootForObjects(0), s.folderOf(files{"f": string(noise(1, 4e6))}), s.TempDir()
		s.offering(1, in)
		ctx, interrupt := context.WithCancel(s.Context())
		s.failsWith(a.Copy(ctx, midway(source, in, interrupt), "f", targets("in", "b"), CopyOptions{}), "canceled")
		scramble(source + "/f")
		s.succeeds(a.Copy(s.Context(), os.DirFS(source), "f", targets("in", "b"), CopyOptions{}))
		s.holds(in, files{"f": string(noise(99, 4e6))})
	})
}

func TestAStaleCopyCannotWriteIntoItsSuccessor(t *testing.T) {
	perform(t, 3, 1, func(s *stage) {
		later := files{"f": string(noise(2, 12e6))}
		a, b, first, second, in := s.bootForObjects(0), s.bootForObjects(1), s.folderOf(files{"f": string(noise(1, 4e6))}), s.folderOf(later), s.TempDir()
		s.offering(2, in)
		outcome, begun := make(chan error, 1), make(chan struct{})
		var paused atomic.Bool
		stale := hooked{midway(first, in, func() {
			paused.Store(true)
			time.AfterFunc(time.Second, func() {
				removeAll(in + "/.braid-partial-*")
				outcome <- b.Copy(s.Context(), midway(second, in, func() { close(begun) }), "f", targets("in", "c"), CopyOptions{})
			})
		}), func() {
			if paused.Load() {
				<-begun
			}
		}}
		s.failsWith(a.Copy(s.Context(), stale, "f", targets("in", "c"), CopyOptions{}), "deleted during the copy")
		s.succeeds(<-outcome)
		s.holds(in, later)
	})
}

func TestAVanishedSenderGivesWayToAnother(t *testing.T) {
	perform(t, 3, 1, func(s *stage) {
		a, in := s.bootForObjects(0), s.TempDir()
		s.offering(2, in)
		a.Copy(s.Context(), midway(s.folderOf(files{"f": string(noise(1, 4e6))}), in, a.kill), "f", targets("in", "c"), CopyOptions{})
		s.succeeds(s.bootForObjects(1).Copy(s.Context(), os.DirFS(s.folderOf(files{"f": "later"})), "f", targets("in", "c"), CopyOptions{}))
		s.holds(in, files{"f": "later"})
	})
}

func TestADisplacedSenderDoesNotReplaceTheLaterCopy(t *testing.T) {
	for _, names := range [][2]string{{"run/f", "run/f"}, {"run/f", "run"}, {"run", "run/f"}, {"run", "run/other"}} {
		perform(t, 3, 1, func(s *stage) {
			a, b, in, stale := s.bootForObjects(0), s.bootForObjects(1), s.TempDir(), string(noise(1, 4e6))
			s.offering(2, in)
			outcome, second := make(chan error, 1), os.DirFS(s.folderOf(files{"run/f": "later", "run/other": "later"}))
			err := a.Copy(s.Context(), midway(s.folderOf(files{"run/f": stale}), filepath.Dir(in+"/"+names[0]), func() {
				s.split(0)
				go func() {
					outcome <- b.Copy(s.Context(), second, names[1], targets("in/"+names[1], "c"), CopyOptions{})
					s.split()
				}()
			}), names[0], targets("in/"+names[0], "c"), CopyOptions{})
			s.succeeds(<-outcome)
			if names[1] == "run/other" { // they have no file in common
				s.succeeds(err)
				return
			}
			s.failsWith(err, "a later copy has written")
			if text, _ := os.ReadFile(in + "/run/f"); string(text) != "later" {
				s.Errorf("%q: the later file was replaced", names)
			}
		})
	}
}

func TestADisplacedSenderDoesNotReplaceTheLaterCopyAfterARestart(t *testing.T) {
	for _, names := range [][2]string{{"run/f", "run/f"}, {"run/f", "run"}, {"run", "run/f"}, {"run", "run/other"}} {
		perform(t, 3, 1, func(s *stage) {
			a, b, in, stale, later := s.bootForObjects(0), s.bootForObjects(1), s.TempDir(), string(noise(1, 4e6)), string(noise(2, 4e6))
			receiver := s.offering(2, in)
			outcome, second := make(chan error, 1), os.DirFS(s.folderOf(files{"run/f": later, "run/other": "later"}))
			err := a.Copy(s.Context(), midway(s.folderOf(files{"run/f": stale}), filepath.Dir(in+"/"+names[0]), func() {
				s.split(0)
				go func() {
					outcome <- b.Copy(s.Context(), second, names[1], targets("in/"+names[1], "c"), CopyOptions{})
					receiver.kill()
					time.Sleep(time.Second)
					s.offering(2, in)
					s.split()
				}()
			}), names[0], targets("in/"+names[0], "c"), CopyOptions{})
			s.succeeds(<-outcome)
			if names[1] == "run/other" { // they have no file in common
				s.succeeds(err)
				return
			}
			s.failsWith(err, "has written to "+names[0])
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
	defer func() { diskFault = nil }()
	perform(t, 3, 1, func(s *stage) {
		var cut atomic.Bool
		heard, outcome := make(chan struct{}), make(chan error, 1)
		diskFault = func() error { // the receiver looks at its disk before it answers
			if !cut.Swap(true) {
				s.split(0)
				close(heard)
			}
			return nil
		}
		a, b, in := s.bootForObjects(0), s.bootForObjects(1), s.TempDir()
		stale, later := os.DirFS(s.folderOf(files{"f": "stale"})), os.DirFS(s.folderOf(files{"f": "later"}))
		receiver := s.offering(2, in)
		go func() { outcome <- a.Copy(s.Context(), stale, "f", targets("in", "c"), CopyOptions{}) }()
		<-heard
		s.succeeds(b.Copy(s.Context(), later, "f", targets("in", "c"), CopyOptions{}))
		if restart {
			receiver.kill()
			time.Sleep(time.Second)
			s.offering(2, in)
		}
		s.split()
		err := <-outcome
		if text, _ := os.ReadFile(in + "/f"); string(text) != "later" {
			s.Errorf("the later file was replaced")
		}
		s.failsWith(err, "has written to f")
	})
}

func TestAReceiverThatDiesAmidOrAfterItsRenamesOnlyDelaysACopy(t *testing.T) {
	defer func() { diskFault = nil }()
	for _, c := range []struct {
		name, renamed string
		finished      bool
	}{{"run/a", "run/a", true}, {"run", "run/a", false}, {"run", "run/b", false}, {"run", "run/b", true}} {
		perform(t, 2, 1, func(s *stage) {
			sent := files{"run/a": "new", "run/b": "new"}
			source, in := s.folderOf(sent), s.folderOf(files{"run/a": "old", "run/b": "old"})
			var died, restarted atomic.Bool
			diskFault = func() error {
				text, _ := os.ReadFile(in + "/" + c.renamed)
				records, _ := filepath.Glob(in + "/.braid-merging-*/*/plan")
				if restarted.Load() || (!died.Load() && (string(text) != "new" || (c.finished && records != nil))) {
					return nil
				}
				if !died.Swap(true) {
					s.split(1)
				}
				return errors.New("the receiver is dead")
			}
			a, receiver, outcome := s.bootForObjects(0), s.offering(1, in), make(chan error, 1)
			go func() {
				outcome <- a.Copy(s.Context(), os.DirFS(source), c.name, targets("in/"+c.name, "b"), CopyOptions{})
			}()
			s.until("the rename", died.Load)
			receiver.kill()
			time.Sleep(20 * time.Second) // its tries at an undo fail meanwhile
			restarted.Store(true)
			s.offering(1, in)
			s.split()
			s.succeeds(<-outcome)
			if c.name != "run" {
				sent["run/b"] = "old"
			}
			s.holds(in, sent)
		})
	}
}

func TestACopyDoesNotFollowALinkThatMovedWhileItsReceiverRestarted(t *testing.T) {
	for _, next := range []string{"8", "empty"} {
		perform(t, 2, 1, func(s *stage) {
			in := s.folderOf(files{"7/f": "seven", "8/f": "eight", "empty/other": ""})
			s.succeeds(os.Symlink("7", in+"/current"))
			receiver := s.offering(1, in)
			err := s.bootForObjects(0).Copy(s.Context(), midway(s.folderOf(files{"f": string(noise(1, 4e6))}), in+"/7", func() {
				time.AfterFunc(0, receiver.kill)
				time.AfterFunc(time.Second, func() {
					s.succeeds(errors.Join(os.Remove(in+"/current"), os.Symlink(next, in+"/current")))
					s.offering(1, in)
				})
			}), "f", targets("in/current/", "b"), CopyOptions{})
			if next == "empty" { // as after a restart on a new disk
				s.succeeds(err)
			} else {
				s.failsWith(err, "holds current/f was moved")
			}
			s.holds(in+"/8", files{"f": "eight"})
		})
	}
}

func TestASourceWithAnAbsoluteLinkIsLeftAsItIs(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		shared := s.folderOf(files{"run/a": "a"})
		s.succeeds(os.Symlink(s.folderOf(files{"f": "f"})+"/f", shared+"/run/link"))
		s.offering(1, shared)
		s.succeeds(s.bootForObjects(0).Copy(s.Context(), os.DirFS(shared), "run", targets("in", "b"), CopyOptions{}))
		_, err := os.Readlink(shared + "/run/link")
		s.succeeds(err)
	})
}

func TestALinkToTheSourceIsReplaced(t *testing.T) {
	for _, link := range []func(from, to string) error{os.Link, func(from, to string) error {
		relative, _ := filepath.Rel(filepath.Dir(to), from)
		return os.Symlink(relative, to)
	}} {
		perform(t, 2, 1, func(s *stage) {
			shared := s.folderOf(files{"step/a": "nine"})
			s.succeeds(errors.Join(os.Mkdir(shared+"/best", 0o700), os.Chmod(shared+"/step", 0o700), link(shared+"/step/a", shared+"/best/a"), link(shared+"/step/a", shared+"/b")))
			a := s.bootForObjects(0)
			s.offering(1, shared)
			s.succeeds(a.Copy(s.Context(), os.DirFS(shared), "step", targets("in/best", "b"), CopyOptions{}))
			s.succeeds(a.Copy(s.Context(), os.DirFS(shared), "step/a", targets("in/b", "b"), CopyOptions{}))
			s.succeeds(os.WriteFile(shared+"/step/a", []byte("ten"), 0o600))
			s.holds(shared, files{"step/a": "ten", "best/a": "nine", "b": "nine"})
		})
	}
}

func TestAnEndpointClosesOnlyOnceItsMergeIsOver(t *testing.T) {
	defer func() { diskFault = nil }()
	perform(t, 2, 1, func(s *stage) {
		sent := files{"run/a": "new", "run/b": "new"}
		source, in := s.folderOf(sent), s.folderOf(files{"run/a": "old", "run/b": "old"})
		var merging atomic.Bool
		diskFault = func() error {
			if _, err := os.Readlink(in + "/run/a"); err == nil || merging.Load() {
				merging.Store(true)
				time.Sleep(time.Second)
			}
			return nil
		}
		a, b := s.bootForObjects(0), s.offering(1, in)
		go a.Copy(s.Context(), os.DirFS(source), "run", targets("in", "b"), CopyOptions{Patience: 5 * time.Second})
		s.until("the merge", merging.Load)
		b.Close()
		s.holds(in, sent)
	})
}

func TestACopyThatItsSenderNoLongerHearsReplacesNothing(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		source, in := s.folderOf(files{"f": "new"}), s.folderOf(files{"f": "old"})
		s.offering(1, in)
		s.drop(func(from, _ mesh.Host) bool { // the target falls silent once it has the bytes
			for _, name := range append(filesBelow(in+staged), in+"/f") {
				if text, _ := os.ReadFile(name); string(text) == "new" {
					return from.Site == 1
				}
			}
			return false
		})
		s.failsWith(s.bootForObjects(0).Copy(s.Context(), os.DirFS(source), "f", targets("in", "b"), CopyOptions{Patience: 2 * time.Second}), "no answer")
		if text, _ := os.ReadFile(in + "/f"); string(text) != "old" {
			s.Errorf("the file holds %q", text)
		}
	})
}

func TestACopyOntoItsOwnSourceReachesItsOtherTargets(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		sent := files{"run/a": string(noise(1, 1e6)), "run/b": "b"}
		source, in := s.folderOf(sent), s.TempDir()
		time.AfterFunc(5*time.Second, func() { s.offering(1, in) })
		s.succeeds(s.offering(0, source).Copy(s.Context(), os.DirFS(source), "run", targets("in", "a", "b"), CopyOptions{}))
		s.holds(source, sent)
		s.holds(in, sent)
	})
}

func TestACopyWaitsForATargetThatRefusesItWhileRestarting(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		stopping, in := s.bootForObjects(1), s.TempDir()
		time.AfterFunc(5*time.Second, func() {
			stopping.kill()
			s.offering(1, in)
		})
		s.succeeds(s.bootForObjects(0).Copy(s.Context(), os.DirFS(s.folderOf(files{"f": "new"})), "f", targets("in", "b"), CopyOptions{}))
		s.holds(in, files{"f": "new"})
	})
}

func TestAListThatTakesLongToCrossIsNotSilence(t *testing.T) {
	perform(t, 3, 1, func(s *stage) {
		a := s.bootForObjects(0)
		s.offering(1, s.TempDir())
		conn, err := a.Dial(s.Context(), "b/0:3")
		s.succeeds(err)
		conn.Write([]byte(`{"to":`))
		s.succeeds(newTalk(conn, time.Second).hear(new(report), maxReport))

		// And the sender hears those reports, from a target that takes its time over the list.
		long := fstest.MapFS{}
		for n := range 40 {
			long[strings.Repeat("x", 1e6)+strconv.Itoa(n)] = new(fstest.MapFile)
		}
		slow, err := s.bootForObjects(2).Listen(copyPort)
		s.succeeds(err)
		go serveTalks(slow, func(t *talk) {
			for range 5 {
				time.Sleep(time.Second)
				t.say(report{})
			}
			t.say(report{Error: "it was heard out"})
			t.hear(new(json.RawMessage), maxReport)
			time.Sleep(time.Second)
		})
		s.failsWith(a.Copy(s.Context(), long, ".", targets("in/run", "c"), CopyOptions{Patience: 3 * time.Second}), "it was heard out")
	})
}

func TestAPublishedFileThatChangesAndKeepsItsTimeIsAnError(t *testing.T) {
	perform(t, 2, 1, func(s *stage) {
		a, b, folder := s.bootForObjects(0), s.bootForObjects(1), s.folderOf(files{"f": string(versionOf(3))})
		f, err := os.Open(folder + "/f")
		s.succeeds(errors.Join(err, a.PublishFrom("weights", 3, f, int64(len(versionOf(3))))))
		scramble(folder + "/f")
		_, _, err = b.Subscribe(Addr{Site: "a"}, "weights").Next(s.Context())
		s.failsWith(err, "version 3 failed at its publisher: the data changed")
	})
}
