package cli

import (
	"archive/tar"
	"bytes"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"testing"
)

func TestExportHoldsOnlyTheKeysAskedFor(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	dir := t.TempDir()
	run := func(line string) *bytes.Buffer {
		t.Helper()
		var out bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append(strings.Fields(line), dir))
		root.SetOut(&out)
		if err := root.ExecuteContext(t.Context()); err != nil {
			t.Fatalf("braid %s: %v", line, err)
		}
		return &out
	}
	run("init ../../../examples/cluster.yaml --out")
	run("cert revoke host-tokyo-1 host-tokyo-2 --dir")
	run("cert issue host-tokyo-2 --dir") // which leaves a retired key in its folder

	var keys []string
	for archive := tar.NewReader(run("export tokyo host --dir")); ; {
		header, err := archive.Next()
		if err == io.EOF {
			break
		}
		if err != nil || header.Mode&0o077 != 0 {
			t.Fatalf("%+v: %v", header, err)
		}
		if data, _ := io.ReadAll(archive); bytes.Contains(data, []byte("PRIVATE KEY")) {
			keys = append(keys, path.Dir(header.Name))
		}
	}
	if want := []string{"host-tokyo-0", "host-tokyo-2", "host-tokyo-3"}; !slices.Equal(keys, want) {
		t.Errorf("exported the keys of %v, want %v", keys, want)
	}
}
