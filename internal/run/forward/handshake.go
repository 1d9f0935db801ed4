package forward

import (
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

type message struct {
	text string `wire:"exact"`
}

func writeText(w io.Writer, text string) error {
	_, err := w.Write(wire.Append(nil, wire.Newest, message{text}))
	return err
}

func readText(from io.Reader) (string, error) {
	m, err := wire.Receive[message](from, maxMessage)
	return m.text, err
}
