package elastic

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenNotices(t *testing.T) {
	frozen.Check(t, "notice", sampleNotice().encode(), func(b []byte) error { _, err := decodeNotice(b); return err })
}

// Relays keep a view's state across an upgrade. The code of commits ba4460d8 and bfd7c2bb gave these bytes.
func TestAViewsStateIsAsTheReleasesStoredIt(t *testing.T) {
	const released = "00440263020200010000000100020d03776879020200000201000700080100000004010901010204010300050006010000000101020001040001010000030000010002000100"
	want := sampleNotice().record
	state := want.draft().State
	got, err := wire.DecodeStored[record](state)
	if fmt.Sprintf("%x", state) != released || err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it is %x, and reads as %+v, %v; wire.Format says how to add a field", state, got, err)
	}
}
