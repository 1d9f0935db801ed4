package commit

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// When most members' delegates have restarted, their round can never be decided again, and they may have decided
// it and many more. The rest still go on if none of those rounds can have committed, and nobody remembers one:
//
//   - Some survivor has not voted, so this round did not commit.
//   - The cluster's other sites are fewer than MinSites, and no survivor has had a spare or a successor
//     in its place (neverReplaced). So a later round needed a survivor's vote too.
//   - Every host of the cluster is in the job or is idle (census.go), and knows of no later round.
//
// Each delegate says so of its own site, and from then on neither votes nor believes in a lesser record than the one that
// follows. That record's round, view and step are eras beyond any that were forgotten, and the further the more have gone.

// revival is a delegate's word on a round that has lost its quorum. It is zero until then.
type revival struct {
	gone    mesh.SiteSet // only grows
	unvoted bool         // its site is a member, and has never voted in this round
}

// revived returns the next record, in which those that have gone are left out and the open step has aborted.
func (r record) revived(gone mesh.SiteSet) record {
	skip := uint64(gone.Len()) * era
	f := Fault{gone.Sites()[0], TooFew, "most of the members have restarted"}
	r.round, r.view, r.steps = r.round+skip+1, r.view+skip, r.steps.skippedTo(nextEra(r.steps.next)+skip, f)
	return r.reseated(gone, nil)
}

// keepWord makes the site's news agree with what this delegate has said of a revival, and notes what that depends on.
func (d *delegate) keepWord() {
	if d.revival.unvoted {
		d.site.stepState.voted, d.site.stepState.digest = false, Digest{}
	}
	d.site.revival, d.voted = d.revival, d.voted || d.site.stepState.voted
	for site, count := range d.host.cfg.Cluster.Hosts() { // one that is taken out of the cluster file may have had a seat
		d.cluster[site] = max(d.cluster[site], count)
	}
}

// knownGone adds to the members that have gone those that another delegate has named in a revival.
func (d *delegate) knownGone(a *assembly) mesh.SiteSet {
	gone := a.gone | d.revival.gone
	for _, c := range d.host.post.remotes {
		if n := c.latest; n != nil && n.record.job == a.record.job && n.record.round == a.record.round {
			gone |= n.revival.gone
		}
	}
	return gone
}

// forswears reports whether this delegate has given its word to have no part in a record.
func (d *delegate) forswears(next *record) bool {
	return d.revival.gone != 0 && next.round < d.host.record.revived(d.revival.gone).round
}

// revive is for a round that is hopeless. It returns the next record once every site has given the same word, and gives the job up if they cannot.
func (d *delegate) revive(a *assembly) (next record, chosen bool) {
	e, sites := d.host, d.clusterSites()
	survivors := a.all &^ a.gone
	if 2*a.gone.Len() <= a.all.Len() || survivors == 0 || (sites&^survivors).Len() >= a.minSites || a.all&^sites != 0 || !d.speaksForAllHosts() {
		e.failure = lost
		return record{}, false
	}
	if !d.idleHostsAreCounted() || (e.standing.seat != 0 && d.revival.gone == 0 && !d.neverReplaced(a)) {
		return record{}, false
	}
	d.revival = revival{a.gone, e.standing.seat != 0 && !d.voted}
	d.site.revival = d.revival
	agreed, unvoted := true, false
	for _, site := range sites.Sites() {
		n := &d.site
		if c := e.post.speaker(site); c != nil && c.latest.failure == healthy && c.latest.record.job == a.record.job {
			n = &c.latest.news
		} else if site != a.self {
			e.failure = lost
			return record{}, false
		}
		seat, _ := a.record.seatOf(site)
		agreed = agreed && n.record.round == a.record.round && n.revival.gone == a.gone && (!survivors.Has(site) || n.standing.seat == seat.id)
		unvoted = unvoted || (survivors.Has(site) && n.revival.unvoted)
	}
	if agreed && !unvoted {
		e.failure = lost
	}
	return a.record.revived(a.gone), agreed && unvoted
}

// clusterSites returns those that have had hosts during this round.
func (d *delegate) clusterSites() (sites mesh.SiteSet) {
	for site, count := range d.cluster {
		if count > 0 {
			sites = sites.With(mesh.Site(site))
		}
	}
	return sites
}

// speaksForAllHosts reports whether the job's hosts at this site are heard, and have no other seat than the site's, and any others can be asked.
func (d *delegate) speaksForAllHosts() bool {
	e := d.host
	site, listed := e.cfg.Self.Site, e.cfg.Cluster.Hosts()
	known := !d.hasIdleHosts() || (int(site) < len(listed) && listed[site] == d.cluster[site])
	return known && !slices.ContainsFunc(d.hosts(), func(c *contact) bool {
		return !e.post.hears(c) || (e.standing.seat != 0 && c.latest.standing.seat != 0 && c.latest.standing.seat != e.standing.seat)
	})
}
