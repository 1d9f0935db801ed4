package scenario

import (
	"encoding/json"
	"math"
	"slices"
	"sort"
)

// Point is a capacity that holds from AtS until the next point. In a file it
// is the pair [seconds, capacity].
type Point struct {
	AtS  float64
	Mbps float64
}

// MarshalJSON writes the pair.
func (p Point) MarshalJSON() ([]byte, error) { return json.Marshal([2]float64{p.AtS, p.Mbps}) }

// UnmarshalJSON reads the pair. Anything else becomes a point that Validate
// rejects, since only Validate knows which link it belongs to.
func (p *Point) UnmarshalJSON(data []byte) error {
	pair := []float64{math.NaN(), math.NaN()} // a null leaves its place as it is
	if json.Unmarshal(data, &pair) != nil || len(pair) != 2 {
		pair = []float64{math.NaN(), math.NaN()}
	}
	p.AtS, p.Mbps = pair[0], pair[1]
	return nil
}

// Trace is a link's capacity over time: points in rising order, the first at 0.
type Trace []Point

// over returns a copy with capacities divided by k.
func (t Trace) over(k float64) Trace {
	t = slices.Clone(t)
	for i := range t {
		t[i].Mbps /= k
	}
	return t
}

// Peak returns the highest capacity.
func (t Trace) Peak() float64 {
	var peak float64
	for _, p := range t {
		peak = max(peak, p.Mbps)
	}
	return peak
}

// At returns the capacity at a time, for a trace that repeats every periodS
// (0: never), and the time until which it holds. Before 0 it is that of time 0.
func (t Trace) At(atS, periodS float64) (mbps, untilS float64) {
	if len(t) == 1 {
		return t[0].Mbps, math.Inf(1)
	}
	var lap float64
	if periodS > 0 && atS > 0 {
		lap = math.Floor(atS/periodS) * periodS
	}
	next := 1 + sort.Search(len(t)-1, func(i int) bool { return lap+t[i+1].AtS > atS })
	switch {
	case next < len(t):
		untilS = lap + t[next].AtS
	case periodS > 0:
		untilS = lap + periodS
	default:
		untilS = math.Inf(1)
	}
	// Rounding must never stall a caller that walks from one change to the next.
	return t[next-1].Mbps, max(untilS, math.Nextafter(atS, math.Inf(1)))
}

// Mean returns the mean capacity over spanS seconds from startS.
func (t Trace) Mean(startS, spanS, periodS float64) float64 {
	var sum float64
	for at, end := startS, startS+spanS; at < end; {
		mbps, until := t.At(at, periodS)
		if at == startS && until >= end {
			return mbps // exactly
		}
		sum += mbps * (min(until, end) - at)
		at = until
	}
	return sum / spanS
}
