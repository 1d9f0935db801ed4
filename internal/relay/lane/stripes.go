package lane

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// MaxStripes is how many a lane may have.
	MaxStripes = 8
	// stripeRate is the most bytes a second that a stripe should carry: 4 Gbit/s. One core at each end can
	// carry about twice that, and a lane that is held back by its cores must measure enough to get another.
	stripeRate = 4e9 / 8
)

// Stripes is a Lane that is made of as many as its capacity needs, so that several cores work on it at each end.
// Its source sees one: the first stripe's state, with the counts of all. Below stripeRate only the first exists.
type Stripes struct {
	source Source
	open   func(stripe int, source Source) Lane
	wanted chan int // stripes to open
	all    [MaxStripes]stripe
	most   int

	mu     sync.Mutex // after the stripes' locks, before the source's
	opened int
	first  State // without its counts
}

// stripe is the Source of one.
type stripe struct {
	*Stripes
	place   int
	lane    atomic.Pointer[Lane] // nil until it is open
	carries atomic.Bool

	// These are guarded by Stripes.mu.
	up       bool
	through  int64
	arriving float64
}

// NewStripes opens the first of at most so many stripes.
func NewStripes(source Source, most int, open func(stripe int, source Source) Lane) *Stripes {
	s := &Stripes{source: source, open: open, wanted: make(chan int, MaxStripes), most: min(max(most, 1), MaxStripes), opened: 1}
	for i := range s.all {
		s.all[i].Stripes, s.all[i].place = s, i
	}
	s.all[0].carries.Store(true)
	s.all[0].lane.Store(new(open(0, &s.all[0])))
	return s
}

// Run implements Lane. A stripe that is no longer needed stays open, and idle.
func (s *Stripes) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { (*s.all[0].lane.Load()).Run(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case i := <-s.wanted:
			l := s.open(i, &s.all[i])
			s.all[i].lane.Store(&l)
			running.Go(func() { l.Run(ctx) })
		}
	}
}

// Wake implements Lane.
func (s *Stripes) Wake() {
	for i := range s.all {
		if s.all[i].carries.Load() {
			(*s.all[i].lane.Load()).Wake()
		}
	}
}

// Next gives control frames to the first stripe alone, or each would spend their share of the lane.
func (s *stripe) Next(now time.Time, controlOnly bool) *wire.Frame {
	if !s.carries.Load() || (controlOnly && s.place > 0) {
		return nil
	}
	return s.source.Next(now, controlOnly)
}

func (s *stripe) Return(now time.Time, f *wire.Frame) { s.source.Return(now, f) }

func (s *stripe) Report(now time.Time, own State) Advice {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.up, s.through, s.arriving = own.Up, own.Feedback.Through, own.Feedback.Arriving
	if s.place == 0 {
		s.first = own
	}
	whole := s.first
	whole.Feedback.Slots, whole.Sent, whole.Delivered = own.Feedback.Slots, own.Sent, own.Delivered
	s.first.Feedback.Slots = nil // they were borrowed
	for i := 1; i < s.opened; i++ {
		whole.Feedback.Arriving += s.all[i].arriving
		if other := &s.all[i]; other.up && other.through != 0 {
			whole.Feedback.Through = min(cmp.Or(whole.Feedback.Through, other.through), other.through)
		}
	}
	advice := s.source.Report(now, whole)
	parts := s.deal(advice.Pace.Capacity)
	if !s.carries.Load() { // it keeps a pace, for the repairs that it owes
		advice.Pace.Probe = mesh.Probe{}
	}
	for _, rate := range []*float64{&advice.Pace.Rate, &advice.Pace.Capacity, &advice.Pace.Probe.Rate, &advice.Cap} {
		*rate /= float64(parts)
	}
	return advice
}

// deal chooses the stripes that carry, and returns how many they are. It needs s.mu.
func (s *Stripes) deal(capacity float64) (parts int) {
	needed := 1 + int(min(capacity/stripeRate, float64(s.most-1)))
	for ; s.opened < needed; s.opened++ {
		s.wanted <- s.opened
	}
	parts = 1
	for i := 1; i < s.opened; i++ {
		other := &s.all[i]
		carries := s.first.Up && other.up && parts < needed
		if carries {
			parts++
		}
		if other.carries.Swap(carries) != carries && carries {
			(*other.lane.Load()).Wake()
		}
	}
	return parts
}
