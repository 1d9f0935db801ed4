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
	// queueLead is how long a host may have been full by the time that its queue is noticed.
	queueLead = 100 * time.Millisecond
	// Until it has been behind for settleTime, a rate may be low only because chunks are still on their way.
	settleTime = 400 * time.Millisecond
	// Rates are averaged over meterMemory, unless one differs by a factor of jump. An error of 5% costs a full host as much of its step.
	meterMemory = time.Second
	jump        = 1.4
	// A capacity doubles in each doublingTime of traffic that does not wait, and is forgotten once it has grown mostGrowth times over.
	doublingTime = 6 * time.Second
	mostGrowth   = 4
)

// flow counts the bytes that pass one way.
type flow struct {
	marks fifo.Queue[mark] // of the last meterSpan, and at least meterEvery apart
	last  mark
}

// mark is the total just after some have passed.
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

// since returns the bytes that have passed after the first mark from a time on, and how long they took.
func (f *flow) since(from time.Time) (bytes int, span time.Duration) {
	for i := range f.marks.Len() {
		if first := f.marks.At(i); !first.at.Before(from) {
			return f.last.bytes - first.bytes, f.last.at.Sub(first.at)
		}
	}
	return 0, 0
}

// rate is timed from one chunk to another, so that the silence around a step does not count. It is 0 if too few have passed.
func (f *flow) rate(from time.Time) float64 {
	if bytes, span := f.since(from); span >= leastSpan && bytes >= leastBytes {
		return float64(bytes) / span.Seconds()
	}
	return 0
}

// meter measures its host. The zero value has seen no limit.
type meter struct {
	in, out  flow
	capacity float64       // bytes a second each way; 0 for no limit
	measured float64       // what that was when the host was last behind
	peak     float64       // the most that it has carried since it last had a limit
	age      time.Duration // for which it has been behind at about that rate
	alone    bool          // few of its peers have met their limits
	sampled  time.Time
	waited   time.Time // when it was last behind
	behind   time.Time // since when; zero if it is not
}

// sample takes the bytes that have left since the last, and whether chunks are waiting for the host.
func (m *meter) sample(now time.Time, left int, behind bool) {
	elapsed := now.Sub(m.sampled)
	m.sampled = now
	if left > 0 {
		m.out.add(now, left)
	}
	if !behind || elapsed > meterSpan {
		m.behind = time.Time{}
	}
	if behind && m.behind.IsZero() {
		m.behind = now.Add(-queueLead)
	}
	elapsed = min(elapsed, settleTime)
	if behind {
		m.waited = now
		m.measure(now, elapsed, float64(left)/elapsed.Seconds())
	} else {
		m.grow(now, elapsed)
	}
}

// rate returns what the host has carried each way. A card has its capacity for each, but processors have one for both, so their host can send twice that
// until chunks come to it. It cannot tell which binds. It takes the lower figure if others can do its work, since that is then the cheaper mistake.
func (m *meter) rate(from time.Time) float64 {
	in, out := m.in.rate(from), m.out.rate(from)
	if m.alone {
		return (in + out) / 2
	}
	return max(in, out)
}

// doubt forgets a measure that has not settled.
func (m *meter) doubt() {
	if m.age < settleTime {
		m.capacity, m.measured, m.age = 0, 0, 0
	}
}

func (m *meter) measure(now time.Time, elapsed time.Duration, leaving float64) {
	surely := m.behind.Add(queueLead - 3*meterEvery/2) // it may have been idle until the sample before
	rate, settled := m.rate(surely), now.Sub(m.behind) >= settleTime
	switch {
	case rate == 0 && m.capacity == 0: // a first word, since a leader is giving out work meanwhile
		in, _ := m.in.since(m.behind)
		out, _ := m.out.since(m.behind)
		m.measured = max(float64(max(in, out)+wire.ChunkSize)/now.Sub(m.behind).Seconds(), leaving)
	case rate == 0:
		return
	case m.age < settleTime:
		m.measured, m.age = rate, m.age+elapsed
	case settled && (rate > m.measured*jump || rate < m.measured/jump):
		m.measured, m.age = rate, elapsed
	case settled:
		m.age += elapsed
		m.measured += (rate - m.measured) * elapsed.Seconds() / min(m.age-settleTime/2, meterMemory).Seconds()
	case min(m.capacity, rate) >= m.measured*jump: // it has recovered, and is behind at its new rate
		return
	}
	if m.age < settleTime { // a stall in mid-step looks the same, and must not undo what the host has just carried
		m.measured = max(m.measured, m.rate(now.Add(-meterSpan)))
	}
	m.capacity = m.measured
}

func (m *meter) grow(now time.Time, elapsed time.Duration) {
	from := now.Add(-meterSpan / 2)
	rate := m.rate(from)
	// A stall looks like a limit at first. But a host may also have caught up only because its leader has held work back.
	if calm := now.Sub(m.waited); calm >= meterSpan || (calm >= queueLead && rate > m.capacity*jump) {
		m.doubt()
	}
	switch {
	case rate == 0:
	case m.capacity == 0:
		m.peak = max(m.peak, rate)
	case rate > m.capacity*jump:
		m.capacity = rate
	default:
		m.capacity *= math.Exp2(elapsed.Seconds() / doublingTime.Seconds())
	}
	if m.capacity > mostGrowth*m.measured {
		m.capacity, m.measured, m.age, m.peak = 0, 0, 0, m.capacity/jump
	}
}
