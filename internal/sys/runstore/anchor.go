package runstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Anchor is a panel.Anchor in the machine's memory, which no backup or snapshot of a disk brings back. It is not safe for concurrent use.
type Anchor struct {
	Path string
	// OnFault, if set, is told when it first cannot be saved.
	OnFault func(error)

	wanted, failing bool
	life, mark      uint64
	revision        uint32 // of the relay's cluster file
}

// mostMissed is how many revisions of the cluster file may pass while the relay is stopped. With two,
// one could have given its place to another relay or another address, and the next have given it back.
const mostMissed = 1

// AnchorPath returns the path for a relay, given bytes that no other relay of any cluster has. It does not depend on
// the relay's settings, so that a process with another state directory moves the same anchor.
func AnchorPath(relay []byte) string {
	return fmt.Sprintf("/dev/shm/braid-relay-%016x", xxh3.Hash(relay))
}

// Load implements panel.Anchor. Any user can make a file there, so it believes only this user's.
// Nor does it believe one that it could not move, or that the relay has tried to move as another user.
func (a *Anchor) Load() (life, mark uint64) {
	if left, err := os.Lstat(a.temporary()); (err == nil && !isOwn(left)) || unix.Faccessat(unix.AT_FDCWD, filepath.Dir(a.Path), unix.W_OK, unix.AT_EACCESS) != nil {
		return 0, 0
	}
	f, err := os.OpenFile(a.Path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return 0, 0
	}
	defer f.Close()
	var numbers [24]byte
	if info, err := f.Stat(); err != nil || !isOwn(info) {
		return 0, 0
	}
	if _, err := io.ReadFull(f, numbers[:]); err != nil || uint64(a.revision)-binary.BigEndian.Uint64(numbers[16:]) > mostMissed {
		return 0, 0
	}
	return binary.BigEndian.Uint64(numbers[:]), binary.BigEndian.Uint64(numbers[8:])
}

func isOwn(info fs.FileInfo) bool { return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() }

// Want says whether any job could rest on the anchor, by some revision of the cluster file. While none can, which is so at first, it has no file.
func (a *Anchor) Want(wanted bool, revision uint32) {
	changed := wanted != a.wanted || revision != a.revision
	a.wanted, a.revision = wanted, revision
	if changed && a.life != 0 {
		a.Save(a.life, a.mark)
	}
}

// Save implements panel.Anchor. If it cannot, it removes the earlier numbers.
func (a *Anchor) Save(life, mark uint64) {
	a.life, a.mark = life, mark
	if !a.wanted {
		if errors.Is(os.Remove(a.Path), fs.ErrPermission) {
			_ = a.write(nil) // this fails too, and so tells the anchor's owner
		}
		return
	}
	err := a.write(wire.AppendU64s(nil, life, mark, uint64(a.revision)))
	if err != nil {
		if stuck := os.Remove(a.Path); !errors.Is(stuck, fs.ErrNotExist) {
			err = errors.Join(err, stuck)
		}
		if !a.failing && a.OnFault != nil {
			a.OnFault(err)
		}
	}
	a.failing = err != nil
}

// temporary is left behind by a user who may not replace the anchor.
func (a *Anchor) temporary() string { return a.Path + ".new" }

func (a *Anchor) write(data []byte) error {
	temporary := a.temporary()
	_ = os.Remove(temporary) // if one was left and cannot be removed, the next call says so
	f, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := cmp.Or(err, f.Close()); err != nil {
		return err
	}
	return os.Rename(temporary, a.Path)
}
