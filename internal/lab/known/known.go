// Package known marks the tests of bugs that are still open.
//
// Such a test is expected to fail. It fails the run once its bug has gone, or if it fails
// for another reason, so the list of known issues cannot go stale.
package known

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// variable names the issue whose tests run as ordinary ones, and so show their failure.
const variable = "BRAID_KNOWN_ISSUE"

// Issue must be a test's first call. It runs the test in a process of its own, beside other
// parallel tests, and skips it if it fails there with output that matches the expression failure.
// The name is that of the bug's file in journal/bugs.
func Issue(t *testing.T, name, failure string) {
	t.Helper()
	if os.Getenv(variable) == name {
		return
	}
	if testing.Short() {
		t.Skipf("known issue %s is not run under -short", name)
	}
	t.Parallel()

	alone := exec.CommandContext(t.Context(), os.Args[0], "-test.run", exactly(t.Name()), "-test.timeout", "5m", "-test.v")
	alone.Env = append(os.Environ(), variable+"="+name)
	output, err := alone.CombinedOutput()
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()):
		t.Skipf("known issue %s cannot be shown here:\n%s", name, output)
	case err == nil:
		t.Fatalf("known issue %s did not show: if it is fixed, take this mark off, and its line out of docs/known-issues.md", name)
	case !regexp.MustCompile(failure).Match(output), strings.Contains(string(output), "\npanic: ") && !strings.Contains(failure, "panic"):
		t.Fatalf("known issue %s should fail with %q, and ended with %v:\n%s", name, failure, err, output)
	}
	t.Skipf("known issue %s is still there; set %s=%[1]s to see it", name, variable)
}

// exactly returns the value of -test.run that chooses the named test and no other.
func exactly(test string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
}
