package node

import (
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane/udp"
)

// followMishaps tells the relay, each second until stop is called, what the
// link from a site is doing to one lane's packets.
func (r *Relay) followMishaps(from mesh.Site, lane uint32) (stop func()) {
	var last udp.Tally
	return drive.Every(time.Second, func() {
		tally := r.packets.Tally(lane)
		if mishaps := tally.Since(last); mishaps != 0 {
			r.driver.Do(func(now time.Time) { r.core.Noticed(now, from, mishaps) })
		}
		last = tally
	})
}
