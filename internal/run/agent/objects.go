package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/onset"
)

// Versions and copies need no job. Their bytes stay in a file or a folder that the request carries.

type objectRequest struct {
	Name          string   `json:"name"`
	Number        uint64   `json:"number"`
	Size          int64    `json:"size"`
	Targets       []target `json:"targets"`
	onset.Command          // a copy's
}

type target struct {
	Address string `json:"address"`
	Path    string `json:"path"`
}

type objectReply struct {
	Number uint64  `json:"number,omitempty"`
	Size   int64   `json:"size,omitempty"`
	Held   []int64 `json:"held,omitempty"`
}

// objects is what one connection has of them.
type objects struct {
	subscription *braid.Subscription // owned by the handling goroutine
	subscribed   [2]string           // to which address and name
	served       *os.File            // what the subscription has borrowed, and guards
	opener       *net.UnixConn       // for its next copy; owned by the handling goroutine

	mu       sync.Mutex
	progress objectReply // of its last copy
}

// objectRequests begin a request, and return what waits for its answer. They borrow its file until then.
var objectRequests = map[string]func(*rank, request, *os.File) (wait func() (objectReply, error), err error){
	"publish": (*rank).publish, "withdraw": (*rank).withdraw, "receive": (*rank).receive,
	"opener": (*rank).takeOpener, "copy": (*rank).copy, "progress": (*rank).progress,
}

func (r *rank) handleObject(req arrival) {
	var file *os.File
	var wait func() (objectReply, error)
	var err error
	if req.Type != "withdraw" && req.Type != "progress" {
		file, err = duplicate(req.file)
	}
	if err == nil {
		wait, err = objectRequests[req.Type](r, req.request, file)
	}
	r.background.Go(func() {
		defer file.Close()
		var answer reply
		if wait != nil {
			answer.objectReply, err = wait()
		}
		r.send(req.ID, answer, err)
	})
}

func duplicate(file *os.File) (*os.File, error) {
	if file == nil {
		return nil, errors.New("the request must carry a file descriptor")
	}
	fd, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("keep the request's file: %w", err)
	}
	return os.NewFile(uintptr(fd), "shared memory"), nil
}

func (r *rank) publish(req request, file *os.File) (func() (objectReply, error), error) {
	kept, err := duplicate(file)
	if err == nil {
		err = r.agent.endpoint.PublishFrom(req.Name, req.Number, growing{kept, r.ctx}, req.Size)
	}
	if err != nil {
		kept.Close()
	}
	return nil, err
}

// growing is a file to which its rank is still appending, so that the first pieces leave while the rest are copied.
type growing struct {
	*os.File
	connected context.Context
}

func (g growing) ReadAt(p []byte, offset int64) (int, error) {
	for connected := true; ; connected = sleep(g.connected, time.Millisecond) {
		if n, err := g.File.ReadAt(p, offset); err != io.EOF {
			return n, err
		} else if !connected {
			return n, errors.New("its process ended before it had written all of it")
		}
	}
}

func (r *rank) withdraw(req request, _ *os.File) (func() (objectReply, error), error) {
	r.agent.endpoint.Withdraw(req.Name)
	return nil, nil
}

func (r *rank) receive(req request, file *os.File) (func() (objectReply, error), error) {
	o := &r.objects
	publisher, err := braid.ParseAddr(req.Address)
	switch asked := [2]string{req.Address, req.Name}; {
	case err != nil:
		return nil, err
	case o.subscription == nil:
		o.subscription, o.subscribed = r.agent.endpoint.Subscribe(publisher, req.Name), asked
		r.background.Go(func() {
			<-r.ctx.Done()
			o.subscription.Close()
			o.served.Close()
		})
	case o.subscribed != asked:
		return nil, errors.New("a connection can subscribe to only one name")
	}
	return func() (answer objectReply, err error) {
		answer.Number, err = o.subscription.NextInto(r.ctx, func(size int64) (braid.Storage, error) {
			o.served.Close()
			served, err := duplicate(file)
			o.served, answer.Size = served, size
			return served, errors.Join(err, file.Truncate(size))
		})
		return answer, err
	}, nil
}

func (r *rank) takeOpener(_ request, socket *os.File) (func() (objectReply, error), error) {
	if r.objects.opener != nil {
		return nil, errors.New("the next copy has an opener already")
	}
	opener, err := packetConn(socket)
	if err == nil {
		r.objects.opener = opener
		context.AfterFunc(r.ctx, func() { opener.Close() })
	}
	return nil, err
}

func (r *rank) copy(req request, folder *os.File) (func() (objectReply, error), error) {
	var targets []braid.Target
	for _, t := range req.Targets {
		host, err := braid.ParseAddr(t.Address)
		if err != nil {
			return nil, err
		}
		targets = append(targets, braid.Target{Host: host, Path: t.Path})
	}
	o, held := &r.objects, make([]int64, len(targets))
	options := braid.CopyOptions{Patience: req.timeout(), Progress: func(target int, bytes, size int64) {
		o.mu.Lock()
		defer o.mu.Unlock()
		held[target], o.progress = bytes, objectReply{Size: size, Held: held}
	}}
	ctx := r.ctx
	if req.Command.WallNS > 0 {
		ctx = onset.WithCommand(ctx, req.Command.Started())
	}
	files := newClientFiles(folder, o.opener)
	o.opener = nil
	return func() (objectReply, error) {
		defer files.close()
		return objectReply{}, r.agent.endpoint.Copy(ctx, files, req.Name, targets, options)
	}, nil
}

func (r *rank) progress(request, *os.File) (func() (objectReply, error), error) {
	return func() (objectReply, error) {
		o := &r.objects
		o.mu.Lock()
		defer o.mu.Unlock()
		return objectReply{Size: o.progress.Size, Held: slices.Clone(o.progress.Held)}, nil
	}, nil
}
