package config

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

// withVersion1 runs a test on a copy of what the first release wrote, on a day when its certificates are valid.
func withVersion1(t *testing.T, test func(t *testing.T, dir string)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)))
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS("testdata/version-1")))
		test(t, dir)
	})
}

func TestWhatTheFirstReleaseWroteKeepsItsMeaning(t *testing.T) {
	want := &Cluster{Name: "old", Controller: &Controller{"east", "127.0.0.1:9401"}, Lanes: LanesTCP, Paths: PathsDirect, LaneMbps: 1e7, Revision: 1,
		Sites: []Site{
			{ID: new(0), Name: "east", Hosts: 1, Relays: []Relay{{8, "192.0.2.1:7400", "relay.east.example:7500", ":7500", ":9400"}}},
			{ID: new(5), Name: "007", Relays: []Relay{{0, "192.0.2.300:7400", "192.0.2.300:7400", ":7400", ""}}},
		},
		Caps: []Cap{{From: "east", To: "007", Share: new(0.0)}, {From: "007", To: "east", Mbps: 0.5}},
	}
	withVersion1(t, func(t *testing.T, dir string) {
		load := func(folder string) (*Node, error) { return LoadNode(filepath.Join(dir, folder, nodeName)) }
		for folder, name := range map[string]string{"store/controller": "controller-east-0", "store/relay-east-8": "relay-east-8",
			"store/relay-007-0": "relay-007-0", "store/host-east-0": "host-east-0", "sent/host-east-0": "host-east-0"} {
			n, err := load(folder)
			check(t, err)
			if n.Identity.String() != name || !reflect.DeepEqual(n.Cluster, want) {
				t.Errorf("%s is %v of %+v", folder, n.Identity, n.Cluster)
			}
		}
		host := must(load("sent/host-east-0"))
		if rules := []Destination{{To: "store:443"}, {To: "store:22", From: []string{"007"}}}; host.Socket != "/run/braid.sock" || !reflect.DeepEqual(host.Forward.Allow, rules) {
			t.Errorf("the host has %s and %+v", host.Socket, host.Forward)
		}
		check(t, must(OpenStore(filepath.Join(dir, "store"))).Renew(eastHost, pki.DefaultLifetime))
		must(load("store/host-east-0"))
		if _, err := load("store/operator-east-0"); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("the revoked operator got %v", err)
		}
	})
}

func TestKeysThatWereIssuedForAnOctalNumberAreNotRenumberedUnasked(t *testing.T) {
	withVersion1(t, func(t *testing.T, dir string) {
		store := filepath.Join(dir, "store")
		initWith := func(id, hosts string) error {
			edits := strings.NewReplacer("id: 010", "id: "+id, "hosts: 1", "hosts: "+hosts, ".300", ".30", "mbps: 0, ", "")
			return Init(must(parseCluster("", []byte(edits.Replace(string(must(os.ReadFile(filepath.Join(dir, clusterName)))))))), store)
		}
		before := snapshot(t, store)
		wantError(t, initWith("010", "1"), "line 8: sites[0].relays[0].id", "write 8 to keep that, or 10 to change it")
		if !maps.Equal(before, snapshot(t, store)) {
			t.Error("a refusal changed the directory")
		}
		check(t, initWith("8", "9"))
		must(LoadNode(filepath.Join(store, "relay-east-8", nodeName)))
		wantError(t, initWith("8", "011"), "line 6: sites[0].hosts", "write 9 to keep that, or 11 to change it")
		check(t, initWith("10", "11"))
		check(t, initWith("010", "011"))
		must(LoadNode(filepath.Join(store, "relay-east-10", nodeName)))
	})
}

func TestEveryListInAFileOfRevocationsCounts(t *testing.T) {
	s := testStore(t)
	path := s.nodePath(eastHost, revocationsName)
	old := must(os.ReadFile(path))
	check(t, s.Revoke(eastHost))
	newer := must(os.ReadFile(path))
	for name, file := range map[string][]byte{
		"appended": slices.Concat(old, newer), "put first": slices.Concat(newer, old), "among notes": slices.Concat([]byte("\ufeff"), newer, []byte("# May\n")),
	} {
		check(t, os.WriteFile(path, file, publicMode))
		if _, err := LoadNode(NodeFile(s.dir, eastHost)); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("with the newer list %s, the revoked node got %v", name, err)
		}
		if !must(s.authority.ParseRevocations(file)).Has(presented(s, eastHost).PeerCertificates[0]) {
			t.Errorf("with the newer list %s, the authority misses a revocation", name)
		}
	}
	check(t, os.WriteFile(path, slices.Concat(old, newer[:len(newer)/2]), publicMode))
	_, err := LoadNode(NodeFile(s.dir, eastHost))
	wantError(t, err, revocationsName, "copy it again")
}
