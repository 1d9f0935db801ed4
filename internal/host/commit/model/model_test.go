package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/testbed"
)

// verify searches the model's whole state space, and returns the verifier's report.
func verify(t *testing.T, model, defines string) string {
	t.Helper()
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			testbed.Lacks(t, tool, " is not installed")
		}
	}
	source, err := os.ReadFile(model)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, model), source, 0o600); err != nil {
		t.Fatal(err)
	}
	var out []byte
	for _, line := range []string{
		"spin " + defines + " -a " + model,
		"gcc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c",
		"./pan -n -w24",
	} {
		words := strings.Fields(line)
		cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
		cmd.Dir = dir
		out, err = cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", line, err, out)
		}
	}
	return string(out)
}

func TestModelHolds(t *testing.T) {
	cutShort := regexp.MustCompile(`not completed|too small|out of memory`)
	for _, search := range []struct{ model, defines string }{
		{"step.pml", "-DN=2 -DLED=4"}, {"step.pml", "-DN=3 -DLED=3"}, {"step.pml", "-DN=4 -DLED=2"},
		{"elastic.pml", "-DN=2 -DROUNDS=3 -DLED=1"},
		{"elastic.pml", "-DN=3 -DROUNDS=2 -DLED=1 -DFOUNDERS=3"},
		{"elastic.pml", "-DN=3 -DROUNDS=1 -DLED=2 -DRESTARTS=0"},
		{"elastic.pml", "-DN=4 -DROUNDS=1 -DLED=1 -DRESTARTS=0"},
		{"fence.pml", ""}, {"sole.pml", ""}, {"sole.pml", "-DONE_RELAY"},
	} {
		t.Run(search.model+" "+search.defines, func(t *testing.T) {
			t.Parallel()
			report := verify(t, search.model, search.defines)
			if !strings.Contains(report, "errors: 0") || cutShort.MatchString(report) {
				t.Fatal(report)
			}
			t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(report))
		})
	}
}

func TestModelCatchesPlantedBugs(t *testing.T) {
	for _, bug := range []string{"NO_QUORUM", "AMNESIA"} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			if report := verify(t, "step.pml", "-D"+bug); !strings.Contains(report, "assertion violated ((outcome==0)||(outcome==") {
				t.Fatalf("no split outcome was found:\n%s", report)
			}
		})
	}
}

func TestElasticModelCatchesPlantedBugs(t *testing.T) {
	for bug, assertion := range map[string]string{
		"TWO_MEMBERSHIPS -DN=2 -DLED=2": "((decided[",
		"EXCLUDED_INPUT":                "(results[",
		"EARLY_SEAT -DN=2 -DFOUNDERS=1": "( !(((((choice",
		"EARLY_VOTE":                    "(applied[",
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			if report := verify(t, "elastic.pml", "-D"+bug); !strings.Contains(report, "assertion violated "+assertion) {
				t.Fatalf("it was not found:\n%s", report)
			}
		})
	}
}

func TestFenceModelNeedsEachOfItsRules(t *testing.T) {
	for model, switches := range map[string][]string{
		"fence.pml": {"NO_VOUCHING", "ONE_PASS", "HALF_OF_BOTH", "IN_TURN"},
		"sole.pml":  {"NO_VOUCHING", "MOST_WILL_DO", "IN_TURN", "ONE_RELAY -DNO_VOUCHING", "ONE_RELAY -DANY_OTHER"},
	} {
		for _, without := range switches {
			t.Run(model+" "+without, func(t *testing.T) {
				t.Parallel()
				if report := verify(t, model, "-D"+without); !strings.Contains(report, "assertion violated") {
					t.Fatalf("no split was found:\n%s", report)
				}
			})
		}
	}
}
