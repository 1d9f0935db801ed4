package command

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func runPlan(args ...string) (string, error) {
	var out strings.Builder
	cmd := NewPlan()
	cmd.SilenceUsage = true
	cmd.SetArgs(args)
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	err := cmd.Execute()
	return out.String(), err
}

func TestPlanPrintsTheTimeAndWhatBinds(t *testing.T) {
	out, err := runPlan("two-slow-hosts")
	if err != nil || !strings.Contains(out, "least time: 2.59 s") || !strings.Contains(out, "100%  host virginia/1") {
		t.Errorf("got %s, %v", out, err)
	}
	out, err = runPlan("two-slow-hosts", "--json", "--codec", "int8", "--hosts", "1")
	var report planReport
	if err != nil || json.Unmarshal([]byte(out), &report) != nil || report.LeastS < 1.58 || report.LeastS > 1.6 || len(report.Steps) != 3 {
		t.Errorf("got %s, %v", out, err)
	}
}

func TestPlanSaysWhatIsWrong(t *testing.T) {
	oneWay := filepath.Join(t.TempDir(), "one-way.json")
	err := os.WriteFile(oneWay, []byte(`{"name": "x", "sites": [{"name": "a", "relays": 1, "hosts": 1}, {"name": "b", "relays": 1, "hosts": 1}],
		"links": [{"from": "a", "to": "b", "mbps": [[0, 10]]}], "job": {"bytes": 8, "dtype": "f32", "rings": 1, "steps": 1}}`), 0o644)
	if err != nil {
		t.Fatal(err)
	}
	for want, args := range map[string][]string{
		"give one scenario":        {},
		"no such scenario":         {"nowhere"},
		"--codec":                  {"steady", "--codec", "zip"},
		"job.dtype":                {"steady", "--dtype", "f64"},
		"job.steps":                {"steady", "--steps", "-1"},
		`no site is called "mars"`: {"steady", "--without", "mars"},
		"no path from b to a":      {oneWay, "--json"},
	} {
		if _, err := runPlan(args...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", args, err, want)
		}
	}
}

func TestPlanShowsWhatTimeBuys(t *testing.T) {
	// At the slowest, each of the 2.5 GB crosses four times at 0.08 and six at 0.02.
	out, err := runPlan("billed", "--max-slowdown", "3")
	if err != nil || !strings.Contains(out, "0  within 1.29 s  1.46\n") || !strings.Contains(out, "3  within 4.9") || !strings.Contains(out, "1.101  (chosen)") {
		t.Errorf("got %s, %v", out, err)
	}
	if _, err := runPlan("billed", "--max-slowdown", "-1"); err == nil || !strings.Contains(err.Error(), "max_slowdown") {
		t.Errorf("a negative slowdown gives %v", err)
	}
	if out, _ := runPlan("steady", "--json"); strings.Contains(out, "cost") {
		t.Errorf("with no prices it prints %s", out)
	}
}
