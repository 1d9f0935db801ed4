package commit

import (
	"bytes"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// post carries an elastic host's notices, and keeps the latest from each contact.
// A plain host's one contact is its delegate. A delegate has its site's hosts, and
// every other delegate that it has been told of or has heard from.
type post struct {
	cfg         Config
	settings    uint64
	incarnation uint64
	place       int
	replaces    []uint16
	leaving     bool
	now         time.Time

	locals  []*contact // by place; a delegate's own is nil
	remotes []*contact

	sequence      uint64
	wide, local   told // to other sites, and within this one
	scratch, wire []byte
	asked         time.Time // when it last turned to hosts that are not contacts
	sought        int       // how often it has looked for spares
}

// told is the news that was last sent.
type told struct {
	news    []byte
	changed time.Time
}

// contact is a host that this one repeats its state to.
type contact struct {
	host mesh.Host
	origin
	latest *notice // nil unless written for this incarnation, under the same settings
	last   *notice // whoever it was written for
	lastAt time.Time
	heard  time.Time // or when it became a contact
	// wantedAt is when it, or a process before it, last asked for a state; zero once it has a seat or is leaving.
	wantedAt time.Time
}

func newPost(cfg ElasticConfig, now time.Time) *post {
	p := &post{cfg: cfg.Config, settings: mix(mix(cfg.Settings, uint64(cfg.Codec)), uint64(cfg.MinSites)), incarnation: max(cfg.Incarnation, 1), now: now}
	site := cfg.position()
	p.place = slices.Index(cfg.Hosts[site], cfg.Self)
	p.locals = []*contact{{host: cfg.Hosts[site][0], heard: now}}
	if p.place != 0 {
		return p
	}
	p.locals[0] = nil
	for _, h := range cfg.Replaces {
		p.replaces = append(p.replaces, h.ID)
	}
	for _, h := range cfg.Hosts[site][1:] {
		p.locals = append(p.locals, &contact{host: h, heard: now})
	}
	for _, hosts := range cfg.Hosts {
		p.meet(hosts[0])
	}
	return p
}

// remote returns the contact that is another site's delegate h, or nil.
func (p *post) remote(h mesh.Host) *contact {
	if i := slices.IndexFunc(p.remotes, func(c *contact) bool { return c.host == h }); i >= 0 {
		return p.remotes[i]
	}
	return nil
}

// speaker returns the delegate that is heard from another site, or nil. It may be a spare.
func (p *post) speaker(site mesh.Site) *contact {
	if i := slices.IndexFunc(p.remotes, func(c *contact) bool { return c.host.Site == site && p.hears(c) }); i >= 0 {
		return p.remotes[i]
	}
	return nil
}

// declaredDead reports whether a spare stands in for a delegate, which has indeed fallen silent.
func (p *post) declaredDead(h mesh.Host) bool {
	if h.Site == p.cfg.Self.Site {
		return slices.Contains(p.replaces, h.ID)
	}
	old := p.remote(h)
	return old != nil && p.outwaited(old, time.Time{}) && slices.ContainsFunc(p.remotes, func(c *contact) bool {
		return c.host.Site == h.Site && p.hears(c) && slices.Contains(c.latest.replaces, h.ID)
	})
}

// meet makes sure that a delegate is a contact, unless it is this site's.
func (p *post) meet(h mesh.Host) {
	if h.Site != p.cfg.Self.Site && p.remote(h) == nil {
		p.remotes = append(p.remotes, &contact{host: h, heard: p.now})
	}
}

func (p *post) contacts() []*contact {
	return slices.DeleteFunc(slices.Concat(p.locals, p.remotes), func(c *contact) bool { return c == nil })
}

// hears reports whether a contact has spoken to this incarnation lately.
func (p *post) hears(c *contact) bool {
	return c.latest != nil && p.now.Sub(c.heard) < p.cfg.quietTime()
}

// outwaited reports whether a contact has been silent for the job's patience, since the given time.
func (p *post) outwaited(c *contact, since time.Time) bool {
	return p.now.Sub(later(c.heard, since)) >= p.cfg.Patience
}

// interval returns how long may pass without a repeat.
func (p *post) interval(pending bool) time.Duration {
	if pending {
		return min(p.cfg.heartbeat(), wideRepeat)
	}
	return p.cfg.heartbeat()
}

// forget drops all that a process said, now that another has taken its place.
func (p *post) forget(h mesh.Host) {
	for _, c := range p.contacts() {
		if c.host == h {
			*c = contact{host: h, heard: c.heard, wantedAt: c.wantedAt}
		}
	}
}

// renew makes this host another incarnation, which nobody has spoken to yet.
func (p *post) renew() {
	p.incarnation = max(mix(p.incarnation, p.sequence), 1)
	for _, c := range p.contacts() {
		c.latest, c.sent = nil, time.Time{}
	}
}

// take files a notice with its sender's contact, which is nil for a stranger.
// It is current if it is the sender's newest, and was written for this incarnation.
func (p *post) take(from mesh.Host, n *notice) (c *contact, current bool) {
	c = p.sender(from, n)
	if c == nil || !c.advance(n.incarnation, n.generation, n.sequence) {
		return c, false
	}
	c.latest, c.last, c.lastAt = nil, n, p.now
	if n.standing.seat != 0 || n.leaving {
		c.wantedAt = time.Time{}
	} else if n.standing.wants != 0 {
		c.wantedAt = p.now
	}
	if n.echo != p.incarnation {
		return c, false
	}
	if n.settings == p.settings {
		c.latest, c.heard = n, p.now
	}
	return c, true
}

// sender finds or adds the contact that a notice is from.
func (p *post) sender(from mesh.Host, n *notice) *contact {
	if from.Site != p.cfg.Self.Site {
		sought := func(id uint16) bool { return p.remote(mesh.Host{Site: from.Site, ID: id}) != nil }
		if p.place == 0 && n.place == 0 && (!n.answer || (p.remote(from) == nil && slices.ContainsFunc(n.replaces, sought))) {
			p.meet(from)
			return p.remote(from)
		}
		return nil
	}
	if n.place >= len(p.locals) || p.locals[n.place] == nil || from == p.cfg.Self {
		return nil
	}
	c := p.locals[n.place]
	if c.host != from {
		if p.hears(c) {
			return nil
		}
		*c = contact{host: from, heard: c.heard} // a spare stands in for one that has fallen silent
	}
	return c
}

// tell sends news to each contact for whom it has changed, or is due again.
func (p *post) tell(last *told, to []*contact, n *news, pending bool, a address) {
	p.scratch = wire.Append(p.scratch[:0], wire.Newest, *n)
	changed := !bytes.Equal(p.scratch, last.news)
	if changed {
		last.news, last.changed, p.scratch = p.scratch, p.now, last.news
	}
	// Quick repeats repair a loss. Kept up, they would fill a slow link, and the step's chunks would never pass.
	recent := p.now.Sub(last.changed) < idleRepeat
	for _, c := range to {
		urgent := recent && p.hears(c) && (pending || c.latest.record.round < n.record.round)
		if changed || p.now.Sub(c.sent) >= p.interval(urgent) {
			c.sent, a.echo = p.now, c.incarnation
			p.send(c.host, a, last.news)
		}
	}
}

// askAround asks the other members' delegates for their records, now and then.
func (p *post) askAround(seats []Seat, n news) {
	if p.now.Sub(p.asked) < p.interval(false) {
		return
	}
	p.asked, p.scratch = p.now, wire.Append(p.scratch[:0], wire.Newest, n)
	for _, s := range seats {
		if s.Site() != p.cfg.Self.Site {
			p.send(s.Hosts[0], address{}, p.scratch)
		}
	}
}

// seek looks for the spares of silent delegates, asking one more host of each such site at every heartbeat. A spare
// may never have heard of this site: say, if this one came late, and knows only the founder that the spare replaced.
func (p *post) seek(hosts []int, n news) {
	if p.now.Sub(p.asked) < p.interval(false) {
		return
	}
	p.asked, p.scratch = p.now, wire.Append(p.scratch[:0], wire.Newest, n)
	p.sought++
	for _, c := range p.remotes {
		if site := c.host.Site; p.speaker(site) == nil && p.outwaited(c, time.Time{}) && int(site) < len(hosts) {
			// It asks as a plain host, which nobody makes a contact: another job of the same name may run there.
			p.send(mesh.Host{Site: site, ID: uint16(p.sought % max(hosts[site], 1))}, address{place: 1}, p.scratch)
		}
	}
}

// answer replies to one who is not a contact.
func (p *post) answer(to mesh.Host, n news) {
	p.scratch = wire.Append(p.scratch[:0], wire.Newest, n)
	p.send(to, address{answer: true}, p.scratch)
}

func (p *post) send(to mesh.Host, a address, news []byte) {
	p.sequence++
	a.settings, a.incarnation, a.generation, a.sequence = p.settings, p.incarnation, p.cfg.Generation, p.sequence
	a.kind, a.place, a.replaces, a.leaving = kindNotice, max(a.place, p.place), p.replaces, p.leaving
	p.wire = append(wire.Append(p.wire[:0], p.cfg.protocolWith(to), a), news...)
	p.cfg.Send(to, p.wire)
}
