package forward

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
)

// drainedElsewhere returns a connection whose forwarder is stopping, and takes the program for one on another machine.
func drainedElsewhere(t *testing.T) (program net.Conn, s *socket) {
	t.Parallel()
	ln, err := listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	program, err = net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { program.Close() })
	taken, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	s = new(Forwarder).adopt(taken.(*net.TCPConn))
	t.Cleanup(s.release)
	s.elsewhere = true
	s.drain()
	return program, s
}

// The pauses stand for a slow network between the program's kernel and the forwarder.
func TestAStoppingForwarderWaitsForWhatIsStillComingFromAnotherMachine(t *testing.T) {
	program, s := drainedElsewhere(t)
	go func() {
		defer program.Close()
		for range 6 {
			time.Sleep(lookEvery * 3 / 2)
			program.Write([]byte("x"))
		}
	}()
	if got, err := io.ReadAll(readerFunc(s.Read)); err != nil || len(got) != 6 {
		t.Errorf("it has %d bytes, and then %v", len(got), err)
	}
}

func TestAnIdleDestinationOnAnotherMachineIsNoLoss(t *testing.T) {
	_, s := drainedElsewhere(t)
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, errStopping) || s.unsure {
		t.Errorf("it gives %v; unsure: %v", err, s.unsure)
	}
}

func TestAProgramOnAnotherMachineThatIsCutOffAsItSendsMayBeALoss(t *testing.T) {
	program, s := drainedElsewhere(t)
	s.starved = remoteLimit + 1
	program.Write([]byte("x"))
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, errStopping) || !s.unsure {
		t.Errorf("it gives %v; unsure: %v", err, s.unsure)
	}
}

// Its kernel may answer keep-alives, and yet be waiting to send again after an outage.
func TestASilentClientOnAnotherMachineMayBeALoss(t *testing.T) {
	_, s := drainedElsewhere(t)
	s.calls, s.starved = true, remoteLimit-2*stallLimit
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, errStopping) || !s.unsure {
		t.Errorf("it gives %v; unsure: %v", err, s.unsure)
	}
}

func TestAProgramOnAnotherMachineThatSendsTooMuchMayBeALoss(t *testing.T) {
	program, s := drainedElsewhere(t)
	s.drained = mostDrained
	program.Write([]byte("x"))
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, errStopping) || !s.unsure {
		t.Errorf("it gives %v; unsure: %v", err, s.unsure)
	}
}

func TestAnIdleClientOnAnotherMachineIsNoLoss(t *testing.T) {
	known.Issue(t, "remote-upload-is-cut", "counts as a loss")
	_, s := drainedElsewhere(t)
	s.calls, s.starved = true, remoteLimit-2*stallLimit
	if _, err := s.Read(make([]byte, 1)); s.unsure {
		t.Error("a client that wrote nothing counts as a loss: ", err)
	}
}
