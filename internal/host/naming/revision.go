package naming

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A node that a host's cluster file lacks may have been removed, or may have been added since.
// Only a file that is as new as the view which names that node can tell.

// isCurrent reports whether the host's is. A view that 0.2.0 stored has no revision, so other nodes' stand in.
func isCurrent(c Cluster, v panel.View) bool {
	own, newest := c.Revisions()
	return own >= cmp.Or(v.Revision, newest)
}

// HostRemoved reports whether a host that a view names is known to have left the cluster.
func HostRemoved(c Cluster, v panel.View, h mesh.Host) bool {
	counts := c.Hosts()
	return (int(h.Site) >= len(counts) || int(h.ID) >= counts[h.Site]) && isCurrent(c, v)
}

// RelayRemoved is HostRemoved for a voter.
func RelayRemoved(c Cluster, v panel.View, voter panel.Voter) bool {
	return !slices.Contains(c.RelaysOf(voter.Site), voter.Relay) && isCurrent(c, v)
}

// lackOfFile has a founder wait while its cluster file is too old to say which relays may know of a view.
func (c *Config) lackOfFile(v panel.View) Wait {
	if len(v.Seats) == 0 || isCurrent(c.Cluster, v) || (v.Revision != 0 && c.Cluster.RelaysRevision() >= v.Revision) {
		return c.lackOfRelayList()
	}
	return c.awaitFile(v.Revision)
}

// lackOfRelayList has a host wait while the quorums that it would draw from its cluster file need not meet other hosts'.
func (c *Config) lackOfRelayList() Wait {
	if c.Cluster.RelaysOutdated() {
		return c.awaitFile(0)
	}
	return Wait{}
}

func (c *Config) awaitFile(least uint32) Wait {
	own, newest := c.Cluster.Revisions()
	return Wait{Site: c.site(), For: fmt.Sprintf("host %d could miss another run of this job: it has revision %d of the cluster file; give it revision %d",
		c.Self.Host.ID, own, max(least, newest))}
}
