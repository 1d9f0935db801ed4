package braid_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/lab/stage"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

func bootForObjects(s *stage.Stage, site mesh.Site) *stage.Actor {
	a := s.Boot(site, 0)
	a.SetNode(new(config.Node), slog.New(slog.DiscardHandler))
	a.ServeObjects()
	setClock(a, "first boot", time.Unix(int64(site)*1e6, 0), 0)
	return a
}

// setClock gives a host clocks that follow the stage's time. Its wall clock is wrong by so much.
func setClock(a *stage.Actor, boot string, booted time.Time, wrong time.Duration) {
	host := fmt.Sprint(a.Core.Self())
	a.SetStarts(onset.NewReceiver(onset.Clock{Host: host, Name: host + boot,
		Now: func() time.Duration { return time.Since(booted) }, Wall: func() time.Time { return time.Now().Add(wrong) }}))
}

func noise(seed uint64, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

// versionOf has a size of its own for each number, and none for 0.
func versionOf(number uint64) []byte { return noise(number, int(number)*150_001) }

func next(s *stage.Stage, from *braid.Subscription) uint64 {
	ctx, cancel := context.WithTimeout(s.Context(), 10*time.Minute)
	defer cancel()
	number, data, err := from.Next(ctx)
	if err != nil || !bytes.Equal(data, versionOf(number)) {
		s.Errorf("version %d is not what was published: %v", number, err)
		return 1 << 60
	}
	return number
}

func TestSubscribersGetWholeVersionsAndEndWithTheLatest(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 3, 1, func(s *stage.Stage) {
		const versions = 12
		a, b, c := bootForObjects(s, 0), bootForObjects(s, 1), bootForObjects(s, 2)
		go func() {
			for number := range uint64(versions + 1) {
				time.Sleep(300 * time.Millisecond)
				data := versionOf(number)
				a.Publish("weights", number, data)
				clear(data)
			}
		}()
		at := []*stage.Actor{a, b, b, c} // on the publisher's host too, and two on one
		stage.Together(len(at), func(i int) {
			from := at[i].Subscribe(braid.Addr{Site: "a"}, "weights")
			defer from.Close()
			for last := next(s, from); last < versions; {
				time.Sleep(time.Duration(i/3) * time.Second)
				before := last
				last = next(s, from)
				if last <= before {
					s.Errorf("version %d came after %d", last, before)
				}
			}
		})
	})
}

// watched is published data that calls a function when half has been read.
type watched struct {
	*bytes.Reader
	halfway func()
	read    atomic.Int64
	closed  atomic.Bool
}

func (w *watched) ReadAt(p []byte, offset int64) (int, error) {
	if read := w.read.Add(int64(len(p))); read >= w.Size()/2 && read-int64(len(p)) < w.Size()/2 {
		w.halfway()
	}
	return w.Reader.ReadAt(p, offset)
}

func (w *watched) Close() error {
	w.closed.Store(true)
	return nil
}

type counted struct {
	braid.Memory
	written atomic.Int64
}

func (c *counted) WriteAt(p []byte, offset int64) (int, error) {
	c.written.Add(int64(len(p)))
	return c.Memory.WriteAt(p, offset)
}

func TestASubscriberResumesAfterAnOutageAndFollowsARestartedPublisher(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		a, b := bootForObjects(s, 0), bootForObjects(s, 1)
		from := b.Subscribe(braid.Addr{Site: "a"}, "weights")
		data := &watched{Reader: bytes.NewReader(versionOf(40)), halfway: func() {
			s.Split(0)
			time.AfterFunc(3*braid.ObjectPatience, func() { s.Split() })
		}}
		s.Succeeds(a.PublishFrom("weights", 40, data, data.Size()))
		got, tries := &counted{Memory: make(braid.Memory, data.Size())}, 0
		_, err := from.NextInto(s.Context(), func(int64) (braid.Storage, error) {
			tries++
			return got, nil
		})
		if err != nil || tries != 1 || !bytes.Equal(got.Memory, versionOf(40)) {
			s.Errorf("it began %d times, and ended with %v", tries, err)
		}
		if got.written.Load() != data.Size() || data.read.Load() >= 2*data.Size() {
			s.Errorf("for %d bytes, %d were read and %d written", data.Size(), data.read.Load(), got.written.Load())
		}
		a.Withdraw("weights")
		s.Until("the data is let go", data.closed.Load)
		time.AfterFunc(time.Second, func() {
			a.Kill()
			bootForObjects(s, 0).Publish("weights", 2, versionOf(2))
		})
		if next(s, from) != 2 {
			s.Error("the new process's version did not come")
		}
		time.AfterFunc(time.Second, func() { from.Close() })
		if _, _, err := from.Next(s.Context()); !errors.Is(err, net.ErrClosed) {
			s.Errorf("Close ended Next with %v", err)
		}
	})
}

func TestAPublishedFileThatChangesIsAnError(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		a, b, folder := bootForObjects(s, 0), bootForObjects(s, 1), folderOf(s, files{"f": "old"})
		f, err := os.Open(folder + "/f")
		s.Succeeds(errors.Join(err, os.Chtimes(folder+"/f", time.Time{}, time.Unix(1, 0))))
		s.Succeeds(a.PublishFrom("weights", 1, f, 3))
		s.Succeeds(os.WriteFile(folder+"/f", []byte("new"), 0))
		_, _, err = b.Subscribe(braid.Addr{Site: "a"}, "weights").Next(s.Context())
		s.FailsWith(err, "version 1 failed at its publisher: the data changed")
	})
}

// files has each one's contents, by its path.
type files map[string]string

func folderOf(s *stage.Stage, contents files) string {
	folder := s.TempDir()
	for name, text := range contents {
		name = filepath.Join(folder, name)
		s.Succeeds(errors.Join(os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, []byte(text), 0o644)))
	}
	return folder
}

func holds(s *stage.Stage, folder string, want files) {
	s.Helper()
	got := files{}
	s.Succeeds(fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.Contains(name, ".braid-order-") {
			text, _ := os.ReadFile(filepath.Join(folder, name))
			got[name] = string(text)
		}
		return err
	}))
	if !maps.Equal(got, want) {
		s.Errorf("the folder holds %.30q, not %.30q", got, want)
	}
}

func offering(s *stage.Stage, site mesh.Site, folder string, from ...string) *stage.Actor {
	a := bootForObjects(s, site)
	_, err := a.Offer(braid.Folder{"in", folder, from})
	s.Succeeds(err)
	return a
}

func targets(path string, sites ...string) (all []braid.Target) {
	for _, site := range sites {
		all = append(all, braid.Target{braid.Addr{Site: site}, path})
	}
	return all
}

// eventful calls a function when a file is opened for the so-manieth time.
type eventful struct {
	fs.FS
	opens *atomic.Int64
	at    int64
	do    func()
}

func (e eventful) Open(name string) (fs.File, error) {
	if e.opens.Add(1) == e.at {
		e.do()
	}
	return e.FS.Open(name)
}

func TestAFolderIsCopiedToEveryTargetThatCanTakeIt(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 6, 1, func(s *stage.Stage) {
		sent := files{"run/big": string(noise(1, 1e6)), "run/deep/er/empty": "", "run/na me é": "x"}
		for i := range 20 {
			sent[fmt.Sprint("run/small/", i)] = string(noise(uint64(i), 999*i))
		}
		source, fresh, used, private := folderOf(s, sent), s.TempDir(), folderOf(s, files{"run/big": "old", "run/other": "kept"}), s.TempDir()
		s.Succeeds(os.Symlink("big", source+"/run/link"))
		sent["run/link"] = sent["run/big"]
		offering(s, 1, fresh)
		offering(s, 2, used, "a")
		offering(s, 3, private, "b")
		bootForObjects(s, 4)
		err := bootForObjects(s, 0).Copy(s.Context(), os.DirFS(source), "run", targets("in", "b", "c", "d", "e", "f"), braid.CopyOptions{})
		s.FailsWith(err, `copy to d/0:in: it offers a no folder named "in"`)
		s.FailsWith(err, "copy to e/0:in: it offers no folder")
		s.FailsWith(err, "copy to f/0:in: no answer for 1m0s")
		if strings.Count(err.Error(), "copy to") != 3 {
			s.Error(err)
		}
		holds(s, fresh, sent)
		sent["run/other"] = "kept"
		holds(s, used, sent)
		holds(s, private, nil)
	})
}

func TestACopyStaysWithinTheOfferedFolder(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		a, source, outer := bootForObjects(s, 0), os.DirFS(folderOf(s, files{"f": "new"})), folderOf(s, files{"in/d/x": "", "out/f": "old"})
		s.Succeeds(errors.Join(os.Symlink("../out", outer+"/in/link"), os.Symlink("../out/f", outer+"/in/f")))
		offering(s, 1, outer+"/in")
		for path, want := range map[string]string{"in/../out/": "upwards", outer + "/out/": "offered folder", "in/link/": "link", "out": "no folder named", "in/d": "is a folder"} {
			s.FailsWith(a.Copy(s.Context(), source, "f", targets(path, "b"), braid.CopyOptions{}), want)
		}
		s.FailsWith(a.Copy(s.Context(), source, ".", targets("in/link", "b"), braid.CopyOptions{}), "link is a link there")
		for _, path := range []string{"in", "in/d/", "in/new/name"} {
			s.Succeeds(a.Copy(s.Context(), source, "f", targets(path, "b"), braid.CopyOptions{}))
		}
		holds(s, outer, files{"in/d/x": "", "out/f": "old", "in/f": "new", "in/d/f": "new", "in/new/name": "new"})
	})
}

func TestAFileThatChangesMeanwhileLeavesTheOldOneInPlace(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		a, source, in := bootForObjects(s, 0), folderOf(s, files{"f": string(noise(1, 3e6))}), folderOf(s, files{"f": "old"})
		offering(s, 1, in)
		changing := eventful{os.DirFS(source), new(atomic.Int64), 30, func() { os.WriteFile(source+"/f", noise(2, 3e6+1), 0) }}
		s.FailsWith(a.Copy(s.Context(), changing, "f", targets("in", "b"), braid.CopyOptions{}), "f changed while it was being copied")
		if text, _ := os.ReadFile(in + "/f"); string(text) != "old" {
			s.Error("the old file has gone")
		}
		s.Succeeds(a.Copy(s.Context(), changing, "f", targets("in", "b"), braid.CopyOptions{}))
		holds(s, in, files{"f": string(noise(2, 3e6+1))})
	})
}

func TestAFileThatChangesThroughAMappingIsNotCopiedTorn(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		const size = 3e6
		source := folderOf(s, files{"f": string(noise(1, size))})
		f, err := os.OpenFile(source+"/f", os.O_RDWR, 0)
		s.Succeeds(err)
		mapped, err := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_WRITE, syscall.MAP_SHARED)
		s.Succeeds(errors.Join(err, f.Close()))
		s.Cleanup(func() { syscall.Munmap(mapped) })
		clear(mapped) // only the first store to a page moves the file's times
		offering(s, 1, s.TempDir())
		changing := eventful{os.DirFS(source), new(atomic.Int64), 30, func() { copy(mapped, noise(2, size)) }}
		s.FailsWith(bootForObjects(s, 0).Copy(s.Context(), changing, "f", targets("in", "b"), braid.CopyOptions{}), "changed while it was being")
	})
}

func TestACopyGoesOnAfterEitherEndRestarts(t *testing.T) {
	t.Parallel()
	for victim := range 2 {
		stage.Perform(t, 2, 1, func(s *stage.Stage) {
			sent := files{"f": string(noise(1, 6e6))}
			source, in := folderOf(s, sent), s.TempDir()
			ends := []*stage.Actor{bootForObjects(s, 0), offering(s, 1, in)}
			fatal := eventful{os.DirFS(source), new(atomic.Int64), 80, func() {
				ends[victim].Kill()
				if victim == 1 {
					time.AfterFunc(5*time.Second, func() { offering(s, 1, in) })
				}
			}}
			err := ends[0].Copy(s.Context(), fatal, "f", targets("in", "b"), braid.CopyOptions{})
			if victim == 0 {
				if _, absent := os.Stat(in + "/f"); err == nil || absent == nil {
					s.Errorf("a copy that was cut short gave %v, and its file %v", err, absent)
				}
				err = bootForObjects(s, 0).Copy(s.Context(), fatal, "f", targets("in", "b"), braid.CopyOptions{})
			}
			s.Succeeds(err)
			holds(s, in, sent)
		})
	}
}
