package mesh

import "time"

// RelayLoad is how near one relay is to all that its machine can carry. Rates are bytes a second of frames,
// from hosts and from other sites together: each passes the relay's card once in either direction.
type RelayLoad struct {
	ID       uint8
	Rate     float64
	Capacity float64       // 0 unless it has been full
	Queue    time.Duration // what its card, kernel and processors add to a round trip
	// Spared is the part of an even share of each trunk that its lanes do not carry. The lead decides it.
	Spared float64 `wire:"share"`
}

const (
	// MaxLoads bounds a row's list, so that the table of many large sites fits a frame.
	MaxLoads = 64
	// A queue of less than NoRelayQueue may be a batch or two, or a busy machine.
	NoRelayQueue = 8 * time.Millisecond
	// LeastWeight keeps a lane from taking so long over one chunk that a step waits for it.
	LeastWeight = 0.125
)

// Weight returns the relay's share of a trunk, beside 1 for the fittest.
func (l RelayLoad) Weight() float64 { return 1 - l.Spared }

// RelayLoad returns what the row says of a relay, which for most is nothing.
func (r *Row) RelayLoad(id uint8) RelayLoad {
	for _, l := range r.Loads {
		if l.ID == id {
			return l
		}
	}
	return RelayLoad{ID: id}
}

// LaneEnds is what the relays at the two ends of a lane do to it.
type LaneEnds struct {
	Weight   float64       // its share of the trunk, beside 1 for a lane between the fittest
	Queue    time.Duration // the most that its packets wait in them
	Capacity float64       // the lesser of theirs; 0 unless one has been full
}

// EndsOf returns the ends of the lane between two relays.
func EndsOf(near, far RelayLoad) LaneEnds {
	return LaneEnds{max(near.Weight()*far.Weight(), LeastWeight), near.Queue + far.Queue, Lesser(near.Capacity, far.Capacity)}
}

// Lesser returns the lesser of two limits, of which 0 is none.
func Lesser(a, b float64) float64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}
