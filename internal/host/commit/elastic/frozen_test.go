package elastic

import (
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenNotices(t *testing.T) {
	frozen.Check(t, "notice", wire.Oldest, wire.Newest, sampleNotice().encode(), func(b []byte) error { _, err := decodeNotice(b); return err })
}
