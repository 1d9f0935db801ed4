// Package frozen holds encodings to the bytes that released protocols gave them. It is for tests.
//
// A package keeps them in testdata/protocol-N/NAME.hex. They are written once,
// with BRAID_FREEZE=N in the environment, and never change after N's release.
package frozen

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Check fails unless encoded is what the newest protocol has frozen under that
// name, and the bytes of every protocol pass decode, which may be nil.
func Check[P ~uint8](t *testing.T, name string, oldest, newest P, encoded []byte, decode func([]byte) error) {
	t.Helper()
	file := func(p P) string { return filepath.Join("testdata", fmt.Sprint("protocol-", p), name+".hex") }
	if os.Getenv("BRAID_FREEZE") == fmt.Sprint(newest) {
		must(t, os.MkdirAll(filepath.Dir(file(newest)), 0o755))
		must(t, os.WriteFile(file(newest), fmt.Appendf(nil, "%x\n", encoded), 0o644))
	}
	for p := oldest; p <= newest; p++ {
		text, err := os.ReadFile(file(p))
		must(t, err)
		want, err := hex.DecodeString(string(bytes.TrimSpace(text)))
		must(t, err)
		if p == newest && !bytes.Equal(encoded, want) {
			t.Errorf("%s has changed within protocol %d; docs/wire.md says how to add a field\n got %x\nwant %x", name, p, encoded, want)
		}
		if decode == nil {
			continue
		}
		err = decode(want)
		if err != nil {
			t.Errorf("protocol %d's %s no longer decodes: %v", p, name, err)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
