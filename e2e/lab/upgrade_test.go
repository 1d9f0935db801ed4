//go:build e2e

package lab_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/release"
	"github.com/braid-net/braid/internal/proto/wire"
)

const nextRelease = "v9.9.9"

// buildNext builds a release to come that speaks this one's protocol.
func buildNext(t *testing.T) string {
	t.Helper()
	next := filepath.Join(t.TempDir(), "braid")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", next,
		"-ldflags", "-X github.com/braid-net/braid/internal/proto/release.name="+nextRelease, "../../cmd/braid").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return next
}

// build is a binary, and what it says of itself.
type build struct{ file, release string }

// runs reports whether braid status, of this build, shows the node on the given one.
func (l *loaded) runs(node string, want build) bool {
	output, _ := l.braidOn("a", "status", "--json")
	var snap watch.Snapshot
	_ = json.NewDecoder(strings.NewReader(output)).Decode(&snap) // it may find no relay, or go on to complain
	for _, site := range snap.Sites {
		for _, b := range site.Builds {
			named := func(role string) func(int) bool {
				return func(id int) bool { return node == fmt.Sprintf("%s/%s/%d", role, site.Name, id) }
			}
			listed := slices.ContainsFunc(b.Relays, named("relay")) || slices.ContainsFunc(b.Hosts, named("host")) || (b.Controller && node == "controller")
			if listed && b.Release == want.release && b.Protocol == wire.Protocol {
				return true
			}
		}
	}
	return false
}

// roll installs a build, and restarts the nodes one at a time, with steps in between.
func (l *loaded) roll(installed string, to build, nodes []string) {
	l.t.Helper()
	check(l.t, os.Remove(installed))
	check(l.t, os.Symlink(to.file, installed))
	for _, name := range nodes {
		if !strings.HasPrefix(name, "host/") { // which the lab would miss, and is killed instead
			node, err := l.describe(l.t).Node(name)
			check(l.t, err)
			check(l.t, syscall.Kill(node.PID, syscall.SIGTERM))
			eventually(l.t, name+" has drained", func() bool { return !alive(node.PID) })
		}
		l.do(l.t, "undo", l.do(l.t, "fault", "kill", name))
		eventually(l.t, name+" runs "+to.release, func() bool { return l.runs(name, to) })
		l.awaitHealth()
		l.awaitSteps(3)
	}
}

func TestEveryNodeIsUpgradedAndTakenBackUnderLoad(t *testing.T) {
	t.Parallel()
	this, next := build{binary, release.Name()}, build{buildNext(t), nextRelease}
	fixed, elastic := triangle(), triangle()
	fixed.Streams = []scenario.Stream{{From: "a", To: "c", Count: 4, Bytes: 100_000}, {From: "c", To: "b", Count: 4, Bytes: 100_000}}
	elastic.Job.MinSites, elastic.Job.StateBytes, elastic.Job.ComputeS = 2, elastic.Job.Bytes, 0.5
	for name, sc := range map[string]*scenario.Scenario{"fixed": fixed, "elastic": elastic} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			installed := filepath.Join(t.TempDir(), "braid")
			check(t, os.Symlink(this.file, installed))
			l := startLoadedOn(t, sc, "--binary", installed)
			var nodes []string
			for _, node := range l.first.Nodes {
				nodes = append(nodes, node.Name)
			}
			l.roll(installed, next, nodes)
			// In the same order, so that each pair of nodes is mixed both ways round.
			l.roll(installed, this, nodes)
			l.awaitSteps(10)
			for _, node := range nodes {
				if strings.HasPrefix(node, "host/") && l.metric(node, "braid_host_rejected_total") > 0 {
					t.Errorf("%s took a frame of the other build for a damaged one", node)
				}
			}

			// Only a host's restart may cost an attempt at a step, which is then made again.
			report, aborted := l.end(), 0
			for _, step := range report.Steps {
				aborted += min(len(step.Aborts), 1)
				if !step.Verified {
					t.Errorf("step %d: aborts %q, problems %q", step.Step, step.Aborts, step.Problems)
				}
			}
			restarts := 2 * len(sc.Sites) * sc.Sites[0].Hosts
			if aborted > restarts {
				t.Errorf("%d steps were tried again, for %d restarts of hosts", aborted, restarts)
			}
			for site, outcome := range report.Steps[len(report.Steps)-1].Outcomes {
				if outcome != workload.Committed {
					t.Errorf("in the last step, %s has %v", site, outcome)
				}
			}
			t.Logf("%d steps, of which %d were tried again", len(report.Steps), aborted)
		})
	}
}
