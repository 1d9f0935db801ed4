package runstore

import (
	"os"
	"testing"
)

func TestAnAnchorReturnsItsLastNumbersOrNone(t *testing.T) {
	path, faults := t.TempDir()+"/anchor", 0
	a := &Anchor{Path: path, OnFault: func(error) { faults++ }}
	holds := func(when string, want uint64) {
		t.Helper()
		if life, mark := (&Anchor{Path: path}).Load(); life != want || mark != 2*want {
			t.Errorf("%s it has %d and %d", when, life, mark)
		}
	}
	a.Save(1, 2)
	holds("before it is wanted", 0)
	a.Want(true)
	holds("once it is wanted", 1)
	a.Want(false)
	holds("once it no longer is", 0)
	a.Want(true)
	a.Save(2, 4)
	holds("once it is saved", 2)
	if os.Chown(path, os.Geteuid()+1, -1) == nil {
		holds("as another user's", 0)
	}
	a.Save(3, 6)
	if err := os.MkdirAll(path+".new/in-the-way", 0o700); err != nil {
		t.Fatal(err)
	}
	a.Save(4, 8)
	a.Save(5, 10)
	holds("after a failure", 0)
	if faults != 1 {
		t.Errorf("it told of %d faults", faults)
	}
}
