package lan

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/wire"
)

func chunk() *wire.Frame {
	f := wire.New(wire.Header{Kind: wire.KindPacket, Class: wire.Collective}, wire.ChunkSize)
	f.B = f.B[:wire.ChunkSize]
	return f
}

func TestASlowConnectionIsGivenOneChunkAtATime(t *testing.T) {
	for _, c := range []struct {
		trip          time.Duration
		backedUp      bool
		batch, unsent int
	}{{100 * time.Microsecond, true, 4, maxUnsent}, {50 * time.Millisecond, false, 4, maxUnsent}, {50 * time.Millisecond, true, 1, 4800}} {
		conn, _ := attach(t)
		port := NewPort(conn)
		port.follow(&unix.TCPInfo{Snd_cwnd: 40, Snd_mss: 1500, Rtt: uint32(c.trip.Microseconds())}, c.backedUp)
		for range 8 {
			port.Send(chunk())
		}
		batch := port.take(nil)
		if len(batch) != c.batch {
			t.Errorf("with a round trip of %v it writes %d chunks at once", c.trip, len(batch))
		}
		if (c.batch == 1 && !port.Full(wire.Collective)) || port.Full(wire.Bulk) {
			t.Errorf("with a round trip of %v it is full for the wrong classes", c.trip)
		}
		onSocket(t, conn, func(fd int) {
			if unsent, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); unsent != c.unsent {
				t.Errorf("with a round trip of %v the kernel may hold %d bytes (error: %v)", c.trip, unsent, err)
			}
		})
		for ; len(batch) > 0; batch = port.take(nil) {
			release(batch)
		}
	}
}

func TestAPortKnowsWhatItsProcessHasYetToRead(t *testing.T) {
	atRelay, atHost := attach(t)
	port, f := NewPort(atHost), (&wire.Status{{}, {}}).Frame()
	before := port.Progress().In
	check(t, atRelay.WriteFrames(f))
	for deadline := time.Now().Add(time.Minute); port.Progress().In.Waiting < f.Size(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it sees %+v", port.Progress().In)
		}
	}
	_, err := atHost.ReadFrame()
	check(t, err)
	if after := port.Progress().In; after.Waiting != 0 || after.Passed < before.Passed+uint64(f.Size()) {
		t.Errorf("it saw %+v, and after reading %d bytes %+v", before, f.Size(), after)
	}
}
