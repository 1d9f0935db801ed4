package parcel

import (
	"cmp"
	"errors"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// A move is a call such as renameat, from a name in one open folder to a name in another.
type move func(source int, from string, target int, to string) error

var renameat2, linkat, symlinkat, replace = unix.Renameat2, unix.Linkat, unix.Symlinkat, move(unix.Renameat) // tests put others in their place

// between makes a move from a path on one disk to a path on another.
func between(source disk, from string, target disk, to string, do move) error {
	return source.with(path.Dir(from), unix.O_PATH|unix.O_DIRECTORY, 0, func(a *os.File) error {
		b, err := target.root.OpenFile(path.Dir(to), unix.O_PATH|unix.O_DIRECTORY, 0)
		if err != nil {
			return err
		}
		defer b.Close()
		for err = unix.EINTR; err == unix.EINTR; {
			err = do(int(a.Fd()), path.Base(from), int(b.Fd()), path.Base(to))
		}
		return os.NewSyscallError("rename", err)
	})
}

// errNoLink stands for the many errors with which a link is refused: for a folder, for another user's file, or where there are no hard links.
var errNoLink = errors.New("no link can be made")

func link(source int, from string, target int, to string) error {
	err := linkat(source, from, target, to, 0)
	if err == nil || err == unix.EEXIST || err == unix.ENOENT || err == unix.EINTR || isFull(err) {
		return err
	}
	return errNoLink
}

func exchange(source int, from string, target int, to string) error {
	return renameat2(source, from, target, to, unix.RENAME_EXCHANGE)
}

// swappedSuffix is for the name under which swap keeps a file, where it takes several calls.
const swappedSuffix = ".swapped"

// swap exchanges two names, and never leaves the target's free. Where no one call does that, as on NFS, a file that takes
// the target's name between the first two is replaced. After a failure or a kill, finishSwap must come before any use of from.
func swap(source int, from string, target int, to string) error {
	if err := exchange(source, from, target, to); err == nil || ifSupported(err) != nil {
		return err
	}
	if err := link(target, to, source, from+swappedSuffix); err != nil {
		return err
	}
	if err := replace(source, from, target, to); err != nil {
		return cmp.Or(unix.Unlinkat(source, from+swappedSuffix, 0), err)
	}
	for { // the caller must not repeat what has been done
		if err := replace(source, from+swappedSuffix, source, from); err != unix.EINTR {
			return err
		}
	}
}

// finishSwap leaves under a name what it had before a swap, or else what it should have after that.
func finishSwap(source int, from string, _ int, _ string) error {
	err := unix.Fstatat(source, from, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW)
	switch err {
	case nil:
		err = unix.Unlinkat(source, from+swappedSuffix, 0)
	case unix.ENOENT:
		err = replace(source, from+swappedSuffix, source, from)
	}
	return ifThere(err)
}

// symlink makes a symbolic link. Some file systems that have none answer as if the disk had failed.
func (d disk) symlink(text, name string) error {
	return between(d, name, d, name, func(folder int, name string, _ int, _ string) error {
		err := symlinkat(text, folder, name)
		if err == unix.EPERM || err == unix.EIO || (err != nil && ifSupported(err) == nil) {
			return errNoLink
		}
		return err
	})
}

// countNames returns how many hard links something has, past any cache, or zero if it is not there.
func (d disk) countNames(name string) (int, error) {
	var s unix.Statx_t
	err := between(d, name, d, name, func(folder int, name string, _ int, _ string) error {
		return unix.Statx(folder, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_FORCE_SYNC, unix.STATX_NLINK, &s)
	})
	return int(s.Nlink), ifThere(err)
}

// readLink returns the text of a symbolic link. It is empty if anything else has the name, or nothing.
func (d disk) readLink(name string) (text string, err error) {
	err = d.watch.Do(func() (err error) {
		text, err = d.root.Readlink(name)
		return err
	})
	if errors.Is(err, unix.EINVAL) {
		return "", nil
	}
	return text, ifThere(err)
}

// renameIfFree fails with fs.ErrExist if something has the name. Where a rename cannot see to that, as on NFS, a link does.
// What cannot be linked is renamed after a look.
func renameIfFree(source int, from string, target int, to string) error {
	err := renameat2(source, from, target, to, unix.RENAME_NOREPLACE)
	if err == nil || ifSupported(err) != nil {
		return finishLink(source, from, target, to, err)
	}
	switch err := link(source, from, target, to); {
	case err == nil:
		return unix.Unlinkat(source, from, 0)
	case err != errNoLink && !isFull(err):
		return finishLink(source, from, target, to, err)
	}
	if err := unix.Fstatat(target, to, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW); err != unix.ENOENT {
		return finishLink(source, from, target, to, cmp.Or[error](err, unix.EEXIST))
	}
	return replace(source, from, target, to)
}

// finishLink returns err, unless that says only that the file has both names, as it does after a kill between link and unlink.
func finishLink(source int, from string, target int, to string, err error) error {
	var a, b unix.Stat_t
	if err == unix.EEXIST && unix.Fstatat(source, from, &a, unix.AT_SYMLINK_NOFOLLOW) == nil &&
		unix.Fstatat(target, to, &b, unix.AT_SYMLINK_NOFOLLOW) == nil && a.Dev == b.Dev && a.Ino == b.Ino && a.Nlink > 1 {
		return unix.Unlinkat(source, from, 0)
	}
	return err
}
