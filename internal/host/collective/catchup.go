package collective

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	catchUpTick = 50 * time.Millisecond
	// The results of later commits are fetched ahead, up to aheadBytes or aheadCommits.
	// One at a time, a far site would never gain on steps that take a round trip each.
	aheadBytes   = 128 << 20
	aheadCommits = 64
)

// catchUp brings a host that is not a member level with those that are. It fetches
// the state that they kept, and then the results of each step that committed since.
// The members go on meanwhile, and admit the site once it is nearly level.
type catchUp struct {
	elastic *Elastic
	groups  []uint32
	least   uint64 // commits: older states have proved to be of no use
	started bool   // it has a state to fetch, which is that after
	commits uint64
	loaded  bool   // the caller has been given that state
	fetched uint64 // the commits whose results have been asked for
	ahead   uint64
	awaited bool // the caller asked for the step that it replays next before its results had come

	downloads []*download // in the order of need
	byName    map[blobName]*download
	sources   [mesh.MaxSites]source
}

// CatchUp starts to fetch these groups' states, of which there must be some. A member
// gives up its site's seat first: it can only be calling because it has lost its state.
func (e *Elastic) CatchUp(now time.Time, groups []uint32) {
	e.job.now = now
	if e.catchUp == nil || e.catchUp.loaded || !slices.Equal(groups, e.catchUp.groups) {
		e.fallBehind(now)
		e.catchUp = &catchUp{elastic: e, groups: groups}
		e.catchUp.startOver(now, e.leastState)
	}
	e.job.settle(now)
}

// TakeState returns the states, by group, once all have come and been verified. From then
// on Begin returns steps: first those that the host has missed, with their results.
// If the host is excluded meanwhile, ok stays false until CatchUp is called again.
func (e *Elastic) TakeState() (states map[uint32][]byte, ok bool) {
	c := e.catchUp
	if c == nil || c.loaded || !c.started {
		return nil, false
	}
	states, ok = c.take(true, c.commits)
	if ok {
		c.loaded, e.current, e.applied = true, true, c.commits
	}
	return states, ok
}

// take removes every group's blob of one kind, if all have come.
func (c *catchUp) take(state bool, commits uint64) (blobs map[uint32][]byte, ok bool) {
	blobs = make(map[uint32][]byte)
	for _, group := range c.groups {
		d := c.byName[blobName{state, commits, group}]
		if d == nil || !d.done() {
			return nil, false
		}
		blobs[group] = d.data
	}
	for _, group := range c.groups {
		delete(c.byName, blobName{state, commits, group})
	}
	return blobs, true
}

// startOver forgets all that has come, and waits for a state after at least so many commits.
func (c *catchUp) startOver(now time.Time, least uint64) {
	*c = catchUp{elastic: c.elastic, groups: c.groups, least: least, ahead: 1, byName: map[blobName]*download{}}
	c.elastic.current = false
	c.elastic.ledger.Resign(now)
	c.elastic.ledger.Learn(now, least)
	c.elastic.job.Notify()
}

// newer returns the least commits of a state to ask for, now that this one has failed. A job
// that has too few sites commits nothing until this one is back, so then the same must do.
func (c *catchUp) newer() uint64 { return min(c.commits+1, c.elastic.ledger.Commits()) }

func (c *catchUp) want(state bool, commits uint64) {
	for _, group := range c.groups {
		d := &download{name: blobName{state, commits, group}, offers: map[mesh.Site]blobDigest{}}
		c.downloads, c.byName[d.name] = append(c.downloads, d), d
	}
}

// peers returns the members that can be asked.
func (c *catchUp) peers() mesh.SiteSet {
	e := c.elastic
	return e.Members() &^ mesh.SetOf(e.job.engine.transport.Self().Site)
}

// advance asks for whatever is needed next.
func (c *catchUp) advance(now time.Time) {
	e := c.elastic
	kept, ok := e.ledger.Kept()
	if c.started && !c.loaded && ok && kept != c.commits {
		c.startOver(now, c.least) // the members have moved on to a newer state
	}
	if !c.started {
		if !ok || kept < c.least || e.seen.member {
			return
		}
		c.started, c.commits, c.fetched = true, kept, kept
		c.want(true, kept)
	}
	next := c.commits
	if c.loaded {
		next = e.applied
	}
	for c.fetched < min(e.ledger.Commits(), next+c.ahead) {
		c.fetched++
		c.want(false, c.fetched)
	}
	for site, s := range c.sources {
		if s.owes > 0 && now.Sub(s.heard) >= sourcePatience {
			c.giveUpOn(mesh.Site(site))
		} else if s.owes > 0 {
			c.forgetLostRequests(mesh.Site(site))
		}
	}
	c.inquire(now)
	if len(c.downloads) > 0 {
		e.job.engine.transport.TickBy(now.Add(catchUpTick))
	}
}

func (c *catchUp) giveUpOn(site mesh.Site) {
	for _, d := range c.downloads {
		d.takeBack(site)
	}
	c.sources[site] = source{}
}

// forgetLostRequests frees the room that they hold. Otherwise a member that
// has missed eight, and answers the rest, is asked for one piece a round trip.
func (c *catchUp) forgetLostRequests(site mesh.Site) {
	s := &c.sources[site]
	lost := func(r request) bool { return r.of == site && s.answered.Sub(r.at) > lostAfter }
	for _, d := range c.downloads {
		s.owes -= d.unask(lost)
	}
}

// inquire finds out who has each blob, and keeps those who do busy.
func (c *catchUp) inquire(now time.Time) {
	peers := c.peers()
	for _, d := range slices.Clone(c.downloads) {
		d.choose(now, peers)
		if d.done() {
			c.finish(now, d)
		} else if c.stuck(d, peers) {
			c.startOver(now, c.newer())
		}
		if !c.started {
			return
		}
		if !d.inquiryDue(now) {
			continue
		}
		if !d.inquired.IsZero() {
			d.repeats++
		}
		d.inquired = now
		for _, site := range (peers &^ d.lacking).Sites() {
			if _, offered := d.offers[site]; !offered {
				c.ask(now, site, transfer{name: d.name})
			}
		}
	}
	for _, site := range peers.Sites() {
		c.keepBusy(now, site)
	}
}

// stuck reports whether no member will ever send the rest of a blob.
func (c *catchUp) stuck(d *download, peers mesh.SiteSet) bool {
	return !slices.ContainsFunc((peers &^ d.lacking).Sites(), func(site mesh.Site) bool {
		digest, offered := d.offers[site]
		return !d.chosen || !offered || digest == d.digest
	})
}

func (c *catchUp) keepBusy(now time.Time, site mesh.Site) {
	s := &c.sources[site]
	for _, d := range c.downloads {
		if s.room(now) < askPieces {
			return
		}
		for d.servedBy(site) && len(d.unasked) > 0 && s.room(now) >= askPieces {
			if s.owes == 0 {
				s.heard = now
			}
			ask := transfer{name: d.name}
			ask.first, ask.count = d.takeRun(now, site)
			s.owes += ask.count
			c.ask(now, site, ask)
		}
	}
}

func (c *catchUp) ask(now time.Time, site mesh.Site, t transfer) {
	j := c.elastic.job
	t.kind, t.job = transferAsk, j.id
	for _, seat := range c.elastic.ledger.Seats() {
		to := seat.Hosts[int(t.name.group)%len(seat.Hosts)]
		if seat.Site() == site && j.engine.knows(to) {
			j.engine.transport.Post(now, to, transport.TypeTransfer, t.appendHead(nil, j.engine.transport.Protocol(to)), nil)
		}
	}
}

func (c *catchUp) deliver(now time.Time, from mesh.Host, t transfer) {
	d, s := c.byName[t.name], &c.sources[from.Site]
	if t.kind == transferPiece {
		s.heard = now // even if it is a copy: what the member still owes may be waiting behind it
	}
	if d == nil || d.done() {
		return
	}
	switch t.kind {
	case transferHave:
		if len(d.offers) == 0 {
			d.offered = now
		}
		d.offers[from.Site], d.repeats = t.digest, 0
		d.choose(now, c.peers())
	case transferLack:
		d.lacking = d.lacking.With(from.Site)
		s.owes -= d.takeBack(from.Site)
	case transferPiece:
		r, owed := d.store(t)
		if owed {
			c.sources[r.of].owes--
			s.sofar++
		}
		if owed && r.of == from.Site && r.at.After(s.answered) {
			s.answered = r.at
		}
	}
	if d.done() {
		c.finish(now, d)
	}
	c.keepBusy(now, from.Site)
}

// finish verifies a blob whose last piece has come.
func (c *catchUp) finish(now time.Time, d *download) {
	if !d.intact() {
		c.startOver(now, c.newer())
		return
	}
	c.downloads = slices.DeleteFunc(c.downloads, func(other *download) bool { return other == d })
	c.elastic.job.Notify()
}
