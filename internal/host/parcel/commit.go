package parcel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
)

// plan returns the entries that need a rename, which are files and new folders, or why the place cannot take the copy. It follows no link.
func (l *Landing) plan() (moves []Entry, err error) {
	home, err := l.statFolder(".")
	if err != nil {
		return nil, err
	}
	exists := map[string]bool{} // the copy's folders that are there already
	for i, e := range l.Entries {
		if i > 0 && !exists[path.Dir(e.Path)] {
			continue
		}
		name, shown := path.Join(l.name, e.Path), path.Join(l.to, e.Path)
		info, err := l.look(name)
		switch {
		case err != nil:
			return nil, l.blame(i, err)
		case info != nil && !e.Mode.IsDir() && (info.IsDir() || l.isLinkToFolder(info, shown)):
			return nil, fmt.Errorf("%s is a folder there; to copy into a folder, end the destination with a slash", shown)
		case info == nil || !e.Mode.IsDir():
			moves = append(moves, e)
			continue
		case info.Mode().Type() == fs.ModeSymlink:
			return nil, fmt.Errorf("%s is a link there, and a folder cannot replace it; remove the link, or name the folder that it leads to", shown)
		case !info.IsDir():
			return nil, fmt.Errorf("%s is a file there, and a folder cannot replace it", shown)
		}
		folder, err := l.statFolder(name)
		if err != nil {
			return nil, err
		}
		if folder.Mnt_id != home.Mnt_id || folder.Dev_major != home.Dev_major || folder.Dev_minor != home.Dev_minor {
			return nil, fmt.Errorf("%s is a mount point there; copy to a name within it", shown)
		}
		exists[e.Path] = true
	}
	return moves, nil
}

func (l *Landing) isLinkToFolder(info fs.FileInfo, name string) bool {
	return info.Mode().Type() == fs.ModeSymlink && l.watch.Do(func() (err error) {
		info, err = l.offered.root.Stat(name)
		return err
	}) == nil && info.IsDir()
}

// Commit gives a copy that has been verified its name, and syncs that. Once it has begun to, it no longer heeds ctx.
func (l *Landing) Commit(ctx context.Context) error {
	err := l.inTurn(ctx, func() error {
		err := l.checkPlace()
		if err == nil && !l.inPlace {
			err = l.place(ctx)
		}
		for folder := l.to; folder != "." && err == nil; { // Land may have made any of them
			folder = path.Dir(folder)
			err = l.offered.syncFolders(folder)
		}
		if err != nil {
			return err
		}
		return l.checkPlace()
	})
	if err == nil {
		l.Discard()
	}
	return err
}

func (l *Landing) place(ctx context.Context) error {
	if err := cmp.Or(l.verifyAgain(ctx), l.checkLock()); err != nil {
		return err
	}
	moves, err := l.plan()
	if err != nil || len(moves) == 0 {
		return err
	}
	from, to := path.Join(l.staged(0), moves[0].Path), path.Join(l.name, moves[0].Path)
	if len(moves) == 1 && !moves[0].Mode.IsDir() {
		if err := l.rename(from, to); err != nil {
			return err
		}
		return l.syncFolders(path.Dir(to))
	}
	m := l.newMerge()
	if err := m.describe(l.Entries, l.staged(0)); err != nil {
		return err
	}
	if len(moves) == 1 { // one new folder needs no record, unless it must be taken back
		if err := l.renameIfFree(from, to); err == nil {
			if err := l.checkWhole(l.name); err != nil { // the partial folder was being deleted
				return m.fail(errors.Join(err, m.begin()))
			}
			return l.syncFolders(path.Dir(to))
		} else if !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return m.run(l.staged(0), l.checkWhole)
}
