//go:build e2e

package lab_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/sys/config"
)

// These tests follow the steps of docs/configuration.md and docs/operating.md.

// operator keeps braid-cluster in a folder of its own. The lab's folders stand for the machines, which get files only from braid export.
type operator struct {
	*loaded
	home string
}

func (l *loaded) newOperator() operator {
	o := operator{l, l.t.TempDir()}
	o.shell(`cp -a "$machines" braid-cluster`)
	return o
}

func (o operator) shell(script string) {
	o.t.Helper()
	cmd := exec.Command("bash", "-exo", "pipefail", "-c", `braid() { "$binary" "$@"; }; `+script)
	cmd.Dir, cmd.Env = o.home, append(os.Environ(), "binary="+binary, "machines="+o.first.Dir)
	if output, err := cmd.CombinedOutput(); err != nil {
		o.t.Fatalf("%v\n%s", err, output)
	}
}

func (o operator) export(sites string) {
	o.t.Helper()
	o.shell(`for site in ` + sites + `; do braid export $site relay host controller | tar x -C "$machines"; done`)
}

func (o operator) setCap(mbps float64) {
	o.t.Helper()
	o.publish(filepath.Join(o.home, "braid-cluster"), func(c *config.Cluster) { c.Caps = []config.Cap{{From: "a", To: "b", Mbps: mbps}} })
}

// admitted reports whether any relay lets in the key of a folder that was taken from a relay's machine.
func (o operator) admitted(relay, folder string) bool {
	output, _ := o.braidOn(relay, "doctor", "--config", filepath.Join(o.home, folder, "node.yaml"))
	if !strings.Contains(output, "of 2 relays answer") {
		o.t.Fatalf("doctor called no relay:\n%s", output)
	}
	return strings.Count(output, "0 of 2 relays answer") != strings.Count(output, "of 2 relays answer")
}

func TestABackupARestoreRevocationsAndAnUpgradeLoseNothingUnderLoad(t *testing.T) {
	t.Parallel()
	sc, installed := triangle(), filepath.Join(t.TempDir(), "braid")
	for i := range sc.Sites {
		sc.Sites[i].Hosts = 1
	}
	next := build{buildNext(t), nextRelease}
	check(t, os.Symlink(binary, installed))
	o := startLoadedOn(t, sc, "--binary", installed).newOperator()
	send := func() {
		t.Helper()
		o.export("a b c")
		o.awaitHealth()
		o.awaitSteps(3)
	}
	o.shell(`braid cert renew host-b-0 --days 1; cp -a braid-cluster backup
		cp -a braid-cluster/relay-b-0 leaked-before; cp -a braid-cluster/relay-c-1 leaked-after`)
	if !o.admitted("relay/b/0", "leaked-before") {
		t.Fatal("a key is refused before its revocation")
	}

	// The backup misses a renewal, a new key, a node's setting and a cluster file.
	o.shell(`braid cert renew --all; braid cert revoke relay-b-0; braid cert issue relay-b-0
		echo "# a setting" >> braid-cluster/host-c-0/node.yaml`)
	o.setCap(1000)
	send()
	eventually(t, "the first key is refused", func() bool { return !o.admitted("relay/b/0", "leaked-before") })

	o.shell(`rm -r braid-cluster; cp -a backup braid-cluster
		for node in relay-b-0 host-c-0; do cp "$machines"/$node/*.{pem,yaml} braid-cluster/$node; done
		cp "$machines"/relay-a-0/{revoked.pem,cluster.yaml} braid-cluster/relay-a-0
		braid cert renew --all`)
	o.setCap(2000)
	send()
	o.shell(`braid cert revoke relay-c-1; braid cert issue relay-c-1`)
	send()
	o.shell(`grep "# a setting" "$machines"/host-c-0/node.yaml; grep "revision: 3" "$machines"/host-c-0/cluster.yaml`)

	// Every node now starts from the files that it has been sent.
	o.roll(installed, next, append(o.relays(), "controller"))
	undisturbed := o.stepsDone()
	o.roll(installed, next, []string{"host/a/0", "host/b/0", "host/c/0"})
	if o.admitted("relay/b/0", "leaked-before") || o.admitted("relay/c/1", "leaked-after") {
		t.Error("a revoked key is let in")
	}
	if o.metric("host/b/0", "braid_certificate_expiry") < float64(time.Now().AddDate(0, 0, 300).Unix()) {
		t.Error("the restore has undone a renewal")
	}
	for _, step := range o.end().Steps {
		if !step.Verified || (step.Step < undisturbed && len(step.Aborts) > 0) {
			t.Errorf("step %d: aborts %q, problems %q", step.Step, step.Aborts, step.Problems)
		}
	}
}

func TestAJobIsLaunchedAgainUnderANewAuthority(t *testing.T) {
	t.Parallel()
	for name, minSites := range map[string]int{"fixed": 0, "elastic": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o, p := startPair(t).newOperator(), plan{Job: onHosts(0, minSites)}
			o.shell(`braid cert revoke host-a-0; braid cert issue host-a-0`)
			o.setCap(1000)
			o.export("a b")
			old := o.launch(p)
			goOn(old...)

			o.shell(`mv braid-cluster leaked; braid init leaked/ca/cluster.yaml
				cd leaked; cp --parents */node.yaml ca/site-ids.yaml ../braid-cluster`)
			restart := o.strike(scenario.PowerLoss, "site/a", "site/b") // so the relays keep an unfinished run
			for _, trainer := range old {
				trainer.signal(syscall.SIGKILL)
			}
			o.export("a b")
			restart()
			goOn(o.launch(p)...)
			if o.admitted("relay/a/0", "leaked/relay-a-0") {
				t.Error("a key of the old authority is let in")
			}
		})
	}
}

func TestDoctorFailsAHostWhoseTunnelsPortIsTaken(t *testing.T) {
	t.Parallel()
	o := startPair(t).newOperator()
	o.shell(`tunnel="{listen: '127.0.0.1:8080', via: b/0, to: '127.0.0.1:80'}"
		echo "forward: {tunnels: [$tunnel]}" >> braid-cluster/host-a-0/node.yaml
		echo "forward: {tunnels: [$tunnel, $tunnel]}" >> braid-cluster/host-a-1/node.yaml`)
	o.export("a")
	if output, err := o.braidOn("host/a/1", "doctor"); err == nil || !strings.Contains(output, "8080: bind: address already in use") {
		t.Errorf("%v\n%s", err, output)
	}
	o.background("host/a/0", binary, "agent", "--config", filepath.Join(o.first.Dir, "host-a-0", "node.yaml"))
	eventually(t, "the tunnel is open", func() bool {
		_, err := o.try("exec", "host/a/0", "--", "grep", ":1F90 ", "/proc/net/tcp") // 8080
		return err == nil
	})
	eventually(t, "doctor passes a host whose own agent has the port", func() bool {
		_, err := o.braidOn("host/a/0", "doctor")
		return err == nil
	})
}
