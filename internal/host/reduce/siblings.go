package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A host that has met its limit asks a few siblings what they have to do and can carry, and tells its leaders. A leader counts the room that
// they have left as that host's, when it fits trees. It then names one as the adder of each slice that the host itself has no time for.
// While no host has met its limit, nothing is asked or sent.

const (
	// mostAdders is how many siblings a host asks: those that follow it in its site. Its own input and result keep it busy
	// for about as long as the rest keeps three others, and each adder needs keys for the other sites' hosts.
	mostAdders = 4
	askEvery   = 200 * time.Millisecond
	// retellRoom is the change in an answer that is worth a message.
	retellRoom = 1.1
	// useful is the part of an adder's bytes that its member is spared. The rest pass between the two, or passed the member anyway.
	useful = 0.5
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
	own      offer
	offers   map[mesh.Host]*offer // at a leader
	lastWork int                  // of this host's last large step
}

// asking is what an attempt has asked of its siblings, and told its leaders.
type asking struct {
	asked   time.Time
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
	places := min(len(j.placement.Hosts[j.rank])-1, mostAdders)
	if places == 0 || len(j.sites) <= 2 || a.pending == 0 || j.cfg.Codec.Lossy() || j.cfg.Schedule == Ring || !j.ownRoom().limited {
		return
	}
	if now.Sub(s.asked) >= askEvery {
		s.asked = now
		if i := slices.IndexFunc(a.ops, (*Op).mayHaveAdders); i >= 0 {
			for place := range places {
				m := a.ops[i].message(kindAskRoom, 0)
				m.adder = uint8(place + 1)
				a.send(now, j.rank, m, transport.Message{Class: wire.Control})
			}
		}
	}
	if own := &j.siblings.own; !own.heard.IsZero() {
		a.tellLeaders(now, own)
	}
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

// lending is what a column's members can carry themselves, and what their siblings can for them. Rates are as in a column.
type lending struct {
	members [mesh.MaxSites]mesh.Host
	own     [mesh.MaxSites]float64
	spare   [mesh.MaxSites][mostAdders]float64
}

// lendRoom adds to the rates of a leader's column what its members' siblings have to spare, and returns the sum of that.
// The faster the column goes, the sooner they must do their own work too. So it finds the pace at which what is left just suffices.
func (j *Job) lendRoom(now time.Time, group uint32, c *column) (lent float64) {
	if j.rank != 0 || (j.siblings.offers == nil && j.siblings.own.heard.IsZero()) {
		return 0
	}
	n, l := len(j.sites), &lending{own: c.rates}
	var offers [mesh.MaxSites]*offer
	var all float64
	for rank := range n {
		l.members[rank] = j.placement.Host(group, rank)
		o := j.siblings.offers[l.members[rank]]
		if rank == 0 {
			o = &j.siblings.own
		}
		if o != nil && o.work > 0 && now.Sub(o.heard) < capacityLife && c.limited.Has(mesh.Site(rank)) {
			offers[rank] = o
		}
		all += c.rates[rank]
	}
	passes := float64(2 * (n - 1))
	spareAt := func(pace float64) (total float64) {
		for rank, o := range offers[:n] {
			for place := 0; o != nil && place < mostAdders; place++ {
				r := o.rooms[place]
				scale := float64(len(j.placement.Dealt[rank])) / float64(len(j.placement.Dealt[j.rank]))
				rate := r.rate * scale
				if !r.limited && r.rate > 0 { // it has only had less to do
					rate = max(rate, l.own[rank])
				}
				l.spare[rank][place] = max(rate*headroom-passes/float64(n)*r.work/o.work*pace, 0)
				total += useful * l.spare[rank][place]
			}
		}
		return total
	}
	high := min(c.linkPace, c.slowest)
	low := min(high, all/passes)
	for high > 1.02*low {
		if pace := (low + high) / 2; all+spareAt(pace) >= passes*pace {
			low = pace
		} else {
			high = pace
		}
	}
	if lent = spareAt(low); lent == 0 {
		return 0
	}
	for rank := range n {
		for _, spare := range l.spare[rank] {
			c.rates[rank] += useful * spare
		}
	}
	c.lent = l
	return lent
}

// split is how a leader has divided each member's load between itself and its siblings. The zero value has none.
type split struct {
	bytes float64
	loads map[mesh.Host]*[1 + mostAdders][2]float64 // by member, place and way
}

// nameAdders returns a slice's fitted trees, with an adder for each member that would finish late, and after that adder.
func (j *Job) nameAdders(f *fitter, t *schedule.Trees, bytes float64) *schedule.Trees {
	if f.lent == nil && j.host.DrawAdder == nil {
		return t
	}
	adders := make([]uint8, len(j.sites))
	f.split.bytes += bytes
	for rank := range adders {
		if j.host.DrawAdder != nil {
			adders[rank] = j.host.DrawAdder()
		} else if f.lent.spare[rank] != [mostAdders]float64{} {
			adders[rank] = f.split.give(f.lent, t, rank, bytes, f.split.bytes/f.pace)
		}
	}
	return t.WithAdders(adders)
}

// give counts a rank's part in a slice, and returns its adder or 0.
func (s *split) give(l *lending, t *schedule.Trees, rank int, bytes, due float64) (adder uint8) {
	if s.loads == nil {
		s.loads = map[mesh.Host]*[1 + mostAdders][2]float64{}
	}
	if s.loads[l.members[rank]] == nil {
		s.loads[l.members[rank]] = new([1 + mostAdders][2]float64)
	}
	loads, parent := s.loads[l.members[rank]], 1
	if t.Root == rank {
		parent = 0
	}
	up, down := t.Children(rank)
	adds, forwards := min(up, 1), min(down, 1)
	alone, leaf := [2]int{inward: up + parent, outward: down + parent}, [2]int{1, 1}
	forSibling := [2]int{inward: up + adds + forwards*parent, outward: down + forwards + adds*parent}
	finish := func(place int, passes [2]int, rate float64) float64 {
		return max(loads[place][inward]+float64(passes[inward])*bytes, loads[place][outward]+float64(passes[outward])*bytes) / rate
	}
	count := func(place uint8, passes [2]int) {
		loads[place][inward] += float64(passes[inward]) * bytes
		loads[place][outward] += float64(passes[outward]) * bytes
	}
	soonest := finish(0, alone, l.own[rank]*headroom)
	if alone != leaf && soonest > due {
		for place, spare := range l.spare[rank] {
			if at := finish(place+1, forSibling, spare); at < soonest {
				adder, soonest = uint8(place+1), at
			}
		}
	}
	if adder == 0 {
		count(0, alone)
	} else {
		count(0, leaf)
		count(adder, forSibling)
	}
	return adder
}
