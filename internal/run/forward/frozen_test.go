package forward

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenText(t *testing.T) {
	var text bytes.Buffer
	writeMessage(&text, message{"store:443", contact{1 << 15, 7}})
	frozen.Check(t, "text", wire.Oldest, wire.Newest, text.Bytes(), func(b []byte) error { _, err := readMessage(bytes.NewReader(b)); return err })
}
