package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A host that has met its limit, in a group that adders could speed, asks a few siblings what they have to do and can carry. It tells its leaders.
// While no host has met its limit, nothing is asked or sent.

const (
	// mostAdders is how many siblings a host asks: those that follow it in its site. Its own input and result keep it busy
	// for about as long as the rest keeps three others, and each adder needs keys for the other sites' hosts.
	mostAdders = 4
	askEvery   = 500 * time.Millisecond
	// A host is busy if it has over busyShare times an even share of its site's work.
	busyShare = 1.5
	// retellRoom is the change in an answer that is worth a message.
	retellRoom = 1.1
)

// room is what a sibling has answered. The zero value has none.
type room struct {
	work    float64 // of its own in a step
	rate    float64 // see capacity
	limited bool
}

// offer is the room that one host's siblings have, by their places after it.
type offer struct {
	work   float64 // of that host
	rooms  [mostAdders]room
	serial uint64
	heard  time.Time
}

// siblings is what a job knows of them in one view.
type siblings struct {
	own       offer
	offers    map[mesh.Host]*offer // at a leader
	lastWork  int                  // of this host's last large step
	busy      bool                 // likewise
	unlimited time.Time            // when it last knew of no limit
}

// asking is what an attempt has asked of its siblings, and told its leaders.
type asking struct {
	due     time.Time // when it next looks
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
	return near(o.work, other.work) && slices.EqualFunc(o.rooms[:], other.rooms[:], func(a, b room) bool {
		return near(a.work, b.work) && near(a.rate, b.rate) && a.limited == b.limited
	})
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
	return room{float64(work), max(m.peak*jump, 1), false}
}

// askSiblings asks if this host has met its limit, and passes on the answers.
func (a *Attempt) askSiblings(now time.Time) {
	j, s := a.job, &a.asking
	hosts := len(j.placement.Hosts[j.rank])
	if hosts == 1 || len(j.sites) <= 2 || a.pending == 0 || j.cfg.Codec.Lossy() || j.cfg.Schedule == Ring {
		return
	}
	if !s.weighed && a.large && now.Sub(a.begun) > 2*TableLag { // before, the table may lack its siblings; later, one that is only slow has much of what is left
		s.weighed, j.siblings.busy = true, a.partOfSite(now)*float64(hosts) > busyShare
	}
	if !j.ownRoom().limited {
		j.siblings.unlimited = now
		return
	}
	if own := &j.siblings.own; j.host.relaysFull() { // a chunk between siblings passes one of them
		if own.rooms != [mostAdders]room{} {
			own.rooms, own.heard = [mostAdders]room{}, now
		}
	} else if !now.Before(s.due) && (j.siblings.busy || now.Sub(j.siblings.unlimited) >= askEvery) { // a slow host's first measures are rough
		s.due = now.Add(meterEvery)
		if i := slices.IndexFunc(a.ops, (*Op).mayHaveAdders); i >= 0 && a.column(now, a.ops[i].name.Group).wanting {
			s.due = now.Add(askEvery)
			for place := range min(hosts-1, mostAdders) {
				m := a.ops[i].message(kindAskRoom, 0)
				m.adder = uint8(place + 1)
				a.send(now, j.rank, m, transport.Message{Class: wire.Control})
			}
		}
	}
	if own := &j.siblings.own; own.heard.After(a.begun) {
		a.tellLeaders(now, own)
	}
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
			m.Body = wire.AppendNumbers(nil, s.told.serial, uint64(s.told.work))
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
				s.own.rooms[place], s.own.work, s.own.heard = said, j.ownRoom().work, now
			}
		}
		return r.Err() == nil
	}
	said := &offer{serial: r.Number(math.MaxInt64), work: float64(r.Number(math.MaxInt64)), heard: now}
	for place := range said.rooms {
		said.rooms[place] = readRoom(&r)
	}
	if r.Err() != nil {
		return false
	}
	if s.offers == nil {
		s.offers = map[mesh.Host]*offer{}
	}
	if known := s.offers[m.sender]; known == nil || said.serial > known.serial {
		s.offers[m.sender] = said
	}
	return true
}
