package forward

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

// Closing it at once stands for the death of a forwarder that has no place for it yet.
func TestAConnectionIsResetFromTheMomentThatItIsAccepted(t *testing.T) {
	ln, err := listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	program, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer program.Close()
	taken, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	taken.Close()
	if _, err := program.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the program sees %v", err)
	}
}
