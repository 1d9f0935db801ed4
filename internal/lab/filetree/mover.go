package filetree

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// A Mover's world offers the link Offered, and its copy goes to the path Destination within that, through another link.
const Offered, Destination = "offered", "current/run"

// Mover is another program, which renames and replaces the folders and links that a copy goes through, and then judges the copy.
// It deletes no file.
type Mover struct {
	Moves   []string // what it has done
	Outside bool     // it has put something beyond the reach of the offered path

	rand     *rand.Rand
	world    string
	sent     Tree
	homes    map[string]home // of the files that are not the copy's, by their bytes
	replaced map[home]bool   // where the copy's files were, whenever the named path held them all
}

// home is a name in a folder, wherever that is.
type home struct {
	folder uint64
	name   string
}

func homeOf(name string) (h home) {
	if info, err := os.Stat(filepath.Dir(name)); err == nil {
		h = home{info.Sys().(*syscall.Stat_t).Ino, filepath.Base(name)}
	}
	return h
}

// labelled gives each file bytes of its own, and makes files of links.
func labelled(t Tree, label string) Tree {
	own := Tree{}
	for name, n := range t {
		if !n.Mode.IsDir() {
			n = Node{0o600, label + " " + name}
		}
		own[name] = n
	}
	return own
}

// NewMover draws a world, and the tree named run that is to be sent there.
func NewMover(r *rand.Rand, world string) (*Mover, Tree, error) {
	isFolder := r.IntN(5) > 0
	m := &Mover{rand: r, world: world, sent: labelled(Draw(r, "run", isFolder), "new"), homes: map[string]home{}}
	old := []Tree{{}, m.sent, m.sent, Draw(r, "run", isFolder), Draw(r, "run", isFolder)}[r.IntN(5)]
	return m, m.sent, errors.Join(os.MkdirAll(world+"/disk/runs/7", 0o700), os.MkdirAll(world+"/disk/archive/2026", 0o700),
		os.Symlink("disk", world+"/"+Offered), os.Symlink("runs/7", world+"/disk/current"), m.write(world+"/disk/runs/7", labelled(old, "old")))
}

func (m *Mover) write(folder string, t Tree) error {
	err := t.Write(folder)
	for name, n := range t {
		if !n.Mode.IsDir() {
			m.homes[n.Data] = homeOf(filepath.Join(folder, name))
		}
	}
	return err
}

func (m *Mover) named(within string) string { return m.world + "/" + Offered + "/current/" + within }

// look notes it if the named path holds the copy.
func (m *Mover) look() {
	for name, n := range m.sent {
		info, err := os.Stat(m.named(name))
		if data, _ := os.ReadFile(m.named(name)); err != nil || info.IsDir() != n.Mode.IsDir() || string(data) != n.Data {
			return
		}
	}
	if m.replaced == nil {
		m.replaced = map[home]bool{}
	}
	for name := range m.sent {
		m.replaced[homeOf(m.named(name))] = true
	}
}

// Move sets aside a folder or a link at any level, and may put another in its place. It does nothing if that one has gone.
func (m *Mover) Move() {
	m.look()
	levels := []string{Offered, "disk", Offered + "/current", Offered + "/runs", Offered + "/runs/7"}
	for _, name := range m.sent.Paths() {
		if m.sent[name].Mode.IsDir() {
			levels = append(levels, Offered+"/current/"+name, Offered+"/current/"+name)
		}
	}
	level, label := m.rand.IntN(len(levels)), fmt.Sprint("moved-", len(m.Moves))
	from, where, successor := m.world+"/"+levels[level], m.rand.IntN(4), m.rand.IntN(5)
	if level < 2 {
		where = 0
	}
	to := []string{filepath.Dir(from), filepath.Dir(from), m.world + "/" + Offered + "/archive/2026", m.world}[where] + "/" + label
	if os.Rename(from, to) != nil {
		return
	}
	m.Moves, m.Outside = append(m.Moves, fmt.Sprintf("%s to %s, with successor %d", levels[level], to, successor)), m.Outside || level < 2 || where == 3
	switch successor {
	case 0:
		return
	case 1:
		_ = os.Symlink(label, from) // to the same folder, if that is still beside it
		return
	case 2:
		_ = errors.Join(os.Mkdir(filepath.Dir(from)+"/for-"+label, 0o700), os.Symlink("for-"+label, from))
	default:
		_ = os.Mkdir(from, 0o700)
	}
	if m.rand.IntN(2) == 0 {
		m.save(label, from)
	}
}

// save writes a checkpoint of its own under those of the copy's names that lead through a folder which it has just made.
func (m *Mover) save(label, made string) {
	made, _ = filepath.EvalSymlinks(made)
	for _, name := range m.sent.Paths() {
		nearest, err := "", fs.ErrNotExist
		for folder := m.named(name); err != nil; nearest, err = filepath.EvalSymlinks(folder) {
			folder = filepath.Dir(folder)
		}
		if !m.sent[name].Mode.IsDir() && made != "" && strings.HasPrefix(nearest+"/", made+"/") && os.MkdirAll(filepath.Dir(m.named(name)), 0o700) == nil {
			_ = m.write(m.named(""), labelled(Tree{name: {}}, label))
		}
	}
}

// Judge lists what is wrong. Success means that the named path held the copy. No other file is gone unless the copy replaced it under that very name.
// If the copy did not succeed and was undone, every such file is where it was, and none of the copy's is left.
func (m *Mover) Judge(succeeded, undone bool) (wrong []string) {
	m.look()
	if succeeded && m.replaced == nil {
		wrong = append(wrong, "it succeeded, and the named path never held the copy")
	}
	found, atHome := map[string]bool{}, map[string]bool{}
	_ = filepath.WalkDir(m.world, func(name string, entry fs.DirEntry, err error) error {
		if data, err := os.ReadFile(name); err == nil {
			text := string(data)
			found[text], atHome[text] = true, atHome[text] || m.homes[text] == homeOf(name)
			if !succeeded && undone && strings.HasPrefix(text, "new ") && !strings.Contains(name, "/try-") {
				wrong = append(wrong, fmt.Sprintf("it failed, and left %q", name))
			}
		}
		return err
	})
	for text, h := range m.homes {
		switch {
		case atHome[text], m.replaced[h] && (succeeded || !undone):
		case !found[text]:
			wrong = append(wrong, fmt.Sprintf("%.60q is lost", text))
		case succeeded || undone:
			wrong = append(wrong, fmt.Sprintf("%.60q was not put back", text))
		}
	}
	return wrong
}
