//go:build e2e

package lab_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

// problems returns what braid status finds from site a, and whether it succeeds.
func (l *loaded) problems() (problems []diagnosis.Problem, ok bool) {
	output, err := l.braidOn("a", "status", "--json")
	var snap watch.Snapshot
	_ = json.NewDecoder(strings.NewReader(output)).Decode(&snap) // output that is not JSON names nothing
	return snap.Problems, err == nil
}

// awaitNamed waits until status names one subject and nothing else, in the given words if any, and then
// expects the page, doctor, the controller's log and its metrics to do so too.
func (l *loaded) awaitNamed(code mesh.Code, subject string, words ...string) diagnosis.Problem {
	l.t.Helper()
	began := time.Now()
	var named diagnosis.Problem
	var last string
	eventually(l.t, fmt.Sprintf("status says only %s of %s", code, subject), func() bool {
		problems, ok := l.problems()
		if now := fmt.Sprint(problems); now != last {
			l.t.Logf("after %.1f s: %s", time.Since(began).Seconds(), now)
			last = now
		}
		if len(problems) != 1 || problems[0].Key() != (diagnosis.Key{Code: code, Subject: subject}) {
			return false
		}
		named = problems[0]
		lacks := func(word string) bool { return !strings.Contains(named.Text, word) }
		return ok == (named.Severity == diagnosis.Warning) && !slices.ContainsFunc(words, lacks)
	})
	l.awaitProblem(subject)
	l.awaitLog("controller", "code="+string(code))
	mustContain(l.t, l.get("controller", "/metrics"), fmt.Sprintf("code=%q,subject=%q", code, subject))
	output, _ := l.braidOn("a", "doctor")
	mustContain(l.t, output, string(code), subject, named.Fix)
	return named
}

func (l *loaded) awaitNoProblem() {
	l.t.Helper()
	eventually(l.t, "status names nothing", func() bool {
		problems, ok := l.problems()
		return ok && len(problems) == 0
	})
}

func (l *loaded) restart(target string) { l.do(l.t, "undo", l.do(l.t, "fault", "kill", target)) }

// tamper edits one node's own copy of the cluster file.
func (l *loaded) tamper(folder string, edit func(*config.Cluster)) (undo func()) {
	l.t.Helper()
	file := filepath.Join(l.first.Dir, folder, "cluster.yaml")
	c, err := config.LoadCluster(file)
	check(l.t, err)
	write := func() {
		data, err := yaml.Marshal(c)
		check(l.t, err)
		check(l.t, os.WriteFile(file, data, 0o644))
	}
	original, err := os.ReadFile(file)
	check(l.t, err)
	edit(c)
	write()
	return func() { check(l.t, os.WriteFile(file, original, 0o644)) }
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARelayWithAnotherNumberingIsRefusedAndNamed(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	const odd = "relay/b/0"
	swap := func(c *config.Cluster) { c.Sites[0], c.Sites[2] = c.Sites[2], c.Sites[0] }
	l.tamper("relay-b-0", swap)
	l.restart(odd)
	l.awaitSteps(3)
	l.awaitNoProblem() // the sites took their ids with them

	undo := l.tamper("relay-b-0", func(c *config.Cluster) {
		for i := range c.Sites {
			c.Sites[i].ID = nil
		}
	})
	l.awaitNamed(diagnosis.FileIgnored, "relay b/0")
	l.restart(odd)
	mustContain(t, l.awaitNamed(diagnosis.FileDiffers, "relay b/0").Text, "site id 0 is c, not a")
	l.awaitSteps(3)
	l.awaitLog(odd, "site id 0 is a, not c")
	l.awaitLog("relay/b/1", "site id 0 is c, not a")
	eventually(t, "it is not ready", func() bool { return strings.HasSuffix(l.get(odd, "/readyz"), "503") })
	mustContain(t, l.get(odd, "/readyz"), "cluster file", "site id 0")
	mustContain(t, l.get("relay/b/1", "/readyz"), "ready\n", "relay b/0", "200")
	output, err := l.braidOn(odd, "doctor")
	if err == nil {
		t.Error("doctor passed it")
	}
	mustContain(t, output, "site id 0 is a, not c", "cluster.yaml")

	undo()
	l.restart(odd)
	l.awaitNoProblem()
	l.finish(odd)
}

func TestConnectionsComeUpAcrossABlackHoleBetweenSites(t *testing.T) {
	t.Parallel()
	for _, lanes := range []string{config.LanesUDP, config.LanesTCP} {
		t.Run(lanes, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, "--lanes", lanes)
			hole := l.do(t, "fault", "mtu", "link/a/b", "link/b/a", "link/b/c", "link/c/b", "--size", "1300")
			l.awaitSteps(3)
			l.restart("relay/b/*")
			if lanes == config.LanesUDP { // TCP lanes never send a packet that large
				l.awaitNamed(diagnosis.BlackHole, "the links from b", "to a, c", "1280 bytes")
			}
			l.awaitSteps(3)
			l.do(t, "undo", hole)
			l.awaitNoProblem()

			// This is too small for a UDP lane, and for TCP's first choice.
			l.do(t, "fault", "mtu", "link/a/b", "link/b/a", "link/b/c", "link/c/b", "--size", "576")
			l.restart("relay/b/*")
			l.awaitSteps(3)
			l.finish("relay/b/0", "relay/b/1")
		})
	}
}

func TestConnectionsSurviveABlackHoleInsideASite(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	hole := l.do(t, "fault", "mtu", "host/b/0", "host/b/1", "--size", "1300")
	l.awaitNamed(diagnosis.BlackHole, "the network inside b")
	l.awaitSteps(3)
	l.do(t, "undo", hole)
	l.awaitNoProblem()
	l.finish()
}

func TestBlockedUDPIsNamed(t *testing.T) {
	t.Parallel()
	need(t, "ip")
	l := startLoaded(t)
	firewall := func(verb string) {
		for _, relay := range []string{"relay/b/0", "relay/b/1"} {
			l.do(t, "exec", relay, "--", "ip", "rule", verb, "ipproto", "udp", "blackhole")
		}
	}
	firewall("add")
	l.awaitNamed(diagnosis.UDPBlocked, "the links from b", "to a, c")
	l.awaitLog("relay/b/0", "fallen back to TCP")
	mustContain(t, l.get("relay/b/1", "/readyz"), "ready\n", "block UDP")
	l.awaitSteps(3)
	firewall("del")
	l.awaitNoProblem()
	l.finish()
}

func TestAFailedDialIsLogged(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	kill := l.do(t, "fault", "kill", "relay/b/0")
	l.awaitLog("relay/a/0", "peer=relay-b-0 error=")
	l.do(t, "undo", kill)
	l.awaitLog("relay/a/0", "connected with a peer again")
	l.finish("relay/b/0")
}

func TestAStalledJobShowsInStatus(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	// The lab waits for a host that is paused between two steps. One that is cut off enters the next.
	cut := l.do(t, "fault", "isolate", "host/c/1")
	mustContain(t, l.awaitNamed(diagnosis.JobStalled, "c").Text, `job "lab"`)
	l.do(t, "undo", cut)
	l.awaitNoProblem()
	l.finish()
}
