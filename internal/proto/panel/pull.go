package panel

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A relay has missed whatever hosts stored while it was down, and its disk may be old or empty. So in each life it pulls, in the
// background: every run from every site, since founders at any may count on it.
// It takes views, fences and ends, which are facts. It takes no promise, acceptance or copy, so a pull never makes it a voter.
// It takes none of those facts without its warrant. It takes no page that its sender has not signed.
//
// One that runs can miss an end too, and nobody tells it again. So relays compare sums of their ends, and pull anew if those differ.

const (
	// mostSources is how many of one site's relays are pulled from, if none of them has caught up itself: one more than the bad disks that can fork a run.
	mostSources = 3
	// pullAgain is how long a page is waited for: a round trip of the Earth. Lanes that are coming up lose a few, so it doubles
	// only after quickTries. After pullTries, it is another relay's turn.
	pullAgain, quickTries, pullTries = 400 * time.Millisecond, 4, 8
	// A page has so many finished runs at most, and so many bytes, or else one run. Pages go before all data, so they are small.
	pageRuns, pageBytes = 512, 16 << 10
	// compareEvery is how often a relay sends that sum to a sibling, and to a relay of another site. Each has its turn.
	compareEvery = 3 * time.Second
	// introductions is how long a relay that has just started takes to hear of the others.
	introductions = 2 * time.Second
	// pullPatience is how long a site that seems to be in reach may give no page, before the relay stops waiting for it. It goes on asking.
	pullPatience = 4 * time.Second
)

// Address names a relay.
type Address struct {
	Site  mesh.Site
	Relay uint8
}

// Pull is a relay's request for a page of another's runs, or that page. With no Life it gives only Ends.
type Pull struct {
	From, To Address
	Life     uint64 // of the one that pulls
	After    RunID  // the page begins after this one

	// Ends is a sum over the runs that its sender knows founders to have ended. In time every relay has the same.
	Ends uint64

	IsPage   bool
	Last     RunID      // where the next begins; zero if there is none
	Finished []Finished `most:"512"`
	Records  []Record   `most:"64"`
	CaughtUp bool       // its sender has had all that its own site knows
	Pulled   mesh.SiteSet
	Copies   []uint64 `most:"64"` // its sender's, of each of the records

	Warrants     []Warrants   `most:"64"`  // likewise
	Endings      []Warrant    `most:"512"` // of each of the finished
	Certificates Certificates `most:"64"`
	// A page's sender signs all the rest with its own.
	Certificate, Signature []byte
}

// Finished is all that is left of a run.
type Finished struct {
	Run     RunID
	Elastic bool
	Ended   bool // or else closed
}

// Frame encodes the pull, for a route from one relay's site to the other's.
func (p Pull) Frame(route []mesh.Site) *wire.Frame {
	return wire.Sealed(wire.Header{Kind: wire.KindPull, Source: uint16(p.From.Relay), Dest: uint16(p.To.Relay), Route: route}, p)
}

// Peers is how a Desk reaches other relays.
type Peers interface {
	// InReach lists the relays of a site that are likely to answer.
	InReach(now time.Time, site mesh.Site) []uint8
	// Listed reports whether the cluster file has any other relay at a site.
	Listed(site mesh.Site) bool
	// Send sends once, with no promise. It must not call back.
	Send(now time.Time, p Pull)
}

// catching is how far this life has got with one site.
type catching struct {
	done     bool
	vacant   bool    // it has no other relay
	sources  []uint8 // that it has had everything from
	ends     uint64  // of the last of those
	turn     int
	advanced time.Time // when it was first asked, or last gave a page

	// The pull that is under way, if tries is not zero:
	request Pull
	first   Pull // what the source said of itself at the start holds for all its pages
	tries   int
	asked   time.Time
	merging bool
}

func (d *Desk) address() Address { return Address{d.self.Site, d.self.Relay} }

// CatchingUp reports whether this life has yet to pull from every site that it can. Once false, it stays so.
func (d *Desk) CatchingUp(now time.Time) bool {
	awaited := func(c *catching) bool {
		if c.tries > 0 {
			return c.merging || now.Sub(c.advanced) < pullPatience
		}
		return len(c.sources) == 0 && !c.vacant && now.Sub(d.started) < introductions
	}
	d.caughtUp = d.caughtUp || (!d.started.IsZero() && !slices.ContainsFunc(d.catching, awaited))
	return !d.caughtUp
}

// HasPulled reports whether this life has had all that one of a site's relays knows. Unlike CatchingUp, it never gives up on a site.
func (d *Desk) HasPulled(site mesh.Site) bool {
	return int(site) < len(d.catching) && len(d.catching[site].sources) > 0
}

// sources returns some of the relays that this life has had everything from.
func (d *Desk) sources() (relays []Address) {
	for site, c := range d.catching {
		for _, id := range c.sources {
			if len(relays) < mostNamedSources {
				relays = append(relays, Address{mesh.Site(site), id})
			}
		}
	}
	return relays
}

// untried returns the relays of a site that are in reach, and have yet to be pulled from.
func (d *Desk) untried(now time.Time, site mesh.Site, peers Peers) []uint8 {
	c := d.catching[site]
	return slices.DeleteFunc(slices.Clone(peers.InReach(now, site)), func(id uint8) bool {
		return d.address() == Address{site, id} || slices.Contains(c.sources, id)
	})
}

// pull asks a site for a page, if that is due.
func (d *Desk) pull(now time.Time, site mesh.Site, peers Peers) {
	c := d.catching[site]
	// In a cluster of three, founders trust a relay only once it has pulled from both others.
	enough := c.done && c.tries == 0 && (!d.caughtUp || len(d.sources()) > 1)
	if (enough && (!d.caughtUp || len(d.unmet) == 0)) || c.merging || (c.tries > 0 && now.Sub(c.asked) < pullAgain<<max(c.tries-quickTries, 0)) {
		return
	}
	c.vacant = !peers.Listed(site)
	untried := d.untried(now, site, peers)
	if enough {
		untried = d.unmetAmong(site, untried)
	}
	if c.tries == 0 || c.tries == pullTries || !slices.Contains(untried, c.request.To.Relay) {
		c.tries = 0
		if len(untried) == 0 {
			return
		}
		c.turn++
		if c.turn == 1 {
			c.advanced = now
		}
		c.request = Pull{From: d.address(), To: Address{site, untried[(c.turn+int(d.self.Relay))%len(untried)]}, Life: d.self.Life}
	}
	c.tries, c.asked = c.tries+1, now
	peers.Send(now, c.request)
}

// offerEnds sends their sum to the relays whose turn it is.
func (d *Desk) offerEnds(now time.Time, peers Peers) {
	if d.ends == 0 || now.Sub(d.offered) < compareEvery {
		return
	}
	d.offered, d.offers = now, d.offers+1
	var near, far []Address
	for site := range mesh.Site(len(d.catching)) {
		for _, id := range peers.InReach(now, site) {
			if site != d.self.Site {
				far = append(far, Address{site, id})
			} else if id != d.self.Relay {
				near = append(near, Address{site, id})
			}
		}
	}
	for _, relays := range [][]Address{near, far} {
		if len(relays) > 0 {
			peers.Send(now, Pull{From: d.address(), To: relays[(d.self.Life/2+d.offers)%uint64(len(relays))], Ends: d.ends})
		}
	}
}

// compare has the next tick pull from a relay that may know of other ends.
func (d *Desk) compare(p Pull) {
	if int(p.From.Site) >= len(d.catching) {
		return
	}
	c := d.catching[p.From.Site]
	if c.tries == 0 && p.Ends != d.ends && p.Ends != c.ends {
		c.sources = slices.DeleteFunc(c.sources, func(id uint8) bool { return id == p.From.Relay })
		c.done, c.tries, c.asked, c.request = false, 1, time.Time{}, Pull{From: d.address(), To: p.From, Life: d.self.Life}
	}
}

// TakePull takes a request or a page that another relay has sent to this one.
func (d *Desk) TakePull(p Pull, peers Peers) {
	if p.Life == 0 {
		d.compare(p)
		return
	}
	if !p.IsPage {
		page, own := Pull{}, int(d.self.Site)
		caughtUp := own < len(d.catching) && d.catching[own].done
		life := d.self.Life
		d.add(&chore{run: func(_ *Acceptor, x index) { page = pageOf(x, p) }, done: func(now time.Time) {
			page.CaughtUp = caughtUp && life == d.self.Life
			page.Sign(d.examiner.notary)
			peers.Send(now, page)
		}})
		return
	}
	if int(p.From.Site) >= len(d.catching) {
		return
	}
	c := d.catching[p.From.Site]
	if c.tries == 0 || c.merging || p.Life != d.self.Life || p.From != c.request.To || p.After != c.request.After {
		return
	}
	if !p.genuine(d.examiner.notary) {
		return
	}
	if p.After == (RunID{}) {
		c.first = Pull{CaughtUp: p.CaughtUp, Pulled: p.Pulled, Ends: p.Ends}
	}
	var merged []mergedRun
	var whole bool
	c.merging = d.add(&chore{run: func(a *Acceptor, x index) { merged, whole = a.merge(x, p) }, done: func(now time.Time) {
		for _, m := range merged {
			if _, known := d.recall(m.run); known {
				d.remember(m.run, m.summary)
			}
		}
		c.merging = false
		if whole && p.Life == d.self.Life {
			d.turnPage(now, p, peers)
		}
	}})
}

// turnPage goes on from a page that has been merged.
func (d *Desk) turnPage(now time.Time, p Pull, peers Peers) {
	site := p.From.Site
	c := d.catching[site]
	c.advanced = now
	if p.Last != (RunID{}) {
		c.request.After, c.tries, c.asked = p.Last, 1, now
		peers.Send(now, c.request)
		return
	}
	isSender := func(id uint8) bool { return id == p.From.Relay }
	c.sources, c.tries, c.ends = append(slices.DeleteFunc(c.sources, isSender), p.From.Relay), 0, c.first.Ends
	c.done = c.done || c.first.CaughtUp || len(c.sources) >= mostSources
	var gained mesh.SiteSet
	if site == d.self.Site {
		gained = c.first.Pulled
	}
	if c.done || len(d.untried(now, site, peers)) == 0 {
		gained = gained.With(site)
	}
	if gained&^d.pulled != 0 {
		d.add(&chore{vital: true, run: func(a *Acceptor, x index) {
			if a.self.Life == p.Life {
				x.setPulled(x.pulled() | gained)
			}
		}})
	}
	if slices.Contains(d.unmet, p.From) {
		d.add(&chore{vital: true, run: func(a *Acceptor, x index) {
			if a.self.Life == p.Life {
				x.meet(p.From)
			}
		}})
	}
	d.pull(now, site, peers)
}

// pageOf answers a request.
func pageOf(x index, request Pull) Pull {
	p := Pull{From: request.To, To: request.From, Life: request.Life, After: request.After, IsPage: true, Pulled: x.pulled(), Ends: x.ends()}
	runs, last := page{room: pageBytes}, request.After
	for key, value := range x.tx.Scan(keyRun, request.After.key()) {
		e := x.decode(runOf(key), value)
		if e.Standing == Unknown {
			continue
		}
		e.Promised, e.Accepted, e.Successor = Ballot{}, Ballot{}, View{}
		if !runs.add(x, e) {
			p.Last = last
			break
		}
		if !e.Standing.Finished() {
			p.Copies = append(p.Copies, e.copy)
		}
		last = e.Run
	}
	p.Records, p.Warrants, p.Finished, p.Endings, p.Certificates = runs.records, runs.warrants, runs.finished, runs.endings, runs.certificates
	return p
}

// entries returns a page's runs, the unfinished first.
func (p *Pull) entries() (all []entry) {
	for i, r := range p.Records {
		all = append(all, entry{Record: r, warrants: warrantsAt(p.Warrants, i)})
	}
	for i, f := range p.Finished {
		e := entry{Record: Record{Run: f.Run, Elastic: f.Elastic, Standing: Closed}}
		if f.Ended {
			e.Standing = Ended
		}
		if i < len(p.Endings) {
			e.warrants.Standing = p.Endings[i]
		}
		all = append(all, e)
	}
	return all
}

type mergedRun struct {
	run RunID
	summary
}

// merge takes in a page, and returns its runs as they then are. It stops short if there is no room for them, or at news that has no warrant.
func (a *Acceptor) merge(x index, p Pull) (merged []mergedRun, whole bool) {
	theirs := p.entries()
	if len(a.unsaved) >= maxUnsaved/2 { // the rest is for claims
		return nil, len(theirs) == 0
	}
	for i, other := range theirs {
		old := x.get(other.Run)
		if !other.Run.Signed() {
			other.warrants = Warrants{}
		}
		if (old.lacks(other.View) || other.Standing > old.Standing) && !a.examiner.believes(&other.Record, other.warrants, p.Certificates) {
			return merged, false
		}
		e := old
		if i < min(len(p.Copies), len(p.Records)) {
			e.copied = mesh.Merge(e.copied, p.Copies[i:i+1], mostCopied)
		}
		if !other.Standing.Finished() || e.Standing == Unknown {
			e.advance(other.Record, other.warrants.View)
		}
		e.learn(other.Gone)
		e.raise(other.Standing, other.warrants.Standing)
		e, _ = a.keep(x, old, e, p.Certificates)
		merged = append(merged, mergedRun{e.Run, x.summary(e)})
	}
	return merged, true
}
