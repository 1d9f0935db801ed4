package transport_test

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/tabletop"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// chooser is a handler that refuses all payloads but one.
type chooser struct {
	inbox
	wanted string
}

func (c *chooser) Deliver(_ time.Time, _ mesh.Host, payload []byte, _ *wire.Frame) transport.Verdict {
	if string(payload) == c.wanted {
		return transport.Used
	}
	return transport.Refused
}

func TestChunksThatAreAlwaysRefusedStarveNoOther(t *testing.T) {
	n, receiver, body := tabletop.New(t), new(chooser), make([]byte, wire.ChunkSize)
	n.Hosts[1].Handle(transport.TypeStream, receiver)
	for range 700 { // more than the link carries before the first is due again
		send(n, "early", transport.Message{Body: body})
	}
	sum := send(n, "sum", transport.Message{Priority: 1})
	n.Wait(4 * time.Second)
	receiver.wanted = "sum"
	n.Wait(time.Second)
	if sum.acks == 0 {
		t.Error("a message that is now wanted has not been sent again")
	}
}
