package transport_test

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/tabletop"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestAMessageSaysWhyItIsHeld(t *testing.T) {
	chunk := transport.Message{Body: make([]byte, wire.ChunkSize)}
	many := func(n *tabletop.Network, m transport.Message) (letters []*letter) {
		for range 2000 {
			letters = append(letters, send(n, "", m))
		}
		return letters
	}
	turnAway := func(verdict transport.Verdict) func(*tabletop.Network, *inbox) []*letter {
		return func(n *tabletop.Network, in *inbox) []*letter {
			in.verdict = verdict
			l := send(n, "early", chunk)
			n.Wait(60 * time.Millisecond)
			return []*letter{l}
		}
	}
	for want, cause := range map[transport.Hold]func(*tabletop.Network, *inbox) []*letter{
		transport.HeldForPeer: func(n *tabletop.Network, _ *inbox) []*letter {
			n.Restart(0)
			return many(n, chunk)
		},
		transport.HeldForCredit: func(n *tabletop.Network, _ *inbox) []*letter { return many(n, chunk) },
		transport.HeldForControl: func(n *tabletop.Network, _ *inbox) (letters []*letter) {
			n.Hosts[0].Access.Table[0].Links[1].Capacity = 1e5
			for range 100_000 {
				l := &letter{Message: transport.Message{To: far, Type: transport.TypeStream}}
				n.Hosts[0].Send(n.Now, &l.Message)
				letters = append(letters, l)
			}
			return letters
		},
		transport.HeldForRefusal:  turnAway(transport.Refused),
		transport.HeldForDeferral: turnAway(transport.Deferred),
	} {
		n, in := met(t)
		letters := cause(n, in)
		n.Hosts[0].Flush(n.Now)
		held := map[transport.Hold]int{}
		for _, l := range letters {
			held[l.Held()]++
		}
		delete(held, transport.NotHeld)
		if len(held) != 1 || held[want] == 0 {
			t.Errorf("in place of %v, they are held for %v", want, held)
		}
	}
}
