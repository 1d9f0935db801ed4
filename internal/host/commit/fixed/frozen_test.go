package fixed

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenMessages(t *testing.T) {
	late := commit.Fault{Site: 1, Cause: commit.Late, Detail: "why"}
	m := sampleMessage(view{4, 2, []entry{{5, 6, 1}, {7, 8, 2}}}, commit.Ledger{Next: 9, Commits: 8, Since: 9}.Aborted(late, true), late, 500)
	frozen.Check(t, "message", encode(m), func(b []byte) error { _, err := decode(b); return err })
}

// Relays keep a view's state across an upgrade. The code of commits ba4460d8 and bfd7c2bb gave these bytes.
func TestAViewsStateIsAsTheReleasesStoredIt(t *testing.T) {
	const released = "0016020402020506010708020a08090a0109010b03776879"
	want := stored{view{4, 2, []entry{{5, 6, 1}, {7, 8, 2}}},
		commit.Ledger{Next: 9, Commits: 8, Since: 9}.Aborted(commit.Fault{Site: 1, Cause: commit.Late, Detail: "why"}, true)}
	state := joined(t, 1, 1).at(0, 0).gathering.draft(want.view, want.ledger).State
	got, err := wire.DecodeStored[stored](state)
	if fmt.Sprintf("%x", state) != released || err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it is %x, and reads as %+v, %v; wire.Format says how to add a field", state, got, err)
	}
}
