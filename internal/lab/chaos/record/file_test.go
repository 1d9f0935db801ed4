package record

import (
	"bufio"
	"bytes"
	"io"
	"testing"
)

func TestATornLineCostsOnlyItself(t *testing.T) {
	dir := t.TempDir()
	out, err := Append(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	in, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	if _, err := out.file.WriteString("\n{\"kind\":\"ent"); err != nil {
		t.Fatal(err)
	}
	if _, err := in.Next(); err != io.EOF || in.Torn != 0 {
		t.Fatalf("a line that may yet be finished gave %v, and %d torn", err, in.Torn)
	}
	if err := out.Add(Event{Kind: Started}); err != nil {
		t.Fatal(err)
	}
	if e, err := in.Next(); err != nil || e.Kind != Started || in.Torn != 1 {
		t.Fatalf("got %+v, %v, and %d torn", e, err, in.Torn)
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("\n{\"kind\":\"began\",\"setup\":{\"seed\":1}}\n\n{\"kind\":\"ent\n{\"kind\":\"ended\"}\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := &Reader{lines: bufio.NewReader(bytes.NewReader(data))}
		for _, err := in.Setup(); err == nil; {
			_, err = in.Next()
		}
	})
}
