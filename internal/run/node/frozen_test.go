package node

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenGreeting(t *testing.T) {
	frozen.Check(t, "greeting", wire.Append(nil, greeting{7, true}),
		func(b []byte) error { _, err := readGreeting(bytes.NewReader(b)); return err })
}
