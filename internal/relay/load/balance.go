package load

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// Relays within evenShare of the fittest carry as much as it does, since their capacities are known no better.
	evenShare = 0.75
	// One that has never been full is taken to have room for untriedGain times the most that it has carried;
	// or only likelyGain, if most of its siblings have been. That most fades over peakMemory of work.
	untriedGain, likelyGain = 3.0, 1.25
	peakMemory              = 2 * time.Second
	// Weights move over shiftTime, which is about as long as their effect takes to show.
	shiftTime = 200 * time.Millisecond
	// Together relays are given useShare of their capacities, since chunks do not come to them evenly.
	useShare = 0.95
	// Each direction keeps what it has used over wayMemory.
	wayMemory = 200 * time.Millisecond
)

// Balance is a lead's sharing of traffic among its site's relays. The zero value is that of a new lead.
type Balance struct {
	at      time.Time
	peaks   [mesh.MaxRelays]float64
	out, in float64 // what the site has lately sent and received
}

// Weigh takes the loads of the relays that carry a site's traffic. It returns those that its row should tell,
// with their weights, and what the relays together can send and receive; zero unless most of them have been full.
func (b *Balance) Weigh(now time.Time, loads []mesh.RelayLoad, table mesh.Table, site mesh.Site) (told []mesh.RelayLoad, limit mesh.Uplink) {
	elapsed := min(now.Sub(b.at), longestSample)
	b.at = now
	var measured []float64
	var rate float64
	for _, l := range loads {
		if l.Capacity > 0 {
			measured = append(measured, l.Capacity)
		}
		rate += l.Rate
	}
	fading := 1.0
	if rate > LeastRate {
		fading -= weight(elapsed, peakMemory)
	}
	gain := untriedGain
	var usual float64 // for a relay that has not been full, if most have
	if 2*len(measured) > len(loads) {
		slices.Sort(measured)
		usual, gain = measured[len(measured)/2], likelyGain
	}
	capacities, total := make([]float64, len(loads)), 0.0
	for i, l := range loads {
		b.peaks[l.ID] = max(fading*b.peaks[l.ID], l.Rate)
		capacities[i] = cmp.Or(l.Capacity, max(usual, gain*b.peaks[l.ID]))
		total += capacities[i]
	}
	slices.Sort(capacities)
	for _, l := range loads {
		if fittest := capacities[len(capacities)*3/4]; l.Capacity > 0 {
			spared := 1 - min(max(l.Capacity/(evenShare*fittest), mesh.LeastWeight), 1)
			l.Spared = table[site].RelayLoad(l.ID).Spared
			l.Spared += (spared - l.Spared) * weight(elapsed, shiftTime)
		}
		if l.Capacity > 0 || l.Queue > mesh.NoRelayQueue {
			told = append(told, l)
		}
	}
	if usual == 0 {
		total = 0
	}
	return told, b.divide(useShare*total, table.Outbound(site).Rate, table.Inbound(site).Rate, elapsed)
}

// divide gives each direction half of a total, and what the other leaves. A step begins with halves.
func (b *Balance) divide(total, out, in float64, elapsed time.Duration) mesh.Uplink {
	fading := 1 - weight(elapsed, wayMemory)
	b.out, b.in = max(fading*b.out, out), max(fading*b.in, in)
	if out+in < total/4 || total == 0 {
		b.out, b.in = max(b.out, total/2), max(b.in, total/2)
	}
	return mesh.Uplink{Out: total - min(b.in, total/2), In: total - min(b.out, total/2)}
}

// Worst cuts a list down to so many, and keeps the relays of least weight and then of longest queue.
func Worst(loads []mesh.RelayLoad, most int) []mesh.RelayLoad {
	if len(loads) <= most {
		return loads
	}
	slices.SortStableFunc(loads, func(a, b mesh.RelayLoad) int {
		return cmp.Or(cmp.Compare(b.Spared, a.Spared), cmp.Compare(b.Queue, a.Queue))
	})
	return loads[:most]
}
