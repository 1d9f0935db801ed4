// Package spin has the model checker of that name search Promela models, for tests.
package spin

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/testbed"
)

// A million states take a few seconds.
var mostStates = flag.Int("states", 400_000, "skip the searches that have more states than this")

var cutShort = regexp.MustCompile(`not completed|too small|out of memory`)

// Check runs the searches in the folder's searches.txt. Each line has "holds" or "fails", about how many states
// that takes to show, the model, and its switches. A star after the number has it run whatever -states says.
// After a colon may come the beginning of the assertion that must fail.
func Check(t *testing.T) {
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			testbed.Lacks(t, tool, " is not installed")
		}
	}
	table, err := os.ReadFile("searches.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(table)) {
		line, _, _ = strings.Cut(line, "#")
		line, assertion, _ := strings.Cut(strings.TrimSpace(line), ":")
		if words := strings.Fields(line); len(words) > 0 {
			t.Run(strings.Join(words[2:], " "), func(t *testing.T) {
				t.Parallel()
				if states, err := strconv.Atoi(words[1]); err == nil && states > *mostStates {
					t.Skipf("it needs -states %d", states)
				}
				verdict, report := search(t, words[2]+".pml", words[3:])
				if verdict != words[0] || (assertion != "" && !strings.Contains(report, "assertion violated"+assertion)) {
					t.Fatalf("it %s:\n%s", verdict, report)
				}
			})
		}
	}
}

func search(t *testing.T, model string, switches []string) (verdict, report string) {
	model, err := filepath.Abs(model)
	if err != nil {
		t.Fatal(err)
	}
	generate, dir := []string{"spin"}, t.TempDir()
	for _, s := range switches {
		generate = append(generate, "-D"+s)
	}
	for _, words := range [][]string{
		append(generate, "-a", model),
		{"gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"},
		{"./pan", "-n", "-w24", "-m100000"},
	} {
		cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		report = string(out)
		if err != nil {
			t.Fatalf("%v: %v\n%s", words, err, out)
		}
	}
	t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(report))
	switch {
	case strings.Contains(report, "assertion violated"):
		return "fails", report
	case strings.Contains(report, "errors: 0") && !cutShort.MatchString(report):
		return "holds", report
	}
	return "was cut short", report
}
