package config

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A power cut keeps a file's bytes only if it was synced, and its name only if its folder was.
func TestAllThatInitAndRevokeWriteOutlastsAPowerCut(t *testing.T) {
	contents, names := map[string][]byte{}, map[string]os.FileInfo{}
	defer func(real func(*os.File) error) { syncFile = real }(syncFile)
	syncFile = func(f *os.File) error {
		folder, name := filepath.Split(f.Name())
		contents[folder+strings.TrimSuffix(strings.TrimPrefix(name, "."), ".new")], _ = os.ReadFile(f.Name())
		entries, _ := os.ReadDir(f.Name())
		for _, entry := range entries {
			names[filepath.Join(f.Name(), entry.Name())], _ = entry.Info()
		}
		return nil
	}
	dir := filepath.Join(t.TempDir(), "keys")
	check(t, Init(testCluster(), dir))
	s, err := OpenStore(dir)
	check(t, err)
	check(t, s.Revoke(eastHost))
	check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if !os.SameFile(names[path], info) {
			t.Errorf("the name %s would be lost", path)
		}
		if data, _ := os.ReadFile(path); !bytes.Equal(data, contents[path]) {
			t.Errorf("the contents of %s would be lost", path)
		}
		return err
	}))
}

func TestNoNodeStartsFromAnEditThatTheNextExportWouldUndo(t *testing.T) {
	dir, machine := t.TempDir(), t.TempDir()
	check(t, Init(testCluster(), dir))
	s, err := OpenStore(dir)
	check(t, err)
	folder, err := s.readFolder(eastHost)
	check(t, err)
	for name, data := range folder.Files {
		check(t, os.WriteFile(filepath.Join(machine, name), data, secretMode))
	}
	sent, own := filepath.Join(machine, nodeName), filepath.Join(machine, "own.yaml")
	_, err = LoadNode(sent)
	check(t, err)

	check(t, os.WriteFile(sent, append(folder.Files[nodeName], "admin: ':9400'\n"...), secretMode))
	_, err = LoadNode(sent)
	wantError(t, err, "another name")
	check(t, os.Rename(sent, own))
	if n, err := LoadNode(own); err != nil || n.Admin != ":9400" {
		t.Errorf("under another name it gives %+v, %v", n, err)
	}
}
