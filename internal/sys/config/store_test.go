package config

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/sys/pki"
)

var (
	eastRelay = pki.Identity{Role: pki.Relay, Site: "east"}
	eastHost  = pki.Identity{Role: pki.Host, Site: "east"}
)

func testStore(t *testing.T) *Store {
	dir := t.TempDir()
	check(t, Init(testCluster(), dir))
	return must(OpenStore(dir))
}

// snapshot maps the path of each file under dir to its contents.
func snapshot(t *testing.T, dir string) map[string]string {
	files := make(map[string]string)
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

// presented is what a peer sees of the certificate now in a node's folder.
func presented(s *Store, id pki.Identity) tls.ConnectionState {
	return tls.ConnectionState{PeerCertificates: must(pki.ParseCertificates(must(os.ReadFile(s.nodePath(id, certificateName)))))}
}

func TestEveryFolderStandsAlone(t *testing.T) {
	s := testStore(t)
	secret := string(must(os.ReadFile(s.authorityPath(authorityKeyName))))
	admin := map[string]string{"relay-east-0": "127.0.0.1:9400", "controller-east-0": "127.0.0.1:9401"}
	for _, id := range s.Cluster().Nodes() {
		moved := filepath.Join(t.TempDir(), "moved")
		check(t, os.Rename(filepath.Dir(NodeFile(s.dir, id)), moved))
		n, err := LoadNode(filepath.Join(moved, nodeName))
		check(t, err)
		if n.Identity != id || n.Admin != admin[id.String()] || (n.Listen != "") != (id.Role == pki.Relay) {
			t.Errorf("%s loaded as %s, listening on %q and %q", id, n.Identity, n.Listen, n.Admin)
		}
		if mode := must(os.Stat(n.path(keyName))).Mode(); mode&0o077 != 0 {
			t.Errorf("the key of %s has mode %v", id, mode)
		}
		for path, contents := range snapshot(t, moved) {
			if contents == secret {
				t.Errorf("%s is the authority's key", path)
			}
		}
	}
}

func TestInitAgainOnlyAdds(t *testing.T) {
	s := testStore(t)
	check(t, os.WriteFile(NodeFile(s.dir, eastRelay), []byte("{role: relay, site: east, listen: ':1'}"), publicMode))
	before := snapshot(t, s.dir)
	check(t, Init(testCluster(), s.dir))
	if !maps.Equal(before, snapshot(t, s.dir)) {
		t.Error("an unchanged cluster changed the files")
	}

	grown := testCluster()
	grown.Sites[0].Hosts++
	check(t, Init(grown, s.dir))
	after := snapshot(t, s.dir)
	for path, contents := range before {
		if changed := after[path] != contents; changed != (filepath.Base(path) == clusterName) {
			t.Errorf("%s: changed is %v", path, changed)
		}
	}
	must(LoadNode(NodeFile(s.dir, pki.Identity{Role: pki.Host, Site: "east", ID: 2})))
	if n := must(LoadNode(NodeFile(s.dir, eastRelay))); n.Listen != ":1" {
		t.Errorf("the node file's listen lost to %q", n.Listen)
	}
}

func TestInitFinishesAnInterruptedRun(t *testing.T) {
	s := testStore(t)
	key := string(must(os.ReadFile(s.nodePath(eastHost, keyName))))
	check(t, errors.Join(os.Remove(s.nodePath(eastHost, nodeName)), os.Remove(s.nodePath(eastHost, certificateName))))
	check(t, Init(testCluster(), s.dir))
	must(LoadNode(NodeFile(s.dir, eastHost)))
	if string(must(os.ReadFile(s.nodePath(eastHost, keyName)))) != key {
		t.Error("the key was overwritten")
	}
}

func TestInitTakesAClusterBuiltInCode(t *testing.T) {
	c := &Cluster{Name: "code", Sites: []Site{{Name: "east", Relays: []Relay{{Addr: "a:1"}, {ID: 1, Addr: "b:1"}}}}}
	dir := t.TempDir()
	check(t, Init(c, dir))
	must(LoadNode(NodeFile(dir, pki.Identity{Role: pki.Relay, Site: "east", ID: 1})))
	if c.Sites[0].Relays[1] != (Relay{ID: 1, Addr: "b:1"}) {
		t.Error("Init modified its argument")
	}
}

func TestInitRefusesASecondAuthority(t *testing.T) {
	s := testStore(t)
	check(t, os.RemoveAll(s.authorityPath()))
	wantError(t, Init(testCluster(), s.dir), "restore that folder")
}

func TestRefusedMoveOfTheControllerChangesNothing(t *testing.T) {
	s := testStore(t)
	before := snapshot(t, s.dir)
	moved := testCluster()
	moved.Controller.Site = "west"
	wantError(t, Init(moved, s.dir), "is for controller-east-0")
	if !maps.Equal(before, snapshot(t, s.dir)) {
		t.Error("the files changed")
	}

	old := pki.Identity{Role: pki.Controller, Site: "east"}
	check(t, errors.Join(s.Revoke(old), os.RemoveAll(s.nodePath(old, "")), Init(moved, s.dir)))
	if n := must(LoadNode(NodeFile(s.dir, old))); n.Site != "west" {
		t.Errorf("the controller is at %s", n.Site)
	}
}

func TestRevokeEndsEveryCertificateOfANode(t *testing.T) {
	s := testStore(t)
	first := presented(s, eastHost)
	check(t, s.Renew(eastHost, pki.DefaultLifetime))
	second := presented(s, eastHost)
	oldKey := string(must(os.ReadFile(s.nodePath(eastHost, keyName))))
	wantError(t, s.Issue(eastHost, pki.DefaultLifetime), "already has a key")

	check(t, s.Revoke(eastHost))
	check(t, Init(testCluster(), s.dir))
	_, err := LoadNode(NodeFile(s.dir, eastHost))
	wantError(t, err, "cert.pem", "is revoked")
	wantError(t, s.Renew(eastHost, pki.DefaultLifetime), "is revoked")

	check(t, s.Issue(eastHost, pki.DefaultLifetime))
	must(LoadNode(NodeFile(s.dir, eastHost)))
	files := snapshot(t, s.dir)
	if files[s.nodePath(eastHost, keyName)] == oldKey || files[s.nodePath(eastHost, keyName+".revoked-1")] != oldKey {
		t.Error("want a new key, and the revoked one kept aside")
	}
	admit := must(LoadNode(NodeFile(s.dir, eastRelay))).Credentials.Server().VerifyConnection
	wantError(t, admit(first), "revoked")
	wantError(t, admit(second), "revoked")
	check(t, admit(presented(s, eastHost)))
}

func TestInitDoesNotReviveARevokedNode(t *testing.T) {
	s := testStore(t)
	check(t, errors.Join(s.Revoke(eastHost), os.RemoveAll(s.nodePath(eastHost, "")), Init(testCluster(), s.dir)))
	if !missing(s.nodePath(eastHost, "")) {
		t.Error("the node has a folder again")
	}
}

func TestLoadNodeErrors(t *testing.T) {
	for _, test := range []struct{ file, contents, want string }{
		{nodeName, "{role: router, site: east}", "use relay, host"},
		{nodeName, "{role: host, site: east, port: 1}", "port: unknown field; use one of role"},
		{nodeName, "{role: host, site: east, id: 9}", "host-east-9 is not in"},
		{nodeName, "{role: host, site: east, listen: ':1'}", "remove the field"},
		{nodeName, "{role: relay, site: east}", "is for host-east-0, not relay-east-0"},
		{nodeName, "{role: host, site: west}", "is for host-east-0, not host-west-0"},
		{clusterName, strings.Replace(twoSites, "hosts: 2", "hosts: x", 1), "cluster.yaml: line 5"},
		{authorityName, "", "ca.pem: "},
		{revocationsName, "", "revoked.pem: "},
		{keyName, string(must(pki.NewKey())), "does not match its key"},
	} {
		s := testStore(t)
		check(t, os.WriteFile(s.nodePath(eastHost, test.file), []byte(test.contents), secretMode))
		_, err := LoadNode(NodeFile(s.dir, eastHost))
		wantError(t, err, s.nodePath(eastHost, ""), test.want)
	}
}

func TestAClusterFileThatIsCutShortIsRefused(t *testing.T) {
	s := testStore(t)
	path := s.nodePath(eastHost, clusterName)
	whole := must(os.ReadFile(path))
	for size := range len(strings.TrimSpace(string(whole))) {
		check(t, os.WriteFile(path, whole[:size], publicMode))
		_, err := LoadNode(NodeFile(s.dir, eastHost))
		if err == nil {
			t.Fatalf("a node starts with the first %d bytes of %d", size, len(whole))
		}
	}
}

func TestInitRefusesAnotherClustersFile(t *testing.T) {
	s, other := testStore(t), testCluster()
	before := snapshot(t, s.dir)
	other.Name = "other"
	wantError(t, Init(other, s.dir), "--out")
	if !maps.Equal(before, snapshot(t, s.dir)) {
		t.Error("the files changed")
	}
}

// Whatever a reader can see under a file's name is what a kill at that moment would leave.
func TestANewFileIsNeverSeenHalfWritten(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), keyName), make([]byte, 16<<20)
	written := make(chan error, 1)
	go func() { written <- createFile(path, data, secretMode) }()
	for len(written) == 0 && missing(path) {
	}
	size := must(os.Stat(path)).Size()
	check(t, <-written)
	if size != int64(len(data)) {
		t.Errorf("it was there with %d bytes of %d", size, len(data))
	}
	wantError(t, createFile(path, nil, secretMode), "exists")
}

func TestSeveralInitsAtOnceMakeOneAuthority(t *testing.T) {
	dir, errs := t.TempDir(), make(chan error)
	for range 8 {
		go func() { errs <- Init(testCluster(), dir) }()
	}
	for range 8 {
		if err := <-errs; err != nil {
			t.Error(err)
		}
	}
	for _, id := range testCluster().Nodes() {
		_, err := LoadNode(NodeFile(dir, id))
		check(t, err)
	}
}
