// Package filetree draws, writes and reads back trees of files, for tests of copies. It shares no code with what copies them.
package filetree

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Node is a file and its bytes, a link and where it leads, or a folder.
type Node struct {
	Mode fs.FileMode
	Data string
}

// Tree has each node by its path.
type Tree map[string]Node

// The names are few, so that two trees have some in common. The modes are the owner's alone, so that no umask changes them.
var (
	fileNames   = []string{"model.pt", "Model.pt", "na me é", "-rf", "a\nb", ".braid-partial-0123456789abcdef", strings.Repeat("long", 60)}
	folderNames = []string{"step-100", "best", ".braid-partial-notes", "*"}
	fileModes   = []fs.FileMode{0o600, 0o700}
)

func oneOf[T any](r *rand.Rand, all []T) T { return all[r.IntN(len(all))] }

// Draw returns a tree whose top has a name. Its links lead to its files.
func Draw(r *rand.Rand, top string, isFolder bool) Tree {
	if !isFolder {
		data := make([]byte, r.IntN(oneOf(r, []int{1, 100, 5000, 200_000, 200_000, 1_200_000})))
		filled := data[:len(data)/oneOf(r, []int{1, 1, 1, 100})] // the rest becomes a hole
		rand.NewChaCha8([32]byte{byte(r.Int()), byte(r.Int()), byte(r.Int())}).Read(filled)
		return Tree{top: {oneOf(r, fileModes), string(data)}}
	}
	t := Tree{top: {Mode: fs.ModeDir | 0o700}}
	file := ""
	for _, name := range fileNames {
		switch draw := r.IntN(10); {
		case draw < 4:
			file = name
			maps.Copy(t, Draw(r, path.Join(top, name), false))
		case draw < 5 && file != "":
			t[path.Join(top, name)] = Node{fs.ModeSymlink, file}
		}
	}
	for _, name := range folderNames {
		if r.IntN(2+8*strings.Count(top, "/")) == 0 {
			maps.Copy(t, Draw(r, path.Join(top, name), true))
		}
	}
	return t
}

// Paths returns them in order, each folder before what it holds.
func (t Tree) Paths() []string { return slices.Sorted(maps.Keys(t)) }

// Replace puts a node in place of a path and all below it.
func (t Tree) Replace(name string, n Node) {
	maps.DeleteFunc(t, func(other string, _ Node) bool { return strings.HasPrefix(other, name+"/") })
	t[name] = n
}

// With returns what a tree should be once a source has been copied onto it.
func (t Tree) With(source Tree) Tree {
	merged := maps.Clone(t)
	for name, n := range source {
		if n.Mode == fs.ModeSymlink {
			n = source[path.Join(path.Dir(name), n.Data)]
		}
		merged[name] = n
	}
	return merged
}

// Write makes the tree within a folder.
func (t Tree) Write(folder string) (err error) {
	for _, name := range t.Paths() {
		switch n, at := t[name], filepath.Join(folder, name); n.Mode.Type() {
		case fs.ModeDir:
			err = errors.Join(err, os.Mkdir(at, n.Mode))
		case fs.ModeSymlink:
			err = errors.Join(err, os.Symlink(n.Data, at))
		default:
			err = errors.Join(err, os.WriteFile(at, []byte(strings.TrimRight(n.Data, "\x00")), n.Mode), os.Truncate(at, int64(len(n.Data))))
		}
	}
	return err
}

var unfinished = regexp.MustCompile(`^\.braid-(partial|merging)-[^/]*$`)

// Read returns what a folder holds, but for what unfinished copies keep at its top, and the records of the order of copies.
func Read(folder string) (Tree, error) {
	t := Tree{}
	return t, filepath.Walk(folder, func(at string, info fs.FileInfo, err error) error {
		name, _ := filepath.Rel(folder, at)
		switch {
		case err != nil || name == ".":
		case (unfinished.MatchString(name) || strings.HasPrefix(info.Name(), ".braid-order-")) && info.IsDir():
			return filepath.SkipDir
		case unfinished.MatchString(name):
		case info.IsDir():
			t[name] = Node{Mode: info.Mode()}
		case info.Mode().Type() == fs.ModeSymlink:
			to, err := os.Readlink(at)
			t[name] = Node{fs.ModeSymlink, to}
			return err
		default:
			data, err := os.ReadFile(at)
			t[name] = Node{info.Mode(), string(data)}
			return err
		}
		return err
	})
}

// Differences lists the paths at which a tree is not as wanted.
func (t Tree) Differences(want Tree) (found []string) {
	for _, name := range t.With(want).Paths() {
		if a, b := t[name], want[name]; a != b {
			found = append(found, fmt.Sprintf("%.60q is %v of %d bytes, not %v of %d", name, a.Mode, len(a.Data), b.Mode, len(b.Data)))
		}
	}
	return found
}
