package cli

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/braid-net/braid/internal/sys/config"
)

// TestCertificateLifecycle is an operator's script, run in order.
func TestCertificateLifecycle(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	dir := t.TempDir()
	for _, step := range []struct{ line, output, failure string }{
		{"cert show --dir DIR", "", "the directory that braid init wrote"},
		{"init ../../../examples/cluster.yaml --out DIR", "nodes: 19", ""},
		{"cert show controller --dir DIR", "controller-virginia-0  valid", ""},
		{"cert renew --dir DIR", "", "--all"},
		{"cert renew host-tokyo-1 --days 0 --dir DIR", "", "must be positive"},
		{"cert renew host-tokyo-1 --days 7 --dir DIR", "Renewed 1 of 1", ""},
		{"cert show --json --dir DIR", `"node":"host-tokyo-1","state":"expiring"`, "1 of 19"},
		{"cert revoke relay-tokyo-2 relay-tokyo-1 --dir DIR", "", "relay-tokyo-1: no certificate was ever issued"},
		{"cert show relay-tokyo-2 --dir DIR", "valid", ""},
		{"cert revoke relay-tokyo-2 --dir DIR", "EVERY node", ""},
		{"cert renew --all --dir DIR", "Renewed 18 of 18", ""},
		{"cert renew --all --dir DIR", "Passed over relay-tokyo-2", ""},
		{"cert show --dir DIR", "revoked", ""},
		{"cert issue relay-tokyo-2 operator-tokyo-0 --dir DIR", "Issued operator-tokyo-0", ""},
		{"cert show relay-tokyo-2 --dir DIR", "valid", ""},
		{"cert issue relay-tokyo-2 --dir DIR", "", "already has a key"},
		{"cert issue host-tokyo-4 --dir DIR", "", "not in the cluster file"},
		{"cert issue tokyo --dir DIR", "", "ROLE-SITE-NUMBER"},
		{"cert revok host-tokyo-0 --dir DIR", "", "unknown command"},
		{"__complete cert revoke --dir DIR relay", "relay-frankfurt-1", ""},
		{"export paris host --dir DIR", "", "it has "},
		{"export tokyo hosts --dir DIR", "", "use host, relay or controller"},
		{"export tokyo controller --dir DIR", "", "add one to the cluster file"},
		{"export tokyo relay --format kubernetes --dir DIR", `"name":"braid-relay-tokyo-2"`, ""},
		{"completion bash", "bash completion", ""},
		{"version", "braid ", ""},
		{"version --log-format xml", "", "use text or json"},
	} {
		args := strings.Fields(step.line)
		for i, arg := range args {
			if arg == "DIR" {
				args[i] = dir
			}
		}
		var out bytes.Buffer
		root := newRootCommand()
		root.SetArgs(args)
		root.SetOut(&out)
		root.SetErr(io.Discard)
		err := root.ExecuteContext(t.Context())
		if (err == nil) != (step.failure == "") || (err != nil && !strings.Contains(err.Error(), step.failure)) {
			t.Fatalf("braid %s: got error %v, want %q", step.line, err, step.failure)
		}
		if !strings.Contains(out.String(), step.output) {
			t.Fatalf("braid %s: want %q in:\n%s", step.line, step.output, &out)
		}
	}
}

func TestAListedNodeThatIsRevokedIsNamed(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	dir := t.TempDir()
	run := func(line string) string {
		var warnings bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append(strings.Fields(line), dir))
		root.SetOut(io.Discard)
		root.SetErr(&warnings)
		if err := root.ExecuteContext(t.Context()); err != nil {
			t.Fatalf("braid %s: %v", line, err)
		}
		return warnings.String()
	}
	const publish = "init ../../../examples/cluster.yaml --out"
	run(publish)
	run("cert revoke host-tokyo-1 --dir")
	for line, named := range map[string]bool{publish: true, "export tokyo host --dir": true, "export tokyo relay --dir": false} {
		if said := run(line); strings.Contains(said, "braid cert issue host-tokyo-1") != named {
			t.Errorf("braid %s says %q", line, said)
		}
	}
}

func TestRevocationsAtOnceAreAllKept(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"host-tokyo-0", "host-tokyo-1", "host-tokyo-2", "host-tokyo-3"}
	cluster, err := config.LoadCluster("../../../examples/cluster.yaml")
	if err := cmp.Or(err, config.Init(cluster, dir)); err != nil {
		t.Fatal(err)
	}
	var revoking sync.WaitGroup
	for _, host := range hosts {
		cmd := newCertCommand()
		cmd.SetArgs([]string{"revoke", host, "--dir", dir})
		cmd.SetOut(io.Discard)
		revoking.Go(func() {
			if err := cmd.Execute(); err != nil {
				t.Error(err)
			}
		})
	}
	revoking.Wait()
	store, err := config.OpenStore(dir)
	if err != nil {
		t.Fatal(err)
	}
	if revoked := store.Keyless(); len(revoked) != len(hosts) {
		t.Errorf("only %v are revoked", revoked)
	}
}

func TestAListedNodeWhoseCertificateTheDirectoryLacksIsNamed(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	dir := t.TempDir()
	run := func(line string) error {
		root := newRootCommand()
		root.SetArgs(append(strings.Fields(line), dir))
		root.SetOut(io.Discard)
		return root.ExecuteContext(t.Context())
	}
	err := run("init ../../../examples/cluster.yaml --out")
	records, _ := filepath.Glob(filepath.Join(dir, "ca", "issued", "host-tokyo-1*"))
	for _, path := range append(records, filepath.Join(dir, "host-tokyo-1")) { // as if it were added after the backup
		err = errors.Join(err, os.RemoveAll(path))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{"cert renew --all --dir", "cert show --dir"} {
		if err := run(line); err == nil || !strings.Contains(err.Error(), "[host-tokyo-1]") {
			t.Errorf("braid %s: got error %v", line, err)
		}
	}
}
