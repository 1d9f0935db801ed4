package wire

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func FuzzEcho(f *testing.F) {
	f.Add(Echo([]mesh.Site{0, 2, 1}, 7).B)
	f.Fuzz(func(t *testing.T, b []byte) {
		echo := &Frame{B: b}
		if echo.Validate() != nil || echo.Kind() != KindEcho {
			return
		}
		number, _, err := DecodeEcho(echo.Body())
		if err != nil {
			return
		}
		back := echo.AnswerEcho()
		got, answer, err := DecodeEcho(back.Body())
		if err != nil || !answer || got != number || back.Validate() != nil || back.Dest().Site != echo.Site(0) {
			t.Errorf("%x was answered with %x", b, back.B)
		}
	})
}
