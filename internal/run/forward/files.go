package forward

import (
	"time"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/limit"
)

// files is a number of the process's descriptors that forwarded connections may hold. More wait their turn.
type files chan struct{}

// shareFiles leaves a quarter of the descriptors to the host's ranks and relays, so that a download cannot stop its training.
// Tunnels and destinations have separate shares: two hosts whose tunnels had taken all would wait for each other for ever.
func shareFiles(cfg config.Forward, most int) (near, far files) {
	share := most - most/4
	if len(cfg.Allow) > 0 && len(cfg.Tunnels) > 0 {
		share /= 2
	}
	return make(files, share), make(files, share)
}

func (f files) take() {
	for {
		select {
		case f <- struct{}{}:
			return
		case <-time.After(time.Second):
			limit.Note(limit.OnFiles())
		}
	}
}

func (f files) release() { <-f }
