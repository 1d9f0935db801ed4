// Package reduce makes one attempt at a step's operations, among one host of each site for each group.
// It is given a placement and a sender, and ends with a digest of the results or with a fault. It knows nothing of votes.
//
// An operation is cut into slices (spec.go). Each slice is summed up a tree to
// its root, and the root's bits are spread down another (slice.go, onward.go). A ring is
// the case where both trees are chains. A group's first member, its leader,
// gives each slice its trees, a little ahead of need (assign.go, and package schedule), so
// members agree whatever plans they have seen. Its word for the first of them comes one step ahead (opening.go).
//
// Where links swing, chunks that are still waiting are diverted (divert.go, charge.go).
//
// Each host measures what it can carry (meter.go) and tells its groups (capacity.go). Leaders fit their trees to that (fit.go).
// Where one has no time to add and forward, they name a sibling with room (siblings.go, adders.go), which does so in its place (adding.go, handing.go).
//
// Package codec does the adding, encoding and checking of a slice's bytes. Here it is
// only decided how (coding.go, overload.go, feedback.go), and results are hashed once
// more before the attempt is done (review.go). All such work is left to tasks, which may run in
// parallel (task.go).
//
// A contribution is named by view, step, group, operation, slice and sender, and has one slot.
// A slice is summed once, when its slots are full; so a duplicate has nowhere to go.
//
// A Host has what all its jobs share, a Job what lasts from step to step, and an Attempt the rest.
// They are one state machine, and not safe for concurrent use.
package reduce

import (
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Sender carries messages to other hosts, and says how its links are doing. It is a *transport.Transport.
type Sender interface {
	Self() mesh.Host
	Hosts() []int
	Send(time.Time, *transport.Message)
	Cancel(*transport.Message)
	TickBy(time.Time)

	Multipath() bool
	Surge(until time.Time)
	Share(job mesh.Party, sites []mesh.Site) float64
	Idle(to mesh.Site) bool
	Wait(to mesh.Site) time.Duration
}

// Host is what the jobs of one endpoint share: its sender, its processors, and the tasks that wait for them.
type Host struct {
	// Clock, if set, times the work on slices, so that a host that is short of CPU can send them raw.
	// Tasks call it, so with workers it must be safe for concurrent use.
	Clock func() time.Time
	// Processors returns how many tasks can run at once.
	Processors func() int
	// DrawAdder, if set, names the adder of each rank of each slice that this host leads, whatever the hosts' loads. It is for the simulator and chaos.
	DrawAdder func() uint8
	// DrawWait, if set, gives the seconds that any way would take, so that chunks are diverted whatever the links. It is for them too.
	DrawWait func() float64

	sender  Sender
	access  *access.Client  // for the table and the plan
	names   *mesh.Numbering // for errors
	lastAge int64
	epoch   time.Time
	tasks   tasks
	worker  *codec.Worker // for RunTasks
	load    load
	meter   meter
}

// NewHost returns one with one processor.
func NewHost(sender Sender, up *access.Client, names *mesh.Numbering) *Host {
	return &Host{sender: sender, access: up, names: names, Processors: func() int { return 1 }}
}

// age orders the slices of all the host's jobs by one clock. By each step's own, one that had long been open would yield to every newer one.
func (h *Host) age(now time.Time) int64 {
	if h.epoch.IsZero() {
		h.epoch = now
	}
	h.lastAge = max(int64(now.Sub(h.epoch)), h.lastAge+1) // or an early slice's sum would queue behind the whole window that came with it
	return h.lastAge
}
