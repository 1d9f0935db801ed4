//go:build e2e

package lab_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/braid-net/braid/internal/lab/testbed"
)

// alive counts a zombie as dead: some containers have no process that reaps them.
func alive(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ")
}

func TestNothingOutlivesTheLab(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			lab := start(t, "ready in", append(flagsFor(t, triangle()), "--steps", "10000")...)
			lab.do(t, "fault", "pause", "relay/a/0")
			before := lab.describe(t)
			if err := lab.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			for _, node := range before.Nodes {
				if node.PID == 0 {
					t.Errorf("%s was not running", node.Name)
				}
				// A namespace has no name, so it goes with its last process.
				eventually(t, node.Name+" has gone", func() bool { return !alive(node.PID) })
			}
			eventually(t, "the lab's keys have gone", func() bool {
				_, _ = lab.try("nodes") // any command sweeps up after a killed lab
				_, err := os.Stat(before.Dir)
				return errors.Is(err, os.ErrNotExist)
			})
		})
	}
}

func TestTwoLabsSideBySide(t *testing.T) {
	t.Parallel()
	first := start(t, "is ready", append([]string{"up"}, flagsFor(t, triangle())...)...)
	first.do(t, "fault", "isolate", "site/a", "site/b")
	verify(t, append(flagsFor(t, triangle()), "--values", "mixed")...)
	for _, node := range first.describe(t).Nodes {
		if isHost := strings.HasPrefix(node.Name, "host/"); alive(node.PID) == isHost {
			t.Errorf("%s has process %d", node.Name, node.PID)
		}
	}
}

func TestExecRunsInsideASite(t *testing.T) {
	t.Parallel()
	sc := triangle()
	for i := range sc.Links {
		sc.Links[i].LossPct = 0
	}
	lab := start(t, "is ready", append([]string{"up", "--network-only"}, flagsFor(t, sc)...)...)
	if got := lab.do(t, "exec", "b", "--host", "1", "--", "sh", "-c", `echo $BRAID_SITE/$BRAID_HOST; grep '^id' "$BRAID_CONFIG"`); got != "b/1\nid: 1" {
		t.Errorf("got %q", got)
	}
	_, err := lab.try("exec", "a", "--", "sh", "-c", "exit 7")
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 7 {
		t.Errorf("exit 7 became %v", err)
	}
	if output, err := lab.try("exec", "nowhere", "--", "true"); err == nil || !strings.Contains(output, "host/a/0") {
		t.Errorf("a wrong site gave %q", output)
	}

	if why := lab.describe(t).Unshaped; why != "" {
		testbed.Lacks(t, "links cannot be cut: ", why)
	}
	ping := []string{"a", "--", "ping", "-c", "1", "-W", "3", lab.do(t, "nodes", "host/b/0")}
	cut := lab.do(t, "fault", "cut", "link/a/b")
	if _, err := lab.try("exec", ping...); err == nil {
		t.Error("a ping crossed a cut link")
	}
	lab.do(t, "undo", cut)
	lab.do(t, "exec", ping...)
}
