package forward

import (
	"errors"
	"io"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Before any data, each side sends a message of package wire with a text and its contact. The near
// side's text is the destination. The far side's is its reason to refuse, or empty once it has connected.
const maxMessage = 1 << 10

func ask(stream io.ReadWriter, request message) (contact, error) {
	if err := writeMessage(stream, request); err != nil {
		return contact{}, err
	}
	answer, err := readMessage(stream)
	if err == nil && answer.text != "" {
		err = errors.New(answer.text)
	}
	return answer.contact, err
}

type message struct {
	text    string `wire:"exact"`
	contact contact
}

func writeMessage(w io.Writer, m message) error {
	_, err := w.Write(wire.Append(nil, m))
	return err
}

func readMessage(from io.Reader) (message, error) { return wire.Receive[message](from, maxMessage) }
