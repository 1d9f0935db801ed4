package forward

import (
	"cmp"
	"errors"
	"io"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Before any data, each side sends a message of package wire with one text. The near
// side's is the destination. The far side's is its reason to refuse, or empty once it has connected.
// maxMessage leaves room for what later protocols add.
const maxMessage = 1 << 10

func ask(stream io.ReadWriter, destination string) error {
	if err := writeText(stream, destination); err != nil {
		return err
	}
	refusal, err := readText(stream)
	if err == nil && refusal != "" {
		err = errors.New(refusal)
	}
	return err
}

func writeText(w io.Writer, text string) error {
	b, draft := wire.Newest.Begin(nil)
	_, err := w.Write(draft.End(wire.AppendText(b, text)))
	return err
}

func readText(from io.Reader) (string, error) {
	r, err := wire.ReadMessage(from, maxMessage)
	outside := r.Enter()
	text := string(r.Bytes(int(r.U8())))
	r.Leave(outside)
	return text, cmp.Or(err, r.Err())
}
