package braid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/host/parcel"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Target is where a copy goes.
type Target struct {
	Host Addr // its port is ignored
	// Path is the name of a folder that the host offers, and then the copy's path within it, as in "models/run7/last.pt".
	// If it is only that name, or ends in a slash, the copy keeps its own name within that folder.
	Path string
}

func (t Target) String() string { return fmt.Sprintf("%s/%d:%s", t.Host.Site, t.Host.Host, t.Path) }

// CopyOptions change what [Endpoint.Copy] does.
type CopyOptions struct {
	// Patience is how long a target may be silent or not running, or its disk may hang, before it is given up. The default is a minute.
	Patience time.Duration
	// Progress, if set, is told a few times a second how many bytes a target holds. Calls for different targets may overlap.
	Progress func(target int, held, size int64)
}

// Copy sends a file or a folder of fsys to hosts that [Endpoint.Offer] a folder, as background traffic, with half the usual share if several sites receive.
// It returns nil once every target has an exact copy,
// synced to its disk. Otherwise its error names each target that may have none, and why; the others have theirs.
//
// A file appears whole or not at all, and replaces one of its name. So does a new folder. A folder that exists gets all the files or none, and keeps its others.
// It never replaces a file of a copy that was started later, and fails instead.
// A copy that is cut short resumes from what its targets hold, in this call or a later one.
func (e *Endpoint) Copy(ctx context.Context, fsys fs.FS, name string, targets []Target, options CopyOptions) error {
	sent := e.objects.starts.Begin(ctx)
	source, err := parcel.List(ctx, fsys, name)
	if err != nil {
		return fmt.Errorf("copy: %w", err)
	}
	c := copying{endpoint: e, sent: sent, patience: cmp.Or(options.Patience, objectPatience)}
	e.driver.Do(func(time.Time) {
		c.hosts, err = e.resolveTargets(targets)
		if err == nil {
			c.object, c.invitation, err = e.originateLocked(source, source.Size(), partyOfCopy(targets))
		}
	})
	if err != nil {
		return fmt.Errorf("copy %s: %w", name, err)
	}
	defer e.closeObject(c.object)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.Files, c.Confirms, c.over = source.Manifest, true, ctx
	c.object.Verify = func(read transfer.Digest) error { return source.Verify(ctx, read) }
	go e.await(ctx, &e.objects.changed, func(time.Time) bool {
		if err := c.object.Err(); err != nil {
			cancel(err)
		}
		return false
	})
	failures := make([]error, len(targets))
	var all sync.WaitGroup
	for n, target := range targets {
		all.Go(func() {
			err := c.deliver(ctx, target.Host, target.pathOf(name), func(held int64) {
				if options.Progress != nil {
					options.Progress(n, held, source.Size())
				}
			})
			if err != nil {
				failures[n] = fmt.Errorf("copy to %v: %w", target, err)
			}
		})
	}
	all.Wait()
	return errors.Join(failures...)
}

// pathOf returns the whole path of a file's copy.
func (t Target) pathOf(name string) string {
	if clean := path.Clean(t.Path); !strings.Contains(clean, "/") || strings.HasSuffix(t.Path, "/") || strings.HasSuffix(t.Path, "/.") {
		return path.Join(clean, path.Base(name))
	}
	return path.Clean(t.Path)
}

// partyOfCopy goes by the offered folder of the first target.
func partyOfCopy(targets []Target) mesh.Party {
	if len(targets) == 0 {
		return mesh.Party{}
	}
	folder, _, _ := strings.Cut(path.Clean(targets[0].Path), "/")
	return mesh.Party{Kind: mesh.CopyParty, Name: folder}
}

// resolveTargets needs the endpoint locked.
func (e *Endpoint) resolveTargets(targets []Target) (hosts []mesh.Host, err error) {
	for _, target := range targets {
		h, err := e.resolve(target.Host)
		switch {
		case err != nil:
			return nil, err
		case slices.Contains(hosts, h):
			return nil, fmt.Errorf("%v: that host is named twice", target)
		case target.Path == "" || !fs.ValidPath(path.Clean(target.Path)) || slices.Contains(strings.Split(target.Path, "/"), ".."):
			return nil, fmt.Errorf("%v: a path begins with the name of an offered folder, as in models/run7/, and does not go upwards", target)
		}
		hosts = append(hosts, h)
	}
	return hosts, nil
}

// copying is one call of Copy.
type copying struct {
	invitation
	endpoint *Endpoint
	sent     onset.Sent
	object   *transfer.Object
	hosts    []mesh.Host
	over     context.Context
	patience time.Duration
}

var errSilent = errors.New("the target is silent")

// deliver sees one target through, and invites it again if it restarts.
func (c *copying) deliver(ctx context.Context, host Addr, to string, progress func(held int64)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(c.patience, func() { cancel(errSilent) })
	defer silence.Stop()
	i := c.invitation
	i.To, i.Start = to, c.sent.Start
	for refused := false; ; rest(ctx, redialEvery) {
		err := c.try(ctx, host, &i, func(held int64) {
			refused = false
			silence.Reset(c.patience)
			progress(held)
		})
		switch cause := context.Cause(ctx); {
		case err == nil:
			return nil
		case cause == errSilent && refused:
			return errors.New("it offers no folder, or it has stopped")
		case cause == errSilent:
			return fmt.Errorf("no answer for %v; check that its agent is running: %w", c.patience, os.ErrDeadlineExceeded)
		case cause != nil:
			return cause
		case errors.Is(err, ErrRefused): // as it also is by a host that is starting or stopping
			refused = true
		case !errors.Is(err, ErrReset):
			return err
		}
	}
}

func (c *copying) try(ctx context.Context, host Addr, next *invitation, progress func(held int64)) error {
	host.Port = copyPort
	conn, err := c.endpoint.Dial(ctx, host.String())
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, conn.Abort)
	t, i := newTalk(conn, 0), *next
	i.Age = c.sent.Age()
	inviting, invited := context.WithCancel(ctx)
	go func() { // reports come while a long list crosses
		defer invited()
		t.invite(c.object, i, c.hosts)
	}()
	for {
		var r report
		switch err := t.hear(&r, maxReport); {
		case err != nil:
			return err
		case r.Error != "":
			return errors.New(r.Error)
		case r.Done:
			stop()
			progress(int64(c.Size))
			go c.linger(t)
			return nil
		case r.StalledMS > c.patience.Milliseconds():
			return fmt.Errorf("its disk has not answered for %v, or it can open no more files: %w", c.patience, os.ErrDeadlineExceeded)
		case r.Holder != 0:
			next.Files.Holder = r.Holder
		case r.Resumed:
			c.endpoint.driver.Do(func(time.Time) { c.object.Skim() })
		}
		if r.Holder == 0 {
			progress(r.Held)
		}
		if r.Start != nil {
			next.Start = r.Start
		}
		if r.Start != nil || inviting.Err() != nil { // it is a sign of life too
			t.say(rejoinder{r.Clock, c.sent.Age(), r.Ready && ctx.Err() == nil})
		}
	}
}

// linger keeps a target that is done passing pieces on, until the copy is over.
func (c *copying) linger(t *talk) {
	context.AfterFunc(c.over, t.Abort)
	for t.hear(new(report), maxReport) == nil {
		t.say(nil)
	}
}
