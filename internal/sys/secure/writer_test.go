package secure

import (
	"io"
	"testing"
)

// A forged record makes TLS write an alert from the goroutine that reads. That write once shared
// its system call's arguments with the frames', and could send the memory that followed the alert.
func TestAForgedRecordMakesNoSecondWriterOfFrames(t *testing.T) {
	client, server := connect(t)
	frames := new(tape)
	client.socket.stream = plain{struct {
		io.Reader
		io.Writer
	}{client.Socket(), frames}}
	forged := append([]byte{23, 3, 3, 0, 20}, make([]byte, 20)...)
	_, err := server.Socket().Write(forged)
	check(t, err)
	if _, err := client.ReadByte(); err == nil {
		t.Fatal("the forged record was accepted")
	}
	if frames.Len() > 0 {
		t.Errorf("TLS wrote %d bytes through the writer of frames", frames.Len())
	}
}
