package planner

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (

	// A reading within noiseBand of the estimate is averaged in over
	// smoothing. One outside it is a swing: a cut is taken whole, and a rise
	// by riseGain a plan, so that one wild reading cannot draw much traffic.
	noiseBand = 0.15
	smoothing = 400 * time.Millisecond
	riseGain  = 0.7

	// Readings are clamped to what a real link can be, in bytes a second and
	// seconds, which keeps the linear programs well scaled.
	minCapacity = 1e3
	maxCapacity = 1e12
	maxDelay    = 2.0

	// defaultDelay stands in for a link's, while none has been measured.
	defaultDelay = 0.05
)

// freshRows returns a table of exactly sites rows of sites links and backlogs,
// in which the rows of unreachable sites are blank and all rates are finite.
func freshRows(table mesh.Table, sites int) mesh.Table {
	rows := make(mesh.Table, sites)
	for s := range rows {
		row := &rows[s]
		row.Links, row.Work.To = make([]mesh.Link, sites), make([]mesh.Backlog, sites)
		if s >= len(table) || table[s].Age > mesh.RowLife {
			continue
		}
		copy(row.Links, table[s].Links)
		copy(row.Work.To, table[s].Work.To)
		row.Work.Jobs, row.Ties, row.Tariff = table[s].Work.Jobs, table[s].Ties, table[s].Tariff
		row.Uplink = mesh.Uplink{Out: plausibleRate(table[s].Uplink.Out), In: plausibleRate(table[s].Uplink.In)}
		row.Links[s], row.Work.To[s] = mesh.Link{}, mesh.Backlog{}
		for i := range row.Links {
			link := &row.Links[i]
			link.Capacity, link.Rate = plausibleRate(link.Capacity), plausibleRate(link.Rate)
		}
	}
	return rows
}

func plausibleRate(rate float64) float64 {
	if rate > 0 {
		return min(max(rate, minCapacity), maxCapacity)
	}
	return 0 // also for NaN
}

// estimator filters the links' readings.
type estimator struct {
	sites    int
	updated  time.Time
	capacity []float64 // by link; 0 until measured
	delay    []float64
	uplinks  []float64 // as the first of the network's bottlenecks
}

func newEstimator(sites int) *estimator {
	return &estimator{sites: sites, capacity: make([]float64, sites*sites), delay: make([]float64, sites*sites), uplinks: make([]float64, 2*sites)}
}

// update takes in fresh rows and returns the network as now believed.
func (e *estimator) update(now time.Time, rows mesh.Table) *network {
	gain := 1 - math.Exp(-max(0, now.Sub(e.updated).Seconds())/smoothing.Seconds())
	e.updated = now
	net := &network{sites: e.sites, up: make([]bool, len(e.capacity))}
	for from, row := range rows {
		out, in := &e.uplinks[from], &e.uplinks[e.sites+from]
		*out, *in = follow(*out, row.Uplink.Out, gain), follow(*in, row.Uplink.In, gain)
		for to, link := range row.Links {
			l := net.link(from, to)
			// Lanes need both directions, so whichever end first sees a cut is right.
			net.up[l] = link.Up && rows[to].Links[from].Up
			if link.Up && link.Capacity > 0 {
				e.capacity[l] = follow(e.capacity[l], link.Capacity, gain)
			}
			if link.Up && link.RTT > 0 {
				e.delay[l] = follow(e.delay[l], min((link.RTT/2+link.Lag).Seconds(), maxDelay), gain)
			}
		}
	}
	net.capacity = fillUnknown(e.capacity, 0.5, mesh.AssumedCapacity)
	net.delay = fillUnknown(e.delay, 1, defaultDelay)
	net.bottlenecks = slices.Clone(e.uplinks)
	net.addPrices(rows)
	return net
}

// follow moves an estimate towards a reading; gain applies to mere noise.
func follow(estimate, reading, gain float64) float64 {
	switch {
	case estimate == 0, reading < estimate*(1-noiseBand), math.Abs(reading-estimate) < estimate*1e-3:
		return reading
	case reading > estimate*(1+noiseBand):
		gain = max(gain, riseGain)
	}
	return estimate + gain*(reading-estimate)
}

// fillUnknown copies values, replacing zeros by a share of the others' median.
func fillUnknown(values []float64, share, fallback float64) []float64 {
	known := slices.DeleteFunc(slices.Clone(values), func(v float64) bool { return v == 0 })
	if len(known) > 0 {
		slices.Sort(known)
		fallback = share * known[len(known)/2]
	}
	filled := slices.Clone(values)
	for i, v := range filled {
		if v == 0 {
			filled[i] = fallback
		}
	}
	return filled
}
