package forward

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
)

func TestFrozenText(t *testing.T) {
	var text bytes.Buffer
	writeMessage(&text, message{"store:443", contact{1 << 15, 7}})
	frozen.Check(t, "text", text.Bytes(), func(b []byte) error { _, err := readMessage(bytes.NewReader(b)); return err })
}
