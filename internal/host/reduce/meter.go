package reduce

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A host's capacity is the rate at which its chunks pass, in or out, while more are waiting for it. That is
// so whether its card, its kernel or its processors bind. While none wait, the figure grows until it is no limit.

const (
	// meterEvery is how often a host that has a step looks.
	meterEvery = 20 * time.Millisecond
	// A rate is taken over at most meterSpan, and at least leastSpan and leastBytes.
	meterSpan  = 600 * time.Millisecond
	leastSpan  = 60 * time.Millisecond
	leastBytes = 2 * wire.ChunkSize
	// queueLead is how long a host has been full by the time that its queue is noticed.
	queueLead = 100 * time.Millisecond
	// Until it has been behind for settleTime, a rate may be low only because chunks are still on their way.
	settleTime = 400 * time.Millisecond
	// A capacity that has grown mostGrowth times over is forgotten.
	mostGrowth = 4
)

// flow counts the chunks that pass one way.
type flow struct {
	marks fifo.Queue[mark] // of the last meterSpan, and at least meterEvery apart
	last  mark
}

// mark is the totals just after a chunk has passed.
type mark struct {
	at    time.Time
	bytes int
}

func (f *flow) add(now time.Time, bytes int) {
	f.last = mark{now, f.last.bytes + bytes}
	if n := f.marks.Len(); n == 0 || now.Sub(f.marks.At(n-1).at) >= meterEvery {
		f.marks.Push(f.last)
	}
	for now.Sub(f.marks.At(0).at) > meterSpan {
		f.marks.Pop()
	}
}

// rate is timed from one chunk to another, so that the silence around a step does not count. It is 0 if too few have passed.
func (f *flow) rate(since time.Time) float64 {
	for i := range f.marks.Len() {
		if first := f.marks.At(i); !first.at.Before(since) {
			if span := f.last.at.Sub(first.at); span >= leastSpan && f.last.bytes-first.bytes >= leastBytes {
				return float64(f.last.bytes-first.bytes) / span.Seconds()
			}
			break
		}
	}
	return 0
}

func (f *flow) bytesSince(since time.Time) int {
	for i := range f.marks.Len() {
		if first := f.marks.At(i); !first.at.Before(since) {
			return f.last.bytes - first.bytes
		}
	}
	return 0
}

// meter measures its host. The zero value has seen no limit.
type meter struct {
	in, out  flow
	capacity float64 // bytes a second each way; 0 for no limit
	measured float64 // what that was when the host was last behind
	age      time.Duration
	sampled  time.Time
	behind   time.Time // since when; zero if it is not
}

// sample takes whether chunks are waiting for the host.
func (m *meter) sample(now time.Time, written int, behind bool) {
	if written > 0 {
		m.out.add(now, written)
	}
	elapsed := now.Sub(m.sampled)
	m.sampled = now
	if !behind || elapsed > meterSpan {
		m.behind = time.Time{}
	}
	if behind && m.behind.IsZero() {
		m.behind = now.Add(-queueLead)
	}
	since := now.Add(-3 * queueLead)
	if behind {
		since = m.behind
	}
	const jump = 1.4
	settled := now.Sub(m.behind) >= settleTime
	rate := max(m.in.rate(since), m.out.rate(since))
	switch {
	case rate == 0 && behind && m.capacity == 0 && knobProv > 0: // a first word, since a leader is giving out work meanwhile
		m.capacity = float64(max(m.in.bytesSince(since), m.out.bytesSince(since))+wire.ChunkSize) / now.Sub(since).Seconds()
		m.measured = m.capacity
	case rate == 0:
	case rate > m.capacity*jump && m.capacity > 0 && !behind:
		m.capacity = rate
	case !behind:
		m.capacity *= math.Exp2(min(elapsed, settleTime).Seconds() / xGrow)
	case m.capacity == 0, m.age < settleTime, settled && (rate > m.measured*jump || rate < m.measured/jump):
		if m.age >= settleTime || m.capacity == 0 {
			m.age = 0
		}
		m.age += min(elapsed, settleTime)
		m.capacity, m.measured = rate, rate
	case settled:
		m.age += elapsed
		m.measured += (rate - m.measured) * elapsed.Seconds() / min(m.age-settleTime/2, time.Duration(xMem*1e9)).Seconds()
		m.capacity = m.measured
	case m.capacity < m.measured*jump || rate < m.measured*jump:
		m.capacity = m.measured
	}
	if m.capacity > mostGrowth*m.measured {
		m.capacity, m.age = 0, 0
	}
}
