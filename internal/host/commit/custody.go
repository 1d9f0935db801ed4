package commit

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// That a relay knows of no later commit (lineage.go) means nothing if it has restarted since that was made. So a past is taken into
// a new view only on the word of a relay, at any of the job's sites, whose life is *attested*: it began before any commit that the past lacks.
//
// A delegate attests a life that it had heard of before it voted for a step which then committed, since no step commits without it. It
// also does so if an attested relay, asked later, knows of no other commit, so relays may restart in turn while the job is idle. It lists
// those lives in a note at its own relays, for other delegates to read. If every relay answers and none is attested, the job is lost.

// mostAttested lives fit in a note.
const mostAttested = 48

// custody is what a delegate has had from relays about that.
type custody struct {
	relays      map[relayName]testimony
	number      uint64 // of the last inquiry
	asked       time.Time
	due         int    // how many more this site's relays are to answer
	answered    uint64 // the last that one of them has
	connections uint64 // as last seen
	settled     bool   // nothing is to be asked or attested
	told        wire.Note
	highest     uint64 // round of any such note at this site

	candidate uint64 // the view that is being formed
	inquiry   uint64 // the first since that was known
	cleared   bool
}

// testimony is one relay's latest answer.
type testimony struct {
	life, number  uint64
	since         uint64 // the last inquiry that had been sent when that life was first heard
	commits       uint64 // that many attest it; zero until this delegate has joined
	attested      bool
	lineage, list wire.Note
}

func lifeTag(life uint64) string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(mix(0, life))))
}

// covers reports whether the relay has run since a past was the latest, by this delegate's knowledge or by its list.
func (t testimony) covers(past memory) bool {
	listed := t.list.Founding == past.view.origin && strings.Contains(t.list.Panel, lifeTag(t.life))
	return (t.attested || listed) && !t.refutes(past) && t.lineage.Founding <= past.view.origin
}

// refutes reports whether the relay knows of a commit, in the same run, that a past lacks.
func (t testimony) refutes(past memory) bool {
	beyond := func(n wire.Note) bool { return n.Founding == past.view.origin && n.Progress > past.ledger.commits }
	return beyond(t.lineage) || beyond(t.list)
}

func (m *Member) hasWitnesses() bool {
	return m.delegate && m.cfg.Inquire != nil && len(m.cfg.RelaysOf(m.cfg.Self.Site)) > 0
}

// testimonies returns those of the relays that are in the cluster file. One that has never answered has no life.
func (m *Member) testimonies(sites mesh.SiteSet) (all []testimony) {
	for _, site := range sites.Sites() {
		for _, id := range m.cfg.RelaysOf(site) {
			all = append(all, m.custody.relays[relayName{site, id}])
		}
	}
	return all
}

func (m *Member) ownTestimonies() []testimony { return m.testimonies(mesh.SetOf(m.cfg.Self.Site)) }

// hearTestimony takes in an answer to askWitnesses.
func (m *Member) hearTestimony(site mesh.Site, answer wire.Inquiry) {
	c, name := &m.custody, relayName{site, answer.Relay}
	t := c.relays[name]
	if len(answer.Notes) < 2 || answer.Number <= t.number {
		return
	}
	if t.life != answer.Life {
		t = testimony{life: answer.Life, since: c.number}
	}
	t.number, t.lineage, t.list = answer.Number, answer.Notes[0], answer.Notes[1]
	c.relays[name], c.settled = t, false
	if site == m.cfg.Self.Site {
		c.highest = max(c.highest, t.list.Round)
		if answer.Number > c.answered {
			c.answered, c.due = answer.Number, max(c.due-1, 0)
		}
	}
}

// attest finds which lives this delegate now can, and has the relays told if its own site's have changed.
func (m *Member) attest() {
	c := &m.custody
	pending := func(t testimony) bool { return t.life != 0 && !t.attested }
	if !m.hasJoined || !slices.ContainsFunc(m.ownTestimonies(), pending) {
		return
	}
	var clear uint64 // the last inquiry that an attested relay has answered
	for t := range maps.Values(c.relays) {
		if t.covers(m.memory) {
			clear = max(clear, t.number)
		}
	}
	var list string
	for _, id := range m.cfg.RelaysOf(m.cfg.Self.Site) {
		name := relayName{m.cfg.Self.Site, id}
		t := c.relays[name]
		if t.life == 0 {
			continue
		}
		if t.commits == 0 && m.round.own.voted {
			t.commits = m.Commits() + 2
		}
		t.commits = cmp.Or(t.commits, m.Commits()+1)
		if t.attested || m.Commits() >= t.commits || t.since < clear || t.covers(m.memory) {
			t.attested, list = true, list+lifeTag(t.life)
		}
		c.relays[name] = t
	}
	list = list[:min(len(list), 4*mostAttested)]
	if list != c.told.Panel && list != "" {
		c.told = wire.Note{Round: roundAbove(m.now, max(c.told.Round, c.highest)), Founding: m.view.origin, Progress: m.Commits(), Panel: list}
		c.asked = time.Time{}
	}
}

// guardsPast reports whether this delegate must have a relay's word for a past. One that has restarted leaves that to any that has not.
// None need if no host has: they are then as they would be had they stayed in their view.
func (m *Member) guardsPast(past memory, v view) bool {
	if past.ledger.commits == 0 || slices.Equal(v.entries, past.view.entries) {
		return false
	}
	gone := m.gone(past.view)
	return m.hasJoined || !gone.Has(mesh.Site(m.site)) || gone.Len() == len(m.cfg.Hosts)
}

// judgeCustody finds whether the view that is being formed may be proposed, or the job is lost.
func (m *Member) judgeCustody() {
	c, v, past := &m.custody, m.candidate(), m.pooled(m.neighbours)
	if v.id == 0 || !m.hasWitnesses() {
		c.candidate = 0
		return
	}
	guards := m.guardsPast(past, v)
	if v.id != c.candidate || (guards && c.inquiry == 0) {
		c.candidate, c.inquiry, c.cleared, c.asked = v.id, 0, false, time.Time{}
		if guards {
			c.inquiry = c.number + 1
		}
	}
	if !guards { // but its first commit must attest some life
		c.cleared = slices.ContainsFunc(m.ownTestimonies(), func(t testimony) bool { return t.life != 0 })
		return
	}
	all := m.testimonies(m.sites)
	fresh := slices.DeleteFunc(slices.Clone(all), func(t testimony) bool { return t.number < c.inquiry })
	switch {
	case c.cleared:
	case slices.ContainsFunc(fresh, func(t testimony) bool { return t.refutes(past) }):
		m.failure = lost
	case slices.ContainsFunc(fresh, func(t testimony) bool { return t.covers(past) }):
		c.cleared = true
	case len(fresh) == len(all):
		m.failure = lost
	}
}

func (m *Member) mayPropose(v view) bool {
	return !m.hasWitnesses() || (m.custody.candidate == v.id && m.custody.cleared)
}

func (m *Member) awaitsWitness() bool {
	return !m.inView() && m.custody.candidate != 0 && !m.custody.cleared
}

// silentWitness returns why a view that could be formed is not.
func (m *Member) silentWitness() Fault {
	c := &m.custody
	if !m.awaitsWitness() {
		return Fault{}
	}
	for _, site := range m.sites.Sites() {
		for _, id := range m.cfg.RelaysOf(site) {
			if c.relays[relayName{site, id}].number < c.inquiry {
				return Fault{site, Silent, "a relay that has not restarted since the last commit must answer before the job forms again" + sameLife}
			}
		}
	}
	return Fault{}
}

// askWitnesses asks this site's relays, and the others' if those will not do, whenever something is lacking.
func (m *Member) askWitnesses() {
	c := &m.custody
	if !m.hasWitnesses() || m.failure != healthy || m.leaving {
		return
	}
	if connections := m.cfg.Connections(); connections != c.connections {
		c.connections, c.asked, c.settled = connections, time.Time{}, false
		c.due, c.answered = 1+renewals, c.number
	}
	if c.settled && !m.awaitsWitness() {
		return
	}
	m.attest()
	own, past := m.ownTestimonies(), m.pooled(m.neighbours)
	anyOwn := func(match func(testimony) bool) bool { return slices.ContainsFunc(own, match) }
	latest := func(t testimony) bool { return t.life != 0 && t.number+missedInquiries > c.number }
	untold := !anyOwn(func(t testimony) bool { return t.life != 0 && t.list.Round >= c.told.Round })
	pending := anyOwn(func(t testimony) bool { return latest(t) && !t.attested })
	unattested := pending && m.Commits() > 0
	c.settled = c.due == 0 && !untold && !pending
	repeat := inquiryRepeat
	if m.awaitsWitness() {
		repeat = m.cfg.heartbeat()
	}
	if (c.due == 0 && !untold && !unattested && !m.awaitsWitness()) || !m.reachedOrWakeAt(c.asked.Add(repeat)) {
		return
	}
	far := (unattested || (m.awaitsWitness() && c.inquiry != 0)) && !anyOwn(func(t testimony) bool { return latest(t) && t.covers(past) })
	c.number, c.asked = c.number+1, m.now
	m.wakeAt(m.now.Add(repeat))
	for i, hosts := range m.cfg.Hosts {
		key := m.lineageKey(hosts[0])
		list := wire.Note{}
		if i == m.site {
			list = c.told
		}
		list.Key = key ^ 1
		if i == m.site || far {
			m.cfg.Inquire(hosts[0].Site, wire.Inquiry{Asker: ^m.cfg.Incarnation, Number: c.number, Notes: []wire.Note{{Key: key}, list}})
		}
	}
}
