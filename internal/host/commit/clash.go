package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Glimpse is all that one kind of job reads in a message of the other kind.
type Glimpse struct {
	ToNeighbour bool   // it is neither a question nor an answer to a stranger
	Begun       bool   // its sender's job has
	Answer      []byte // that of a host with no such job, if the message calls for one
}

// Glimpse reports whether a message is a sound one of the other kind of job, and what it shows.
func (c *Config) Glimpse(msg []byte) (Glimpse, bool) {
	if c.OtherKind == nil {
		return Glimpse{}, false
	}
	return c.OtherKind(msg)
}

// Clash follows a neighbour that has the other kind of job under this one's name, elastic or fixed, or just another job.
type Clash struct {
	first, last time.Time // when it was heard to be joining too
	runner      Fault     // one whose job has begun, and may be an earlier one that it has yet to close
	running     time.Time
}

// Suspect returns why a host that has not joined is waiting, if it is for that.
func (c *Clash) Suspect(now time.Time) (f Fault, ok bool) {
	return c.runner, now.Sub(c.running) < QuietAfter
}

func (c *Clash) NoteRunner(now time.Time, h mesh.Host, what string) {
	c.runner, c.running = HostFault(h, Mismatch, what), now
}

func (c *Clash) Note(now time.Time, from mesh.Host, begun bool) {
	if begun {
		c.NoteRunner(now, from, "runs a job of this name that differs in having MinSites or not")
		return
	}
	if now.Sub(c.last) >= QuietAfter && c.last.Sub(c.first) < Handover {
		c.first = now
	}
	c.last = now
}

// Certain reports whether that has outlasted a Join that is being given up, and for so long that the neighbour is certain too.
func (c *Clash) Certain(now time.Time) bool {
	return c.last.Sub(c.first) >= Handover && now.Sub(c.first) >= Handover+QuietAfter
}
