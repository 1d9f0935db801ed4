package naming

import (
	"fmt"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A node that a host's cluster file lacks may have been removed, or may have been added since.
// Only a file that is as new as the view which names that node can tell.

// revisions returns that of the host's cluster file, and the least that can speak of a view. One from protocol 2 has no revision, so other nodes' count too.
func revisions(c Cluster, v panel.View) (own, needed uint32) {
	own, newest := c.Revisions()
	return own, max(v.Revision, newest)
}

func isCurrent(c Cluster, v panel.View) bool {
	own, needed := revisions(c, v)
	return own >= needed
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

// lackOfFile has a founder wait while its cluster file is too old to say who may be in a view.
func (c *Config) lackOfFile(v panel.View) Wait {
	own, needed := revisions(c.Cluster, v)
	if own >= needed {
		return Wait{}
	}
	return Wait{Site: c.site(), For: fmt.Sprintf("a job of this name may be running, and host %d has revision %d of the cluster file; give it revision %d",
		c.Self.Host.ID, own, needed)}
}
