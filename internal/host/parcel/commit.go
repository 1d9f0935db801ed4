package parcel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
)

// move is one rename that a copy needs: of a file, or of a folder that is new.
type move struct {
	Path     string // within the copy
	Replaces bool
}

// plan returns the moves that put the copy in its place, or why that place cannot take it. It follows no link.
func (l *Landing) plan() (moves []move, err error) {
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
			moves = append(moves, move{e.Path, info != nil})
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
	switch {
	case err != nil || len(moves) == 0:
		return err
	case len(moves) > 1:
		return l.newMerge().run(moves, l.staged(0), l.checkWhole)
	}
	from, to := path.Join(l.staged(0), moves[0].Path), path.Join(l.name, moves[0].Path)
	if err := l.rename(from, to); err != nil {
		return err
	}
	if !moves[0].Replaces {
		if err := l.checkWhole(l.name); err != nil { // the partial folder was being deleted
			return errors.Join(err, l.rename(to, from))
		}
	}
	return l.syncFolders(path.Dir(to))
}
