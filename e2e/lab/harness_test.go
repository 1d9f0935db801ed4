//go:build e2e

// Package lab_test runs the real binary's lab at a small scale. It judges
// results, never speed.
package lab_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab"
	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/scenario"
)

var binary string

// coresPerLab leaves room for a slow machine. A lab keeps more than one core busy, so
// with go test's own default of one test for each core, steps can take a minute.
const coresPerLab = 3

func TestMain(m *testing.M) {
	if p := new(plan); len(os.Args) == 3 && os.Args[1] == trainerFlag && json.Unmarshal([]byte(os.Args[2]), p) == nil {
		train(*p)
		return
	}
	dir, err := os.MkdirTemp("", "braid-e2e")
	if err == nil {
		defer os.RemoveAll(dir)
		binary, err = cluster.Build(context.Background(), dir)
	}
	if err == nil {
		err = flag.Set("test.parallel", fmt.Sprint(max(runtime.GOMAXPROCS(0)/coresPerLab, 2))) // the command line is parsed later, and wins
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}

// triangle returns three sites of two relays and two hosts, with a small job.
func triangle() *scenario.Scenario {
	sc := &scenario.Scenario{Name: "triangle", Job: scenario.Job{Bytes: 1_000_000, DType: "f32", Rings: 5, Steps: 4}}
	names := []string{"a", "b", "c"}
	for _, from := range names {
		sc.Sites = append(sc.Sites, scenario.Site{Name: from, Relays: 2, Hosts: 2})
		for _, to := range names {
			if to != from {
				sc.Links = append(sc.Links, scenario.Link{From: from, To: to, RTTMs: 40, LossPct: 0.5, Mbps: scenario.Trace{{Mbps: 20}}})
			}
		}
	}
	return sc
}

// flagsFor returns the flags that run a scenario exactly as it is.
func flagsFor(t *testing.T, sc *scenario.Scenario) []string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "scenario.json")
	data, err := json.Marshal(sc)
	if err == nil {
		err = os.WriteFile(file, data, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	return []string{"--scenario", file, "--scale", "1", "--relays", fmt.Sprint(sc.Sites[0].Relays), "--hosts", fmt.Sprint(sc.Sites[0].Hosts)}
}

func braidLab(args ...string) *exec.Cmd {
	return exec.Command(binary, append([]string{"lab"}, args...)...)
}

// run runs a lab to its end, and returns its report and how it exited.
func run(t *testing.T, flags ...string) (*lab.Report, error) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "report.json")
	output, exit := braidLab(append(flags, "--report", file)...).CombinedOutput()
	t.Logf("%s", output)
	report := new(lab.Report)
	data, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(data, report)
	}
	if err != nil {
		t.Fatal(err)
	}
	return report, exit
}

// verify runs a lab, and fails unless every step is verified.
func verify(t *testing.T, flags ...string) *lab.Report {
	t.Helper()
	report, err := run(t, flags...)
	if err != nil || report.VerifiedSteps != report.PlannedSteps || report.VerifiedSteps == 0 {
		t.Fatalf("%d of %d steps were verified: %v", report.VerifiedSteps, report.PlannedSteps, err)
	}
	return report
}

// running is a lab in the background.
type running struct {
	*exec.Cmd
	name string
	page string // the live page's URL, if it has been printed
}

var labsStarted atomic.Int32

// start returns once a lab has printed a line that holds the given words.
func start(t *testing.T, words string, args ...string) running {
	t.Helper()
	name := fmt.Sprintf("e2e-%d-%d", os.Getpid(), labsStarted.Add(1))
	cmd := braidLab(append(args, "--name", name)...)
	cmd.Stderr = os.Stderr
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // the test may have ended it
		_ = cmd.Wait()
	})
	page := ""
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if url, ok := strings.CutPrefix(lines.Text(), "watch it at "); ok {
			page = strings.TrimSuffix(url, "/")
		}
		t.Log(lines.Text())
		if strings.Contains(lines.Text(), words) {
			go io.Copy(io.Discard, output) // or a long run would fill the pipe
			return running{cmd, name, page}
		}
	}
	t.Fatalf("the lab ended without saying %q", words)
	return running{}
}

// try runs one of the commands that act on a running lab.
func (r running) try(command string, args ...string) (string, error) {
	output, err := braidLab(append([]string{command, "--lab", r.name}, args...)...).CombinedOutput()
	return string(bytes.TrimSpace(output)), err
}

func (r running) do(t *testing.T, command string, args ...string) string {
	t.Helper()
	output, err := r.try(command, args...)
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", command, args, err, output)
	}
	return output
}

func (r running) describe(t *testing.T) (d cluster.Description) {
	t.Helper()
	if err := json.Unmarshal([]byte(r.do(t, "nodes", "--json")), &d); err != nil {
		t.Fatal(err)
	}
	return d
}

// eventually waits for something that needs no more than a moment.
func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	within(t, time.Minute, what, happened)
}

func within(t *testing.T, limit time.Duration, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}
