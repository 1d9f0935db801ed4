package transport

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// States, scouts and hellos repeat by the clock, and the last two the more when a peer is quiet. If together they filled a link,
// relays would drop them, every peer would seem quiet, and it would stay full. So each has a limit, however long
// a gap that makes, unless a job would take it for silence. The limits are parts of path.share, so that they hold for all the pairs of sites on a link together.

const (
	// mostStateShare is for all the states that go to one site. It leaves room for the rest in the half of a slow lane that control frames have.
	mostStateShare = 0.25
	// The share must have had time for so many bytes between two scouts, two hellos, or two polls of far relays.
	// That holds each, with its answer, to about a twentieth.
	leastWorth = 10e3
)

// shareTime returns how long bytes take this site's share of the shortest path to another; 0 if there is none.
func (t *Transport) shareTime(now time.Time, to mesh.Site, bytes float64) time.Duration {
	if shortest := t.route(now, to).shortest; shortest != nil {
		return seconds(bytes / shortest.share)
	}
	return 0
}

// PollGap returns how long the way to a site takes to afford a question that nothing waits for, and its answer.
func (t *Transport) PollGap(now time.Time, to mesh.Site) time.Duration {
	if int(to) >= len(t.cfg.Hosts) {
		return 0
	}
	return t.shareTime(now, to, leastWorth)
}

// stateWorth returns the bytes that the share must have time for between two states of a series, beside the other series to its site.
func (t *Transport) stateWorth(to mesh.Site, size int) float64 {
	series := 1
	for i := range t.states {
		if t.states[i].peer.host.Site == to {
			series++
		}
	}
	return float64(series*(size+stateOverhead)) / mostStateShare
}
