package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// echo answers an operator's ping, or hands the answer to those who watch. Each
// is attached to every relay of its site, and knows its own by the number.
func (fw *Forwarder) echo(now time.Time, f *wire.Frame) {
	echo, err := wire.Decode[wire.Echo](f.Body())
	switch {
	case err != nil:
	case !echo.Answer:
		fw.forward(now, echo.Answered(f))
	default:
		fw.tellWatchers(f)
	}
	fw.absorbed(now, f, err)
}

// tellWatchers borrows f.
func (fw *Forwarder) tellWatchers(f *wire.Frame) {
	for _, c := range fw.clients {
		if c.role == Watcher {
			send(c, f.Clone())
		}
	}
}
