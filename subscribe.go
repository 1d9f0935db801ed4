package braid

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/braid-net/braid/internal/host/transfer"
)

// Storage is where a version is put, such as an [os.File]. Several goroutines use it at once, at different offsets.
type Storage interface {
	io.ReaderAt
	io.WriterAt
}

// Subscription follows the latest version of a name.
type Subscription struct {
	endpoint  *Endpoint
	publisher Addr
	closed    context.Context
	close     func()

	mu      sync.Mutex // before the endpoint's lock
	wish    wish
	release func() // the last version's storage
}

// Subscribe follows what a host publishes under a name. The host need not be running yet. The address's port is ignored.
func (e *Endpoint) Subscribe(publisher Addr, name string) *Subscription {
	publisher.Port = publishPort
	s := &Subscription{endpoint: e, publisher: publisher, wish: wish{Name: name}, release: func() {}}
	s.closed, s.close = context.WithCancel(context.Background())
	return s
}

// Next waits until the latest version is another than it last returned, and returns all of that one. Versions in between are skipped.
// It waits through outages and restarts, until ctx ends; what it had fetched is then dropped.
//
// Other subscribers are served from data until the next version begins to come, so leave it unchanged until then.
func (s *Subscription) Next(ctx context.Context) (number uint64, data []byte, err error) {
	number, err = s.NextInto(ctx, func(size int64) (Storage, error) {
		data = make([]byte, size)
		return memory(data), nil
	})
	if err != nil {
		return 0, nil, err
	}
	return number, data, nil
}

type memory []byte

func (m memory) ReadAt(p []byte, offset int64) (int, error)  { return copy(p, m[offset:]), nil }
func (m memory) WriteAt(p []byte, offset int64) (int, error) { return copy(m[offset:], p), nil }

// NextInto is [Subscription.Next] for a version that need not fit in memory. It calls open for each version that it begins to fetch, and if it
// succeeds, the last storage holds that version. Each is borrowed until the next call of open, or until Close.
func (s *Subscription) NextInto(ctx context.Context, open func(size int64) (Storage, error)) (number uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.closed, func() { cancel(net.ErrClosed) })()
	err = checkVersionName(s.wish.Name)
	if s.closed.Err() != nil {
		err = net.ErrClosed
	}
	for err == nil {
		number, err = s.try(ctx, open)
		switch {
		case err == nil:
			return number, nil
		case ctx.Err() != nil, errors.Is(err, ErrRefused), errors.Is(err, ErrReset), errors.Is(err, transfer.ErrWithdrawn):
			rest(ctx, redialEvery)
			err = context.Cause(ctx)
		}
	}
	return 0, fmt.Errorf("receive %q from %v: %w", s.wish.Name, s.publisher, err)
}

func (s *Subscription) try(ctx context.Context, open func(size int64) (Storage, error)) (number uint64, err error) {
	c, err := s.endpoint.dial(ctx, s.publisher)
	if err != nil {
		return 0, err
	}
	defer c.Abort()
	defer context.AfterFunc(ctx, c.Abort)()
	t := newTalk(c, 0)
	t.say(s.wish)
	var i invitation
	switch err := t.hear(&i, maxInvitation); {
	case err != nil:
		return 0, err
	case i.Size < 0 || i.Size > transfer.MaxObject:
		return 0, fmt.Errorf("version %d is said to have %d bytes", i.Version, i.Size)
	case i.Error != "":
		s.wish.Has = i.ID
		return 0, fmt.Errorf("version %d failed at its publisher: %s", i.Version, i.Error)
	}
	s.letGo()
	into, err := open(int64(i.Size))
	if err != nil {
		return 0, err
	}
	connected := t.heed(ctx)
	go t.keepReporting(connected)
	s.release, err = t.fetch(connected, i, into, nil)
	if err != nil {
		s.letGo()
		return 0, err
	}
	s.wish.Has = i.ID
	return i.Version, nil
}

func (s *Subscription) letGo() {
	s.release()
	s.release = func() {}
}

// Close ends the subscription, and any call that waits.
func (s *Subscription) Close() error {
	s.close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.letGo()
	return nil
}
