package plant

import (
	"os/exec"
	"testing"
)

// This tells whoever edits a hooked line at once, long before the tests that need the bugs.
func TestEveryHookFindsItsPlace(t *testing.T) {
	flag, err := Overlay(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if out, err := exec.CommandContext(t.Context(), "go", "build", flag, "../../host/...", "../../relay").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
