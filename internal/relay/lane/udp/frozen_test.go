package udp

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A lane's packets are sealed under its protocol, so an older one's are read only by a lane that speaks it.
func TestFrozenPackets(t *testing.T) {
	f := newLink(t, 10*mbit, 20*ms).addFlow()
	ping, _ := NewSender(7, wire.Newest, testKeys, f, origin).Poll(origin, make([]byte, MaxBatch))
	frozen.Check(t, "ping", wire.Newest, wire.Newest, ping, nil)

	r := NewReceiver(7, wire.Newest, testKeys, f.deliver, origin)
	if err := r.Receive(origin.Add(ms), bytes.Clone(ping)); err != nil {
		t.Fatal(err)
	}
	frozen.Check(t, "ack", wire.Newest, wire.Newest, r.Ack(origin.Add(ms), nil), nil)
}
