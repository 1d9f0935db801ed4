package udp

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/rawio"
	"golang.org/x/sys/unix"
)

// fickle is a socket that refuses so many batches, and counts the packets that it takes.
type fickle struct{ refusals, alone, batched int }

func (s *fickle) WriteMessage(b, control []byte, _ *rawio.Peer) (int, error) {
	switch {
	case control == nil:
		s.alone++
	case s.refusals > 0:
		s.refusals--
		return 0, unix.EINVAL
	default:
		s.batched += len(b) / minPacket
	}
	return len(b), nil
}

func TestOffloadThatIsRefusedLosesNothingAndIsTriedAgain(t *testing.T) {
	const batches = 3 * longestRest
	for _, c := range []struct {
		offloads        bool
		refusals, alone int
	}{{true, 0, 0}, {true, 1, 1 + firstRest}, {true, batches, batches}, {false, 0, batches}} {
		socket := &fickle{refusals: c.refusals}
		w := newBatchWriter(socket, c.offloads)
		for range batches {
			w.write(make([]byte, 2*minPacket), minPacket)
		}
		if socket.alone != 2*c.alone || socket.alone+socket.batched != 2*batches {
			t.Errorf("%+v: the socket has %+v", c, socket)
		}
	}
	if !slices.Contains(limit.Slowings(time.Now()), limit.NoOffload) {
		t.Error("nobody is told")
	}
}

func TestASocketThatOverflowsSaysSo(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	before := overflows(conn)
	err = conn.SetReadBuffer(1)
	for i := 0; i < 1000 && err == nil; i++ {
		_, err = conn.WriteTo(make([]byte, minPacket), conn.LocalAddr())
	}
	if err != nil || before != 0 || overflows(conn) == 0 || !cramped(conn) || !offloads(conn) {
		t.Errorf("%d were dropped, and then %d: %v", before, overflows(conn), err)
	}
}
