//go:build e2e

package lab_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/braid-net/braid/internal/lab"
	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/testbed"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/sys/config"
)

// loaded is a lab that runs step after step while a test operates on it.
type loaded struct {
	running
	t      *testing.T
	first  cluster.Description
	report string
}

func startLoaded(t *testing.T, flags ...string) *loaded {
	t.Helper()
	return startLoadedOn(t, triangle(), flags...)
}

func startLoadedOn(t *testing.T, sc *scenario.Scenario, flags ...string) *loaded {
	t.Helper()
	l := &loaded{t: t, report: filepath.Join(t.TempDir(), "report.json")}
	l.running = start(t, "ready in", slices.Concat(flagsFor(t, sc),
		[]string{"--steps", "100000", "--values", "mixed", "--page", "127.0.0.1:0", "--report", l.report}, flags)...)
	l.first = l.describe(t)
	if l.first.Unshaped != "" {
		testbed.Lacks(t, "nodes have no machines of their own: ", l.first.Unshaped)
	}
	l.awaitSteps(1)
	return l
}

func (l *loaded) node(name string) cluster.NodeInfo {
	l.t.Helper()
	node, err := l.first.Node(name)
	if err != nil {
		l.t.Fatal(err)
	}
	return node
}

// state returns what the lab's page draws.
func (l *loaded) state() (snap watch.Snapshot) {
	l.t.Helper()
	reply, err := http.Get(l.page + "/state.json")
	if err == nil {
		defer reply.Body.Close()
		err = json.NewDecoder(reply.Body).Decode(&snap)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	return snap
}

func (l *loaded) stepsDone() int { return l.state().Checked }

func (l *loaded) awaitSteps(n int) {
	l.t.Helper()
	goal := l.stepsDone() + n
	eventually(l.t, fmt.Sprint(n, " more steps are done"), func() bool { return l.stepsDone() >= goal })
}

func (l *loaded) awaitProblem(text string) {
	l.t.Helper()
	eventually(l.t, "the page says: "+text, func() bool {
		return slices.ContainsFunc(l.state().Incidents, func(i watch.Incident) bool { return i.Ended.IsZero() && strings.Contains(i.Text, text) })
	})
}

func (l *loaded) awaitHealth() {
	l.t.Helper()
	eventually(l.t, "braid status succeeds", func() bool { _, err := l.braidOn("a", "status"); return err == nil })
}

// braidOn runs a braid command on a node, with that node's file.
func (l *loaded) braidOn(node string, args ...string) (string, error) {
	return l.try("exec", append([]string{node, "--", binary}, args...)...)
}

// get returns the body and then the status of a page of a node's admin server.
func (l *loaded) get(node, path string) string {
	output, _ := l.try("exec", node, "--", "curl", "-s", "--noproxy", "*", "-w", "%{http_code}", l.node(node).Admin+path)
	return output
}

// background runs a program on a node until the test ends.
func (l *loaded) background(node string, argv ...string) *exec.Cmd {
	l.t.Helper()
	cmd := braidLab(append([]string{"exec", "--lab", l.name, node, "--"}, argv...)...)
	if err := cmd.Start(); err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // the test may have ended it
		_ = cmd.Wait()
	})
	return cmd
}

// operate runs a braid command as an operator would. Nodes run from the very
// folders that it changes, so nothing needs copying.
func (l *loaded) operate(args ...string) {
	l.t.Helper()
	if output, err := exec.Command(binary, args...).CombinedOutput(); err != nil {
		l.t.Fatalf("braid %v: %v\n%s", args, err, output)
	}
}

func (l *loaded) editCluster(edit func(*config.Cluster)) {
	l.t.Helper()
	l.publish(l.first.Dir, edit)
}

// publish edits the cluster file, and runs braid init on a directory.
func (l *loaded) publish(dir string, edit func(*config.Cluster)) {
	l.t.Helper()
	c, err := config.LoadCluster(filepath.Join(dir, "controller", "cluster.yaml"))
	if err != nil {
		l.t.Fatal(err)
	}
	edit(c)
	file := filepath.Join(l.t.TempDir(), "cluster.yaml")
	data, err := yaml.Marshal(c)
	if err == nil {
		err = os.WriteFile(file, data, 0o644)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	l.operate("init", file, "--out", dir)
}

func (l *loaded) awaitLog(node, words string) {
	l.t.Helper()
	eventually(l.t, node+" logs "+words, func() bool {
		log, _ := os.ReadFile(l.node(node).Log)
		return bytes.Contains(log, []byte(words))
	})
}

// finish fails unless steps still advance, every one has been verified at its
// first attempt, and only the nodes named have lost their first process.
func (l *loaded) finish(stopped ...string) *lab.Report {
	l.t.Helper()
	l.awaitSteps(3)
	for _, node := range l.describe(l.t).Nodes {
		if node.PID != l.node(node.Name).PID && !slices.Contains(stopped, node.Name) {
			l.t.Errorf("%s stopped or restarted", node.Name)
		}
	}
	report := l.end()
	for _, step := range report.Steps {
		if !step.Verified || len(step.Aborts) > 0 {
			l.t.Errorf("step %d: verified %v, aborts %q, problems %q", step.Step, step.Verified, step.Aborts, step.Problems)
		}
	}
	l.t.Logf("%d steps, mean %.2f s, worst %.2f s, %d chunks resent", len(report.Steps), report.MeanS, report.WorstS, report.Resent)
	return report
}

// end interrupts the lab, and returns its report.
func (l *loaded) end() *lab.Report {
	l.t.Helper()
	if err := l.Process.Signal(syscall.SIGINT); err != nil {
		l.t.Fatal(err)
	}
	_ = l.Wait() // an interrupted run fails
	report := new(lab.Report)
	data, err := os.ReadFile(l.report)
	if err == nil {
		err = json.Unmarshal(data, report)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	return report
}
