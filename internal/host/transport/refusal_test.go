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

func TestEveryFlowGetsAPartOfItsQueue(t *testing.T) {
	n, body := tabletop.New(t), make([]byte, wire.ChunkSize)
	listen(n.Hosts[1])
	for range 2000 {
		send(n, "large", transport.Message{Flow: 1, Body: body})
	}
	last := send(n, "large", transport.Message{Flow: 1})
	sum := send(n, "sum", transport.Message{Flow: 2, Priority: 1, Body: body})
	n.Until("the later flow's chunk has arrived", func() bool { return sum.acks > 0 })
	if last.acks > 0 {
		t.Error("it waited for all of the earlier flow")
	}
}
