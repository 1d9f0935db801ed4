package braid

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/host/parcel"
	"github.com/braid-net/braid/internal/host/transfer"
)

// Folder is one in which other hosts may create and replace files, with [Endpoint.Copy]. They cannot read it.
type Folder struct {
	Name string   // by which they know it; it has no slash
	Path string   // nothing is written outside it, even through a symbolic link
	From []string // the sites whose hosts may; nil means all, and an empty list none
}

// Offer receives copies into some folders, until the result is closed. Copies that have begun then go on. It takes stream port 3.
func (e *Endpoint) Offer(folders ...Folder) (io.Closer, error) {
	for n, f := range folders {
		if strings.Trim(f.Name, ".") == "" || strings.Contains(f.Name, "/") || slices.ContainsFunc(folders[:n], func(other Folder) bool { return other.Name == f.Name }) {
			return nil, fmt.Errorf("offer %q: give each folder a name of its own, with no slash", f.Name)
		}
		root, err := os.OpenRoot(f.Path)
		if err != nil {
			return nil, fmt.Errorf("offer %q: %w", f.Name, err)
		}
		root.Close()
	}
	l, err := e.Listen(copyPort)
	if err != nil {
		return nil, err
	}
	folders = slices.Clone(folders)
	go serveTalks(l, func(t *talk) { e.serveCopy(t, folders) })
	return l, nil
}

func (e *Endpoint) serveCopy(t *talk, folders []Folder) {
	var i invitation
	err := t.hear(&i, maxInvitation)
	ctx := t.keepInTouch(e.closed)
	if err == nil {
		err = t.receiveCopy(ctx, i, folders)
	}
	if err != nil && !interrupted(ctx, err) {
		e.log.Warn("a copy failed", "from", t.remote, "to", i.To, "error", err)
		t.say(report{Error: err.Error()})
		<-ctx.Done()
	}
}

// interrupted reports whether a copy ended for no fault of what it had stored.
func interrupted(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.Is(err, transfer.ErrWithdrawn)
}

// openOffered opens the folder of a name, if it is offered to a site.
func openOffered(folders []Folder, name, site string) (*os.Root, error) {
	var others []string
	for _, f := range folders {
		switch {
		case f.From != nil && !slices.Contains(f.From, site):
		case f.Name == name:
			return os.OpenRoot(f.Path)
		default:
			others = append(others, f.Name)
		}
	}
	return nil, fmt.Errorf("it offers %s no folder named %q, only %q", site, name, others)
}

func (t *talk) receiveCopy(ctx context.Context, i invitation, folders []Folder) error {
	name, within, _ := strings.Cut(i.To, "/")
	root, err := openOffered(folders, name, t.remote.Site)
	if err != nil {
		return err
	}
	defer root.Close()
	landing, err := parcel.Land(ctx, root, within, i.Files)
	if err != nil {
		return err
	}
	defer landing.Close()
	i.Size = int(landing.Size())
	release, err := t.fetch(ctx, i, landing, landing.TakeKept())
	resumable := err != nil && interrupted(ctx, err)
	if err == nil {
		err = landing.Commit()
	}
	if err == nil {
		t.say(report{Done: true})
		t.endpoint.log.Info("received a copy", "from", t.remote, "to", i.To, "bytes", i.Size)
		<-ctx.Done()
	}
	release()
	if err != nil && !resumable {
		landing.Discard()
	}
	return err
}
