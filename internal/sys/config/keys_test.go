package config

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/braid-net/braid/internal/sys/pki"
)

// forgotten returns a restored directory, and a node whose folder has come back to it with no certificate.
func forgotten(t *testing.T) (*Store, *Cluster, pki.Identity) {
	s, grown, added := testStore(t), testCluster(), pki.Identity{Role: pki.Host, Site: "east", ID: 2}
	restore := backUp(t, s, s.authorityPath())
	grown.Sites[0].Hosts++
	check(t, errors.Join(Init(grown, s.dir), os.Remove(s.nodePath(added, certificateName))))
	return restore(), grown, added
}

func TestANodeThatIsRevokedOnlyByNameNeedsANewKey(t *testing.T) {
	s, grown, id := forgotten(t)
	leaked, machine := must(os.ReadFile(s.nodePath(id, keyName))), t.TempDir()
	wantError(t, s.Revoke(id), "revoked all the same")
	check(t, Init(grown, s.dir))
	s = must(OpenStore(s.dir))
	check(t, send(t, s, machine))
	if !missing(s.nodePath(id, certificateName)) || !missing(NodeFile(machine, id)) || len(s.Keyless()) != 1 {
		t.Error("init has let the revoked node back in")
	}
	check(t, errors.Join(s.Issue(id, pki.DefaultLifetime), send(t, s, machine)))
	if bytes.Equal(leaked, must(os.ReadFile(must(LoadNode(NodeFile(machine, id))).path(keyName)))) {
		t.Error("the revoked key is certified again")
	}
}

func TestTheAdviceForAnEmptyKeyWithNoRecordWorks(t *testing.T) {
	s, grown, id := forgotten(t)
	path := s.nodePath(id, keyName)
	check(t, os.Truncate(path, 0))
	wantError(t, s.Issue(id, pki.DefaultLifetime), path, "braid cert revoke")
	wantError(t, Init(grown, s.dir), path, "braid cert revoke")
	wantError(t, s.Revoke(id), "revoked all the same")
	check(t, errors.Join(s.Issue(id, pki.DefaultLifetime), Init(grown, s.dir)))
	must(LoadNode(NodeFile(s.dir, id)))
}

func TestAKeyThatWasNeverTheNodesIsNotCertified(t *testing.T) {
	for _, names := range [][]string{{keyName}, {keyName, certificateName}} {
		for _, neighbours := range []bool{false, true} {
			s, from, owner := testStore(t), testStore(t), eastHost
			if neighbours {
				from, owner = s, otherHost
			}
			for _, name := range names {
				check(t, os.WriteFile(s.nodePath(eastHost, name), must(os.ReadFile(from.nodePath(owner, name))), 0))
			}
			s = must(OpenStore(s.dir))
			path := s.nodePath(eastHost, keyName)
			stray := must(os.ReadFile(path))
			wantError(t, s.Renew(eastHost, pki.DefaultLifetime), path)
			wantError(t, send(t, s, t.TempDir()), keyName)

			check(t, os.Remove(s.nodePath(eastHost, certificateName)))
			check(t, must(OpenStore(s.dir)).Issue(eastHost, pki.DefaultLifetime))
			if bytes.Equal(stray, must(os.ReadFile(path))) {
				t.Errorf("the key that came with %v is certified", names)
			}
			must(LoadNode(NodeFile(s.dir, eastHost)))
		}
	}
}

func TestANodeThatLostOnlyItsCertificateKeepsItsKey(t *testing.T) {
	s, _, added := forgotten(t)
	check(t, os.Remove(s.nodePath(eastHost, certificateName)))
	s = must(OpenStore(s.dir))
	for _, id := range []pki.Identity{added, eastHost} {
		key := must(os.ReadFile(s.nodePath(id, keyName)))
		check(t, errors.Join(s.Issue(id, pki.DefaultLifetime), s.Renew(id, pki.DefaultLifetime)))
		check(t, pki.CheckKey(key, presented(s, id).PeerCertificates[0]))
	}
}

// withoutHeading returns a key as the first releases wrote it.
func withoutHeading(key []byte) []byte { return key[bytes.Index(key, []byte("-----BEGIN")):] }

func TestInitCertifiesNoKeyThatWasNeverTheNodes(t *testing.T) {
	for _, recorded := range []bool{true, false} {
		for _, neighbours := range []bool{true, false} {
			for _, form := range []func([]byte) []byte{bytes.Clone, withoutHeading} {
				s, grown, id := forgotten(t)
				if recorded {
					check(t, errors.Join(Init(grown, s.dir), os.Remove(s.nodePath(id, certificateName))))
				}
				from := s.nodePath(eastHost, keyName)
				if !neighbours {
					other, _, _ := forgotten(t)
					from = other.nodePath(id, keyName)
				}
				path, stray := s.nodePath(id, keyName), form(must(os.ReadFile(from)))
				check(t, os.WriteFile(path, stray, 0))
				wantError(t, Init(grown, s.dir), path, "braid cert revoke")
				if !missing(s.nodePath(id, certificateName)) || !bytes.Equal(stray, must(os.ReadFile(path))) {
					t.Fatalf("recorded %v, a neighbour's %v: the stray key is certified, or lost", recorded, neighbours)
				}

				s = must(OpenStore(s.dir))
				if err := s.Revoke(id); recorded {
					check(t, err)
				}
				check(t, errors.Join(s.Issue(id, pki.DefaultLifetime), Init(grown, s.dir)))
				if pki.CheckKey(stray, presented(s, id).PeerCertificates[0]) == nil {
					t.Error("the advice had the stray key certified")
				}
			}
		}
	}
}

func TestIssueCertifiesNoStrayKeyOfANodeWithNoRecord(t *testing.T) {
	s, _, id := forgotten(t)
	check(t, os.WriteFile(s.nodePath(id, keyName), must(os.ReadFile(s.nodePath(eastHost, keyName))), 0))
	wantError(t, s.Issue(id, pki.DefaultLifetime), s.nodePath(id, keyName))
}

func TestAKeyWithNoHeadingIsCertifiedAgainIfItIsOnRecord(t *testing.T) {
	s := testStore(t)
	path := s.nodePath(eastHost, keyName)
	key := withoutHeading(must(os.ReadFile(path)))
	check(t, errors.Join(os.WriteFile(path, key, 0), os.Remove(s.nodePath(eastHost, certificateName)), Init(testCluster(), s.dir)))
	check(t, pki.CheckKey(key, presented(s, eastHost).PeerCertificates[0]))
}
