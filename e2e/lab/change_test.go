//go:build e2e

package lab_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/sys/config"
)

// square adds to the triangle a site d, which is by far the best way from a to b.
func square() *scenario.Scenario {
	sc := triangle()
	for _, site := range sc.Sites {
		link := scenario.Link{From: "d", To: site.Name, RTTMs: 20, Mbps: scenario.Trace{{Mbps: 60}}}
		sc.Links = append(sc.Links, link)
		link.From, link.To = link.To, link.From
		sc.Links = append(sc.Links, link)
	}
	sc.Sites = append(sc.Sites, scenario.Site{Name: "d", Relays: 2, Hosts: 2})
	return sc
}

// stop ends a node as an operator would.
func (l *loaded) stop(name string) {
	l.t.Helper()
	pid := l.node(name).PID
	check(l.t, syscall.Kill(pid, syscall.SIGTERM))
	eventually(l.t, name+" has stopped", func() bool { return !alive(pid) })
}

// handOut gives the nodes the cluster files that were published in another directory.
func (l *loaded) handOut(published string, to func(folder string) bool) {
	l.t.Helper()
	folders, err := os.ReadDir(l.first.Dir)
	check(l.t, err)
	for _, folder := range folders {
		if to(folder.Name()) {
			data, err := os.ReadFile(filepath.Join(published, folder.Name(), "cluster.yaml"))
			check(l.t, err)
			file := filepath.Join(l.first.Dir, folder.Name(), "cluster.yaml")
			check(l.t, os.WriteFile(file+".new", data, 0o644))
			check(l.t, os.Rename(file+".new", file))
		}
	}
}

// A job on a, b and c runs throughout, on rings that take detours through the sites that come and go.
func TestSitesAndHostsAreAddedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	l := startLoadedOn(t, square(), "--without", "d", "--schedule", "ring")
	sentVia := func(site string) (bytes float64) {
		for _, host := range []string{"host/a/0", "host/a/1", "host/b/0", "host/b/1"} {
			if strings.Contains(l.get(host, "/metrics"), `via="`+site+`"`) {
				bytes += l.metric(host, `braid_host_sent_bytes_total.*via="`+site+`"`)
			}
		}
		return bytes
	}
	eventually(t, "d carries traffic", func() bool { return sentVia("d") > 0 })

	// d leaves the file while it still runs, which is the rougher order.
	l.editCluster(func(c *config.Cluster) { c.Sites = c.Sites[:3] })
	l.awaitLog("relay/d/0", "stop this node")
	l.awaitSteps(5)
	gone := []string{"host/d/0", "host/d/1", "relay/d/0", "relay/d/1"}
	for _, name := range gone {
		l.stop(name)
	}
	l.awaitNoProblem()

	// e takes its machines and comes first in the file, and a and b each gain a host.
	published := filepath.Join(t.TempDir(), "nodes")
	check(t, exec.Command("cp", "-a", l.first.Dir, published).Run())
	l.publish(published, func(c *config.Cluster) {
		c.Sites[0].Hosts, c.Sites[1].Hosts = 3, 3
		c.Sites = slices.Insert(c.Sites, 0, config.Site{Name: "e", Hosts: 3,
			Relays: []config.Relay{{ID: 0, Addr: l.node("relay/d/0").Addr + ":7400"}, {ID: 1, Addr: l.node("relay/d/1").Addr + ":7400"}}})
	})
	file := func(node string) string { return filepath.Join(published, node, "node.yaml") }
	for id := range 2 {
		l.background(fmt.Sprint("relay/d/", id), binary, "relay", "--config", file(fmt.Sprint("relay-e-", id)))
	}
	// Two nodes get the file late: a site's lead, and a host of the job.
	late := []string{"relay-a-0", "host-b-0"}
	l.handOut(published, func(folder string) bool { return !slices.Contains(late, folder) })
	l.awaitProblem("relay a/0 has revision 2")
	eventually(t, "e carries traffic", func() bool { return sentVia("e") > 0 })
	l.awaitSteps(5)
	l.handOut(published, func(folder string) bool { return folder == late[0] })
	l.awaitNamed(diagnosis.FileOld, "host b/0")
	l.handOut(published, func(folder string) bool { return folder == late[1] })
	l.awaitNoProblem()

	// The new hosts sum among themselves, on the machines of other nodes, and check every result.
	l.bench(map[string]string{"relay/a/1": file("host-a-2"), "relay/b/1": file("host-b-2"), "host/d/0": file("host-e-2")})

	l.publish(published, func(c *config.Cluster) { c.Sites[0].Hosts, c.Sites[1].Hosts = 2, 2 })
	l.handOut(published, func(string) bool { return true })
	l.awaitSteps(5)
	l.awaitNoProblem()
	for _, node := range l.first.Nodes {
		if strings.HasPrefix(node.Name, "host/") && !slices.Contains(gone, node.Name) && l.metric(node.Name, "braid_host_rejected_total") > 0 {
			t.Errorf("%s took a frame from a newer or older node for a damaged one", node.Name)
		}
	}
	l.finish(gone...)
}

// bench runs braid bench with the given node file on each machine.
func (l *loaded) bench(files map[string]string) {
	var hosts sync.WaitGroup
	for machine, file := range files {
		hosts.Go(func() {
			if output, err := l.braidOn(machine, "bench", "--config", file, "-b", "2M", "-n", "3", "--sites", "a,b,e", "--first-host", "2"); err != nil {
				l.t.Errorf("%s: %v\n%s", file, err, output)
			}
		})
	}
	hosts.Wait()
}
