package lan

import (
	"context"
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/secure"
)

// recheckTime is how long a try with full segments gets, and the rest between tries.
const recheckTime = 2 * time.Second

// recheck is for a connection that came up only with small segments. It reports the black hole for as long as
// full ones fail while small ones pass, and returns once they work. They may at once, if the first handshake hung only because the relay was asleep.
func (d *dialer) recheck(ctx context.Context, call secure.Call, small int) {
	call.Purpose = secure.Watch
	for ctx.Err() == nil {
		trying, cancel := context.WithTimeout(ctx, recheckTime)
		hurried, stop := context.WithTimeout(trying, recheckTime/2) // a relay that is merely slow takes as long over both
		control := make(chan bool, 1)
		go func() { control <- call.Passes(hurried, small) }()
		passed := call.Passes(trying, 0)
		hung := trying.Err() != nil
		stop()
		cancel()
		onlySmall := <-control && hung
		if passed {
			return
		}
		if onlySmall && ctx.Err() == nil {
			d.book.Notice(time.Now(), 2*recheckTime+time.Second, mesh.Diagnosis{Code: diagnosis.BlackHole,
				Subject: mesh.Subject{Role: mesh.LANRole, Site: d.node.SiteID()},
				Detail:  fmt.Sprintf("silently drops full-sized packets between %v and %v, so they use small ones", d.node.Identity, call.To)})
		}
		drive.Sleep(ctx, recheckTime)
	}
}
