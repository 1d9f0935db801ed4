package mesh

import (
	"slices"
	"time"
)

// Lag is how far one host's own connections have fallen behind.
type Lag struct {
	Host uint16
	Wait time.Duration // how long a chunk has spent between the host and a relay
	// Choked says that its network is the cause, and not its processor. In a
	// site's row it lasts from one step to the next.
	Choked bool
}

// MaxLags bounds a site's list.
const MaxLags = 64

// MergeLags adds more to list, keeping the worst that is said of each host.
func MergeLags(list []Lag, more ...Lag) []Lag {
	for _, lag := range more {
		i := slices.IndexFunc(list, func(known Lag) bool { return known.Host == lag.Host })
		switch {
		case i >= 0:
			list[i].Wait, list[i].Choked = max(list[i].Wait, lag.Wait), list[i].Choked || lag.Choked
		case len(list) < MaxLags:
			list = append(list, lag)
		}
	}
	return list
}

// Lag returns what a host's site says of it, which for most is nothing.
func (t Table) Lag(h Host) Lag {
	if row := &t[h.Site]; row.Age < RowLife {
		for _, lag := range row.Work.Lags {
			if lag.Host == h.ID {
				return lag
			}
		}
	}
	return Lag{Host: h.ID}
}
