//go:build e2e

// Package chaos_test makes short runs of braid lab chaos: of the release build,
// which must keep every promise, and of builds with a planted bug, which must
// be caught.
package chaos_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/chaos"
	"github.com/braid-net/braid/internal/lab/chaos/check"
	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/plant"
	"github.com/braid-net/braid/internal/lab/testbed"
)

func build(t *testing.T, flags ...string) string {
	t.Helper()
	binary, err := cluster.Build(t.Context(), t.TempDir(), flags...)
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// run makes one run with a bug asked for. If the test fails, its record is kept.
func run(t *testing.T, binary string, bug plant.Bug, seed, episodes int, flags ...string) (verdict check.Verdict) {
	t.Helper()
	dir, err := os.MkdirTemp("", "braid-chaos-test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			os.RemoveAll(dir)
		}
	})
	report := filepath.Join(dir, "verdict.json")
	cmd := exec.Command(binary, "lab", "chaos", "--seed", fmt.Sprint(seed), "--episodes", fmt.Sprint(episodes), "--dir", dir, "--report", report)
	cmd.Args = append(cmd.Args, flags...)
	cmd.Env = append(os.Environ(), "BRAID_PLANT="+string(bug))
	output, exit := cmd.CombinedOutput()
	if bytes.Contains(output, []byte(chaos.ErrUnshaped.Error())) {
		testbed.Lacks(t, string(output))
	}
	t.Logf("%s", output)
	data, err := os.ReadFile(report)
	if err == nil {
		err = json.Unmarshal(data, &verdict)
	}
	if err != nil || (exit == nil) != (len(verdict.Violations) == 0) {
		t.Fatalf("the run ended with %v, and its report with %v", exit, err)
	}
	return verdict
}

func TestReleaseKeepsItsPromises(t *testing.T) {
	t.Parallel()
	binary := build(t)
	if program, err := os.ReadFile(binary); err != nil || bytes.Contains(program, []byte("BRAID_PLANT")) {
		t.Fatalf("the release build may hold planted bugs (%v)", err)
	}
	for lanes, seed := range map[string]int{"udp": 3, "tcp": 4} {
		t.Run(lanes, func(t *testing.T) {
			t.Parallel()
			// Asking a release build for a bug must change nothing.
			if v := run(t, binary, plant.DoubleAdd, seed, 6); len(v.Violations) > 0 || v.Commits == 0 || v.Faults == 0 {
				t.Fail()
			}
		})
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	overlay, err := plant.Overlay(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	binary := build(t, overlay)
	for _, test := range []struct {
		bug                  plant.Bug
		seed, calm, episodes int
		breaks               []check.Promise // any one of them
	}{
		{plant.DoubleAdd, 3, 0, 1, []check.Promise{check.ExactResults}},
		{plant.LostChunk, 3, 0, 1, []check.Promise{check.ExactStreams}},
		{plant.StaleChunk, 3, 0, 3, []check.Promise{check.ExactResults}},
		{plant.SiblingDrops, 4, 0, 1, []check.Promise{check.ExactResults}},
		{plant.NoQuorum, 3, 0, 10, []check.Promise{check.OneOutcome}},
		{plant.TwoMemberships, 3, 0, 10, []check.Promise{check.OneMembership, check.OneOutcome}},
		// A site leaves after five commits, with its input in every sum. No fault may keep the others from voting first.
		{plant.ExcludedInput, 3, 8, 10, []check.Promise{check.ExactResults}},
		{plant.EarlyVote, 3, 0, 10, []check.Promise{check.CatchingUp}},
		{plant.LostJob, 3, 0, 3, []check.Promise{check.OneOutcome}},
		// It strikes at step 15, and a fault near the site would pass for its cause.
		{plant.FalseSilence, 3, 18, 1, []check.Promise{check.OnlyDelay}},
		// Members notice this one themselves, so it shows as steps that abort for no fault.
		{plant.WrongTree, 3, 0, 1, []check.Promise{check.OnlyDelay}},
		{plant.UncheckedBitFlip, 3, 0, 1, []check.Promise{check.ExactResults, check.ExactStreams}},
	} {
		t.Run(string(test.bug), func(t *testing.T) {
			// Some of these bugs also hang a job. That alone does not count, so do not wait long for it.
			found := run(t, binary, test.bug, test.seed, test.episodes, "--hang", "15s", "--calm", fmt.Sprint(test.calm)).Violations
			if !slices.ContainsFunc(found, func(v check.Violation) bool { return slices.Contains(test.breaks, v.Promise) }) {
				t.Errorf("no violation of %q was found", test.breaks)
			}
		})
	}
	t.Run(string(plant.AdderBitFlip), func(t *testing.T) {
		found := run(t, binary, plant.AdderBitFlip, 3, 1, "--hang", "15s").Violations
		noticed := func(v check.Violation) bool {
			return strings.Contains(fmt.Sprint(v), "the check of the sum failed at host")
		}
		wrong := func(v check.Violation) bool { return v.Promise == check.ExactResults }
		if !slices.ContainsFunc(found, noticed) || slices.ContainsFunc(found, wrong) {
			t.Error("the check of the sum should abort every step that the bug strikes")
		}
	})
	t.Run(string(plant.RelayBitFlip), func(t *testing.T) {
		if v := run(t, binary, plant.RelayBitFlip, 3, 1); len(v.Violations) > 0 || v.Rejected == 0 || v.Commits == 0 {
			t.Error("the end-to-end check should count every altered chunk, and no promise should break")
		}
	})
}
