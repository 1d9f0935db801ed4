package config

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/braid-net/braid/internal/sys/pki"
)

// send unpacks an export of east's hosts, as tar does.
func send(t *testing.T, s *Store, machine string) error {
	folders, err := s.Export("east", []pki.Role{pki.Host})
	for _, folder := range folders {
		check(t, MakeFolder(filepath.Join(machine, folder.Name)))
		for name, data := range folder.Files {
			check(t, os.WriteFile(filepath.Join(machine, folder.Name, name), data, secretMode))
		}
	}
	return err
}

func addSetting(t *testing.T, path, line string) {
	check(t, os.WriteFile(path, append(must(os.ReadFile(path)), line+"\n"...), publicMode))
}

func TestALostFolderIsNotMadeAgainWithDefaultSettings(t *testing.T) {
	for _, lost := range []string{"", nodeName} {
		s, machine := testStore(t), t.TempDir()
		addSetting(t, NodeFile(s.dir, eastHost), "admin: ':9400'")
		check(t, errors.Join(send(t, s, machine), os.RemoveAll(s.nodePath(eastHost, lost))))
		for range 2 {
			wantError(t, Init(testCluster(), s.dir), "host-east-0", "copy")
			wantError(t, send(t, must(OpenStore(s.dir)), machine), "host-east-0")
		}

		folder := s.nodePath(eastHost, "")
		check(t, errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(filepath.Dir(NodeFile(machine, eastHost))))))
		addSetting(t, NodeFile(s.dir, eastHost), "socket: /s")
		check(t, errors.Join(Init(testCluster(), s.dir), send(t, must(OpenStore(s.dir)), machine)))
		if n := must(LoadNode(NodeFile(machine, eastHost))); n.Admin != ":9400" || n.Socket != "/s" {
			t.Errorf("the machine has %+v", n)
		}
	}
}

func TestANodeThatIsNewerThanTheBackupIsNotTakenForANewOne(t *testing.T) {
	s, grown := testStore(t), testCluster()
	restore := backUp(t, s, s.dir)
	grown.Sites[0].Hosts++
	check(t, Init(grown, s.dir))
	published := must(os.ReadFile(s.nodePath(eastHost, clusterName)))
	check(t, os.WriteFile(restore().nodePath(eastHost, clusterName), published, publicMode))
	for range 2 {
		wantError(t, Init(grown, s.dir), "host-east-2")
	}
}

func TestInitIsFinishedAfterAFailureOfAnyWrite(t *testing.T) {
	defer func(real func(*os.File) error) { syncFile = real }(syncFile)
	for failing, failed := 1, true; failed; failing++ {
		dir, syncs := t.TempDir(), 0
		syncFile = func(*os.File) error {
			syncs++
			if syncs == failing {
				return errors.New("the disk failed")
			}
			return nil
		}
		failed = Init(testCluster(), dir) != nil
		check(t, Init(testCluster(), dir))
		for _, id := range testCluster().Nodes() {
			must(LoadNode(NodeFile(dir, id)))
		}
	}
}

func TestEveryExportHoldsWhatAnyFolderKnows(t *testing.T) {
	for seed := range uint64(10) {
		r, s, grown := rand.New(rand.NewPCG(seed, 0)), testStore(t), testCluster()
		restore, leaked, nodes := backUp(t, s, s.dir), presented(s, eastRelay), s.Cluster().Nodes()
		grown.LaneMbps = 123
		check(t, errors.Join(s.Revoke(eastRelay), Init(grown, s.dir)))
		newest, told := snapshot(t, s.dir), nodes[r.IntN(len(nodes))]
		restore()
		for _, name := range []string{revocationsName, clusterName} {
			check(t, os.WriteFile(s.nodePath(told, name), []byte(newest[s.nodePath(told, name)]), publicMode))
		}
		machine := t.TempDir()
		check(t, send(t, must(OpenStore(s.dir)), machine))
		for _, id := range []pki.Identity{eastHost, otherHost} {
			n := must(LoadNode(NodeFile(machine, id)))
			wantError(t, n.Credentials.Check(leaked), "revoked")
			if n.Cluster.LaneMbps != grown.LaneMbps {
				t.Errorf("seed %d: %v is sent the backup's cluster file", seed, id)
			}
		}
	}
}

func TestAFolderFromBeforeItsKeyWasReplacedIsNotHandedOut(t *testing.T) {
	s := testStore(t)
	restore, leaked := backUp(t, s, s.nodePath(eastHost, "")), must(os.ReadFile(s.nodePath(eastHost, keyName)))
	check(t, errors.Join(s.Revoke(eastHost), s.Issue(eastHost, pki.DefaultLifetime)))
	s = restore()
	for _, folder := range must(s.Export("east", []pki.Role{pki.Host})) {
		if bytes.Equal(folder.Files[keyName], leaked) {
			t.Error("the revoked key is exported")
		}
	}
	wantError(t, s.Renew(eastHost, pki.DefaultLifetime), "revoked")
}

func TestASiteThatAnOfferNamesIsNotRemoved(t *testing.T) {
	s, shrunk := testStore(t), testCluster()
	addSetting(t, NodeFile(s.dir, eastHost), "offer: [{name: m, path: in, from: [west]}]")
	shrunk.Sites, shrunk.Caps = shrunk.Sites[:1], nil
	wantError(t, Init(shrunk, s.dir), "offer[0].from", "west")
	must(LoadNode(NodeFile(s.dir, eastHost)))
}

func TestAListThatWasCopiedInCutShortIsNotPassedOver(t *testing.T) {
	s := testStore(t)
	check(t, os.WriteFile(s.nodePath(eastHost, revocationsName), s.revoked.PEM()[:100], publicMode))
	_, err := OpenStore(s.dir)
	wantError(t, err, s.nodePath(eastHost, revocationsName))
}

func TestASiteDoesNotTakeTheIDOfOneThatRunningNodesKnow(t *testing.T) {
	s, changed := testStore(t), testCluster()
	changed.Sites[1].Name, changed.Sites[1].ID, changed.Caps = "south", new(1), nil
	wantError(t, Init(changed, s.dir), "south", "west")
}

func TestADamagedListIsNotPassedOverForBeingLikeAnotherFile(t *testing.T) {
	for name, text := range map[string]func(s *Store) []byte{
		"empty":          func(*Store) []byte { return nil },
		"a cluster file": func(s *Store) []byte { return s.clusterYAML },
		"a stray folder's": func(s *Store) []byte {
			cut, stray := s.revoked.PEM()[:100], filepath.Join(s.dir, "a-stray")
			check(t, errors.Join(os.Mkdir(stray, 0o700), os.WriteFile(filepath.Join(stray, revocationsName), cut, publicMode)))
			return cut
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := testStore(t)
			path := s.nodePath(eastRelay, revocationsName)
			check(t, os.WriteFile(path, text(s), publicMode))
			_, err := OpenStore(s.dir)
			wantError(t, err, path)
			check(t, os.Remove(path)) // as the error advises
			must(OpenStore(s.dir))
		})
	}
}
