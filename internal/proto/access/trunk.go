package access

import (
	"iter"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Trunk returns the relays for which carries is true, in the order in which
// they take the trunk's traffic. Every node of a site derives the same order.
// Shunned lanes are left out, unless there are no others.
func (s *Set) Trunk(to mesh.Site, carries func(*Relay) bool) iter.Seq2[int, *Relay] {
	return func(yield func(int, *Relay) bool) {
		first, n := mesh.FirstLane(s.site, to, len(s.widths), len(s.relays)), 0
		for _, shunned := range [...]bool{false, true} {
			for i := range s.relays {
				r := s.relays[(first+i)%len(s.relays)]
				if r.Shunned(to) != shunned || !carries(r) {
					continue
				}
				if !yield(n, r) {
					return
				}
				n++
			}
			if n > 0 {
				return
			}
		}
	}
}

// active returns the relays that carry the trunk's traffic now, as far as this node is
// attached to them. If that is none, it returns the first that stands by.
func (s *Set) active(to mesh.Site, avoid func(*Relay) bool) iter.Seq[*Relay] {
	return func(yield func(*Relay) bool) {
		if int(to) >= len(s.widths) { // a plan may name a site that is new to this node
			return
		}
		usable := func(r *Relay) bool { return r.carries(to) && (avoid == nil || !avoid(r)) }
		found := false
		for n, r := range s.Trunk(to, func(r *Relay) bool { return usable(r) || (r.presumed && !r.alive) }) {
			if usable(r) && !yield(r) {
				return
			}
			found = found || usable(r)
			if n+1 >= s.widths[to] {
				break
			}
		}
		if found {
			return
		}
		for _, r := range s.Trunk(to, usable) {
			yield(r)
			return
		}
	}
}

// Up reports whether any relay has a working lane to the site.
func (s *Set) Up(to mesh.Site) bool {
	for range s.active(to, nil) {
		return true
	}
	return false
}

// Rate returns the bytes a second that a trunk has for one class of this node, given who else is using it.
func (s *Set) Rate(to mesh.Site, class wire.Class) float64 {
	var rate float64
	for r := range s.active(to, nil) {
		rate += r.status[to].Rate * r.status[to].Part(class)
	}
	return rate
}

// Pick returns the relay of a trunk that will send a frame soonest, and whether
// this node has credit for a chunk there; nil if the trunk is down. Lanes that
// stand by take the places of the relays to avoid, which may be nil.
func (s *Set) Pick(to mesh.Site, class wire.Class, avoid func(*Relay) bool) (best *Relay, room bool) {
	var soonest float64
	s.picks += 1 << 16
	var allQueued, allWindows int
	for r := range s.active(to, avoid) {
		l, queued := &r.status[to], r.queued(s.checked, to, class)
		allQueued, allWindows = allQueued+queued, allWindows+Window(l, class)
		fits := (queued == 0 || queued < Window(l, class)) && !Full(r.port, class)
		tie := s.tieBreak(r)
		if l.Ends > 0 { // where relays are the limit, a few favourites would fill while the rest idled
			tie = spread(s.salt+s.picks, r)
		}
		wait := (l.Ends+l.Wait).Seconds()/2 + tie*float64(r.spent(to, class)+wire.ChunkSize)/max(l.Rate, 1)
		wait += max(r.accounts[to].freeAt.Sub(s.checked), 0).Seconds()
		if best == nil || (fits && !room) || (fits == room && wait < soonest) {
			best, room, soonest = r, fits, wait
		}
	}
	// Any lane takes one chunk, so many hosts on many lanes would queue far more than QueueTime.
	return best, room && allQueued < max(allWindows, 2*wire.ChunkSize)
}

// tieBreak returns a factor from 1 to 1.5, fixed for this node and relay. Every host
// hears the same of each lane, and would otherwise choose the same one of many equals.
func (s *Set) tieBreak(r *Relay) float64 { return spread(s.salt, r) }

func spread(salt uint32, r *Relay) float64 { return 1 + float64(mix(salt, uint32(r.ID)+1))/(1<<33) }

// mix hashes two numbers, neither of them 0, into its high bits.
func mix(a, b uint32) uint32 {
	x := a * b * 0x9e3779b9
	return (x ^ x>>15) * 0x85ebca6b
}
