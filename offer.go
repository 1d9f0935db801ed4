package braid

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/host/parcel"
	"github.com/braid-net/braid/internal/host/transfer"
)

// yieldAfter is how long a copy's sender may be silent before another copy to that name takes its place.
// It is less than the other waits for the lock.
const yieldAfter = parcel.LockPatience * 3 / 5

// commitPatience is how long a closing endpoint waits for a disk that hangs amid a copy's renames.
const commitPatience = 10 * time.Second

// orderTries is how often a copy's age is asked for, before it fails because a rival may have been started later. An outage can spoil any one answer.
const orderTries = 10

// diskFault is nil but in tests, where it comes before each of a receiver's operations on its disk.
var diskFault func() error

// Folder is one in which other hosts may create and replace files, with [Endpoint.Copy]. They cannot read it.
type Folder struct {
	Name string   // by which they know it; it has no slash
	Path string   // nothing is written outside it, even through a symbolic link
	From []string // the sites whose hosts may; nil means all, and an empty list none
}

// Offer receives copies into some folders, until the result is closed. Copies that have begun then go on. It takes stream port 3.
// With no folders, it tells senders at once that there are none.
func (e *Endpoint) Offer(folders ...Folder) (io.Closer, error) {
	for n, f := range folders {
		if strings.Trim(f.Name, ".") == "" || strings.Contains(f.Name, "/") || slices.ContainsFunc(folders[:n], func(other Folder) bool { return other.Name == f.Name }) {
			return nil, fmt.Errorf("offer %q: give each folder a name of its own, with no slash", f.Name)
		}
		root, err := os.OpenRoot(f.Path)
		if err != nil {
			return nil, fmt.Errorf("offer %q: %w", f.Name, err)
		}
		if err := parcel.Recover(e.closed, root); err != nil {
			e.warnNotUndone(f.Path, err)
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

func (e *Endpoint) warnNotUndone(folder string, err error) {
	e.log.Warn("a copy that was cut short could not be undone", "folder", folder, "error", err)
}

func (e *Endpoint) serveCopy(t *talk, folders []Folder) {
	t.disk.Fault = diskFault
	accepted := e.objects.starts.Now()
	reporting, stop := context.WithCancel(e.closed)
	defer stop()
	go t.keepReporting(reporting)
	var i invitation
	if err := t.hear(&i, maxInvitation); err != nil {
		if _, broken := errors.AsType[*net.OpError](err); !broken {
			t.say(report{Error: "read the list of files: " + err.Error()})
			io.Copy(io.Discard, t)
		}
		return
	}
	t.unanswered.Store(0)
	arrival := e.objects.starts.Arrive(i.ID, i.Start, i.Age)
	if !i.Confirms { // its origin gives no age
		arrival.Narrow(accepted, i.Age)
	}
	t.arrival.Store(arrival)
	ctx := t.heed(e.closed)
	if err := t.receiveCopy(ctx, i, folders); err != nil && !interrupted(ctx, err) {
		t.say(report{Error: err.Error()})
		e.log.Warn("a copy failed", "from", t.remote, "to", i.To, "error", err)
		<-ctx.Done()
	}
}

// interrupted reports whether a copy ended for no fault of what it had stored.
func interrupted(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.Is(err, transfer.ErrWithdrawn)
}

// openOffered opens the folder of a name, if it is offered to a site.
func openOffered(folders []Folder, name, site string) (*os.Root, error) {
	if len(folders) == 0 {
		return nil, errors.New("it offers no folder; its operator can add one under offer in its node file")
	}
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
	var root *os.Root
	var destination string
	err := t.disk.Do(func() (err error) {
		root, err = openOffered(folders, name, t.remote.Site)
		if err != nil {
			return err
		}
		destination = parcel.Resolve(root, within)
		return nil
	})
	if err != nil {
		return err
	}
	defer root.Close()
	e := t.endpoint
	t.disk.Warn = func(err error) { e.warnNotUndone(root.Name(), err) }
	claiming, claimed := context.WithCancel(ctx)
	go e.displaceSilent(claiming, destination, t)
	landing, err := parcel.Land(ctx, root, within, i.Files, &t.disk)
	claimed()
	if err != nil {
		return err
	}
	defer landing.Close()
	t.ask(report{Holder: landing.Holder})
	e.driver.Do(func(time.Time) { e.objects.landing[t] = destination })
	defer e.driver.Do(func(time.Time) { delete(e.objects.landing, t) })
	if err := landing.KeepOrder(t.arrival.Load()); err != nil {
		landing.Discard()
		return err
	}
	return t.fill(ctx, i, landing)
}

// finishCommits keeps a closing endpoint until no folder is half merged, or its disk hangs. No commit begins once it is closed.
func (e *Endpoint) finishCommits() {
	<-e.closed.Done()
	for busy := true; busy; {
		busy = false
		e.driver.Do(func(time.Time) {
			for t := range e.objects.landing {
				busy = busy || (t.committing.Load() && t.disk.Stalled() < commitPatience)
			}
		})
		if busy {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// displaceSilent hangs up on any other copy to a destination whose sender is silent, until ctx ends.
func (e *Endpoint) displaceSilent(ctx context.Context, destination string, newcomer *talk) {
	for rest(ctx, reportEvery) {
		e.driver.Do(func(time.Time) {
			for t, taken := range e.objects.landing {
				if t != newcomer && taken == destination && time.Duration(t.unanswered.Load())*reportEvery >= yieldAfter {
					go t.Abort()
				}
			}
		})
	}
}

// fill sees a landing through, and passes its pieces on until the origin hangs up.
func (t *talk) fill(ctx context.Context, i invitation, landing *parcel.Landing) error {
	i.Size = int(landing.Size())
	release, err := t.fetch(ctx, i, landing, landing.TakeKept())
	if err == nil {
		err = t.commit(ctx, i, landing)
	}
	resumable := err != nil && (interrupted(ctx, err) || parcel.IsShortage(err))
	if err == nil {
		t.say(report{Done: true})
		t.endpoint.log.Info("received a copy", "from", t.remote, "to", i.To, "bytes", i.Size)
		t.endpoint.sweep(landing.Histories)
		<-ctx.Done()
	}
	release()
	if err != nil && !resumable {
		landing.Discard()
	}
	if errors.Is(err, transfer.ErrChanged) && t.resumed.Load() {
		return transfer.ErrWithdrawn // what was kept was of another version, so the origin should begin again
	}
	return err
}

// commit replaces nothing unless the disk holds the copy, and the origin still wants it after the time that it took to see that.
func (t *talk) commit(ctx context.Context, i invitation, landing *parcel.Landing) error {
	var digest transfer.Digest
	t.endpoint.driver.Do(func(time.Time) { digest = t.object.Load().Digest() })
	if err := landing.Verify(ctx, digest); err != nil {
		return err
	}
	for try := 1; ; try++ {
		if i.Confirms {
			t.ask(report{Held: int64(i.Size), Ready: true})
			select {
			case <-t.confirmed:
			case <-ctx.Done():
			}
		}
		t.committing.Store(true)
		err := landing.Commit(ctx)
		t.committing.Store(false)
		if !errors.Is(err, onset.ErrUnordered) || try == orderTries || !rest(ctx, reportEvery) {
			return err
		}
	}
}

// sweep clears a folder of needless histories, now and then. Close does not wait for it, since its disk may hang.
func (e *Endpoint) sweep(histories string) {
	e.driver.Do(func(now time.Time) {
		if now.Sub(e.objects.swept[histories]) > parcel.SweepAfter {
			e.objects.swept[histories] = now
			go parcel.Sweep(e.closed, histories)
		}
	})
}
