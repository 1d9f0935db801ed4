package wire

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func FuzzEcho(f *testing.F) {
	f.Add(Echo{Number: 7}.Frame([]mesh.Site{0, 2, 1}).B)
	f.Fuzz(func(t *testing.T, b []byte) {
		echo := &Frame{B: b}
		if echo.Validate() != nil || echo.Kind() != KindEcho {
			return
		}
		asked, err := Decode[Echo](echo.Body())
		if err != nil {
			return
		}
		back := asked.Answered(echo)
		got, err := Decode[Echo](back.Body())
		if err != nil || got != (Echo{true, asked.Number}) || back.Validate() != nil || back.Dest().Site != echo.Site(0) {
			t.Errorf("%x was answered with %x", b, back.B)
		}
	})
}
