// Package frozen holds encodings to their bytes, so that none changes unnoticed. It is for tests.
//
// A package keeps them in testdata/frozen/NAME.hex. After a change, raise wire.Protocol if that has been released, and write them all again:
//
//	BRAID_FREEZE=1 go test ./internal/... -run Frozen
package frozen

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Check fails unless encoded is what has been frozen under that name, and passes decode, which may be nil.
func Check(t *testing.T, name string, encoded []byte, decode func([]byte) error) {
	t.Helper()
	file, got := filepath.Join("testdata", "frozen", name+".hex"), fmt.Appendf(nil, "%x\n", encoded)
	if os.Getenv("BRAID_FREEZE") != "" {
		must(t, os.MkdirAll(filepath.Dir(file), 0o755))
		must(t, os.WriteFile(file, got, 0o644))
	}
	want, err := os.ReadFile(file)
	must(t, err)
	if !bytes.Equal(got, want) {
		t.Errorf("%s has changed. If that is meant, see docs/wire.md, and run: BRAID_FREEZE=1 go test ./internal/... -run Frozen\n got %swant %s", name, got, want)
	}
	if decode != nil {
		must(t, decode(bytes.Clone(encoded)))
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
