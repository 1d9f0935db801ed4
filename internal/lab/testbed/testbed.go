// Package testbed says what becomes of a test that needs more than this machine has.
package testbed

import (
	"fmt"
	"os"
	"testing"
)

// Lacks ends a test that needs a tool or network namespaces, and says why. It skips the test,
// unless CI is "true": a run that judges a change must not pass by leaving tests out.
func Lacks(t testing.TB, why ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal("CI may not skip this test: ", fmt.Sprint(why...))
	}
	t.Skip(why...)
}
