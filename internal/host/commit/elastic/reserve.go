package elastic

import (
	"cmp"
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Until the members commit without a site that they have left out, its hosts still have the job's state. They keep it in
// reserve, even while they catch up, and a member that loses the only other copy of some part is mended from there (mending.go).

// InReserve reports whether this host has no seat, and keeps the state after every commit or may yet be given it by its caller.
func (e *Member) InReserve() bool { return e.standing.seat == 0 && e.reserve == e.Commits()+1 }

// KeepReserve says that it does, though it has not been excluded.
func (e *Member) KeepReserve() { e.reserve = e.Commits() + 1 }

// DropReserve says that it does not.
func (e *Member) DropReserve() { e.reserve = 0 }

// Reserves returns the hosts of each site that may keep one, if this site is a member or the job is orphaned.
func (e *Member) Reserves() [][]mesh.Host {
	if !e.record.sites().Has(e.cfg.Self.Site) && !e.orphaned {
		return nil
	}
	return e.record.reserveSites()
}

// Orphaned reports whether only reserves have the state: see revival.go.
func (e *Member) Orphaned() bool { return e.orphaned }

// reserveSites returns the hosts of the sites that have no seat, and have missed no commit.
func (r *record) reserveSites() (sites [][]mesh.Host) {
	for _, x := range r.exits {
		if x.commits == r.steps.Commits && !r.sites().Has(x.site()) {
			sites = append(sites, x.hosts)
		}
	}
	return sites
}

// holders returns those and the members'.
func (r *record) holders() [][]mesh.Host {
	sites := r.reserveSites()
	for _, s := range r.seats {
		sites = append(sites, s.Hosts)
	}
	return sites
}

// inReserve returns the hosts of this site that may keep one.
func (d *delegate) inReserve() (hosts hostList) {
	e := d.host
	if e.standing.holds == e.Commits()+1 && e.held == e.standing.holds { // they have all caught up
		return d.presentSeat().Hosts
	}
	seated := e.record.sites().Has(e.cfg.Self.Site)
	lately := seated || slices.ContainsFunc(e.record.reserveSites(), func(hosts []mesh.Host) bool { return hosts[0].Site == e.cfg.Self.Site })
	hosts = e.ownReserve()
	for _, c := range d.hosts() {
		n := c.last
		keeps := lately
		if n != nil {
			keeps = !n.leaving && n.failure == commit.Healthy && (len(n.inReserve) > 0 || (n.standing.wouldKeep() && n.standing.holds == e.Commits()+1) || (lately && n.standing.seat != 0 && n.standing.health != resigned))
		}
		if keeps && (!d.doubts(c) || d.revival.abdicated || d.revival.urgent) && e.post.now.Sub(c.heard) < keepTime {
			hosts = append(hosts, c.host)
		}
	}
	return hosts
}

// doubts reports whether a host has voted through a delegate that has gone. Its caller shares no state until it is told the outcome.
func (d *delegate) doubts(c *contact) bool {
	e, n := d.host, c.last
	return e.record.sites().Has(e.cfg.Self.Site) && e.standing.seat == 0 && n != nil && n.standing.seat != 0 && e.inDoubt(n.stepState.Voted)
}

func (e *Member) ownReserve() hostList {
	if !e.InReserve() || e.post.leaving {
		return nil
	}
	return hostList{e.cfg.Self}
}

// noteReserve takes in a host's own word that it has the state, in reserve or with a seat. It gives that to other sites while its first host is away.
func (d *delegate) noteReserve(from mesh.Host, n *notice) {
	e, r := d.host, &d.revival
	r.strays = slices.DeleteFunc(r.strays, func(h mesh.Host) bool { return h == from })
	if n.record.job == e.record.job && n.place != 0 && n.failure == commit.Healthy && (len(n.inReserve) > 0 || (n.standing.seat != 0 && n.standing.health != resigned)) {
		d.reserves[from] = e.post.now
		if n.standing.seat != 0 && n.record.round == e.record.round && e.inDoubt(n.hasVoted) {
			r.strays = append(r.strays, from)
		}
	} else {
		delete(d.reserves, from)
	}
}

// mayKeep reports whether a site's hosts may have a group's state in reserve.
func (d *delegate) mayKeep(hosts []mesh.Host, group int) bool {
	p, holder := d.host.post, hosts[group%len(hosts)]
	if holder.Site == p.cfg.Self.Site {
		return slices.Contains(d.inReserve(), holder)
	}
	if r := &d.revival; p.now.Sub(d.reserves[holder]) < keepTime {
		return r.abdicated || r.urgent || !slices.Contains(r.strays, holder)
	}
	c := cmp.Or(p.speaker(holder.Site), p.remote(hosts[0]))
	if c == nil || p.now.Sub(c.heard) >= keepTime {
		return false
	}
	switch n := c.last; {
	case n != nil && n.failure != commit.Healthy && n.failure != commit.Replaced:
		return false
	case n == nil || !n.record.exists() || n.failure == commit.Replaced: // its first host is new, and has yet to speak for the rest
		return holder != hosts[0]
	default:
		unaware := (n.record.sites() &^ p.record.sites()).Has(holder.Site) && !(n.leaving && holder == c.host)
		return n.record.job == p.record.job && (unaware || slices.Contains(n.inReserve, holder))
	}
}
