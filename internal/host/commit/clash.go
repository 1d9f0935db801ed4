package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// clash follows a neighbour that has the other kind of job under this one's name, elastic or fixed, or just another job.
type clash struct {
	first, last time.Time // when it was heard to be joining too
	runner      Fault     // one whose job has begun, and may be an earlier one that it has yet to close
	running     time.Time
}

// suspect returns why a host that has not joined is waiting, if it is for that.
func (c *clash) suspect(now time.Time) (f Fault, ok bool) {
	return c.runner, now.Sub(c.running) < quietAfter
}

func (c *clash) noteRunner(now time.Time, h mesh.Host, what string) {
	c.runner, c.running = hostFault(h, Mismatch, what), now
}

func (c *clash) note(now time.Time, from mesh.Host, begun bool) {
	if begun {
		c.noteRunner(now, from, "runs a job of this name that differs in having MinSites or not")
		return
	}
	if now.Sub(c.last) >= quietAfter && c.last.Sub(c.first) < handover {
		c.first = now
	}
	c.last = now
}

// certain reports whether that has outlasted a Join that is being given up, and for so long that the neighbour is certain too.
func (c *clash) certain(now time.Time) bool {
	return c.last.Sub(c.first) >= handover && now.Sub(c.first) >= handover+quietAfter
}
