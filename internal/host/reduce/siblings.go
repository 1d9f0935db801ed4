package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A host that wants adders asks a few siblings what they have to do and can carry, and tells its leaders. That is one that has far more than
// its share of the site's work, or that has met its limit in a group that adders could speed. Otherwise nothing is asked or sent.

const (
	// mostAdders is how many siblings a host asks: those that follow it in its site. Its own input and result keep it busy
	// for about as long as the rest keeps three others, and each adder needs keys for the other sites' hosts.
	mostAdders = 4
	askEvery   = 500 * time.Millisecond
	// A host is busy if it has over busyShare times an even share of its site's work.
	busyShare = 1.5
	// If it seems to have nearlyAll, the table may have yet to hear of the others.
	nearlyAll = 0.9
	// retellRoom is the change in an answer that is worth a message.
	retellRoom = 1.1
)

// room is what a sibling has answered. The zero value has none.
type room struct {
	work    float64 // of its own in a step
	rate    float64 // its limit, or else the most that it has carried
	limited bool
}

// rooms are those of a host's siblings, by their places after it.
type rooms [mostAdders]room

// offer is what one host has told its leaders.
type offer struct {
	member       room
	busy         bool
	rooms        rooms
	view, serial uint64 // a host that restarts counts from 1 again, in another view
	heard        time.Time
}

// siblings is what a job knows of them, while its members stay the same.
type siblings struct {
	own      offer
	offers   map[mesh.Host]*offer // at a leader
	lastWork int                  // of this host's last large step
	busy     bool                 // likewise
	part     float64              // of its site's work, likewise
}

// asking is what an attempt has asked of its siblings, and told its leaders.
type asking struct {
	due     time.Time // when it next looks
	sure    time.Time // since when the host has been at its limit
	weighed bool      // it has found whether the host is busy
	told    offer
	leaders map[mesh.Host]bool
	ops     int // so many have had their leaders told
}

func (r room) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendNumbers(b, uint64(r.work), uint64(r.rate)), r.limited)
}

func readRoom(r *wire.Reader) room {
	return room{float64(r.Number(math.MaxInt64)), float64(r.Number(math.MaxInt64)), r.Bool()}
}

// like reports whether two offers would get the same work.
func (o *offer) like(other *offer) bool {
	near := func(a, b float64) bool { return a <= b*retellRoom && b <= a*retellRoom }
	alike := func(a, b room) bool { return near(a.work, b.work) && near(a.rate, b.rate) && a.limited == b.limited }
	return o.busy == other.busy && alike(o.member, other.member) && slices.EqualFunc(o.rooms[:], other.rooms[:], alike)
}

// ownRoom goes by the last large step too, since this one's operations may be still to come.
func (j *Job) ownRoom() room {
	m, work := &j.host.meter, j.siblings.lastWork
	if j.latest != nil {
		work = max(work, j.latest.work)
	}
	if m.capacity > 0 {
		return room{float64(work), m.capacity, true}
	}
	return room{float64(work), max(m.peak, 1), false}
}

// askSiblings asks if this host wants adders, and passes on the answers.
func (a *Attempt) askSiblings(now time.Time) {
	j, s, own := a.job, &a.asking, &a.job.siblings.own
	hosts := len(j.placement.Hosts[j.rank])
	if hosts == 1 || len(j.sites) <= 2 || a.pending == 0 || j.cfg.Codec.Lossy() || j.cfg.Schedule == Ring {
		return
	}
	if !now.Before(s.due) {
		s.due = now.Add(meterEvery)
		a.weighShare(now)
		i, relaysFull := slices.IndexFunc(a.ops, (*Op).mayHaveAdders), j.host.relaysFull() // a chunk between siblings passes a relay
		switch {
		case i < 0:
		case !relaysFull && a.wantsAdders(now, a.ops[i].name.Group):
			s.due = now.Add(askEvery)
			for place := range min(hosts-1, mostAdders) {
				m := a.ops[i].message(kindAskRoom, 0)
				m.adder = uint8(place + 1)
				a.send(now, j.rank, m, transport.Message{Class: wire.Control})
			}
		case (relaysFull || own.busy) && own.rooms != (rooms{}): // leaders find for themselves when another no longer wants them
			own.rooms, own.heard = rooms{}, now
		}
	}
	if !own.heard.Before(a.begun) {
		a.tellLeaders(now, own)
	}
}

// weighShare finds, once in a large step, whether this host is busy. Later, one that is only slow has much of what is left.
func (a *Attempt) weighShare(now time.Time) {
	if elapsed := now.Sub(a.begun); !a.asking.weighed && a.large && elapsed > TableLag {
		if part := a.partOfSite(now); part < nearlyAll || elapsed > 2*TableLag {
			a.asking.weighed, a.job.siblings.part, a.job.siblings.busy = true, part, part*float64(len(a.job.placement.Hosts[a.job.rank])) > busyShare
		}
	}
}

// wantsAdders does not wait for a busy host to meet its limit. Its peers have as much to do, and one that adders relieve may not
// meet it again. So it does without them only once a whole step has shown that nobody is near one.
func (a *Attempt) wantsAdders(now time.Time, group uint32) bool {
	j, s := a.job, &a.job.siblings
	if s.busy {
		return s.lastWork == 0 || now.Sub(j.limitSeen) < capacityLife
	}
	// A slow host's first measures are rough, one that has grown may be of a spell that is over, and in the tail it cannot tell the links' pace.
	if m := &j.host.meter; a.asking.sure.IsZero() || m.capacity == 0 || m.capacity > retellRoom*m.measured || a.atTail() {
		a.asking.sure = now
	}
	lent := s.own.rooms != (rooms{}) && j.host.meter.capacity > 0 // leaders go on naming those, who may have become slow themselves
	return (lent || now.Sub(a.asking.sure) >= askEvery) && !a.column(now, group).leafBound
}

// relaysFull reports whether most of the site's have met their limits.
func (h *Host) relaysFull() bool {
	full := 0
	for _, relay := range h.access.Table[h.sender.Self().Site].Loads {
		if relay.Capacity > 0 {
			full++
		}
	}
	return 2*full > len(h.access.Relays())
}

func (o *Op) mayHaveAdders() bool { return o.slices != nil && !o.direct && o.spec.Kind == AllReduce }

// sayRoom answers a sibling's question.
func (o *Op) sayRoom(now time.Time) {
	j, m := o.attempt.job, o.message(kindRoom, 0)
	m.Body = j.ownRoom().append(nil)
	o.attempt.send(now, j.rank, m, transport.Message{Class: wire.Control})
}

// tellLeaders sends an offer to the leaders of the attempt's groups, unless they have much the same from it.
func (a *Attempt) tellLeaders(now time.Time, own *offer) {
	j, s := a.job, &a.asking
	if s.leaders == nil || !own.like(&s.told) {
		own.serial++
		s.told, s.leaders, s.ops = *own, map[mesh.Host]bool{}, 0
	}
	for ; s.ops < len(a.ops) && j.rank != 0; s.ops++ {
		o := a.ops[s.ops]
		if leader := j.placement.Host(o.name.Group, 0); o.mayHaveAdders() && !s.leaders[leader] {
			s.leaders[leader] = true
			m := o.message(kindSiblings, 0)
			m.Body = s.told.member.append(wire.AppendBool(wire.AppendNumbers(nil, s.told.serial), s.told.busy))
			for _, r := range s.told.rooms {
				m.Body = r.append(m.Body)
			}
			a.send(now, 0, m, transport.Message{Class: wire.Control})
		}
	}
}

// hearSiblings reports whether a sibling's answer or a member's offer is sound. It takes it whether or not its operation has begun here.
func (j *Job) hearSiblings(now time.Time, m *Message) bool {
	r, s := wire.NewReader(m.Body), &j.siblings
	if m.Kind == kindRoom {
		said := readRoom(&r)
		for place := range min(len(j.placement.Hosts[j.rank])-1, mostAdders) {
			if r.Err() == nil && j.sibling(m.Group, j.rank, uint8(place+1)) == m.sender {
				s.own.rooms[place], s.own.member, s.own.busy, s.own.heard = said, j.ownRoom(), s.busy, now
			}
		}
		return r.Err() == nil
	}
	said := &offer{view: m.View, serial: r.Number(math.MaxInt64), busy: r.Bool(), member: readRoom(&r), heard: now}
	for place := range said.rooms {
		said.rooms[place] = readRoom(&r)
	}
	if r.Err() != nil {
		return false
	}
	if s.offers == nil {
		s.offers = map[mesh.Host]*offer{}
	}
	if known := s.offers[m.sender]; known == nil || said.view != known.view || said.serial > known.serial {
		s.offers[m.sender] = said
	}
	return true
}
