package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// sieve is a relay that passes all but chunks.
type sieve struct{ passed *[]*wire.Frame }

func (s sieve) Send(f *wire.Frame) bool {
	if f.Kind() == wire.KindPacket && f.Class() == wire.Control {
		*s.passed = append(*s.passed, f)
	}
	return true
}

// Every way passes its scouts, and each loses the chunk too seldom to be suspended.
func TestAChunkThatFailsByManyWaysAsksForNewOnes(t *testing.T) {
	now, status := time.Unix(1e9, 0), wire.Status{{Up: true, Rate: 1e8}, {Up: true, Rate: 1e8}}
	var relays []uint8
	for id := range uint8(64) {
		relays = append(relays, id)
	}
	var flying []*wire.Frame
	var hosts []*Transport
	for site := range mesh.Site(2) {
		h := New(Config{Self: mesh.Host{Site: site}, Hosts: []int{1, 1}, Relays: relays, Credentials: badge.Of(mesh.Host{Site: site}), Rand: rand.New(rand.NewPCG(1, uint64(site)))}, now)
		for _, id := range relays {
			h.Access.Attach(id, sieve{&flying})
		}
		hosts = append(hosts, h)
	}
	chunk := &Message{To: hosts[1].Self(), Type: TypeStream, Class: wire.Bulk, Head: []byte("chunk")}
	hosts[0].Send(now, chunk)
	for end := now.Add(10 * time.Minute); chunk.failures <= 3*desperateAfter && now.Before(end); now = now.Add(busyTick) {
		arriving := flying
		flying = nil
		for _, f := range arriving {
			if f.Has(wire.Elsewhere) {
				return
			}
			f.Advance()
			hosts[f.Dest().Site].FromRelay(now, 0, f)
		}
		for _, h := range hosts {
			for _, id := range relays {
				h.FromRelay(now, id, status.Frame())
			}
			h.Tick(now)
			h.Flush(now)
		}
	}
	t.Errorf("it has failed %d times, and no relay has been asked for another partner", chunk.failures)
}
