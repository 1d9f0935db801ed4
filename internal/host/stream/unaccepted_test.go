package stream_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// The writer and the listener close in either order, with the stream still waiting or read to its end.
func TestAStreamIsReportedLostIfNoProgramAcceptedIt(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		e := newEnds(t)
		l, _ := e.muxes[1].Listen(port)
		near := e.muxes[0].Dial(e.Now, mesh.Host{Site: 1}, port)
		e.Until("the dial is answered", near.Established)
		e.Loss, e.Delay = 0.3*r.Float64(), r.Float64()
		size, accepts, forgoes := r.IntN(3)*r.IntN(450_000), r.IntN(3) == 0, r.IntN(5) == 0
		near.Write(e.Now, noise(size))
		near.CloseWrite(e.Now)
		if forgoes {
			near.Forgo(e.Now)
		}
		acts := []func(time.Time){near.Close, func(time.Time) {
			if accepts {
				far := l.Accept()
				for ; far == nil; far = l.Accept() {
					e.Step()
				}
				e.carry(near, far, nil, nil)
				far.Abandon(e.Now)
			}
			l.Close(e.Now)
		}}
		for _, i := range r.Perm(len(acts)) {
			e.Wait(time.Duration(r.IntN(1<<r.IntN(13))) * time.Millisecond)
			acts[i](e.Now)
		}
		e.Step()
		e.Until("both ends are done", func() bool {
			return e.muxes[0].Streams()+e.muxes[1].Streams() == 0 && e.Hosts[1].Transport.Quiet()
		})
		if lost := len(e.muxes[0].Lost()) > 0; lost != (size > 0 && !accepts && !forgoes) {
			t.Fatalf("seed %d: %d bytes, accepted: %v, forgone: %v; a loss is reported: %v", seed, size, accepts, forgoes, lost)
		}
	}
}
