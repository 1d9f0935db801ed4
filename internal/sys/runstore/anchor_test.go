package runstore

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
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
	a.Want(true, 0)
	holds("once it is wanted", 1)
	a.Want(false, 0)
	holds("once it no longer is", 0)
	a.Want(true, 0)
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

// as does something as another user, which only root can.
func as(t *testing.T, user int, do func()) {
	t.Helper()
	if os.Geteuid() != 0 || syscall.Seteuid(user) != nil {
		t.Skip("this process cannot change its user")
	}
	defer syscall.Seteuid(0)
	do()
}

// sharedFolder returns one like /dev/shm, in which no user can replace another's file.
func sharedFolder(t *testing.T) string {
	folder := t.TempDir()
	if err := errors.Join(os.Chmod(filepath.Dir(folder), 0o711), os.Chmod(folder, os.ModeSticky|0o777)); err != nil {
		t.Fatal(err)
	}
	return folder
}

func saveAt(path string, wanted bool, life uint64) {
	a := &Anchor{Path: path}
	a.Want(wanted, 0)
	a.Save(life, 2*life)
}

func TestAnAnchorIsNotBelievedOnceTheRelayHasRunAsAnotherUser(t *testing.T) {
	for _, first := range []int{0, 1001} {
		for _, wanted := range []bool{true, false} {
			path := sharedFolder(t) + "/anchor"
			holds := func(want uint64) {
				if life, _ := (&Anchor{Path: path}).Load(); life != want {
					t.Errorf("user %d finds life %d and not %d; the other wanted an anchor: %v", first, life, want, wanted)
				}
			}
			as(t, first, func() { saveAt(path, true, 1); holds(1) })
			as(t, 1002, func() { saveAt(path, wanted, 3) })
			as(t, first, func() { holds(0) })
		}
	}
}

// Two lives could otherwise both follow it, and take the same number.
func TestAnAnchorThatCannotBeMovedIsNotBelieved(t *testing.T) {
	path := sharedFolder(t) + "/anchor"
	as(t, 1001, func() { saveAt(path, true, 1) })
	if err := os.Chmod(filepath.Dir(path), 0o555); err != nil {
		t.Fatal(err)
	}
	as(t, 1001, func() {
		if life, _ := (&Anchor{Path: path}).Load(); life != 0 {
			t.Errorf("it finds life %d", life)
		}
	})
}

func TestAnAnchorIsNotBelievedIfAnotherRelayCouldHaveHadItsPlace(t *testing.T) {
	a := &Anchor{Path: t.TempDir() + "/anchor"}
	a.Want(true, 3)
	a.Save(1, 2)
	a.Want(true, 7) // it was running, so it saw those between
	for revision, want := range map[uint32]uint64{6: 0, 7: 1, 8: 1, 9: 0} {
		next := &Anchor{Path: a.Path}
		next.Want(true, revision)
		if life, _ := next.Load(); life != want {
			t.Errorf("with revision %d it finds life %d", revision, life)
		}
	}
}
