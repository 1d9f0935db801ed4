package elastic

import (
	"bytes"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// post carries an elastic host's notices, and keeps the latest from each contact.
// A plain host's one contact is its delegate. A delegate has its site's hosts, and
// every other delegate that it has been told of or has heard from.
type post struct {
	cfg         commit.Config
	knock       func(mesh.Host, []byte)
	settings    uint64
	incarnation uint64
	place       int
	replaces    []uint16
	leaving     bool
	now         time.Time
	record      *record // its host's
	claim       claim   // but for the age, which follows from
	founded     time.Time
	presence    presence

	locals  []*contact // by place; a delegate's own is nil
	remotes []*contact
	rivals  []*contact // other hosts of this site that have had its place, or want it

	sequence           uint64
	wide, local, rival told // to other sites, within this one, and to rivals
	scratch, wire      []byte
	cut                []byte    // the lists of the record that it last told other sites of,
	cutOf              [2]uint64 // and its job and round
	asked              time.Time // when it last turned to hosts that are not contacts
	sought             int       // how often it has looked for spares
}

// told is the news that was last sent.
type told struct {
	news    []byte
	changed time.Time
}

// contact is a host that this one repeats its state to.
type contact struct {
	host mesh.Host
	commit.Origin
	latest *notice // nil unless written for this incarnation, under the same settings
	last   *notice // whoever it was written for
	lastAt time.Time
	heard  time.Time // or when it became a contact
	// wantedAt is when it, or a process before it, last asked for a state; zero once it has a seat or is leaving.
	wantedAt time.Time
	ended    uint64      // the last seat whose delegate, at this host, is known to have ended
	replaces []uint16    // as it, or a process before it, last said
	hosts    []mesh.Host // likewise, of its site
}

func newPost(cfg Config, r *record, now time.Time) *post {
	p := &post{cfg: cfg.Config, settings: commit.Mix(commit.Mix(0, cfg.Settings), uint64(cfg.MinSites))<<8 | uint64(cfg.Codec),
		incarnation: max(cfg.Incarnation, 1), knock: cfg.Knock, record: r, now: now}
	site := cfg.Position()
	p.place = slices.Index(cfg.Hosts[site], cfg.Self)
	for _, h := range cfg.Replaces {
		if h.Site != cfg.Self.Site {
			continue
		}
		p.replaces = append(p.replaces, h.ID)
		if !slices.Contains(cfg.Hosts[site], h) {
			p.meetRival(h)
		}
	}
	p.locals = []*contact{{host: cfg.Hosts[site][0], heard: now}}
	if p.place != 0 {
		return p
	}
	p.locals[0] = nil
	for _, h := range cfg.Hosts[site][1:] {
		p.locals = append(p.locals, &contact{host: h, heard: now})
	}
	for _, hosts := range cfg.Hosts {
		p.meet(hosts[0])
	}
	return p
}

// remote returns the contact that is another site's delegate h, or nil.
func (p *post) remote(h mesh.Host) *contact { return find(p.remotes, h) }

func find(among []*contact, h mesh.Host) *contact {
	if i := slices.IndexFunc(among, func(c *contact) bool { return c.host == h }); i >= 0 {
		return among[i]
	}
	return nil
}

// token changes with the members, when this host begins to leave, and whenever it has been away.
func (p *post) token() uint32 {
	h := commit.Mix(commit.Mix(commit.Mix(p.incarnation, p.record.job), p.record.view), p.presence.absences)
	if p.leaving {
		h = commit.Mix(h, 1)
	}
	return uint32(h) | 1
}

// speaker returns the delegate that is heard from another site, or nil. It may be a spare.
// One that has been replaced goes on repeating its last news, so it speaks only if no other is heard.
func (p *post) speaker(site mesh.Site) (dismissed *contact) {
	for _, c := range p.remotes {
		switch {
		case c.host.Site != site || !p.hears(c):
		case c.latest.failure != commit.Replaced:
			return c
		case dismissed == nil:
			dismissed = c
		}
	}
	return dismissed
}

// lastHeard returns the delegate of another site that has spoken last, or nil.
func (p *post) lastHeard(site mesh.Site) (last *contact) {
	for _, c := range p.remotes {
		if c.host.Site == site && (last == nil || c.heard.After(last.heard)) {
			last = c
		}
	}
	return last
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
	return c.latest != nil && p.now.Sub(c.heard) < p.cfg.QuietTime()
}

// outwaited reports whether a contact has been silent for the job's patience, since the given time.
func (p *post) outwaited(c *contact, since time.Time) bool {
	return p.now.Sub(commit.Later(c.heard, since)) >= p.cfg.Patience
}

// interval returns how long may pass without a repeat.
func (p *post) interval(pending bool) time.Duration {
	if pending {
		return min(p.cfg.Heartbeat(), commit.WideRepeat)
	}
	return p.cfg.Heartbeat()
}

// forget drops all that a process said, now that another has taken its place.
func (p *post) forget(h mesh.Host) {
	for _, c := range append(p.contacts(), p.rivals...) {
		if c.host == h {
			*c = contact{host: h, heard: c.heard, wantedAt: c.wantedAt, ended: c.ended, replaces: c.replaces, hosts: c.hosts}
		}
	}
}

// renew makes this host another incarnation, which nobody has spoken to yet.
func (p *post) renew() {
	p.incarnation = max(commit.Mix(p.incarnation, p.sequence), 1)
	for _, c := range p.contacts() {
		c.latest, c.Sent = nil, time.Time{}
	}
}

// take files a notice with its sender's contact, which is nil for a stranger.
// It is current if it is the sender's newest, and was written for this incarnation.
func (p *post) take(from mesh.Host, n *notice) (c *contact, current bool) {
	c = p.sender(from, n)
	if c == nil || !c.Advance(n.incarnation, n.generation, n.sequence) {
		return c, false
	}
	if c.last != nil && c.last.token != n.token {
		c.Sent = time.Time{}
	}
	c.latest, c.last, c.lastAt, c.replaces = nil, n, p.now, n.replaces
	if len(n.report.hosts) > 0 {
		c.hosts = n.report.hosts
	}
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
	switch {
	case n.asks, n.vacant, from == p.cfg.Self:
		return nil
	case from.Site != p.cfg.Self.Site:
		sought := func(id uint16) bool { return p.remote(mesh.Host{Site: from.Site, ID: id}) != nil }
		if p.place == 0 && n.place == 0 && (!n.answer || (p.remote(from) == nil && slices.ContainsFunc(n.replaces, sought))) {
			p.meet(from)
			return p.remote(from)
		}
		return nil
	case n.answer, n.place >= len(p.locals) && n.place != p.place:
		return nil
	case n.place == p.place:
		return p.meetRival(from)
	}
	c := p.locals[n.place]
	if c.host != from {
		if !p.mayTakeOver(c, from, n) {
			return nil
		}
		*c = contact{host: from, heard: c.heard}
	}
	return c
}

// tell sends news to each contact for whom it has changed, or is due again.
func (p *post) tell(last *told, to []*contact, n *news, pending bool, a address) {
	p.scratch = wire.Append(p.scratch[:0], *n)
	changed := !bytes.Equal(p.scratch, last.news)
	if changed {
		last.news, last.changed, p.scratch = p.scratch, p.now, last.news
	}
	// Quick repeats repair a loss. Kept up, they would fill a slow link, and the step's chunks would never pass.
	recent, cut := p.now.Sub(last.changed) < commit.IdleRepeat, p.cutFor(to, &n.record)
	for _, c := range to {
		urgent := recent && p.hears(c) && (pending || c.latest.record.round < n.record.round)
		if changed || p.now.Sub(c.Sent) >= p.interval(urgent) {
			c.Sent, a.echo, a.read = p.now, c.Incarnation, 0
			if c.last != nil {
				a.read = c.last.token
			}
			notice := p.encode(c.host, a, last.news, n.wholeFor(c.last))
			if p.hasLists(c, &n.record) {
				notice = abridge(notice, cut)
			}
			p.cfg.Post(c.host, notice, changed && (pending || p.place == 0))
		}
	}
}

// askAround asks the silent among the other members for their records, now and then. Besides their
// delegates it asks each other host in turn, if the step is open: that may be the only one whose endpoint still runs.
func (p *post) askAround(n news, opened bool) {
	if p.now.Sub(p.asked) < p.interval(false) {
		return
	}
	p.asked, p.scratch = p.now, wire.Append(p.scratch[:0], n)
	p.sought++
	for _, s := range n.record.seats {
		if s.Site() == p.cfg.Self.Site || p.speaker(s.Site()) != nil {
			continue
		}
		if p.place != 0 {
			p.send(s.Hosts[0], address{}, p.scratch, nil)
		}
		if opened && len(s.Hosts) > 1 {
			p.send(commit.InTurn(s.Hosts[1:], p.sought), address{asks: true}, p.scratch, nil)
		}
	}
	for _, hosts := range n.record.leftLevel() { // they may have to revive the job
		if p.place != 0 && hosts[0].Site != p.cfg.Self.Site {
			p.send(hosts[0], address{}, p.scratch, nil)
		}
	}
}

// seek looks for the spares of silent delegates, asking one more host of each such site at every heartbeat. A spare
// may never have heard of this site: say, if this one came late, and knows only the founder that the spare replaced.
func (p *post) seek(hosts []int, n news) {
	if p.now.Sub(p.asked) < p.interval(false) {
		return
	}
	p.asked, p.scratch = p.now, wire.Append(p.scratch[:0], n)
	p.sought++
	for _, c := range p.remotes {
		if site := c.host.Site; p.speaker(site) == nil && p.outwaited(c, time.Time{}) && int(site) < len(hosts) {
			// It asks for no contact: another job of the same name may run there.
			p.send(mesh.Host{Site: site, ID: uint16(p.sought % max(hosts[site], 1))}, address{asks: true}, p.scratch, nil)
		}
	}
}

// answer replies to one who is not a contact.
func (p *post) answer(to mesh.Host, question *notice, a address, n news) {
	p.scratch, a.answer = wire.Append(p.scratch[:0], n), true
	p.send(to, a, p.scratch, n.wholeFor(question))
}

// age returns that of the job's founding, as a claim gives it.
func (p *post) age() uint64 {
	if p.founded.IsZero() {
		return 0
	}
	return uint64(p.now.Sub(p.founded).Milliseconds())
}

func (p *post) send(to mesh.Host, a address, news []byte, whole *panel.View) {
	if notice := p.encode(to, a, news, whole); a.asks && p.knock != nil {
		p.knock(to, notice)
	} else {
		p.cfg.Send(to, notice)
	}
}

// encode returns the next notice, which is valid until it is called again.
func (p *post) encode(to mesh.Host, a address, news []byte, whole *panel.View) []byte {
	p.sequence++
	a.settings, a.incarnation, a.generation, a.sequence = p.settings, p.incarnation, p.cfg.Generation, p.sequence
	a.kind, a.place, a.replaces, a.leaving = commit.KindNotice, p.place, p.replaces, p.leaving
	a.token, a.claim = p.token(), p.claim
	a.age = p.age()
	p.wire = commit.AppendView(append(wire.Append(p.wire[:0], a), news...), whole)
	return p.wire
}

func (p *post) setTime(now time.Time) {
	p.now = now
	if p.cfg.Cluster.Attached() {
		p.presence.note(now)
	}
}
