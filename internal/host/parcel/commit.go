package parcel

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"path"
)

// checkFit says why the place cannot take the copy, or notes which of its entries are there already. It follows no link.
func (l *Landing) checkFit() error {
	home, err := l.statFolder(".")
	if err != nil {
		return err
	}
	l.found, l.renames = nil, 0
	exists := map[string]bool{} // the copy's folders that are there already
	for i, e := range l.Entries {
		if i > 0 && !exists[path.Dir(e.Path)] {
			continue
		}
		name, shown := path.Join(l.name, e.Path), path.Join(l.to, e.Path)
		info, err := l.look(name)
		if info == nil || !info.IsDir() {
			l.renames++
		}
		switch {
		case err != nil:
			return l.blame(i, err)
		case info != nil && !e.Mode.IsDir() && (info.IsDir() || l.isLinkToFolder(info, shown)):
			return fmt.Errorf("%s is a folder there; to copy into a folder, end the destination with a slash", shown)
		case info == nil:
			continue
		case !e.Mode.IsDir():
			l.found = append(l.found, e)
			continue
		case info.Mode().Type() == fs.ModeSymlink:
			return fmt.Errorf("%s is a link there, and a folder cannot replace it; remove the link, or name the folder that it leads to", shown)
		case !info.IsDir():
			return fmt.Errorf("%s is a file there, and a folder cannot replace it", shown)
		}
		folder, err := l.statFolder(name)
		if err != nil {
			return err
		}
		if !isSameMount(folder, home) {
			return fmt.Errorf("%s is a mount point there; copy to a name within it", shown)
		}
		exists[e.Path], l.found = true, append(l.found, e)
	}
	return nil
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
		if err := l.checkPlace(); err != nil {
			return err
		}
		if l.inPlace {
			return l.inOrder(l.leave)
		}
		if err := cmp.Or(l.checkLock(), l.checkFit()); err != nil {
			return err
		}
		return l.inOrder(func() error { return l.place(ctx) })
	})
	if err == nil {
		l.Discard()
	}
	return err
}

// leave commits a copy whose destination is its source.
func (l *Landing) leave() error {
	if err := l.syncWay(); err != nil || l.isSource() {
		return cmp.Or(err, l.checkPlace())
	}
	return changed(l.to)
}

func (l *Landing) place(ctx context.Context) error {
	if err := cmp.Or(l.verifyAgain(ctx), l.checkLock()); err != nil {
		return err
	}
	err := errAppeared
	for try := 0; try < displaceTries && err == errAppeared; try++ {
		err = l.placeOnce()
	}
	return err
}

func (l *Landing) placeOnce() error {
	m := l.newMerge()
	defer m.closeFolders()
	if err := m.describe(l.Entries, l.staged(0)); err != nil {
		return err
	}
	switch err := m.checkWay(); {
	case err != nil:
		return err
	case len(m.renames) == 0:
		return cmp.Or(m.syncWay(), m.checkWay())
	case len(m.renames) > 1:
		return m.run(l.staged(0), l.checkWhole)
	case m.renames[0].IsDir:
		return m.placeFolder(l.staged(0), m.renames[0], l.checkWhole)
	}
	return m.placeFile(path.Join(l.staged(0), m.renames[0].Path), fmt.Sprintf("%s/replaced-%016x", l.try, l.id), m.renames[0])
}
