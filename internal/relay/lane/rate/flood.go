package rate

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// When a link with a deep buffer collapses, news of its packets comes too late for their slots to be judged.
// But the link is then full all the time, so the rate at which that news comes is its capacity.

const (
	// News is late after floodTime, and the rate is taken over as long.
	floodTime = 2500 * time.Millisecond
	// A link that has only grown very long does not lose most of its packets.
	floodLoss = 0.5
)

// flood is the late news of a link since some time.
type flood struct {
	since, latest time.Duration
	sent, lost    float64
}

// A deeper buffer outlasts the lanes themselves, and no news comes at all. Their successors are first answered
// while it drains, and would fill it again. Only their round trip shows that, by being far longer than the link's was.

// bloatTime is how much longer, and for how long. A far relay that was paused is late only once.
const bloatTime = time.Second

// bloat is what a link's round trip has been.
type bloat struct {
	usual time.Duration
	since time.Duration // when it grew; 0 if it has not
	queue time.Duration // that any lane last met
	worst time.Duration // the same, when the link last had a lane
}

// The buffer may have drained by the time that a lane is answered. The sign is then that the last news was
// of a queue of lastQueue or more, and that no lane worked for silentTime after it.
const (
	lastQueue  = 500 * time.Millisecond
	silentTime = 10 * time.Second
)

// resume is called before each decision. Even with no such news, a probe could only fill a buffer that has just drained.
func (l *Link) resume(clock time.Duration) {
	switch {
	case clock-l.trunk.Clock <= silentTime || l.mode == starting:
	case l.bloat.worst >= lastQueue:
		l.startAgain()
		l.probe.next = clock + silentTime
	case l.capacity > leastPulsing && l.trunk.Clock != 0:
		l.probe.next = clock + silentTime
	}
	l.bloat.worst = l.bloat.queue
}

func (l *Link) startAgain() {
	l.setCapacity(leastRate)
	l.become(own)
}

// watchRoundTrip starts a link again from the least rate if its round trip stays that long.
func (l *Link) watchRoundTrip() {
	b, t := &l.bloat, l.trunk
	switch {
	case t.RTT == 0:
	case b.usual == 0 || t.RTT < b.usual+bloatTime || t.Behind:
		b.usual, b.since = t.RTT, 0
	case b.since == 0:
		b.since = t.Clock
	case (t.Clock - b.since).Abs() >= bloatTime:
		b.usual, b.since = t.RTT, 0
		l.startAgain()
	}
}

// takeLate takes any slot, whether or not it can still be judged.
func (l *Link) takeLate(clock time.Duration, s mesh.Slot) {
	f := &l.flood
	if s.Timed {
		l.bloat.queue = s.Queue
	}
	if clock-time.Duration(s.Number)*mesh.SlotTime < floodTime {
		return
	}
	if (clock - f.latest).Abs() > floodTime {
		*f = flood{since: clock}
	}
	f.latest, f.sent, f.lost = clock, f.sent+s.Sent, f.lost+min(s.Lost, s.Sent)
	if clock-f.since < floodTime {
		return
	}
	if rate := (f.sent - f.lost) / (clock - f.since).Seconds(); f.lost > floodLoss*f.sent && rate < l.capacity {
		l.setCapacity(rate)
		l.become(own)
	}
	*f = flood{since: clock, latest: clock}
}

// flooded reports whether news of the link's packets is late. A probe could not be judged, and would only keep the buffer full.
func (l *Link) flooded() bool {
	return l.trunk.RTT >= floodTime || l.trunk.Through < mesh.SlotAt(l.trunk.Clock-floodTime)
}
