package lan

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/wire"
)

func TestOnlyALongQueueForAHostIsStampedOnItsChunks(t *testing.T) {
	conn, _ := attach(t)
	port := NewPort(conn) // which is not run, so that nothing leaves
	defer func() { port.closed = true; release(port.take(nil)) }()
	send := func(arrived bool) time.Duration {
		f := wire.Seal(wire.Header{Class: wire.Collective, Route: []mesh.Site{0, 1}}, wire.Packet{}, make([]byte, wire.ChunkSize))
		if arrived {
			f.Advance()
		}
		port.Send(f)
		return f.Wait()
	}
	send(true)
	port.queues[1].At(0).since = time.Now().Add(-time.Second)
	for port.memory[1] <= crowded {
		if wait := send(true); wait != 0 {
			t.Fatalf("behind %d bytes, a chunk is said to have waited %v", port.memory[1], wait)
		}
	}
	if forHost, forRelay := send(true), send(false); forHost < time.Second || forRelay != 0 {
		t.Errorf("behind a long queue, the stamps are %v for a host and %v for a relay", forHost, forRelay)
	}
}
