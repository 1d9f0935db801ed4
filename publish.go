package braid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/braid-net/braid/internal/host/parcel"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// publication is a version at its publisher. The endpoint's lock guards it.
type publication struct {
	invitation
	object    *transfer.Object
	data      io.ReaderAt
	receivers []mesh.Host
	users     int // its name, while it is the latest, and the subscribers that are fetching it
}

// wish is what a subscriber says first.
type wish struct {
	Name string `json:"name"`
	Has  uint64 `json:"has"` // the ID of its last version
}

func checkVersionName(name string) error {
	if name == "" || len(name) > 255 || !utf8.ValidString(name) {
		return errors.New("a name must be from 1 to 255 bytes of UTF-8")
	}
	return nil
}

// Publish makes data the latest version of a name, for hosts that [Endpoint.Subscribe] to this one. It waits for
// no subscriber. The number is only a label: the latest version is the one that was published last.
//
// It returns once it has copied data, and sends from the copy meanwhile.
func (e *Endpoint) Publish(name string, number uint64, data []byte) error {
	s := &snapshot{memory: make([]byte, len(data))}
	err := e.PublishFrom(name, number, s, int64(len(data)))
	for at := 0; at < len(data) && err == nil; s.filled.Store(int64(at)) {
		at += copy(s.memory[at:], data[at:min(at+maxCopy, len(data))])
	}
	return err
}

// snapshot is memory that is being filled from its start.
type snapshot struct {
	memory
	filled atomic.Int64
}

func (s *snapshot) ReadAt(p []byte, offset int64) (int, error) {
	for s.filled.Load() < offset+int64(len(p)) {
		time.Sleep(time.Millisecond)
	}
	return s.memory.ReadAt(p, offset)
}

// unchanging is a file that cannot be read once it has been written to.
type unchanging struct {
	*os.File
	modified time.Time
	digest   transfer.Digest // as it was published. A store to a mapping, for one, need not move its time
}

func newUnchanging(ctx context.Context, f *os.File, size int64) (unchanging, error) {
	info, err := f.Stat()
	if err != nil {
		return unchanging{}, err
	}
	u := unchanging{File: f, modified: info.ModTime()}
	parcel.ForgetRemote(f)
	u.digest, err = parcel.DigestOf(ctx, u, size)
	parcel.ForgetRemote(f) // or subscribers would be served this reading again, torn or not
	return u, err
}

func (f unchanging) verify(read transfer.Digest) error {
	if read != f.digest {
		return transfer.ErrChanged
	}
	return nil
}

func (f unchanging) ReadAt(p []byte, offset int64) (int, error) {
	n, unread := f.File.ReadAt(p, offset)
	if info, err := f.Stat(); err != nil || !info.ModTime().Equal(f.modified) {
		return 0, cmp.Or(err, transfer.ErrChanged)
	}
	return n, unread
}

// PublishFrom is [Endpoint.Publish] for data that need not fit in memory, and is not copied, so it must not change. If it is an
// [os.File] and does, subscribers get an error in place of that version: the call reads such a file once, to know it again.
//
// If the call succeeds and data is an [io.Closer], that is closed
// when it is no longer needed: once another version or [Endpoint.Withdraw] has followed, and subscribers have finished with it.
func (e *Endpoint) PublishFrom(name string, number uint64, data io.ReaderAt, size int64) error {
	err := errors.Join(checkVersionName(name), checkObjectSize(size), e.ended())
	var verify func(transfer.Digest) error
	if f, ok := data.(*os.File); ok && err == nil {
		var file unchanging
		file, err = newUnchanging(e.closed, f, size)
		data, verify = file, file.verify
	}
	e.driver.Lock()
	defer e.driver.Unlock()
	p := &publication{data: data, users: 1}
	if err == nil {
		p.object, p.invitation, err = e.originateLocked(data, size, mesh.Party{Kind: mesh.VersionParty, Name: name})
	}
	if err != nil {
		return fmt.Errorf("publish %q: %w", name, err)
	}
	for t, wanted := range e.objects.waiting {
		if wanted == name {
			p.receivers = append(p.receivers, t.peer)
		}
	}
	e.withdrawLocked(name)
	p.Version, p.object.Verify, e.objects.published[name] = number, verify, p
	e.objects.changed.send()
	return nil
}

// Withdraw stops offering a name. Subscribers that have begun to fetch it may finish, and others wait for its next version.
func (e *Endpoint) Withdraw(name string) { e.driver.Do(func(time.Time) { e.withdrawLocked(name) }) }

func (e *Endpoint) withdrawLocked(name string) {
	if p := e.objects.published[name]; p != nil {
		delete(e.objects.published, name)
		e.releaseLocked(p)
	}
}

func (e *Endpoint) releaseLocked(p *publication) {
	p.users--
	if p.users > 0 {
		return
	}
	go func() {
		e.closeObject(p.object)
		if closer, ok := p.data.(io.Closer); ok {
			closer.Close()
		}
	}()
}

// serveSubscriber sees one subscriber through one version.
func (e *Endpoint) serveSubscriber(t *talk) {
	var w wish
	if t.hear(&w, maxReport) != nil {
		return
	}
	var p *publication // guarded by the endpoint's lock
	connected, gone := context.WithCancel(context.Background())
	go func() {
		defer gone()
		// One that is silent may resume, unless it keeps an old version in memory.
		for wait := true; wait; {
			_, err := io.Copy(io.Discard, t)
			e.driver.Do(func(time.Time) {
				wait = errors.Is(err, os.ErrDeadlineExceeded) && (p == nil || p == e.objects.published[w.Name])
			})
		}
	}()
	var i invitation
	var receivers []mesh.Host
	err := e.await(connected, &e.objects.changed, func(time.Time) bool {
		p, e.objects.waiting[t] = e.objects.published[w.Name], w.Name
		if p == nil || p.ID == w.Has {
			return false
		}
		if !slices.Contains(p.receivers, t.peer) {
			p.receivers = append(p.receivers, t.peer)
		}
		i, receivers, p.users = p.invitation, p.receivers, p.users+1
		if err := p.object.Err(); err != nil {
			i.Error = err.Error()
		}
		return true
	})
	e.driver.Do(func(time.Time) { delete(e.objects.waiting, t) })
	if err != nil {
		return
	}
	t.invite(p.object, i, receivers)
	<-connected.Done()
	e.driver.Do(func(time.Time) { e.releaseLocked(p) })
}
