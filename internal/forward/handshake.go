package forward

import (
	"errors"
	"fmt"
	"io"
)

// Before any data, each side sends one text: a version byte, a length byte, and
// that many bytes. The near side's is the destination. The far side's is its
// reason to refuse, or empty once it has connected.
const (
	version = 2
	maxText = 255
)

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
	text = text[:min(len(text), maxText)]
	_, err := w.Write(append([]byte{version, byte(len(text))}, text...))
	return err
}

func readText(r io.Reader) (string, error) {
	var header [2]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return "", err
	}
	if header[0] != version {
		return "", fmt.Errorf("the other host speaks forwarding version %d, and this one %d", header[0], version)
	}
	text := make([]byte, header[1])
	_, err := io.ReadFull(r, text)
	return string(text), err
}
