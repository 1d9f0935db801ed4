package braid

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

	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

func (s *stage) bootForObjects(site mesh.Site) *actor {
	a := s.boot(site, 0)
	a.log = slog.New(slog.DiscardHandler)
	a.node = new(config.Node)
	a.serveObjects()
	a.setClock("first boot", time.Unix(int64(site)*1e6, 0), 0)
	return a
}

// setClock gives a host clocks that follow the stage's time. Its wall clock is wrong by so much.
func (a *actor) setClock(boot string, booted time.Time, wrong time.Duration) {
	host := fmt.Sprint(a.core.Self())
	a.objects.starts = onset.NewReceiver(onset.Clock{Host: host, Name: host + boot,
		Now: func() time.Duration { return time.Since(booted) }, Wall: func() time.Time { return time.Now().Add(wrong) }})
}

func (s *stage) succeeds(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *stage) failsWith(err error, text string) {
	s.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		s.Errorf("got %v, want %q", err, text)
	}
}

func noise(seed uint64, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

// versionOf has a size of its own for each number, and none for 0.
func versionOf(number uint64) []byte { return noise(number, int(number)*150_001) }

func (s *stage) next(from *Subscription) uint64 {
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
	perform(t, 3, 1, func(s *stage) {
		const versions = 12
		a, b, c := s.bootForObjects(0), s.bootForObjects(1), s.bootForObjects(2)
		go func() {
			for number := range uint64(versions + 1) {
				time.Sleep(300 * time.Millisecond)
				data := versionOf(number)
				a.Publish("weights", number, data)
				clear(data)
			}
		}()
		at := []*actor{a, b, b, c} // on the publisher's host too, and two on one
		together(len(at), func(i int) {
			from := at[i].Subscribe(Addr{Site: "a"}, "weights")
			defer from.Close()
			for last := s.next(from); last < versions; {
				time.Sleep(time.Duration(i/3) * time.Second)
				before := last
				last = s.next(from)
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
	memory
	written atomic.Int64
}

func (c *counted) WriteAt(p []byte, offset int64) (int, error) {
	c.written.Add(int64(len(p)))
	return c.memory.WriteAt(p, offset)
}

func TestASubscriberResumesAfterAnOutageAndFollowsARestartedPublisher(t *testing.T) {
	t.Parallel()
	perform(t, 2, 1, func(s *stage) {
		a, b := s.bootForObjects(0), s.bootForObjects(1)
		from := b.Subscribe(Addr{Site: "a"}, "weights")
		data := &watched{Reader: bytes.NewReader(versionOf(40)), halfway: func() {
			s.split(0)
			time.AfterFunc(3*objectPatience, func() { s.split() })
		}}
		s.succeeds(a.PublishFrom("weights", 40, data, data.Size()))
		got, tries := &counted{memory: make(memory, data.Size())}, 0
		_, err := from.NextInto(s.Context(), func(int64) (Storage, error) {
			tries++
			return got, nil
		})
		if err != nil || tries != 1 || !bytes.Equal(got.memory, versionOf(40)) {
			s.Errorf("it began %d times, and ended with %v", tries, err)
		}
		if got.written.Load() != data.Size() || data.read.Load() >= 2*data.Size() {
			s.Errorf("for %d bytes, %d were read and %d written", data.Size(), data.read.Load(), got.written.Load())
		}
		a.Withdraw("weights")
		s.until("the data is let go", data.closed.Load)
		time.AfterFunc(time.Second, func() {
			a.kill()
			s.bootForObjects(0).Publish("weights", 2, versionOf(2))
		})
		if s.next(from) != 2 {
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
	perform(t, 2, 1, func(s *stage) {
		a, b, folder := s.bootForObjects(0), s.bootForObjects(1), s.folderOf(files{"f": "old"})
		f, err := os.Open(folder + "/f")
		s.succeeds(errors.Join(err, os.Chtimes(folder+"/f", time.Time{}, time.Unix(1, 0))))
		s.succeeds(a.PublishFrom("weights", 1, f, 3))
		s.succeeds(os.WriteFile(folder+"/f", []byte("new"), 0))
		_, _, err = b.Subscribe(Addr{Site: "a"}, "weights").Next(s.Context())
		s.failsWith(err, "version 1 failed at its publisher: the data changed")
	})
}

// files has each one's contents, by its path.
type files map[string]string

func (s *stage) folderOf(contents files) string {
	folder := s.TempDir()
	for name, text := range contents {
		name = filepath.Join(folder, name)
		s.succeeds(errors.Join(os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, []byte(text), 0o644)))
	}
	return folder
}

func (s *stage) holds(folder string, want files) {
	s.Helper()
	got := files{}
	s.succeeds(fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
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

func (s *stage) offering(site mesh.Site, folder string, from ...string) *actor {
	a := s.bootForObjects(site)
	_, err := a.Offer(Folder{"in", folder, from})
	s.succeeds(err)
	return a
}

func targets(path string, sites ...string) (all []Target) {
	for _, site := range sites {
		all = append(all, Target{Addr{Site: site}, path})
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
	perform(t, 6, 1, func(s *stage) {
		sent := files{"run/big": string(noise(1, 1e6)), "run/deep/er/empty": "", "run/na me é": "x"}
		for i := range 20 {
			sent[fmt.Sprint("run/small/", i)] = string(noise(uint64(i), 999*i))
		}
		source, fresh, used, private := s.folderOf(sent), s.TempDir(), s.folderOf(files{"run/big": "old", "run/other": "kept"}), s.TempDir()
		s.succeeds(os.Symlink("big", source+"/run/link"))
		sent["run/link"] = sent["run/big"]
		s.offering(1, fresh)
		s.offering(2, used, "a")
		s.offering(3, private, "b")
		s.bootForObjects(4)
		err := s.bootForObjects(0).Copy(s.Context(), os.DirFS(source), "run", targets("in", "b", "c", "d", "e", "f"), CopyOptions{})
		s.failsWith(err, `copy to d/0:in: it offers a no folder named "in"`)
		s.failsWith(err, "copy to e/0:in: it offers no folder")
		s.failsWith(err, "copy to f/0:in: no answer for 1m0s")
		if strings.Count(err.Error(), "copy to") != 3 {
			s.Error(err)
		}
		s.holds(fresh, sent)
		sent["run/other"] = "kept"
		s.holds(used, sent)
		s.holds(private, nil)
	})
}

func TestACopyStaysWithinTheOfferedFolder(t *testing.T) {
	t.Parallel()
	perform(t, 2, 1, func(s *stage) {
		a, source, outer := s.bootForObjects(0), os.DirFS(s.folderOf(files{"f": "new"})), s.folderOf(files{"in/d/x": "", "out/f": "old"})
		s.succeeds(errors.Join(os.Symlink("../out", outer+"/in/link"), os.Symlink("../out/f", outer+"/in/f")))
		s.offering(1, outer+"/in")
		for path, want := range map[string]string{"in/../out/": "upwards", outer + "/out/": "offered folder", "in/link/": "link", "out": "no folder named", "in/d": "is a folder"} {
			s.failsWith(a.Copy(s.Context(), source, "f", targets(path, "b"), CopyOptions{}), want)
		}
		s.failsWith(a.Copy(s.Context(), source, ".", targets("in/link", "b"), CopyOptions{}), "link is a link there")
		for _, path := range []string{"in", "in/d/", "in/new/name"} {
			s.succeeds(a.Copy(s.Context(), source, "f", targets(path, "b"), CopyOptions{}))
		}
		s.holds(outer, files{"in/d/x": "", "out/f": "old", "in/f": "new", "in/d/f": "new", "in/new/name": "new"})
	})
}

func TestAFileThatChangesMeanwhileLeavesTheOldOneInPlace(t *testing.T) {
	t.Parallel()
	perform(t, 2, 1, func(s *stage) {
		a, source, in := s.bootForObjects(0), s.folderOf(files{"f": string(noise(1, 3e6))}), s.folderOf(files{"f": "old"})
		s.offering(1, in)
		changing := eventful{os.DirFS(source), new(atomic.Int64), 30, func() { os.WriteFile(source+"/f", noise(2, 3e6+1), 0) }}
		s.failsWith(a.Copy(s.Context(), changing, "f", targets("in", "b"), CopyOptions{}), "f changed while it was being copied")
		if text, _ := os.ReadFile(in + "/f"); string(text) != "old" {
			s.Error("the old file has gone")
		}
		s.succeeds(a.Copy(s.Context(), changing, "f", targets("in", "b"), CopyOptions{}))
		s.holds(in, files{"f": string(noise(2, 3e6+1))})
	})
}

func TestAFileThatChangesThroughAMappingIsNotCopiedTorn(t *testing.T) {
	t.Parallel()
	perform(t, 2, 1, func(s *stage) {
		const size = 3e6
		source := s.folderOf(files{"f": string(noise(1, size))})
		f, err := os.OpenFile(source+"/f", os.O_RDWR, 0)
		s.succeeds(err)
		mapped, err := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_WRITE, syscall.MAP_SHARED)
		s.succeeds(errors.Join(err, f.Close()))
		s.Cleanup(func() { syscall.Munmap(mapped) })
		clear(mapped) // only the first store to a page moves the file's times
		s.offering(1, s.TempDir())
		changing := eventful{os.DirFS(source), new(atomic.Int64), 30, func() { copy(mapped, noise(2, size)) }}
		s.failsWith(s.bootForObjects(0).Copy(s.Context(), changing, "f", targets("in", "b"), CopyOptions{}), "changed while it was being")
	})
}

func TestACopyGoesOnAfterEitherEndRestarts(t *testing.T) {
	t.Parallel()
	for victim := range 2 {
		perform(t, 2, 1, func(s *stage) {
			sent := files{"f": string(noise(1, 6e6))}
			source, in := s.folderOf(sent), s.TempDir()
			ends := []*actor{s.bootForObjects(0), s.offering(1, in)}
			fatal := eventful{os.DirFS(source), new(atomic.Int64), 80, func() {
				ends[victim].kill()
				if victim == 1 {
					time.AfterFunc(5*time.Second, func() { s.offering(1, in) })
				}
			}}
			err := ends[0].Copy(s.Context(), fatal, "f", targets("in", "b"), CopyOptions{})
			if victim == 0 {
				if _, absent := os.Stat(in + "/f"); err == nil || absent == nil {
					s.Errorf("a copy that was cut short gave %v, and its file %v", err, absent)
				}
				err = s.bootForObjects(0).Copy(s.Context(), fatal, "f", targets("in", "b"), CopyOptions{})
			}
			s.succeeds(err)
			s.holds(in, sent)
		})
	}
}
