package known

import (
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// TestExample has whatever bug EXAMPLE says.
func TestExample(t *testing.T) {
	bug, asked := os.LookupEnv("EXAMPLE")
	if !asked {
		t.Skip("it serves the next test")
	}
	Issue(t, "example", "wrong sum")
	if bug != "" {
		t.Error(bug)
	}
	if strings.Contains(bug, "crash") {
		panic(bug)
	}
}

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	for bug, want := range map[string]string{
		"a wrong sum":              "is still there",
		"a hang":                   "should fail with",
		"a wrong sum, and a crash": "should fail with",
		"":                         "did not show",
	} {
		example := exec.Command(os.Args[0], "-test.run", "^TestExample$", "-test.v")
		example.Env = append(os.Environ(), "EXAMPLE="+bug)
		output, err := example.CombinedOutput()
		if passed := err == nil; passed != (bug == "a wrong sum") || !strings.Contains(string(output), want) {
			t.Errorf("with the bug %q, want %q, and got %v:\n%s", bug, want, err, output)
		}
	}
}

const root = "../../.."

var (
	// mark finds a known issue's name in a test, of Go or of Python.
	mark = regexp.MustCompile(`(?:known\.Issue\(t, "|known issue: )([a-z0-9-]+)"`)
	// entry finds it in the list.
	entry = regexp.MustCompile(`\(\.\./journal/bugs/([a-z0-9-]+)\.md\)`)
)

func TestTheManualListsExactlyTheMarkedIssues(t *testing.T) {
	listed, marked := namesIn(read(t, filepath.Join(root, "docs/known-issues.md")), entry), namesIn(allTests(t), mark)
	if !slices.Equal(listed, marked) {
		t.Errorf("the known issues are\n%v\nand the tests are marked with\n%v", listed, marked)
	}
	for _, name := range listed {
		read(t, filepath.Join(root, "journal/bugs", name+".md"))
	}
}

func namesIn(text string, pattern *regexp.Regexp) []string {
	names := map[string]bool{}
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names[match[1]] = true
	}
	return slices.Sorted(maps.Keys(names))
}

// allTests returns the text of every file of tests in the project.
func allTests(t *testing.T) string {
	var text strings.Builder
	err := filepath.WalkDir(root, func(path string, file fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name := file.Name()
		if file.IsDir() && path != root && strings.HasPrefix(name, ".") {
			return filepath.SkipDir
		}
		if strings.HasSuffix(name, "_test.go") || (strings.HasPrefix(name, "test_") && strings.HasSuffix(name, ".py")) {
			text.WriteString(read(t, path))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
