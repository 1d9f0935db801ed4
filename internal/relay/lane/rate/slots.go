package rate

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// pastSlots is how many a link remembers: longer than a round trip, with any queue.
	pastSlots = 256
	// A slot is judged without a lane that is lateSlots behind another. What that lane reports later counts in the next.
	lateSlots = 4
	// A sample is as many slots as hold leastSample bytes at the rate ordered: one, unless the link is slow.
	// It holds both halves of a pulse.
	packetSize  = 1500
	leastSample = 6 * packetSize
)

// slot is one slot of the whole link.
type slot struct {
	mesh.Slot
	order
	timings []mesh.Slot // the lanes' own, until it is judged
}

// settle gives the slot the queue that a share of its bytes, usually half, stayed below. The least would be that of an idle lane's
// ping, where each machine has a queue of its own; the mean would be spoilt by one machine that stalled.
func (s *slot) settle(share float64) {
	slices.SortFunc(s.timings, func(a, b mesh.Slot) int { return cmp.Compare(a.Queue, b.Queue) })
	var below float64
	for _, lane := range s.timings {
		below += lane.Sent * share
	}
	for _, lane := range s.timings {
		s.Timed, s.Queue, s.Early = true, lane.Queue, lane.Early
		below -= lane.Sent
		if below <= 0 {
			break
		}
	}
}

// order is how a slot was to be sent.
type order struct {
	ordered float64 // the rate, pulses aside
	gaveWay bool    // that was less than the capacity
	pulsing bool
	held    bool // it was so only for an uplink's sake
}

// history is the slots that have been ordered. Those before next have been judged.
type history struct {
	ring               [pastSlots]slot
	next, now, reached int64 // reached follows the newest that any lane has reported
}

func (h *history) at(number int64) *slot { return &h.ring[uint64(number)%pastSlots] }

// advance moves on to the slot of the present. Those on the way were sent as the last one was ordered.
func (h *history) advance(to int64) {
	last := *h.at(h.now)
	if to < h.now-1 || to-h.now >= pastSlots { // the site's clock has jumped, or a new lead has begun
		h.next, h.now, h.reached = to, to-1, to
	}
	for h.now < to {
		h.now++
		*h.at(h.now) = slot{Slot: mesh.Slot{Number: h.now}, order: last.order, timings: h.at(h.now).timings[:0]}
	}
	h.next = max(h.next, h.now-pastSlots+1)
}

// Take adds what one lane has reported.
func (l *Link) Take(clock time.Duration, slots []mesh.Slot) {
	h := &l.history
	h.advance(mesh.SlotAt(clock))
	for _, s := range slots {
		l.takeLate(clock, s)
		if s.Number < h.next-2*lateSlots && l.reported < 3*stallTime { // behind a very long queue, all news of loss is late
			continue
		}
		number := min(max(s.Number, h.next), h.now)
		if l.probe.LeadIn == longLeadIn && l.probe.covers(s.Number) { // or its first slots, which tokens let through, would count in its last
			number = min(s.Number, h.now)
		}
		sum := h.at(number)
		sum.Sent, sum.Lost = sum.Sent+s.Sent, sum.Lost+min(s.Lost, s.Sent)
		if s.Timed && number == s.Number && len(sum.timings) < mesh.MaxRelays {
			sum.timings = append(sum.timings, s)
		}
		h.reached = max(h.reached, number+1)
	}
}

// judge learns from the slots before through, and from those that only late lanes are holding up.
func (l *Link) judge(through int64) {
	h := &l.history
	for end := min(max(through, h.reached-lateSlots), h.now); h.next < end; h.next++ {
		s := h.at(h.next)
		s.settle(l.typical())
		if s.Number < l.slump.through {
			if s.Timed {
				l.reported = s.Queue
			}
			continue
		}
		if l.probe.covers(s.Number) {
			if !l.probeIsIn() {
				return
			}
			if s.Number == l.probe.Slot {
				l.learnProbe(s)
			}
			continue
		}
		if s.Number > l.probe.Slot && s.Number < l.probe.wake {
			continue
		}
		if s.pulsing && l.pulsing() {
			l.learnPulse(s)
		}
		l.sample.add(s)
		if l.sample.ordered >= leastSample && !(s.pulsing && s.Number%2 == 0) {
			l.learn(l.sample)
			l.sample = sample{}
		}
	}
}

// sample is some slots in a row.
type sample struct {
	span                time.Duration
	ordered, sent, lost float64 // bytes
	timed, gaveWay      bool
	held                bool
	queue               time.Duration // at its end
}

func (s *sample) fed() bool { return s.sent >= fedShare*s.ordered }

func (s *sample) add(next *slot) {
	s.span += mesh.SlotTime
	s.ordered += next.ordered * mesh.SlotTime.Seconds()
	s.gaveWay, s.held = next.gaveWay, next.held
	s.sent += next.Sent
	s.lost += next.Lost
	if next.Timed {
		s.timed, s.queue = true, next.Queue
	}
}

// withheld returns how much shorter the queue is for the slots that have not been heard of yet.
func (l *Link) withheld() (d time.Duration) {
	for n := l.history.next; n < l.history.now; n++ {
		d += scale(mesh.SlotTime, max(1-l.history.at(n).ordered/l.capacity, 0))
	}
	return d
}
