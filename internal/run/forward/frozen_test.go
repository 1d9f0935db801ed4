package forward

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenText(t *testing.T) {
	var text bytes.Buffer
	writeText(&text, "store:443")
	frozen.Check(t, "text", wire.Oldest, wire.Newest, text.Bytes(), func(b []byte) error { _, err := readText(bytes.NewReader(b)); return err })
}
