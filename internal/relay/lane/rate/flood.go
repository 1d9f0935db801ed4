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

// takeLate takes any slot, whether or not it can still be judged.
func (l *Link) takeLate(clock time.Duration, s mesh.Slot) {
	f := &l.flood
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
