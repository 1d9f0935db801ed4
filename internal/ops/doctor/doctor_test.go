package doctor

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachFindingSaysItsFix(t *testing.T) {
	dir, host := t.TempDir(), pki.Identity{Role: pki.Host, Site: "a"}
	must(t, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}}}}, dir))
	store, err := config.OpenStore(dir)
	must(t, err)
	must(t, store.Renew(host, config.ExpiryWarning/2))
	file := config.NodeFile(dir, host)
	must(t, os.Chmod(filepath.Join(filepath.Dir(file), "key.pem"), 0o644))
	must(t, os.WriteFile(file, []byte(`{role: host, site: a, admin: ":9400"}`), 0o644))
	must(t, os.MkdirAll(filepath.Join(dir, "net/core"), 0o755))
	must(t, os.WriteFile(filepath.Join(dir, "net/core/rmem_max"), []byte("212992\n"), 0o644))
	must(t, os.WriteFile(filepath.Join(dir, "net/core/wmem_max"), []byte("16777216\n"), 0o644))

	fixes := map[string]string{}
	for _, f := range append(Examine(t.Context(), file), socketBuffers(dir, config.LanesUDP)...) {
		fixes[f.Check] = cmp.Or(f.Fix, fixes[f.Check])
	}
	for check, want := range map[string]string{"certificate": "braid cert renew host-a-0", "key": "chmod 600", "admin": "loopback",
		"reach a": "start braid relay", "buffers": "sysctl -w net.core.rmem_max="} {
		if !strings.Contains(fixes[check], want) {
			t.Errorf("%s: the fix is %q, without %q", check, fixes[check], want)
		}
	}
	if got := Examine(t.Context(), filepath.Join(dir, "none.yaml")); len(got) != 1 || got[0].Verdict != Fail {
		t.Errorf("a missing file gave %+v", got)
	}
}

func TestACheckThatIsInterruptedDoesNotCallAHostVacant(t *testing.T) {
	dir := t.TempDir()
	must(t, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}}}}, dir))
	node, err := config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Host, Site: "a"}))
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err = CheckVacant(ctx, node)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAStepLogThatCannotBeWrittenIsNamed(t *testing.T) {
	dir := t.TempDir()
	must(t, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}}}}, dir))
	file := config.NodeFile(dir, pki.Identity{Role: pki.Host, Site: "a"})
	for log, want := range map[string]Verdict{"steps.jsonl": OK, "gone/steps.jsonl": Warn} {
		must(t, os.WriteFile(file, []byte("{role: host, site: a, step_log: "+log+"}"), 0o644))
		if got := Examine(t.Context(), file); !slices.ContainsFunc(got, func(f Finding) bool { return f.Check == "step log" && f.Verdict == want }) {
			t.Errorf("%s gave %+v", log, got)
		}
	}
}

func TestARelayFailsOnlyIfItsOwnSiteOrEveryOtherIsOutOfReach(t *testing.T) {
	down := errors.New("no answer")
	for _, c := range []struct {
		answers [][]error
		fails   bool
	}{{[][]error{{nil}, {nil}, {down}}, false}, {[][]error{{nil}, {down}, {down}}, true}, {[][]error{{down}, {nil}, {nil}}, true}} {
		got := judgeSites("a", []config.Site{{Name: "a"}, {Name: "b"}, {Name: "c"}}, c.answers)
		if slices.ContainsFunc(got, func(f Finding) bool { return f.Verdict == Fail }) != c.fails {
			t.Errorf("%v gave %+v", c.answers, got)
		}
	}
}

func TestASettingThatKeepsANodeFromStartingIsNamed(t *testing.T) {
	dir := t.TempDir()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	free := strings.Replace(taken.Addr().String(), "127.0.0.1", "127.0.0.2", 1)
	must(t, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: free, Listen: free}}}}}, dir))
	for _, test := range []struct {
		role           pki.Role
		setting, check string
		want           Verdict
	}{
		{pki.Host, "offer: [{name: models, path: ~/models}]", "offer models", Fail},
		{pki.Host, "offer: [{name: models, path: .}]", "offer models", ""},
		{pki.Host, "socket: run/agent.sock", "socket", Warn},
		{pki.Host, "socket: cluster.yaml", "socket", Warn},
		{pki.Host, "socket: " + strings.Repeat("s", 108), "socket", Warn},
		{pki.Host, "socket: other.sock", "socket", ""},
		{pki.Relay, "admin: " + taken.Addr().String(), "admin port", Fail},
		{pki.Relay, "admin: 127.0.0.1:0", "admin port", ""},
	} {
		file := config.NodeFile(dir, pki.Identity{Role: test.role, Site: "a"})
		must(t, os.WriteFile(file, []byte("site: a\nrole: "+string(test.role)+"\n"+test.setting), 0o644))
		verdicts := map[string]Verdict{}
		for _, f := range Examine(t.Context(), file) {
			verdicts[f.Check] = f.Verdict
		}
		if verdicts["files"] != OK || verdicts[test.check] != test.want {
			t.Errorf("%s gave %v", test.setting, verdicts)
		}
	}
}
