package parcel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// LockPatience lets a try that has just been cut short leave.
const LockPatience = 5 * time.Second

// claim is the sole right to write a destination. Its disk is the folder that holds that, and is opened once.
//
// The lock may be deleted, or not reach other machines. So a claim works only in folders named by its id, and renames
// another's to its own before it uses it. The other can then change nothing more, and fails.
type claim struct {
	disk
	offered  disk
	to       string // within the offered folder
	resolved string // the same, with no link on the way, as of the claim's last turn
	name     string // the last part of that
	partial  string
	lock     *os.File
	id       uint64 // drawn at random, for the names of its own folders
	hasSpare bool   // its try may hold the only name of an old file
	mayStay  bool   // its merge has shown the new files, and is not known to have taken them back
}

// hidden returns the name of something that Braid keeps for another name.
func hidden(prefix, name string) string { return fmt.Sprintf("%s%016x", prefix, xxh3.HashString(name)) }

// newClaim locks a destination, and undoes any merge into it that was cut short.
func newClaim(ctx context.Context, offered disk, to string) (*claim, error) {
	c := &claim{disk: disk{watch: offered.watch}, offered: offered, id: rand.Uint64(), to: to, name: path.Base(to), partial: hidden(partialPrefix, path.Base(to))}
	for began := time.Now(); ; time.Sleep(30 * time.Millisecond) {
		err := c.inTurn(ctx, func() error {
			if err := c.watch.Do(c.tryLock); err != nil {
				return err
			}
			return c.newMerge().recover()
		})
		if err == nil {
			return c, nil
		}
		c.close()
		taken := errors.Is(err, unix.EWOULDBLOCK)
		switch {
		case (taken || errors.Is(err, fs.ErrNotExist)) && time.Since(began) < LockPatience: // its last holder may just have removed the folder
		case taken:
			return nil, c.errTaken()
		default:
			return nil, err
		}
	}
}

func (c *claim) errTaken() error {
	return fmt.Errorf("another copy is writing %s; of hosts that share a file system, name only one", c.to)
}

func (c *claim) tryLock() (err error) {
	c.close()
	if err := c.offered.root.MkdirAll(path.Dir(c.to), 0o777); err != nil {
		return err
	}
	c.root, err = c.offered.root.OpenRoot(path.Dir(c.to))
	if err != nil {
		return err
	}
	if err := c.root.Mkdir(c.partial, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	c.lock, err = c.root.OpenFile(path.Join(c.partial, lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		err = os.NewSyscallError("flock", unix.Flock(int(c.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB))
	}
	if err != nil {
		return err
	}
	return c.checkLock()
}

// checkLock fails if the lock has been deleted, so that another copy may have made its own.
func (c *claim) checkLock() error {
	named, err := c.look(path.Join(c.partial, lockName))
	if err != nil {
		return err
	}
	if locked, _ := c.lock.Stat(); !os.SameFile(locked, named) {
		return fmt.Errorf("%s was deleted during the copy: %w", c.partial, fs.ErrNotExist)
	}
	return nil
}

// checkPlace fails unless the offered path, and the destination's within it, still lead to the folders that were opened.
func (c *claim) checkPlace() error {
	return c.watch.Do(func() error {
		within, err := c.offered.root.Stat(path.Dir(c.to))
		if err := checkSame(c.root, within, err, path.Dir(c.to)); err != nil {
			return err
		}
		offered, err := os.Stat(c.offered.root.Name())
		return checkSame(c.offered.root, offered, err, "the offered folder")
	})
}

// checkSame compares an open folder with the results of a Stat.
func checkSame(root *os.Root, named fs.FileInfo, unseen error, shown string) error {
	opened, err := root.Stat(".")
	if err := ifThere(cmp.Or(unseen, err)); err != nil || os.SameFile(opened, named) {
		return err
	}
	return errMoved(shown)
}

// syncWay syncs the folders above the destination, since tryLock may have made any of them.
func (c *claim) syncWay() (err error) {
	for folder := c.to; folder != "." && err == nil; {
		folder = path.Dir(folder)
		err = c.offered.syncFolders(folder)
		if errors.Is(err, fs.ErrNotExist) {
			return errMoved(folder)
		}
	}
	return err
}

// Resolve returns the absolute path of a destination, with no link on the way to it.
func Resolve(offered *os.Root, to string) string {
	return filepath.Join(followLinks(filepath.Join(followLinks(offered.Name()), path.Dir(to))), path.Base(to))
}

// followLinks resolves as much of a path as exists.
func followLinks(name string) string {
	if working, err := os.Getwd(); err == nil && !filepath.IsAbs(name) {
		name = working + "/" + name // Join would take ".." before the link that it follows
	}
	if resolved, err := filepath.EvalSymlinks(name); err == nil {
		return resolved
	}
	if filepath.Dir(name) == name {
		return name
	}
	return filepath.Join(followLinks(filepath.Dir(name)), filepath.Base(name))
}

// release gives up the lock, and removes the partial folder if that is empty.
func (c *claim) release() {
	if c.checkLock() == nil {
		_ = c.remove(path.Join(c.partial, lockName))
	}
	c.lock.Close() // NFS and FUSE keep a deleted file in its folder while it is open
	_ = c.remove(c.partial)
}

func (c *claim) close() {
	c.lock.Close()
	if c.root != nil {
		c.root.Close()
	}
}

// turns is a queue of this process's claims that are changing names.
var turns struct {
	sync.Mutex
	queue []*turn
}

type turn struct {
	path string // with a slash at its end
	over chan struct{}
}

// inTurn does work once all that came earlier for the same destination, one within it or one around it, is over.
// So no copy sees a folder that another is merging into, and a late one cannot replace what has been confirmed since.
func (c *claim) inTurn(ctx context.Context, work func() error) error {
	own := &turn{over: make(chan struct{})}
	if err := c.watch.Do(func() (err error) {
		own.path = Resolve(c.offered.root, c.to) + "/"
		c.resolved, err = filepath.Rel(followLinks(c.offered.root.Name()), own.path)
		return err
	}); err != nil {
		return err
	}
	turns.Lock()
	earlier := slices.Clone(turns.queue)
	turns.queue = append(turns.queue, own)
	turns.Unlock()
	defer func() {
		turns.Lock()
		defer turns.Unlock()
		turns.queue = slices.DeleteFunc(turns.queue, func(t *turn) bool { return t == own })
		close(own.over)
	}()
	err := c.watch.Do(func() error {
		for _, t := range earlier {
			if strings.HasPrefix(t.path, own.path) || strings.HasPrefix(own.path, t.path) {
				select {
				case <-t.over:
				case <-ctx.Done():
				}
			}
		}
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	return work()
}
