package transport

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/wire"
)

func TestADirectPathYieldsOnlyToAHostThatIsNotKeepingUp(t *testing.T) {
	const rtt, inFlight = 60 * time.Millisecond, 80 << 20
	now := time.Unix(1e9, 0)
	p := &path{sites: []mesh.Site{0, 1}, rate: 600e6}
	p.open(now)
	p.inFlight = inFlight
	roundTrip := func(wait time.Duration) {
		now = now.Add(rtt)
		for range p.inFlight / wire.ChunkSize {
			p.open(now)
			p.delivered(now, wire.ChunkSize, rtt+wait, wait)
		}
	}
	roundTrip(0)
	if p.window != maxWindow {
		t.Fatalf("with no queue, the window is %.0f", p.window)
	}
	roundTrip(40 * time.Millisecond)
	held := p.window
	if held >= inFlight {
		t.Fatalf("with a long queue, the window is %.0f", held)
	}
	roundTrip(0)
	if p.window <= held || p.window > 1.25*held {
		t.Errorf("just after the queue had gone, the window went from %.0f to %.0f", held, p.window)
	}
}
