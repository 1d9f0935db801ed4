package commit

import (
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenMessages(t *testing.T) {
	late := Fault{1, Late, "why"}
	v := view{4, 2, 77, []entry{{5, 6}, {7, 8}}}
	m := &message{envelope{kindMessage, 1, 2, 3, 4, 500, true, false, late}, report{lost, memory{true, v, ledger{next: 9, commits: 8, since: 9}.aborted(late, true)},
		false, 7, 13, 8, offers{v, 11}, 2, 12, stepState{opened: true, digest: Digest{9, 10}, expired: true, complaint: late}, working, 1, 3, acceptor[Fault]{66, 33, late}}}
	frozen.Check(t, "message", wire.Oldest, wire.Newest, encode(m), func(b []byte) error { _, err := decode(b); return err })
	frozen.Check(t, "notice", wire.Oldest, wire.Newest, sampleNotice().encode(), func(b []byte) error { _, err := decodeNotice(b); return err })
}
