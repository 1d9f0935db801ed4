package forward

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/proto/wire/frozen"
)

func TestFrozenText(t *testing.T) {
	var text bytes.Buffer
	writeText(&text, "store:443")
	frozen.Check(t, "text", wire.Oldest, wire.Newest, text.Bytes(), func(b []byte) error { _, err := readText(bytes.NewReader(b)); return err })
}
