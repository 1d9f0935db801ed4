package trace

import (
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A counter is a level or a count. A node gives a level as it is now, and a count as its total so far. Over a window,
// the sum of a level is its value times the seconds that it held, and that of a count is how much it grew.

// Reading is a node's counters.
type Reading struct {
	Node  Node
	Lanes []Lane `most:"32"`  // a relay's, by far site; it may end early
	Ports []Port `most:"256"` // by the ID of the relay that each leads to; likewise
}

// Sums is the counters of a node and its machine, summed over a window.
type Sums struct {
	Reading
	Machine Machine // zero if the node has no Meter
}

// Node is the counters of a whole node.
type Node [nodeCounters]float64

// Its levels, and then its counts.
const (
	Elapsed   = iota // always 1, so that its sum is the seconds on record
	Computing        // 1 while a host has chunks that wait for a worker
	Queued           // 1 while it has chunks that wait for room on a link
	Throttled        // 1 while a host holds chunks back for a path's window or pace, or for a peer that is behind
	Lagging          // 1 while a host's site says that chunks are slow to pass between it and a relay, either way
	Backed           // the share of its connections within the site that are backed up; of a relay, those to hosts

	Stalled    // seconds by which its timers were late
	Ticks      // how many there were
	SentBytes  // to other sites, and by a relay also to hosts
	Dropped    // frames that a relay gave up on
	Duplicates // messages that a host got twice
	Resent     // messages that it sent again: this and the next few, by mesh.Resend

	nodeCounters = Resent + int(mesh.Resends)
	nodeLevels   = Stalled
)

// Mean returns the mean of a level, or a count's rate; 0 if nothing is on record.
func (n *Node) Mean(counter int) float64 { return n.Per(n[counter]) }

// Per is Mean for any of the node's sums.
func (n *Node) Per(sum float64) float64 {
	if n[Elapsed] == 0 {
		return 0
	}
	return sum / n[Elapsed]
}

// Lane is the counters of a relay's lane.
type Lane [laneCounters]float64

// Its levels, and then its counts.
const (
	Up       = iota // 1 while it works
	Capacity        // of its whole link, as the site's lead reckons it, in bytes a second
	Waiting         // 1 while chunks wait for it

	Carried // bytes of frames that it took
	Packets // bytes of packets whose fate is known
	Lost    // and of those that were lost
	Lossy   // and of those that were sent in a slot that lost over a twentieth: nearly all, unless losses come in bursts

	laneCounters
	laneLevels = Carried
)

// Port is the counters of a node's connection to one relay of its site. Both are levels.
type Port [portLevels]float64

// Its levels.
const (
	Backlog = iota // 1 while it is backed up
	Silent         // 1 while the relay is wanted, and does not answer

	portLevels
)

// ReadPorts fills in the ports of a host or a relay, and returns the share of those in use that are backed up.
func (r *Reading) ReadPorts(relays *access.Set) (backed float64) {
	var used float64
	for _, relay := range relays.Relays() {
		var port Port
		port[Backlog], port[Silent] = BackedUp(relay.Port()), Level(relays.Misses(relay))
		if port != (Port{}) {
			r.Ports = mesh.Pad(r.Ports, int(relay.ID)+1)
			r.Ports[relay.ID] = port
		}
		backed, used = backed+port[Backlog], used+Level(relay.Port() != nil)
	}
	return backed / max(used, 1)
}

// BackedUp returns 1 if chunks take far longer to cross a connection than a site's network needs.
func BackedUp(p access.Port) float64 {
	wait, _ := access.Backlog(p)
	return Level(wait > 0)
}

// Level returns 1 for true.
func Level(on bool) float64 {
	if on {
		return 1
	}
	return 0
}

// Machine is the counters of a node's machine, which are all counts.
type Machine [machineCounters]float64

// The first five are seconds of the processors that the node may run on, and make up all their time.
const (
	OwnCPU    = iota // the node's process
	OtherCPU         // other programs, and the kernel
	StolenCPU        // other tenants of a virtual machine's host
	DiskCPU          // idle, with a disk awaited
	IdleCPU
	BytesIn // over its busiest network card
	BytesOut
	PacketsDropped // by its cards, or for want of room in a UDP socket
	Retransmitted  // TCP segments

	machineCounters
)

// Share returns one of the first five as a part of them all; 0 if nothing is on record.
func (m *Machine) Share(counter int) float64 {
	if !m.Measured() {
		return 0
	}
	return m[counter] / m.processorTime()
}

// Measured reports whether anything is on record.
func (m *Machine) Measured() bool { return m.processorTime() > 0 }

func (m *Machine) processorTime() float64 {
	return m[OwnCPU] + m[OtherCPU] + m[StolenCPU] + m[DiskCPU] + m[IdleCPU]
}
