package fixed

import (
	"testing"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenMessages(t *testing.T) {
	late := commit.Fault{Site: 1, Cause: commit.Late, Detail: "why"}
	m := sampleMessage(view{4, 2, []entry{{5, 6, 1}, {7, 8, 2}}}, commit.Ledger{Next: 9, Commits: 8, Since: 9}.Aborted(late, true), late, 500)
	frozen.Check(t, "message", wire.Oldest, wire.Newest, encode(m), func(b []byte) error { _, err := decode(b); return err })
}
