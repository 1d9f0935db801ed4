package config

import (
	"errors"
	"os"
	"testing"

	"github.com/braid-net/braid/internal/sys/pki"
)

func TestAStartWithAnotherAuthoritysFolderTakesNoRevocationBack(t *testing.T) {
	state, stores := t.TempDir(), []*Store{testStore(t), testStore(t)}
	start := func(s *Store) *Node {
		n := must(LoadNode(NodeFile(s.dir, eastRelay)))
		n.State = state
		check(t, n.SyncRevocations())
		return n
	}
	for _, s := range stores {
		path := s.nodePath(eastRelay, revocationsName)
		old := must(os.ReadFile(path))
		check(t, s.Revoke(eastHost))
		start(s)
		check(t, os.WriteFile(path, old, publicMode)) // so that only its state has the revocation
	}
	for round := range 3 {
		for i, s := range stores {
			n := start(s)
			if err := n.Credentials.Check(presented(s, eastHost)); !errors.Is(err, pki.ErrRevoked) {
				t.Errorf("in round %d, the revoked key of authority %d gets %v", round, i, err)
			}
			must(s.authority.ParseRevocations(must(os.ReadFile(n.stateFile("-" + revocationsName))))) // it still serves as a node's list
		}
	}
	if files := must(os.ReadDir(state)); len(files) != 1+len(stores) {
		t.Errorf("the directory holds %v", files)
	}
}

func TestListsThatWereSetAsideCountWhateverBecameOfTheMainFile(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"deleted":    os.Remove,
		"emptied":    func(path string) error { return os.Truncate(path, 0) },
		"unreadable": func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
	} {
		s := testStore(t)
		n := must(LoadNode(NodeFile(s.dir, eastRelay)))
		n.State = t.TempDir()
		path := n.stateFile("-" + revocationsName)
		check(t, s.Revoke(eastHost))
		check(t, errors.Join(os.WriteFile(path, s.revoked.PEM(), publicMode), os.WriteFile(path+".01", s.revoked.PEM(), publicMode), spoil(path)))
		if err := n.SyncRevocations(); (err != nil) != (name == "unreadable") {
			t.Errorf("with the main file %s: %v", name, err)
		}
		if err := n.Credentials.Check(presented(s, eastHost)); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("with the main file %s, the revoked key gets %v", name, err)
		}
	}
}

func TestAnUnreadableListThatWasSetAsideHidesNoOtherAndStopsNoSaving(t *testing.T) {
	s := testStore(t)
	n := must(LoadNode(NodeFile(s.dir, eastRelay)))
	n.State = t.TempDir()
	path := n.stateFile("-" + revocationsName)
	check(t, s.Revoke(eastHost))
	check(t, errors.Join(os.Mkdir(path+".01", 0o700), os.WriteFile(path+".02", s.revoked.PEM(), publicMode)))
	wantError(t, n.SyncRevocations(), path+".01")
	if !must(s.authority.ParseRevocations(must(os.ReadFile(path)))).Has(presented(s, eastHost).PeerCertificates[0]) {
		t.Error("the revocation was not saved")
	}
}
