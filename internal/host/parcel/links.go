package parcel

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
)

// The links of a merge lead into its view. That lies within the destination, so they still work in a container that mounts only that,
// and after it has been moved or archived. No name in it looks like a checkpoint's, and other users cannot list it.
//
//	PATH                         a link to .braid-merging-ID/now/KEY
//	.braid-merging-ID/now        a link to old, or to new
//	.braid-merging-ID/old/KEY    a hard link to the old file, if there was one
//	.braid-merging-ID/new/KEY    a hard link to the new file

// A side is the old files or the new.
type side string

const (
	oldSide side = "old"
	newSide side = "new"
)

func (s side) of(c change) string { return fmt.Sprintf("%s/%016x", s, c.Key) }

// The kinds of slot.
const (
	linkSlot   = "link"   // another name of the entry's link, by which its others are counted
	outSlot    = "out"    // what had the entry's name before the link
	backSlot   = "back"   // what had it before its file
	folderSlot = "folder" // a new folder, empty, until it gets its name
)

// slot returns a name in the merge's own folder.
func (m *merge) slot(kind string, c change) string {
	return fmt.Sprintf("%s/%s-%016x", m.work, kind, c.Key)
}

// below returns the path from the merge's base to the folder that holds an entry.
func (m *merge) below(c change) string {
	within, _ := filepath.Rel(m.base, path.Dir(c.Path)) // both are relative
	return within
}

// linkText returns where an entry's link leads. No other link has that text.
func (m *merge) linkText(c change) string {
	up, _ := filepath.Rel(m.below(c), ".")
	return fmt.Sprintf("%s/now/%016x", path.Join(up, m.view), c.Key)
}

func (m *merge) isLink(in disk, name string, c change) (bool, error) {
	text, err := in.readLink(name)
	return text == m.linkText(c), err
}

// errNoMerge refuses a merge that readers could not see all at once.
func (c *claim) errNoMerge(why string) error {
	return fmt.Errorf("several names in %s cannot be changed at one moment, since %s; copy to a new name", c.to, why)
}

// checkLinks tries both kinds of link, in one of the claim's own folders.
func (c *claim) checkLinks(folder string) error {
	first := fmt.Sprintf("%s/probe-%016x", folder, rand.Uint64())
	err := c.symlink("probe", first)
	if err == nil {
		err = between(c.disk, first, c.disk, first+"-again", link)
	}
	if errors.Is(err, errNoLink) {
		return c.errNoMerge("its file system lacks symbolic or hard links")
	}
	names, uncounted := c.countNames(first)
	if err := cmp.Or(err, uncounted); err != nil || names != 1 {
		return err
	}
	return c.errNoMerge("its file system does not count hard links") // so one that another program moves would not be missed
}

// makeFolders draws the keys, and makes an empty twin of each new folder. That takes the staged one's place in the merge.
func (m *merge) makeFolders(staged string) error {
	for i := range m.changes {
		c := &m.changes[i]
		c.Key = rand.Uint64()
		if !c.IsDir || c.Old != 0 {
			continue
		}
		twin := m.slot(folderSlot, *c)
		info, err := m.look(path.Join(staged, c.Path))
		if info != nil {
			err = m.mkdir(twin, info.Mode().Perm())
		}
		if err == nil {
			info, err = m.identify(twin)
		}
		if info == nil || err != nil {
			return m.blame(*c, cmp.Or(err, fs.ErrNotExist))
		}
		c.New = identity(info)
		if err := m.hold(c.Path, m.disk, twin, info, m.folders[c.Path].root != nil); err != nil {
			return err
		}
	}
	return nil
}

// plan is what recovery needs to know of a merge.
type plan struct {
	Changes    []change
	Base, View string
}

func (m *merge) writePlan() error {
	m.base, m.view = path.Dir(m.renames[0].Path), fmt.Sprintf("%s%016x", mergingPrefix, m.id)
	for _, c := range m.renames {
		for m.base != "." && !strings.HasPrefix(c.Path, m.base+"/") {
			m.base = path.Dir(m.base)
		}
	}
	return m.writeGob(m.plan(undecided), plan{m.changes, m.base, m.view})
}

// eachFile stops at the first error, and names the file in it.
func (m *merge) eachFile(do func(change) error) error {
	for _, c := range m.changes {
		if c.IsDir {
			continue
		}
		if err := do(c); err != nil {
			return m.blame(c, err)
		}
	}
	return nil
}

// unplacedView is where the view is made, and where it goes once no link leads to it.
func (m *merge) unplacedView() string { return m.work + "/view" }

// makeView fills the view and puts it in the destination. Until its last step, nothing there has changed.
func (m *merge) makeView() error {
	view := m.unplacedView()
	for _, folder := range []string{view, view + "/old", view + "/new"} {
		// The umask must not hide old files from those who could read them.
		if err := cmp.Or(m.mkdir(folder, 0o711), m.watch.Do(func() error { return ifSupported(m.root.Chmod(folder, 0o711)) })); err != nil {
			return err
		}
	}
	// A link that is replaced keeps another name until the end: Linux may misread one that is freed while it follows it.
	for _, s := range []side{oldSide, newSide} {
		kept := fmt.Sprintf("%s/to-%s", m.work, s)
		if err := cmp.Or(m.symlink(string(s), kept), between(m.disk, kept, m.disk, m.turner(s), link)); err != nil {
			return err
		}
	}
	if err := cmp.Or(between(m.disk, m.work+"/to-old", m.disk, view+"/now", link), m.openView(m.disk, view), m.checkFollowed()); err != nil {
		return err
	}
	var unlinked string
	if err := m.eachFile(func(c change) error {
		err := cmp.Or(m.symlink(m.linkText(c), m.slot(linkSlot, c)), between(m.disk, path.Join(m.new, c.Path), m.viewed, newSide.of(c), link))
		if err == nil && c.Old != 0 {
			err = ifThere(m.at(c.Path, func(in disk, name string) error { return errorOf(m.showOld(c, in, name)) }))
			if errors.Is(err, errNoLink) {
				unlinked, err = c.Path, nil
			}
		}
		return err
	}); err != nil {
		return err
	}
	if unlinked != "" {
		if err := between(m.disk, m.work+"/to-old", m.disk, m.work+"/to-new", exchange); err != nil {
			return cmp.Or(ifSupported(err), m.errNoMerge(path.Join(m.to, unlinked)+" can be neither linked nor exchanged"))
		}
	}
	return inSequence(
		func() error { return cmp.Or(m.viewed.syncFolders("old", "new", "."), m.syncFolders(m.work)) },
		func() error { return m.put(view, path.Join(m.base, m.view)) },
		func() error { return m.syncHolders([]string{path.Join(m.base, m.view)}) })
}

// openView opens the view, if it is there.
func (m *merge) openView(in disk, name string) error {
	info, err := in.identify(name)
	if info == nil || !info.IsDir() || err != nil {
		return err
	}
	m.viewed.root, err = in.openFolder(name, info)
	m.viewed.watch = m.watch
	return err
}

// checkFollowed refuses a folder like /tmp, where Linux lets no other user follow the links.
func (m *merge) checkFollowed() error {
	if m.viewed.root == nil {
		return m.errTaken()
	}
	checked := map[string]bool{}
	for _, c := range m.renames {
		holder := path.Dir(c.Path)
		if checked[holder] {
			continue
		}
		checked[holder] = true
		info, err := m.occupant(holder)
		if err != nil {
			return err
		}
		if info != nil && info.Mode()&(fs.ModeSticky|0o002) == fs.ModeSticky|0o002 && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
			return m.errNoMerge(path.Join(m.to, holder) + " is sticky, open to all and another user's")
		}
	}
	return nil
}

// showOld makes the old side show what has an entry's name, which is not yet its link, and returns that.
func (m *merge) showOld(c change, in disk, name string) (fs.FileInfo, error) {
	there, unseen := in.look(name)
	shown, err := m.viewed.look(oldSide.of(c))
	if err := cmp.Or(unseen, err); err != nil || os.SameFile(there, shown) {
		return there, err
	}
	if shown != nil {
		err = m.viewed.remove(oldSide.of(c))
	}
	switch {
	case err != nil || there == nil:
		return nil, err
	case there.IsDir():
		return nil, fs.ErrExist
	case there.Mode().Type() != fs.ModeSymlink:
		return there, between(in, name, m.viewed, oldSide.of(c), link)
	}
	text, err := in.readLink(name)
	if err != nil || text == "" {
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	if !path.IsAbs(text) {
		text = "../../" + m.below(c) + "/" + text
	}
	return there, m.viewed.symlink(text, oldSide.of(c))
}

// divertAll gives each new folder its name, and each file's name to its link.
func (m *merge) divertAll() error {
	var named []string
	for _, c := range m.changes {
		if c.isOldFolder() {
			continue
		}
		divert := m.divert
		if c.IsDir {
			divert = m.addFolder
		}
		if err := divert(c); err != nil {
			return m.blame(c, err)
		}
		named = append(named, c.Path)
	}
	return cmp.Or(m.viewed.syncFolders("old"), m.syncFolders(m.work), m.syncHolders(named))
}

// addFolder takes over a folder that another program has made meanwhile.
func (m *merge) addFolder(c change) error {
	if err := m.put(m.slot(folderSlot, c), c.Path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return m.at(c.Path, func(in disk, name string) error {
		info, err := in.identify(name)
		if err != nil || info == nil || !info.IsDir() {
			return cmp.Or(err, fs.ErrExist)
		}
		return m.hold(c.Path, in, name, info, m.hasRoom())
	})
}

// displaceTries is how often a name is tried, while another program keeps taking or freeing it.
const displaceTries = 100

// divert gives a file's name to its link, which leads to what had the name.
func (m *merge) divert(c change) error {
	return m.at(c.Path, func(in disk, name string) (err error) {
		for range displaceTries {
			var there fs.FileInfo
			there, err = m.showOld(c, in, name)
			switch {
			case errors.Is(err, errNoLink): // another user's file goes straight to where the link leads
				err = m.swapLink(c, m.viewed, oldSide.of(c), in, name, exchange)
			case err == nil && there == nil:
				err = between(m.disk, m.slot(linkSlot, c), in, name, link)
				if errors.Is(err, fs.ErrExist) {
					continue
				}
			case err == nil:
				err = m.swapLink(c, m.disk, m.slot(outSlot, c), in, name, swap)
				if err == nil {
					return m.showLatest(c, there)
				}
			}
			if !errors.Is(err, fs.ErrNotExist) {
				break
			}
		}
		return err
	})
}

// swapLink gives a name to an entry's link, and puts what had it at a spare one.
func (m *merge) swapLink(c change, aside disk, spare string, in disk, name string, how move) error {
	if err := between(m.disk, m.slot(linkSlot, c), aside, spare, link); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := between(aside, spare, in, name, how); err != nil {
		return err
	}
	out, err := aside.look(spare)
	if out != nil && out.IsDir() {
		return fs.ErrExist
	}
	return err
}

// showLatest mends the old side, if another program had replaced the file that it shows at the last moment.
func (m *merge) showLatest(c change, shown fs.FileInfo) error {
	out, err := m.look(m.slot(outSlot, c))
	if out == nil || os.SameFile(out, shown) || out.Mode().Type() == fs.ModeSymlink {
		return err
	}
	return between(m.disk, m.slot(outSlot, c), m.viewed, oldSide.of(c), replace)
}

// turner returns the name of the link that turns the view to a side. It is gone once it has been used.
func (m *merge) turner(s side) string { return fmt.Sprintf("%s/turn-%s", m.work, s) }

// turn makes all the links lead to one side, in one rename.
func (m *merge) turn(s side) error {
	m.mayStay = true
	return cmp.Or(between(m.disk, m.turner(s), m.viewed, "now", replace), m.viewed.syncFolders("."))
}

// inSequence stops at the first step that fails.
func inSequence(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
