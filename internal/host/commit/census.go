package commit

import (
	"maps"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A host that is not in the job may have had a seat in a round that a revival is about to pass over, and would later take the
// sites back at that round's state. To ask it once is not enough: just after its answer it could get a seat from another such host,
// which then ends before it is asked. So a delegate whose site has idle hosts asks the whole cluster twice. If the same incarnations
// answer, there was a moment at which no host had a later round, and from then on none is left to give out a seat.

// census is a delegate's count of the cluster's hosts, for a revival.
type census struct {
	last, present map[mesh.Host]uint64 // the incarnations that have answered; nil until it has begun
	done          bool
}

func (d *delegate) hasIdleHosts() bool {
	return len(d.host.post.locals) < d.cluster[d.host.cfg.Self.Site]
}

// idleHostsAreCounted goes on with the census, and gives the job up if some host stays silent.
func (d *delegate) idleHostsAreCounted() bool {
	p, c := d.host.post, &d.census
	if c.done || !d.hasIdleHosts() {
		return true
	}
	if c.present == nil {
		d.recount()
	}
	silent := d.callRoll(func(mesh.Host) bool { return true })
	switch {
	case len(silent) == 0 && maps.Equal(c.last, c.present):
		c.done = true
	case p.presence.lasted(d.hopelessAt) >= keepTime:
		d.host.failure = lost
	case len(silent) == 0:
		d.recount()
	default:
		d.awaited = hostFault(silent[0], Silent, "must say that it is idle before the job goes on without most of its members")
	}
	return c.done
}

// recount makes all answers so far stale.
func (d *delegate) recount() {
	d.census.last, d.census.present = d.census.present, map[mesh.Host]uint64{}
	d.host.post.recounts++
}

// count notes an answer, and reports whether it will do. A host that is in the job must be one that its delegate speaks for.
func (d *delegate) count(from mesh.Host, n *notice) bool {
	e := d.host
	if d.census.present == nil {
		return true
	}
	local := slices.ContainsFunc(d.hosts(), func(c *contact) bool { return c.host == from })
	idle := n.vacant && n.incarnation != anonymous
	accounted := idle || (!n.vacant && (local || from.Site != e.cfg.Self.Site))
	if !accounted || (n.record.job == e.record.job && n.record.round > e.record.round) {
		return false
	}
	d.census.present[from] = n.incarnation
	return true
}
