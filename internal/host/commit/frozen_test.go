package commit

import (
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenMessages(t *testing.T) {
	late := Fault{1, Late, "why"}
	m := sampleMessage(view{4, 2, []entry{{5, 6, 1}, {7, 8, 2}}}, ledger{next: 9, commits: 8, since: 9}.aborted(late, true), late, 500)
	frozen.Check(t, "message", wire.Oldest, wire.Newest, encode(m), func(b []byte) error { _, err := decode(b); return err })
	frozen.Check(t, "notice", wire.Oldest, wire.Newest, sampleNotice().encode(), func(b []byte) error { _, err := decodeNotice(b); return err })
}
