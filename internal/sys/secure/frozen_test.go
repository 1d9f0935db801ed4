package secure

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
)

func TestFrozenHello(t *testing.T) {
	h := hello{revision: 7, refusal: ErrUnlisted.Error(), process: 1 << 60}
	h.sites[0], h.sites[2] = "east", "west"
	frozen.Check(t, "hello", h.append(nil, 80), func(b []byte) error { _, err := readHello(bytes.NewReader(b)); return err })
}
