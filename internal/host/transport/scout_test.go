package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestALostWayIsClearedOnlyByThreeScoutsInARow(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(Config{Hosts: []int{1, 1}, Relays: []uint8{0}, Credentials: badge.Of(mesh.Host{}), Rand: rand.New(rand.NewPCG(1, 2))}, now)
	h.Access.Attach(0, sieve{new([]*wire.Frame)})
	p, w := h.peer(mesh.Host{Site: 1}), way{path: h.path(h.routes[1], []mesh.Site{0, 1}), relay: h.Access.Relay(0)}
	tr := p.ways.trial(w)
	p.ways.setLost(tr, true)
	h.scout(now, p, w, 0)
	for answers := 1; answers <= 3; answers++ {
		h.sighted(now, p, tr.last)
		if tr.lost != (answers < 3) {
			t.Fatalf("after %d answers, lost is %v", answers, tr.lost)
		}
	}
}
