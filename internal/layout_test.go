package internal

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const prefix = "github.com/braid-net/braid/internal/"

// mayImport lists, for each group of packages, the other groups that it may use.
// The roles (host, relay, control and ops) never import each other, and only cmd/braid imports the lab.
var mayImport = map[string][]string{
	"proto":   nil,
	"sys":     {"proto"},
	"host":    {"proto"},
	"control": {"proto"},
	"relay":   {"proto", "sys"},
	"ops":     {"proto", "sys"},
	"run":     {"proto", "sys", "host", "control", "relay", "ops"},
	"lab":     {"proto", "sys", "host", "control", "relay", "ops", "run"},
	"..":      {"proto", "sys", "host"}, // the public API
}

func TestFoldersImportOnlyWhatTheirRoleAllows(t *testing.T) {
	checkImports(t, "..")
	err := filepath.WalkDir(".", func(dir string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && dir != "." {
			checkImports(t, dir)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func checkImports(t *testing.T, dir string) {
	group, _, _ := strings.Cut(dir, "/")
	allowed, known := mayImport[group]
	if !known {
		t.Errorf("%s is in no group", dir)
	}
	everyFile := build.Default
	everyFile.UseAllFiles = true
	pkg, _ := everyFile.ImportDir(dir, 0) // a folder without Go files imports nothing
	for _, path := range pkg.Imports {
		inside, ours := strings.CutPrefix(path, prefix)
		other, _, _ := strings.Cut(inside, "/")
		if ours && other != group && !slices.Contains(allowed, other) {
			t.Errorf("%s imports %s", dir, inside)
		}
	}
}
