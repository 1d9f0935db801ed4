package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/sys/pki"
)

func TestForwardNamesTheFieldAtFault(t *testing.T) {
	cluster := &Cluster{Sites: []Site{{Name: "tokyo", Hosts: 2}}}
	tunnel := func(listen, via, to string) Forward { return Forward{Tunnels: []Tunnel{{listen, via, to}}} }
	for _, test := range []struct {
		forward Forward
		want    string
	}{
		{Forward{Allow: []Destination{{To: "store:443", From: []string{"tokyo"}}}}, ""},
		{Forward{Allow: []Destination{{To: "store"}}}, "allow[0].to"},
		{Forward{Allow: []Destination{{To: "store:443", From: []string{"oslo"}}}}, "allow[0].from"},
		{tunnel(":80", "tokyo/1", "store:443"), ""},
		{tunnel("80", "tokyo/1", "store:443"), "tunnels[0].listen"},
		{tunnel(":80", "tokyo/2", "store:443"), "tunnels[0].via"},
		{tunnel(":80", "tokyo", "store:443"), "tunnels[0].via"},
		{tunnel(":80", "tokyo/1", "store:70000"), "tunnels[0].to"},
	} {
		err := test.forward.Validate(cluster)
		if (err == nil) != (test.want == "") || (err != nil && !strings.HasPrefix(err.Error(), test.want)) {
			t.Errorf("%+v: got %v, want %q", test.forward, err, test.want)
		}
	}
}

func TestInitRefusesToRemoveAHostThatAForwardRuleNames(t *testing.T) {
	s, shrunk := testStore(t), testCluster()
	path := NodeFile(s.dir, eastHost)
	rule := fmt.Sprintf("forward: {tunnels: [{listen: '127.0.0.1:1', via: east/%d, to: 'x:9'}]}\n", shrunk.Sites[0].Hosts-1)
	check(t, os.WriteFile(path, append(must(os.ReadFile(path)), rule...), publicMode))
	check(t, Init(shrunk, s.dir))
	shrunk.Sites[0].Hosts--
	wantError(t, Init(shrunk, s.dir), "forward.tunnels[0].via")
	must(LoadNode(path))
}

// loadWith loads a node after adding some lines to its file.
func loadWith(t *testing.T, id pki.Identity, lines string) (*Node, error) {
	path := NodeFile(testStore(t).dir, id)
	check(t, os.WriteFile(path, append(must(os.ReadFile(path)), lines...), publicMode))
	return LoadNode(path)
}

func TestOnlyARuleWithNoFromAdmitsEverySite(t *testing.T) {
	for from, want := range map[string]string{
		"":                      "east west",
		"from: [west]":          "west",
		"from: []":              "",
		"from: ''":              "",
		"from: null":            "",
		"from: [~]":             "",
		"from:\n      # - west": "",
		"from:\n      - # west": "",
		"<<: {from: }":          "",
	} {
		n, err := loadWith(t, eastHost, "forward:\n  allow:\n    - to: store:443\n      "+from)
		check(t, err)
		admitted := slices.DeleteFunc(n.Cluster.SiteNames(), func(site string) bool { return !n.Forward.Allow[0].Admits(site) })
		if got := strings.Join(admitted, " "); got != want {
			t.Errorf("%q admits %q, want %q", from, got, want)
		}
	}
}

func TestAnEmptyFieldOfANodeFileIsNeverItsDefault(t *testing.T) {
	if n := must(loadWith(t, eastRelay, "admin: ''")); n.Admin != "" {
		t.Errorf("an empty admin serves on %s", n.Admin)
	}
	_, err := loadWith(t, eastRelay, "listen:")
	wantError(t, err, "line 5: listen: it is empty")
	_, err = loadWith(t, eastHost, "forward:\n  tunnels:\n    - {listen: '127.0.0.1:', via: west/0, to: 'store:443'}")
	wantError(t, err, "line 7: forward.tunnels[0].listen")
}

func TestOnlyARelayHasAStateAndItIsRelativeToTheNodeFile(t *testing.T) {
	if n := must(loadWith(t, eastRelay, "state: kept")); n.State != filepath.Join(filepath.Dir(n.File), "kept") {
		t.Errorf("the state of %s is in %s", n.File, n.State)
	}
	_, err := loadWith(t, eastHost, "state: kept")
	wantError(t, err, "line 5: state", "remove the field")
}

func TestAStepLogIsAHostsAndHasABound(t *testing.T) {
	if n := must(loadWith(t, eastHost, "step_log: steps.jsonl\nstep_log_mb: 3")); n.StepLog != filepath.Join(filepath.Dir(n.File), "steps.jsonl") || n.StepLogBytes != 3e6 {
		t.Errorf("the log is %q, of %d bytes", n.StepLog, n.StepLogBytes)
	}
	for _, text := range []string{"step_log_mb: 3", "step_log: s\nstep_log_mb: 0", "step_log: s\nstep_log_mb: 64MB"} {
		if _, err := loadWith(t, eastHost, text); err == nil || !strings.Contains(err.Error(), "step_log_mb") {
			t.Errorf("%q gave %v", text, err)
		}
	}
	if _, err := loadWith(t, eastRelay, "step_log: s"); err == nil {
		t.Error("a relay was given a step log")
	}
}
