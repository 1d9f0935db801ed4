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
