package rate

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane"
)

const (
	// The least delay is taken over the last two periods of this length, so that it follows a longer route and drifting clocks.
	basePeriod = 3 * time.Second
	// Beside tenants it rises by no more than one part in baseSlope of the time that passes.
	baseSlope = 16
	// tripPeriod holds two or three of an idle lane's pings.
	tripPeriod = time.Second
	// A delay that grows by stallTime from one packet to the next is no ordinary queue.
	stallTime = 50 * time.Millisecond
	// A lane that has lost swampedLoss of its last recentPackets, for longer than tenants overflow a queue, keeps the least delay that it knew.
	swampedTime   = 500 * time.Millisecond
	swampedLoss   = 0.2
	recentPackets = 32
)

// Meter is one lane's end of the rate control. Make it with NewMeter.
type Meter struct {
	pace  mesh.Pace
	limit float64       // the operator's; 0 for none
	clock time.Duration // added to a time, gives the site's clock

	standby int // see lane.Advice
	back    float64

	slots []mesh.Slot // not yet reported

	delays, trips window // for the base
	base, baseAt  time.Duration
	recent        window        // of the round trips
	roundTrip     time.Duration // smoothed, queues included
	queue         time.Duration
	stalled       bool
	skew, skewAt  time.Duration // the most that packets have lately overtaken one another by, and when they last did
	delay, trip   time.Duration // of the last packet

	arrivals arrivals

	loss, packets float64
	lostLast      bool
	recentLoss    float64       // from any cause
	calmAt        time.Duration // when that was last below swampedLoss
}

// window is the least and the most of a figure, in this period and the one before.
type window struct {
	least, most [2]time.Duration
	until       time.Duration
}

func (w *window) add(now, period, value time.Duration) {
	switch {
	case w.until == 0:
		*w = window{[2]time.Duration{value, value}, [2]time.Duration{value, value}, now + period}
	case now >= w.until:
		*w = window{[2]time.Duration{value, w.least[0]}, [2]time.Duration{value, w.most[0]}, now + period}
	}
	w.least[0], w.most[0] = min(w.least[0], value), max(w.most[0], value)
}

func (w *window) min() time.Duration { return min(w.least[0], w.least[1]) }
func (w *window) max() time.Duration { return max(w.most[0], w.most[1]) }

// Base is the least of some delays, over as long as a Meter takes its own. The zero value is ready.
type Base struct{ delays window }

// Add takes a delay.
func (b *Base) Add(now, delay time.Duration) { b.delays.add(now, basePeriod, delay) }

// Least returns the least.
func (b *Base) Least() time.Duration { return b.delays.min() }

// NewMeter returns the meter of a lane that has been told nothing.
func NewMeter() Meter {
	return Meter{pace: mesh.Pace{Rate: mesh.AssumedCapacity, Capacity: mesh.AssumedCapacity, Loss: firstLoss}, loss: firstLoss, packets: firstWeight / packetSize}
}

// Follow takes the relay's latest word.
func (m *Meter) Follow(now time.Duration, advice lane.Advice) {
	m.limit, m.clock, m.standby, m.back = advice.Cap, advice.Clock-now, advice.Standby, advice.Back
	if advice.Pace.Rate > 0 {
		m.pace = advice.Pace
	}
}

// Slot returns the number of the slot that a time falls in.
func (m *Meter) Slot(at time.Duration) int64 { return mesh.SlotAt(at + m.clock) }

// Rate returns how fast to send now.
func (m *Meter) Rate(now time.Duration) float64 {
	rate := m.pace.Rate
	switch {
	case m.Probing(now):
		rate = m.pace.Probe.Rate
	case m.pace.Pulsing:
		rate *= 1 + pulseDepth*pulseOf(m.Slot(now))
	}
	if m.limit > 0 {
		rate = min(rate, m.limit)
	}
	return max(rate, leastRate/4)
}

// Probing reports whether the lane is to send now even if it has no chunks.
func (m *Meter) Probing(now time.Duration) bool {
	since := now - m.ProbeAt()
	return since >= 0 && since < m.pace.Probe.LeadIn+m.pace.Probe.Length
}

// Pause returns for how much longer the lane is to send no chunks. After a probe they would share its slot, and hide how fast it arrived.
func (m *Meter) Pause(now time.Duration) time.Duration {
	since := now - m.ProbeAt() - m.pace.Probe.LeadIn
	if m.pace.Probe.Length == 0 || since < m.pace.Probe.Length {
		return 0
	}
	return max(mesh.SlotTime-since, 0)
}

// ProbeAt returns when the last probe that was asked for begins.
func (m *Meter) ProbeAt() time.Duration {
	return time.Duration(m.pace.Probe.Slot)*mesh.SlotTime - m.pace.Probe.LeadIn - m.clock
}

// Batch returns how many bytes to send at once.
func (m *Meter) Batch() int { return int(m.pace.Batch) }

// Capacity returns the lane's part of the link's.
func (m *Meter) Capacity() float64 { return max(m.pace.Capacity, leastRate) }

// TimeFor returns how long the lane's part of the link takes to carry bytes.
func (m *Meter) TimeFor(bytes int) time.Duration {
	return seconds(float64(bytes) / m.Capacity())
}

// TimeEitherWay is TimeFor, but goes by the other direction if that is slow, and slower.
func (m *Meter) TimeEitherWay(bytes int) time.Duration {
	if m.back > 0 && m.back < min(lane.Slow, m.Capacity()) {
		return seconds(float64(bytes) / max(m.back, leastRate))
	}
	return m.TimeFor(bytes)
}

// PingGap returns the least time between the pings of a lane that has nothing to send. Those
// that stand by would otherwise fill a very slow link between them.
func (m *Meter) PingGap() time.Duration {
	const pingBytes, share = 200, 0.1 // with its answer
	return m.TimeEitherWay(int(float64(m.standby) * pingBytes / share))
}

// Window bounds the bytes in flight. It slows a lane whose own way has become worse than the link, or whose lead is silent.
func (m *Meter) Window(now time.Duration) int {
	trip := m.RTT()
	if m.pace.Pulsing {
		trip = m.roundTrip // the queue is the tenants'
	}
	return int(2 * max(m.pace.Capacity, m.Rate(now)) * (trip + 4*targetQueue + 2*m.pace.Jitter).Seconds())
}

// Time takes the newest packet of an acknowledgement: when it was sent, and when it arrived on the far clock.
func (m *Meter) Time(now, sent, arrived time.Duration) {
	trip, delay := max(now-sent, 1), arrived-sent
	// A queue that overflows never empties, and would soon pass for a longer route.
	switch {
	case m.recentLoss < swampedLoss:
		m.calmAt = now
	case now-m.calmAt < swampedTime:
	case now-m.calmAt < longMemory && m.trips.until != 0:
		m.trips.until, m.delays.until = now+basePeriod, now+basePeriod
	}
	m.trips.add(now, basePeriod, trip)
	m.recent.add(now, tripPeriod, trip)
	if delay-m.delays.min() > trip { // no queue is longer than the round trip, so the far clock has jumped
		m.delays = window{}
	}
	m.followBase(now, delay)
	// One acknowledgement that waited out a pause must not count for much.
	m.roundTrip = cmp.Or(m.roundTrip, trip)
	m.roundTrip += (min(trip, 2*m.roundTrip+stallTime) - m.roundTrip) / 8

	// A far machine that was not running reads all that has waited at once, so each packet is less late
	// than the one before. On a link that has collapsed each is later, and the second one counts.
	queue := delay - m.base
	if sent-m.arrivals.newest.sent > m.skew && now-m.skewAt < 5*longMemory { // of many packets the newest took the shortest route, but one alone took any
		queue -= min(m.skew, max(queue, 0))
	}
	if m.stalled {
		m.stalled = delay < m.delay && queue > m.queue+noQueue
	} else {
		m.stalled = queue > m.queue+stallTime
	}
	m.delay, m.trip, m.arrivals.newest = delay, trip, passage{sent, arrived}
	if !m.stalled {
		m.queue = queue
	}
	// A probe's slot is timed by its last packet, or the ping behind that, and not by a control frame long after.
	if !m.stalled && (m.Pause(sent) == 0 || m.Pause(sent-noQueue) == 0) {
		early := mesh.SlotTime - (sent+m.clock)%mesh.SlotTime
		m.slots = mesh.AddSlot(m.slots, mesh.Slot{Number: m.Slot(sent), Timed: true, Queue: queue, Early: early})
	}
}

// Overtaken takes how late the far end has lately seen packets come.
func (m *Meter) Overtaken(now, by time.Duration) { m.skew, m.skewAt = by, now }

// followBase finds the delay with no queue. Tenants may keep a queue from emptying, and the least delay then
// jumps as an old period is dropped. The lead would take that for a queue that drained faster than any can.
func (m *Meter) followBase(now, delay time.Duration) {
	gradual := m.pace.Shared && m.pace.Capacity > lane.Slow && m.delays.until != 0
	m.delays.add(now, basePeriod, delay)
	most := m.base + (now-m.baseAt)/baseSlope
	m.base, m.baseAt = m.delays.min(), now
	if gradual {
		m.base = min(m.base, most)
	}
}

// Count takes a packet whose fate is known.
func (m *Meter) Count(sent time.Duration, bytes int, arrived bool) {
	slot := mesh.Slot{Number: m.Slot(sent), Sent: float64(bytes)}
	if !arrived {
		slot.Lost = slot.Sent
	}
	m.arrivals.bytes += slot.Sent - slot.Lost
	m.slots = mesh.AddSlot(m.slots, slot)
	// Outages and overflow lose runs of packets, which parity cannot mend. A run counts as one.
	if !m.lostLast && !m.pace.Pulsing && m.queue < longQueue && !m.Probing(sent) {
		m.packets = min(m.packets+1, mostWeight/packetSize)
		m.loss += (slot.Lost/slot.Sent - m.loss) / m.packets
	}
	m.lostLast = !arrived
	m.recentLoss += (slot.Lost/slot.Sent - m.recentLoss) / recentPackets
}

// RTT returns the round trip with no queue.
func (m *Meter) RTT() time.Duration { return m.trips.min() }

// RoundTrip returns how long an acknowledgement takes just now.
func (m *Meter) RoundTrip() time.Duration { return max(m.roundTrip, m.RTT()+m.queue) }

// Queue returns how long the last packet waited on the link.
func (m *Meter) Queue() time.Duration { return m.queue }

// Swamped reports whether that was far longer than the rate control ever lets a queue grow.
func (m *Meter) Swamped() bool { return m.queue > 3*stallTime }

// Bloated reports whether the last answer took so long that a buffer must be full. A new lane cannot tell that from its least delay.
func (m *Meter) Bloated() bool { return m.trip > min(m.RTT()+3*stallTime, bloatTime) }

// PingRest returns the least time between any two pings. Unless that grew with the round trip, they alone would fill a collapsed link's buffer.
func (m *Meter) PingRest() time.Duration { return max(m.trip-bloatTime/2, 0) / 2 }

// Loss returns the share of packets to provide parity for.
func (m *Meter) Loss() float64 { return m.pace.Loss }

// Overflows reports whether other tenants make the link lose so much that every frame needs parity.
func (m *Meter) Overflows() bool { return m.pace.Shared }

// State describes the lane. Its slots are good until the meter next takes a packet, and are not given again.
func (m *Meter) State() lane.State {
	least := m.recent.min()
	s := lane.State{RTT: m.RTT(), Trip: least, Loss: m.loss, Feedback: mesh.Feedback{Slots: m.slots},
		Spread: m.recent.max() - least}
	m.slots = m.slots[:0]
	return s
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// weight returns how far something that lasted for span moves an average with the given memory.
func weight(span, memory time.Duration) float64 { return float64(span) / float64(span+memory) }
