package elastic

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/custody"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Every notice says whether its host can serve the state after the commits in its record. A delegate tells the other sites that of
// all its hosts, and a host whose delegate is away tells them itself. This file puts those reports in a table for package custody.
//
// A report lasts while its host may only be paused or cut off, and then for keepTime. That of a seat lasts until its delegate has gone.
// It is good for later commits only if its host took part in them.

const onlyHolder = "may have the only copy of a part of the state; if it is gone, start it or a spare, or take it out of the cluster file"

// InReserve reports whether this host has no seat, and keeps the state after every commit or may yet be given it by its caller.
func (e *Member) InReserve() bool { return e.standing.seat == 0 && e.reserve == e.Commits()+1 }

// KeepReserve says that it does, though it has not been excluded.
func (e *Member) KeepReserve() { e.reserve = e.Commits() + 1 }

// DropReserve says that it does not.
func (e *Member) DropReserve() { e.reserve = 0 }

// Sources returns the hosts of the sites that may have parts of the state, while no member has it whole. This one may be among them.
func (e *Member) Sources() (sites [][]mesh.Host) {
	for _, hosts := range e.sources {
		sites = append(sites, hosts)
	}
	return sites
}

// NoteGroup says that the job has a group.
func (e *Member) NoteGroup(group uint32) { e.groups = max(e.groups, uint64(group)+1) }

// serves is this host's report.
func (e *Member) serves() bool {
	s := e.standing
	has := s.health != resigned && (s.seat != 0 || s.holds == e.Commits()+1)
	return (has || e.InReserve()) && e.Knows() && !e.post.leaving && e.failure == commit.Healthy
}

// leftLevel returns the hosts of the sites that have no seat, and have missed no commit.
func (r *record) leftLevel() (sites [][]mesh.Host) {
	for _, x := range r.exits {
		if x.commits == r.steps.Commits && !r.sites().Has(x.site()) {
			sites = append(sites, x.hosts)
		}
	}
	return sites
}

// holders returns those and the members'.
func (r *record) holders() [][]mesh.Host {
	sites := r.leftLevel()
	for _, s := range r.seats {
		sites = append(sites, s.Hosts)
	}
	return sites
}

// holdersAt returns a site's among them, or nil.
func (r *record) holdersAt(site mesh.Site) []mesh.Host {
	if seat, ok := r.seatOf(site); ok {
		return seat.Hosts
	}
	if i := slices.IndexFunc(r.exits, func(x exit) bool { return x.site() == site && x.commits == r.steps.Commits }); i >= 0 {
		return r.exits[i].hosts
	}
	return nil
}

// hostReport is what a notice says of the host that sent it.
type hostReport struct {
	at             time.Time
	commits, round uint64
	serves         bool
	seated, voted  bool
}

func reportIn(n *notice, job uint64, at time.Time) hostReport {
	return hostReport{at, n.record.steps.Commits, n.record.round, n.serves && n.record.job == job, n.standing.seat != 0, n.hasVoted || n.stepState.Voted}
}

// isOld reports whether keepTime has passed. Time in which no relay answered does not count: this host may have been the silent one.
func (d *delegate) isOld(at time.Time) bool { return d.answered.lasted(at) >= keepTime }

// outlasted reports whether a host's report of some time has expired. Silence proves nothing while the host is out of its
// relays' reach or its site out of ours, unless it has been seen to end or has left the cluster file. One that is in reach
// and says nothing has restarted, or closed the job.
func (d *delegate) outlasted(h mesh.Host, at time.Time) bool {
	e, now := d.host, d.host.post.now
	switch cluster := e.cfg.Cluster; {
	case now.Sub(at) < e.cfg.QuietTime():
	case cluster.Vacant(now, h), naming.HostRemoved(cluster, e.views.Present, h):
		delete(d.awayAt, h)
	case cluster.Away(now, h) && now.Sub(cluster.Heard(h)) >= steadyTime:
		d.awayAt[h] = now
	}
	return d.isOld(commit.Later(at, d.awayAt[h]))
}

// wordOf dates a report. holder says that the host's site took part in the last commit, and headless that its seat's delegate has gone.
func (d *delegate) wordOf(r hostReport, holder, headless bool) custody.Word {
	e := d.host
	switch age := e.post.now.Sub(r.at); {
	case !r.serves, r.commits < e.Commits() && !(r.seated && holder):
		return custody.Lacks
	case headless && r.seated && r.round == e.record.round && e.inDoubt(r.voted) && !d.revival.abdicated:
		return custody.Doubts
	case age >= e.cfg.QuietTime():
		return custody.Silent
	}
	return custody.Holds
}

// sumUpReports returns this site's row.
func (d *delegate) sumUpReports() siteReport {
	e, site := d.host, d.host.cfg.Self.Site
	member, holder := e.standing.seat != 0, e.record.holdersAt(site) != nil
	headless := !member && e.record.sites().Has(site)
	row := siteReport{hostList{e.cfg.Self}, make(wordList, len(e.post.locals))}
	if e.serves() {
		row.words[0] = custody.Holds
	}
	for i, c := range d.hosts() {
		row.hosts = append(row.hosts, c.host)
		switch {
		case !member && d.outlasted(c.host, c.heard):
		case c.last != nil:
			row.words[i+1] = d.wordOf(reportIn(c.last, e.record.job, c.heard), holder, headless)
		case !member && (holder || !d.awayAt[c.host].IsZero()): // a delegate that has restarted may yet hear from a host that has not
			row.words[i+1] = custody.Silent
		}
	}
	return row
}

// noteStray takes in the report of another site's host whose delegate is away.
func (d *delegate) noteStray(from mesh.Host, n *notice) {
	e := d.host
	if r := reportIn(n, e.record.job, e.post.now); r.serves && n.place != 0 && from.Site != e.cfg.Self.Site {
		d.strays[from] = r
	} else {
		delete(d.strays, from)
	}
}

// strayWord returns what such a host last said. It reports false if that is nothing, or out of date.
func (d *delegate) strayWord(h mesh.Host) (custody.Word, bool) {
	e := d.host
	r, ok := d.strays[h]
	if !ok || (r.commits < e.Commits() && d.isOld(r.at)) || d.outlasted(h, r.at) {
		return custody.Lacks, false
	}
	return d.wordOf(r, e.record.holdersAt(h.Site) != nil, true), true
}

// rowOf returns another site's, which has no hosts if nothing is known of it.
func (d *delegate) rowOf(a *assembly, site mesh.Site) custody.Site {
	e, p := d.host, d.host.post
	held := e.record.holdersAt(site)
	c := p.speaker(site)
	if c == nil && held != nil {
		c = p.remote(held[0])
	}
	c = cmp.Or(c, p.lastHeard(site))
	if c == nil {
		c = &contact{}
	}
	n, seated := c.last, (a.All &^ a.gone).Has(site)
	reported := n != nil && n.record.job == e.record.job && n.failure == commit.Healthy && len(n.report.hosts) > 0
	row := custody.Site{Hosts: held}
	if held == nil || (reported && n.record.steps.Commits == e.Commits()) {
		row.Hosts = c.hosts
	}
	row.Words = make([]custody.Word, len(row.Hosts))
	for place, h := range row.Hosts {
		w, spoke := d.strayWord(h)
		switch {
		case spoke:
		case !seated && d.outlasted(h, c.heard):
		case reported && n.record.steps.Commits == e.Commits():
			w = n.report.words[place]
			if !p.hears(c) {
				w = min(w, custody.Silent)
			}
		case n != nil && n.failure != commit.Healthy && n.failure != commit.Replaced:
		case held == nil, place == 0 && (a.gone.Has(site) || (!seated && (!reported || n.leaving))):
		default: // it took part in the last commit, and has yet to speak of that
			w = custody.Silent
		}
		row.Words[place] = w
	}
	return row
}

// table returns the reports of all sites that took part in the last commit, or have caught up with any part of it.
func (d *delegate) table(a *assembly) custody.Table {
	if a.table != nil {
		return a.table
	}
	sites := mesh.SetOf(a.Self)
	for _, c := range d.host.post.remotes {
		sites = sites.With(c.host.Site)
	}
	for _, hosts := range a.record.holders() {
		sites = sites.With(hosts[0].Site)
	}
	for _, site := range sites.Sites() {
		row := custody.Site{Hosts: d.site.report.hosts, Words: d.site.report.words}
		if site != a.Self {
			row = d.rowOf(a, site)
		}
		if row.HasAny() || a.record.holdersAt(site) != nil {
			a.table = append(a.table, row)
		}
	}
	return a.table
}

// verdict says whether the state survives.
func (d *delegate) verdict(a *assembly) custody.Verdict {
	return d.table(a).Decide(custody.Groups{Given: d.host.cfg.Groups, Seen: d.host.groups})
}

// seekState finds whom this site's hosts are to fetch from, and whom they wait for, if no member has the whole state.
func (d *delegate) seekState(a *assembly) {
	e := d.host
	e.sources = nil
	if !e.orphaned && !d.wounds.mending && !d.calledToMend() {
		return
	}
	v := d.verdict(a)
	for _, hosts := range v.Sources {
		e.sources = append(e.sources, hosts)
	}
	if len(v.Awaited) > 0 {
		d.absentee = d.absentee.Or(commit.HostFault(v.Awaited[0], commit.Silent, onlyHolder))
	}
	// A caller that has replayed steps is asked for its state only when its team ends.
	abandoned := func(c *contact) bool { return d.isOld(c.heard) }
	if e.standing.seat == 0 && d.replayed == (progress{d.presentSeatID(), e.Commits() + 1}) && slices.ContainsFunc(d.hosts(), abandoned) {
		d.teams++
	}
}
