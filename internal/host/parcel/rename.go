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

var renameat2, linkat, replace = unix.Renameat2, unix.Linkat, move(unix.Renameat) // tests put others in their place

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
var errNoLink = errors.New("no hard link can be made")

func link(source int, from string, target int, to string) error {
	err := linkat(source, from, target, to, 0)
	if err == nil || err == unix.EEXIST || err == unix.ENOENT || err == unix.EINTR {
		return err
	}
	return errNoLink
}

func exchange(source int, from string, target int, to string) error {
	return renameat2(source, from, target, to, unix.RENAME_EXCHANGE)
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
	case err != errNoLink:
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
