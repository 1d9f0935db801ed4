package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

var otherHost = pki.Identity{Role: pki.Host, Site: "east", ID: 1}

// backUp copies a folder, and returns a function that puts the copy back and opens the store again.
func backUp(t *testing.T, s *Store, folder string) (restore func() *Store) {
	backup := filepath.Join(t.TempDir(), "backup")
	check(t, os.CopyFS(backup, os.DirFS(folder)))
	return func() *Store {
		check(t, errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(backup))))
		return must(OpenStore(s.dir))
	}
}

func TestARestoredAuthorityTakesNoRevocationBack(t *testing.T) {
	s := testStore(t)
	restore, leaked := backUp(t, s, s.authorityPath()), presented(s, eastHost)
	check(t, errors.Join(s.Revoke(eastHost), s.Issue(eastHost, pki.DefaultLifetime)))
	s = restore()
	check(t, s.Revoke(otherHost))
	admit := must(LoadNode(NodeFile(s.dir, eastRelay))).Credentials.Server().VerifyConnection
	wantError(t, admit(leaked), "revoked")
	wantError(t, admit(presented(s, otherHost)), "revoked")
	check(t, admit(presented(s, eastHost)))
	if must(s.Status(eastHost)).Revoked {
		t.Error("the node's new key is taken for its revoked one")
	}
}

func TestARestoredAuthorityRevokesWhatWasIssuedSinceItsBackup(t *testing.T) {
	s, grown, added := testStore(t), testCluster(), pki.Identity{Role: pki.Host, Site: "east", ID: 2}
	restore := backUp(t, s, s.authorityPath())
	check(t, s.Renew(eastHost, pki.DefaultLifetime))
	superseded := presented(s, eastHost)
	grown.Sites[0].Hosts++
	check(t, errors.Join(s.Renew(eastHost, pki.DefaultLifetime), Init(grown, s.dir)))
	s = restore()
	check(t, s.Revoke(eastHost, added))
	relay := must(LoadNode(NodeFile(s.dir, eastRelay)))
	wantError(t, relay.Credentials.Check(superseded), "revoked")
	wantError(t, relay.Credentials.Check(presented(s, eastHost)), "revoked")
	wantError(t, relay.Credentials.Check(presented(s, added)), "revoked")
	if !relay.Cluster.Has(added) {
		t.Error("the backup's cluster file has taken the place of a newer one")
	}
}

func TestARestoredAuthorityGoesOnCountingRevisions(t *testing.T) {
	s, changed := testStore(t), testCluster()
	restore := backUp(t, s, s.authorityPath())
	for range 2 {
		changed.Sites[0].Hosts++
		check(t, Init(changed, s.dir))
	}
	restore()
	check(t, Init(testCluster(), s.dir))
	if got := must(LoadNode(NodeFile(s.dir, eastRelay))).Cluster.Revision; got != 4 {
		t.Errorf("the fourth cluster file has revision %d", got)
	}
}

func TestARunningNodeHoldsToEveryListThatItHasSeen(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		restore, first := backUp(t, w.Store, w.dir), presented(w.Store, eastHost)
		check(t, w.Revoke(eastHost))
		poll(1)
		check(t, restore().Revoke(otherHost)) // a list of the same number
		poll(1)
		wantError(t, w.node.Credentials.Check(first), "revoked")
		wantError(t, w.node.Credentials.Check(presented(w.Store, otherHost)), "revoked")
		w.wantLogged(t, "lacks revocations", 1)
	})
}

func TestARestoredAuthorityRevokesKeysThatItHasNoRecordOf(t *testing.T) {
	s, grown, added := testStore(t), testCluster(), pki.Identity{Role: pki.Host, Site: "east", ID: 2}
	restore := backUp(t, s, s.dir)
	grown.Sites[0].Hosts++
	check(t, errors.Join(s.Revoke(eastHost), s.Issue(eastHost, pki.DefaultLifetime), Init(grown, s.dir)))
	replaced, unrecorded, first := presented(s, eastHost), presented(s, added), s.revoked.PEM()
	restore()
	check(t, Init(grown, s.dir))
	s = must(OpenStore(s.dir))
	check(t, errors.Join(s.Revoke(eastHost, added), s.Issue(added, pki.DefaultLifetime), s.Renew(added, pki.DefaultLifetime)))
	relay := must(LoadNode(NodeFile(s.dir, eastRelay))).Credentials
	check(t, relay.LearnRevocations(first))
	wantError(t, relay.Check(replaced), "revoked")
	wantError(t, relay.Check(unrecorded), "revoked")
	check(t, errors.Join(relay.Check(presented(s, added)), relay.Check(presented(s, otherHost))))
}

func TestARunningNodeTakesNoOlderClusterFile(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		restore, grown := backUp(t, w.Store, w.dir), testCluster()
		grown.Sites[0].Hosts++
		check(t, Init(grown, w.dir))
		poll(1)
		restore()
		poll(1)
		if got := w.node.Latest().Revision; got != 2 {
			t.Errorf("revision %d is in force", got)
		}
		w.wantLogged(t, "is older than revision 2", 1)
	})
}

func TestARunningNodeTakesNoOtherClusterFileOfItsOwnRevision(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		restore, grown, edited := backUp(t, w.Store, w.dir), testCluster(), testCluster()
		grown.Sites[0].Hosts++
		check(t, Init(grown, w.dir))
		poll(1)
		restore()
		edited.LaneMbps = 123
		check(t, Init(edited, w.dir))
		poll(1)
		if got := w.node.Latest().Sites[0].Hosts; got != grown.Sites[0].Hosts {
			t.Errorf("a file with %d hosts is in force", got)
		}
		w.wantLogged(t, "differs from revision 2", 1)

		edited.Sites[0].Hosts++
		check(t, Init(edited, w.dir))
		poll(1)
		if w.node.Latest().LaneMbps != edited.LaneMbps {
			t.Error("the mended file is not taken")
		}
	})
}

func TestARestoredAuthorityRevokesANodeThatItHasNeverHeardOf(t *testing.T) {
	s, grown, added := testStore(t), testCluster(), pki.Identity{Role: pki.Host, Site: "east", ID: 2}
	restore := backUp(t, s, s.dir)
	grown.Sites[0].Hosts++
	check(t, Init(grown, s.dir))
	unrecorded := presented(s, added)
	wantError(t, restore().Revoke(added), "revoked all the same")
	wantError(t, must(LoadNode(NodeFile(s.dir, eastRelay))).Credentials.Check(unrecorded), "revoked")
}

func TestRevisionsGoOnFromThatOfTheFileThatIsGiven(t *testing.T) {
	sent := testCluster()
	sent.Revision = 4
	for dir, want := range map[string]uint32{t.TempDir(): 4, testStore(t).dir: 5} { // a new authority, and one that was restored
		check(t, Init(sent, dir))
		check(t, Init(sent, dir))
		if got := must(OpenStore(dir)).Cluster().Revision; got != want {
			t.Errorf("the revision is %d, not %d", got, want)
		}
	}
}

func TestARestoredDirectoryExportsNoExpiredCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := testStore(t)
		restore := backUp(t, s, s.dir)
		time.Sleep(pki.DefaultLifetime + time.Hour)
		s = restore()
		_, err := s.Export("east", []pki.Role{pki.Host})
		wantError(t, err, "braid cert renew")
		check(t, errors.Join(s.Renew(eastHost, pki.DefaultLifetime), s.Renew(otherHost, pki.DefaultLifetime)))
		must(s.Export("east", []pki.Role{pki.Host}))
	})
}
