package transport

import (
	"time"

	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// States, scouts and hellos repeat by the clock, and the last two the more when a peer is quiet. If together they filled a link,
// relays would drop them, every peer would seem quiet, and it would stay full. So each has a limit, however long
// a gap that makes, unless a job would take it for silence. The limits are parts of ways.Path.Share, so that they hold for all the pairs of sites on a link together.

const (
	// mostStateShare is for all the states that go to one site. It leaves room for the rest in the half of a slow lane that control frames have.
	mostStateShare = 0.25
)

// PollGap returns how long the way to a site takes to afford a question that nothing waits for, and its answer.
func (t *Transport) PollGap(now time.Time, to mesh.Site) time.Duration {
	if int(to) >= len(t.cfg.Hosts) {
		return 0
	}
	return t.atlas.ShareTime(now, to, ways.LeastWorth)
}

// stateWorth returns the bytes that the share must have time for between two states of a series, beside the other series to its site.
func (t *Transport) stateWorth(to mesh.Site, size int) float64 {
	series := 1
	for i := range t.states {
		if t.states[i].peer.Host.Site == to {
			series++
		}
	}
	return float64(series*(size+stateOverhead)) / mostStateShare
}
