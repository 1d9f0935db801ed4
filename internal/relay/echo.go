package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// echo answers an operator's ping, or hands the answer to those who watch. Each
// is attached to every relay of its site, and knows its own by the number.
func (r *Relay) echo(now time.Time, f *wire.Frame) {
	_, answer, err := wire.DecodeEcho(f.Body())
	switch {
	case err != nil:
	case !answer:
		r.forward(now, f.AnswerEcho())
	default:
		for _, c := range r.clients {
			if c.role == Watcher {
				send(c, f.Clone())
			}
		}
	}
	r.absorbed(now, f, err)
}
