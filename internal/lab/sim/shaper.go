package sim

import (
	"math"
	"slices"
	"time"
)

// shaper holds a link to its capacity as a cloud does. Each sending machine has a queue of its own, and at every
// period those that were busy a period ago are dealt equal shares. So after a rest each may send at the whole link's rate for a moment.
type shaper struct {
	period  time.Duration
	dealtAt time.Duration
	queues  []link    // by relay
	wanted  []float64 // by each, in the last period
}

// shaperBucket is that of each machine's queue. With it and the late shares, leads err as they do on real machines: see journal/shapers.md.
const shaperBucket = 20 * time.Millisecond

// shape puts every link behind a shaper.
func (w *world) shape(period time.Duration) {
	for from, links := range w.links {
		for _, l := range links {
			l.shaper = &shaper{period: period, dealtAt: w.now - period, queues: make([]link, len(w.relayAt[from]))}
		}
	}
}

// queueOf returns the queue that a machine's packets meet on a link.
func (l *link) queueOf(now time.Duration, m *machine) *link {
	s := l.shaper
	if s == nil {
		return l
	}
	if now-s.dealtAt >= s.period {
		s.deal(now, l.linkSpec)
	}
	return &s.queues[m.id]
}

func (s *shaper) deal(now time.Duration, spec linkSpec) {
	wants := make([]float64, len(s.queues))
	for i := range s.queues {
		q := &s.queues[i]
		wants[i] = (float64(q.carried) + q.backlog(now).Seconds()*q.capacity) / (now - s.dealtAt).Seconds()
	}
	s.wanted, wants = wants, s.wanted
	spec.bucket = max(spec.bucket, shaperBucket)
	spec.capacity = min(spec.capacity, fairShare(spec.capacity, wants))
	for i := range s.queues {
		q := &s.queues[i]
		if q.free > now {
			q.free = now + seconds(q.backlog(now).Seconds()*q.capacity/spec.capacity)
		}
		q.linkSpec, q.carried = spec, 0
	}
	s.dealtAt = now - now%s.period
}

// fairShare returns the most that any may have, if those that want less are to have all that they want.
func fairShare(capacity float64, wants []float64) float64 {
	slices.Sort(wants)
	for i, want := range wants {
		if share := capacity / float64(len(wants)-i); want > share {
			return share
		}
		capacity -= want
	}
	return math.Inf(1)
}
