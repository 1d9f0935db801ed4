package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// verify searches the model's whole state space, and returns the verifier's report.
func verify(t *testing.T, defines string) string {
	t.Helper()
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not installed", tool)
		}
	}
	source, err := os.ReadFile("step.pml")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "step.pml"), source, 0o600); err != nil {
		t.Fatal(err)
	}
	var out []byte
	for _, line := range []string{
		"spin " + defines + " -a step.pml",
		"gcc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c",
		"./pan -n -w24",
	} {
		words := strings.Fields(line)
		cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
		cmd.Dir = dir
		if out, err = cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", line, err, out)
		}
	}
	return string(out)
}

func TestModelHolds(t *testing.T) {
	cutShort := regexp.MustCompile(`not completed|too small|out of memory`)
	for _, defines := range []string{"-DN=2 -DLED=4", "-DN=3 -DLED=3", "-DN=4 -DLED=2"} {
		t.Run(defines, func(t *testing.T) {
			t.Parallel()
			report := verify(t, defines)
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
			if report := verify(t, "-D"+bug); !strings.Contains(report, "assertion violated ((outcome==0)||(outcome==") {
				t.Fatalf("no split outcome was found:\n%s", report)
			}
		})
	}
}
