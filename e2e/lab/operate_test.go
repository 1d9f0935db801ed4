//go:build e2e

package lab_test

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/sys/config"
)

// metric adds up a node's samples whose lines match the pattern.
func (l *loaded) metric(node, pattern string) (sum float64) {
	l.t.Helper()
	samples := regexp.MustCompile(`(?m)^`+pattern+`.* (\S+)$`).FindAllStringSubmatch(l.get(node, "/metrics"), -1)
	if len(samples) == 0 {
		l.t.Fatalf("%s has no metric %s", node, pattern)
	}
	for _, sample := range samples {
		value, _ := strconv.ParseFloat(sample[1], 64)
		sum += value
	}
	return sum
}

func TestRenewalDropsNothing(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	noLane := func() (n float64) {
		for _, node := range l.first.Nodes {
			if strings.HasPrefix(node.Name, "relay/") {
				n += l.metric(node.Name, `braid_relay_dropped_total.*"no_(?:lane|host)"`)
			}
		}
		return n
	}
	before := noLane()
	l.operate("cert", "renew", "--all", "--days", "700", "--dir", l.first.Dir)
	later := float64(time.Now().AddDate(0, 0, 600).Unix())
	for _, node := range l.first.Nodes {
		eventually(t, node.Name+" uses its new certificate", func() bool { return l.metric(node.Name, "braid_certificate_expiry") > later })
	}
	l.awaitSteps(10)
	if after := noLane(); after != before {
		t.Errorf("relays dropped %v frames for want of a connection", after-before)
	}
	if output, err := l.braidOn("relay/b/0", "doctor"); err != nil || strings.Count(output, "2 of 2 relays answer") != 3 {
		t.Errorf("new connections fail: %v\n%s", err, output)
	}
	l.finish()
}

func TestCertificatesThatExpireSoonAreNamedUntilAllAreRenewed(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	l.operate("cert", "renew", "relay-b-0", "host-b-0", "--days", "29", "--dir", l.first.Dir)
	l.awaitNamed(diagnosis.CertificateExpiring, "b")
	l.operate("cert", "renew", "--all", "--dir", l.first.Dir)
	l.awaitNoProblem()
}

func TestRevokedRelayIsShutOutUntilReissued(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	l.operate("cert", "revoke", "relay-b-0", "--dir", l.first.Dir)
	l.awaitProblem("relay b/0 is down")
	l.awaitLog("relay/b/0", "certificate is revoked")
	eventually(t, "it has no lane and no host", func() bool {
		return l.metric("relay/b/0", "braid_lane_up")+l.metric("relay/b/0", "braid_relay_hosts") == 0
	})
	l.awaitSteps(3)
	if output, err := l.braidOn("relay/b/0", "doctor"); err == nil || !strings.Contains(output, "revoked") {
		t.Errorf("doctor: %v\n%s", err, output)
	}
	l.operate("cert", "issue", "relay-b-0", "--dir", l.first.Dir)
	l.awaitHealth()
	l.finish()
}

func TestCapLimitsALink(t *testing.T) {
	t.Parallel()
	for _, lanes := range []string{config.LanesUDP, config.LanesTCP} {
		t.Run(lanes, func(t *testing.T) {
			t.Parallel()
			// Rings on direct paths cannot avoid the link, whichever way they turn.
			l := startLoaded(t, "--lanes", lanes, "--schedule", "ring", "--paths", "direct")
			const mbps = 2 // a tenth of the links
			l.editCluster(func(c *config.Cluster) {
				c.Caps = []config.Cap{{From: "a", To: "b", Mbps: mbps}, {From: "a", To: "c", Mbps: mbps}}
			})
			l.awaitLog("relay/a/0", "reloaded")
			l.awaitLog("relay/a/1", "reloaded")
			l.awaitSteps(1)
			sent := func(to string) float64 {
				pattern := `braid_lane_sent_bytes_total.*to="` + to + `"`
				return l.metric("relay/a/0", pattern) + l.metric("relay/a/1", pattern)
			}
			// A slow machine can only lower the rate.
			began, toB, toC := time.Now(), sent("b"), sent("c")
			l.awaitSteps(2)
			most := max(sent("b")-toB, sent("c")-toC)
			rate := most / time.Since(began).Seconds() / config.BytesPerSecond(1)
			t.Logf("%.2f Mbit/s", rate)
			if rate > 1.1*mbps || most < 1e6 {
				t.Errorf("%.0f bytes went at %.2f Mbit/s under a cap of %d", most, rate, mbps)
			}
			l.editCluster(func(c *config.Cluster) { c.Caps = nil })
			l.finish()
		})
	}
}

func TestRelaysAreAddedDrainedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	// The new relay borrows a host's machine, and in the end is all that b has.
	machine := "host/b/1"
	l.editCluster(func(c *config.Cluster) {
		c.Sites[1].Relays = append(c.Sites[1].Relays, config.Relay{ID: 7, Addr: l.node(machine).Addr + ":7400"})
	})
	l.awaitProblem("relay b/7 is down")
	l.background(machine, binary, "relay", "--config", filepath.Join(l.first.Dir, "relay-b-7", "node.yaml"))
	l.awaitHealth()
	l.awaitSteps(3)

	for id, name := range []string{"relay/b/0", "relay/b/1"} {
		pid := l.node(name).PID
		if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
			t.Fatal(err)
		}
		eventually(t, name+" has drained", func() bool { return !alive(pid) })
		l.awaitSteps(3)
		l.editCluster(func(c *config.Cluster) {
			c.Sites[1].Relays = slices.DeleteFunc(c.Sites[1].Relays, func(r config.Relay) bool { return r.ID == id })
		})
		l.awaitHealth()
	}
	l.finish("relay/b/0", "relay/b/1")
}
