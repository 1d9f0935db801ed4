package udp

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
)

func TestFrozenPackets(t *testing.T) {
	f := newLink(t, 10*mbit, 20*ms).addFlow()
	ping, _ := NewSender(7, testKeys, f, origin).Poll(origin, make([]byte, MaxBatch))
	frozen.Check(t, "ping", ping, nil)

	r := NewReceiver(7, testKeys, f.deliver, origin)
	if err := r.Receive(origin.Add(ms), bytes.Clone(ping)); err != nil {
		t.Fatal(err)
	}
	frozen.Check(t, "ack", r.Ack(origin.Add(ms), nil), nil)
}
