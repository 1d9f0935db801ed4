package wan

import (
	"sync/atomic"
	"time"
)

// Lateness is how long after their due times packets have been delivered.
type Lateness struct {
	Deliveries     uint64
	Mean, P99, Max time.Duration
	// MissedPackets were dropped by the kernel before the emulator read them.
	MissedPackets uint64
}

// tolerableP99 is a third of the one-way delay of the shortest standard link.
// Beyond it, senders that watch delay would mistake lateness for a queue.
const tolerableP99 = 5 * time.Millisecond

// Behind reports whether the emulator was late enough to distort results.
func (l Lateness) Behind() bool { return l.P99 > tolerableP99 || l.MissedPackets > 0 }

const (
	bucketWidth = 50 * time.Microsecond
	buckets     = 1000 // the last also holds all that is later
)

// histogram has one writer and any number of readers.
type histogram struct {
	counts   [buckets]atomic.Uint64
	sum, max atomic.Int64
}

func (h *histogram) record(late time.Duration) {
	h.counts[min(late/bucketWidth, buckets-1)].Add(1)
	h.sum.Add(int64(late))
	if int64(late) > h.max.Load() {
		h.max.Store(int64(late))
	}
}

// Lateness returns the emulator's lateness since it started.
func (n *Network) Lateness() Lateness {
	var l Lateness
	var counts [buckets]uint64
	var sum time.Duration
	for _, s := range n.shapers {
		h := &s.lateness
		for i := range counts {
			count := h.counts[i].Load()
			counts[i] += count
			l.Deliveries += count
		}
		sum += time.Duration(h.sum.Load())
		l.Max = max(l.Max, time.Duration(h.max.Load()))
	}
	l.Mean = sum / time.Duration(max(l.Deliveries, 1))
	l.P99 = l.Max
	var seen uint64
	for i, count := range counts[:buckets-1] {
		seen += count
		if seen*100 >= l.Deliveries*99 {
			l.P99 = min(l.Max, time.Duration(i+1)*bucketWidth)
			break
		}
	}
	for _, nd := range *n.nodes.Load() {
		if nd.ns != nil {
			l.MissedPackets += nd.ns.missedPackets()
		}
	}
	return l
}
