package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Each party has a queue of its own at a lane, for the chunks of all its hosts and for those that are passing through. The lane takes from
// them by start-time fair queueing, on the weights in the chunks' badges. Credit follows, so that no queue is much longer than access.QueueTime.
// See journal/shares.md.

const (
	// A party whose queue has run dry may make up for its part of makeUpTime. Its queue is short, and its hosts may have been late.
	makeUpTime = 100 * time.Millisecond
	// No party has less than one part in mostFavour of what another has, so none starves.
	mostFavour = 50
	// maxParties bounds those of one lane. Any more share the last one's place.
	maxParties = 64
)

// party is one party's use of one lane.
type party struct {
	badge  mesh.Badge
	queue  fifo.Queue[entry]
	siding siding
	queued int // bytes in the queue
	memory int // and of their buffers
	used   time.Time

	weight  float64 // its badge's, or more: see weigh
	turn    float64 // when its next chunk is due, by the shares' clock
	sent    float64 // bytes, in about the last senderLife
	senders int
	part    float64 // of the lane's credit; 0 while it is alone
}

func (p *party) waiting() bool { return p.queue.Len()+p.siding.queue.Len() > 0 }

// shares is the parties that are using a lane. The zero value has none.
type shares struct {
	parties []*party
	spare   []*party // that have left, and whose queues have grown
	clock   float64  // in bytes for each unit of weight
	weight  float64  // of them all
	dealt   time.Time
}

// admit returns the party of a chunk that is about to be queued at a lane of so many bytes a second.
func (s *shares) admit(now time.Time, badge mesh.Badge, capacity float64) *party {
	i := slices.IndexFunc(s.parties, func(p *party) bool { return p.badge.Party == badge.Party })
	if i < 0 {
		i = min(len(s.parties), maxParties-1)
	}
	if i == len(s.parties) {
		p := new(party)
		if last := len(s.spare) - 1; last >= 0 {
			p, s.spare = s.spare[last], s.spare[:last]
		}
		*p = party{badge: badge, queue: p.queue, turn: math.Inf(-1)}
		s.parties = append(s.parties, p)
	}
	p := s.parties[i]
	p.used = now
	if p.weight == 0 || p.badge.Weight != badge.Weight {
		p.badge.Weight = badge.Weight
		s.weigh()
	}
	if !p.waiting() {
		p.turn = max(p.turn, s.clock-capacity*makeUpTime.Seconds()/s.weight)
	}
	return p
}

func (s *shares) weigh() {
	least, named := 1.0, 0
	for _, p := range s.parties {
		least = max(least, float64(p.badge.Weight)/mostFavour)
		if p.badge.Party != 0 {
			named += int(p.badge.Weight)
		}
	}
	s.weight = 0
	for _, p := range s.parties {
		p.weight = max(float64(p.badge.Weight), least)
		if p.badge.Party == 0 { // jobs' own fetches are in it, so it keeps its part beside any number of them
			p.weight = max(p.weight, float64(named/int(mesh.JobWeight/mesh.PlainWeight)))
		}
		s.weight += p.weight
	}
}

// next returns the party whose turn it is, or nil if none is waiting.
func (s *shares) next() (first *party) {
	for _, p := range s.parties {
		if p.waiting() && (first == nil || p.turn < first.turn) {
			first = p
		}
	}
	return first
}

// charge notes that the lane has taken a party's chunk.
func (s *shares) charge(p *party, size int) {
	s.clock = max(s.clock, p.turn)
	p.turn += float64(size) / p.weight
	p.sent += float64(size)
}

// deal forgets the parties that have left, and divides the lane's credit among the rest. Each has the part
// that its weight gives it, or that which it has lately had if that is more, and so can grow into what others leave idle.
func (s *shares) deal(now time.Time) {
	idle := s.next() == nil
	s.parties = slices.DeleteFunc(s.parties, func(p *party) bool {
		left := !p.waiting() && now.Sub(p.used) >= senderLife && (idle || p.turn <= s.clock) // or it would be forgiven its last chunk
		if left {
			s.spare = append(s.spare, p)
		}
		return left
	})
	if len(s.parties) == 0 {
		s.clock = 0
		return
	}
	s.weigh()
	kept, sent := math.Exp(-now.Sub(s.dealt).Seconds()/senderLife.Seconds()), 0.0
	s.dealt = now
	for _, p := range s.parties {
		sent += p.sent
	}
	for _, p := range s.parties {
		p.part, p.senders = 0, 0
		if len(s.parties) > 1 {
			p.part = max(p.weight/s.weight, p.sent/cmp.Or(sent, 1))
		}
		p.sent *= kept
	}
}

// partOf returns a client's part of the lane, for each class that it is using beside another party.
func (s *shares) partOf(a *account) (parts [wire.Classes]wire.Part) {
	if len(s.parties) < 2 {
		return parts
	}
	for class, use := range a.uses {
		if p := use.party; p != nil && p.part > 0 {
			parts[class] = wire.PartOf(p.part / float64(max(p.senders, 1)))
		}
	}
	return parts
}
