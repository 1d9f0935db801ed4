package wan

import (
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

const (
	// linkMTU is the largest IP packet between sites, unless Options.MTU says otherwise.
	linkMTU = 1500
	// bytesPerMbit converts Mbit/s to bytes a second.
	bytesPerMbit = 125e3
)

// verdict is what a queue did with a segment.
type verdict int

const (
	accepted verdict = iota
	overflowed
	outage // the link has no capacity
)

// queue is a drop-tail queue before a link whose capacity follows a trace. It
// holds no packets, only the time at which the link will have sent them all.
// A token bucket lets that time fall behind the present, by as much as the bucket holds.
// It is not safe for concurrent use.
type queue struct {
	trace      scenario.Trace
	periodS    float64
	limitBytes float64
	bucketS    float64
	lends      bool // a segment passes at once while any tokens are left

	zero    time.Duration // the traces' time 0; the times below count from it
	finishS float64

	// The last capacity looked up, and a stretch of time over which it holds.
	bytesPerS     float64
	fromS, untilS float64
}

func newQueue(l scenario.Link, periodS float64) *queue {
	limit := l.Queue() / 1e3 * l.Mbps.Peak() * bytesPerMbit
	if l.BucketMs == 0 {
		limit = max(limit, 2*linkMTU)
	}
	return &queue{trace: l.Mbps, periodS: periodS, limitBytes: limit, bucketS: l.BucketMs / 1e3, finishS: -l.BucketMs / 1e3}
}

func newSteadyQueue(mbps float64) *queue {
	return newQueue(scenario.Link{Mbps: scenario.Trace{{Mbps: mbps}}}, 0)
}

// admit offers a segment at a time, with the traces' time 0 at zero. If it is
// accepted, admit returns when its last bit leaves.
func (q *queue) admit(at, zero time.Duration, bytes int) (time.Duration, verdict) {
	if zero != q.zero {
		q.finishS -= (zero - q.zero).Seconds()
		q.zero, q.fromS, q.untilS = zero, 0, 0
	}
	atS := float64(at-zero) * 1e-9
	startS := max(atS, q.finishS)
	if startS < q.fromS || startS >= q.untilS {
		mbps, untilS := q.trace.At(startS, q.periodS)
		q.bytesPerS, q.fromS, q.untilS = mbps*bytesPerMbit, startS, untilS
	}
	if q.bytesPerS == 0 {
		return 0, outage
	}
	startS = max(atS-q.bucketS, q.finishS)
	waitS := startS - atS // less than zero while there are tokens
	backlog := waitS * q.bytesPerS
	if atS < q.fromS && waitS > 0 {
		backlog = waitS * q.trace.Mean(atS, waitS, q.periodS) * bytesPerMbit
	}
	if !q.lends {
		backlog += float64(bytes)
	}
	if backlog > q.limitBytes {
		return 0, overflowed
	}
	q.finishS = startS + float64(bytes)/q.bytesPerS
	if q.lends {
		return at, accepted
	}
	return max(at, zero+time.Duration(q.finishS*1e9)), accepted
}

// drainedAt returns when the link will have sent all that is queued.
func (q *queue) drainedAt() time.Duration { return q.zero + time.Duration(q.finishS*1e9) }

// sharedQueue is a queue that several shapers feed. A nil one passes everything at once.
type sharedQueue struct {
	mu    sync.Mutex // a leaf
	queue *queue
}

func newSharedQueue(mbps float64) *sharedQueue {
	return &sharedQueue{queue: newSteadyQueue(mbps)}
}

// admit is for a queue of steady capacity.
func (q *sharedQueue) admit(at time.Duration, bytes int) (time.Duration, verdict) {
	return q.admitFrom(at, 0, bytes)
}

func (q *sharedQueue) admitFrom(at, zero time.Duration, bytes int) (time.Duration, verdict) {
	if q == nil {
		return at, accepted
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.queue.admit(at, zero, bytes)
}
