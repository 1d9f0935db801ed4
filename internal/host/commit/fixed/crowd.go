package fixed

import (
	"time"

	"github.com/braid-net/braid/internal/host/commit"
)

// A delegate's Tick walks all its neighbours, so one after each of their messages costs the square of their number.
// With more than a crowd of them, routine messages share a Tick, which waits at most tickRest for each neighbour.
const (
	crowd    = 48
	tickRest = 10 * time.Microsecond
)

// routine reports whether a message that is about to be heard only tells how far a known member has come in the open step.
func (m *Member) routine(p *peer, msg *message) bool {
	return m.inView() && msg.failure == commit.Healthy && msg.incarnation == p.Incarnation &&
		msg.SameView(&m.views.ViewNews) && !msg.Sealing && !msg.Sealed && msg.next() <= m.Next()
}

// putsOffTick sets the alarm in place of a Tick, if there has just been one.
func (m *Member) putsOffTick() bool {
	return len(m.neighbours) > crowd && m.failure == commit.Healthy &&
		!m.reachedOrWakeAt(m.ticked.Add(time.Duration(len(m.neighbours))*tickRest))
}
