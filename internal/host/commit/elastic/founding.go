package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// An elastic job may have moved beyond the sites that its founders list. The relays name its last seats (package naming), and
// the founders ask those hosts whether they still run it. If every relay in reach has lost its disk, and those hosts
// were only cut off, there are two jobs, and the younger ends as soon as they meet.

// askTime is how long hosts have to answer: several tries on the longest links.
const askTime = 3 * time.Second

// strangers returns the cluster's hosts that this one was not given.
func (c *Config) strangers() (hosts []mesh.Host) {
	for site, count := range c.Cluster.Hosts() {
		for id := range count {
			hosts = append(hosts, mesh.Host{Site: mesh.Site(site), ID: uint16(id)})
		}
	}
	return slices.DeleteFunc(hosts, c.Given)
}

// related reports whether a notice is of this host's job: it is from a host that this one was given,
// or the two jobs have listed the same host first at some site; and they have at every site that both list.
func (c *Config) related(own *record, from mesh.Host, n *notice) bool {
	shared := slices.ContainsFunc(n.record.delegates, func(h mesh.Host) bool {
		return slices.Contains(c.Firsts, h) || slices.Contains(own.delegates, h)
	})
	differs := slices.ContainsFunc(c.Firsts, func(h mesh.Host) bool {
		return sitesOf(n.record.delegates).Has(h.Site) && !slices.Contains(n.record.delegates, h)
	})
	return n.record.exists() && (c.Given(from) || shared) && !differs
}

// closing reports whether a notice is of a job that this host has left, and that has done nothing since but say that it is
// finished. Its members may be about to close it too, and this host to be the first of the next. They would need a step to take it back.
func (c *Config) closing(n *notice) bool {
	last, r := c.Previous, &n.record
	return r.job == last.Founding && !r.sites().Has(c.Self.Site) && (r.steps.Next <= last.Next || r.steps.LastFault(0).Finishes())
}

// cameForAnother reports whether this host has come back for a job, and a notice is not of that.
func (c *Config) cameForAnother(n *notice) bool {
	return c.Founding != 0 && n.record.job != c.Founding
}

func (c *Config) ownFirst() mesh.Host { return c.Firsts[c.Position()] }

// believes reports whether a delegate that knows of no job is to take this one for it. If the sender's cannot
// decide, it may be left over from before a later founding, whose members get time to be heard.
func (d *delegate) believes(n *notice) bool {
	p := d.host.post
	if d.founding.Quit(n.Run) || d.host.cfg.cameForAnother(n) {
		return false
	}
	if !d.hesitates() {
		d.sightedFirst = p.now
	}
	d.sightedLast = p.now
	seat, _ := n.record.seatOf(d.host.cfg.Self.Site)
	if n.established && d.host.cfg.closing(n) {
		d.sightedFirst = p.now
		return false
	}
	return n.established || seat.delegate == p.incarnation || p.now.Sub(d.sightedFirst) >= askTime
}

// hesitates reports whether it has lately heard of a job, and not believed in it yet.
func (d *delegate) hesitates() bool {
	return !d.host.Knows() && d.host.post.now.Sub(d.sightedLast) < commit.QuietAfter
}

// meetFounding takes in a notice of another founding than this host's, and ends this one if that is to go on.
// An older one that cannot decide is no reason to: it may be all that is left of a job that was given up.
func (e *Member) meetFounding(n *notice) {
	p := e.post
	alive := func(c *contact) bool {
		return p.hears(c) && c.latest.established && c.latest.record.job == e.record.job
	}
	misled := p.claim.seated == 0 && !slices.ContainsFunc(p.remotes, alive) && p.now.Sub(e.learnt) >= askTime
	// One of two members can decide as soon as this host, having lost its own job, succeeds the other.
	seat, ok := n.record.seatOf(e.cfg.Self.Site)
	viable := n.established || (ok && len(n.record.seats) == 2 && n.standing.seat != 0 && seat.Hosts[0] != e.cfg.Self)
	contested := p.claim.seated != 0 && n.record.sites()&e.record.sites() != 0
	if e.met != n.record.job {
		e.met, e.metAt = n.record.job, p.now
	}
	met := p.now.Sub(e.metAt)
	switch {
	case n.leaving || n.failure != commit.Healthy:
	case e.delegate == nil && !p.leftOver(n): // its site has gone over to the other
		e.failure = commit.Second
	case n.age > p.age() || misled:
		// It takes a while to find that disks are new.
		if viable && !(contested && n.whole != nil && (met < askTime || n.Stranded(n.whole))) {
			e.failure = commit.Second
		}
	case contested && n.established && met >= keepTime && e.views.Stranded(&e.views.Present):
		e.failure = commit.Second
	}
}

// found returns the first record, once every site has proposed the same one.
//
// A site proposes only while none of its hosts knows of any job, and a proposal names
// every incarnation. So when all have made one, no host of an earlier job is left among them.
// Were some sites enough, those that restart behind a partition would found a second.
func (d *delegate) found() bool {
	e := d.host
	first, words := d.firstRecord()
	if e.cfg.Founding != 0 {
		d.seekOwnJob(first.exists())
		return false
	}
	run, whole, done := d.founding.Advance(e.post.now, first.draft(), words)
	d.site.word, d.awaited = d.founding.Word(), e.cfg.FaultOf(d.founding.Wait())
	d.lastAwaited = d.awaited.Or(d.lastAwaited)
	if d.founding.Replaced() {
		e.Dismiss()
	}
	if !done || !e.learn(run, d.secretOf(whole.Seats[0].Delegate.Host), whole) {
		return false
	}
	d.roll.unasked = e.cfg.strangers()
	e.views.Keeper.Inherit(d.founding)
	return true
}

// secretOf returns the one that a founder tells.
func (d *delegate) secretOf(founder mesh.Host) commit.Secret {
	if e := d.host; founder != e.cfg.Self {
		return e.newsFrom(founder).Secret
	}
	return d.site.Secret
}

// seekOwnJob gives up the job that this host has come back for, once the relays have no open run of it, or its hosts are all ready to found the next.
// Those that still know of it first get their time to say how it ended.
func (d *delegate) seekOwnJob(othersWouldFound bool) {
	e := d.host
	answered, vacant := d.founding.Search(e.post.now)
	open := slices.ContainsFunc(d.founding.Running(), func(v panel.View) bool {
		r, err := wire.DecodeStored[record](v.State)
		return err == nil && r.job == e.cfg.Founding
	})
	d.awaited = e.cfg.FaultOf(d.founding.Wait())
	if answered && (!open || (vacant && othersWouldFound)) && e.post.presence.lasted(d.roll.began) >= askTime {
		e.failure = commit.Lost
	}
}

// firstRecord returns the one that the founders' offers add up to, if all are there, and what each has said.
func (d *delegate) firstRecord() (first record, words []naming.Word) {
	e := d.host
	var seats []Seat
	job := e.post.settings
	founders := d.listFounders()
	if e.post.leaving || !d.roll.call(d.founding.Running()) || d.hesitates() {
		return record{}, nil
	}
	for _, site := range founders.Sites() {
		n := &d.site
		if site != e.cfg.Self.Site {
			c := e.post.speaker(site)
			if c == nil || c.latest.record.exists() {
				return record{}, nil
			}
			n = &c.latest.news
		}
		if n.offer.id == 0 {
			return record{}, nil
		}
		seats, words, job = append(seats, n.offer), append(words, n.word), commit.Mix(job, n.offer.id)
	}
	return record{job: max(job, 1), round: 1}.reseated(0, seats), words
}

func sitesOf(hosts []mesh.Host) (sites mesh.SiteSet) {
	for _, h := range hosts {
		sites = sites.With(h.Site)
	}
	return sites
}

// listFounders returns the sites that this one lists, and any more that those do, and meets them. One
// that restarts may have been given a longer list, and the two would never agree.
func (d *delegate) listFounders() (founders mesh.SiteSet) {
	p := d.host.post
	d.site.listed = sitesOf(d.host.cfg.Firsts)
	for more := d.site.listed; more != 0; more &^= founders {
		site := more.Sites()[0]
		founders = founders.With(site)
		c := p.speaker(site)
		if c == nil {
			continue
		}
		more, d.site.heads = more|c.latest.listed, append(d.site.heads, c.host)
		for _, h := range c.latest.heads {
			if !slices.ContainsFunc(p.remotes, func(c *contact) bool { return c.host.Site == h.Site }) {
				p.meet(h)
			}
		}
	}
	return founders
}
