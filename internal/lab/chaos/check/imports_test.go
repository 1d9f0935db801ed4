package check

import (
	"go/build"
	"strings"
	"testing"
)

// TestSharesNoCodeWithTheSystem keeps a bug in Braid from also being a bug in
// its judge, and keeps the client to what any user of the library can do.
func TestSharesNoCodeWithTheSystem(t *testing.T) {
	const module = "github.com/braid-net/braid"
	const record, sample = module + "/internal/lab/chaos/record", module + "/internal/lab/chaos/sample"
	for dir, allowed := range map[string]map[string]bool{
		".":         {record: true, sample: true},
		"../record": nil,
		"../sample": nil,
		"../client": {record: true, sample: true, module: true},
	} {
		everyFile := build.Default
		everyFile.UseAllFiles = true
		pkg, err := everyFile.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range pkg.Imports {
			if host, _, _ := strings.Cut(path, "/"); strings.Contains(host, ".") && !allowed[path] {
				t.Errorf("package %s imports %s", pkg.Name, path)
			}
		}
	}
}
