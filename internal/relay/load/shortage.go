package load

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// An operator is told of a shortage once it has lasted for confirmTime of work, less half of the work without it.
	confirmTime = 4 * time.Second
	// That stands until about as much work has gone by without it; or, since a job may have ended, for shortageLife.
	shortageLife = time.Minute
	// A relay is weak if it is given less than weakWeight.
	weakWeight = 0.6
)

// shortage is the evidence that a relay, or a site's relays together, cannot carry their share.
type shortage struct {
	level     time.Duration
	seenAt    time.Time
	confirmed bool
}

// note takes whether it shows now, and how much work there has been since the last call.
func (s *shortage) note(now time.Time, shows bool, worked time.Duration) {
	switch {
	case shows:
		s.level, s.seenAt = min(s.level+worked, confirmTime), now
	case now.Sub(s.seenAt) > shortageLife:
		s.level = 0
	default:
		s.level = max(s.level-worked/2, 0)
	}
	s.confirmed = s.level == confirmTime || (s.confirmed && s.level > confirmTime/2)
}

// Shortages follows what an operator should hear of a site's relays. The zero value has found nothing.
type Shortages struct {
	at     time.Time
	site   shortage
	relays [mesh.MaxRelays]shortage
}

// Review takes the results of Balance.Weigh at a site of so many relays. It returns
// those that are far weaker than their siblings, and whether all together are full.
func (s *Shortages) Review(now time.Time, loads []mesh.RelayLoad, limit mesh.Uplink, relays int, busy bool) (weak []mesh.RelayLoad, full bool) {
	worked := min(now.Sub(s.at), longestSample)
	s.at = now
	if !busy {
		worked = 0
	}
	pressed := 0
	for _, l := range loads {
		if l.Capacity > 0 && (l.Rate > pressedShare*l.Capacity || l.Queue > fullQueue) { // as a step begins, the rate's average lags
			pressed++
		}
		own := &s.relays[l.ID]
		own.note(now, l.Weight() < weakWeight && l.Rate > l.Capacity/4, worked)
		if own.confirmed && l.Capacity > 0 {
			weak = append(weak, l)
		}
	}
	s.site.note(now, limit.Out > 0 && 2*pressed >= relays, worked)
	return weak, s.site.confirmed && limit.Out > 0
}
