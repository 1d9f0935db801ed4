package rate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Links that share a haul are controlled as one. Each has a share of it, by backlog, and its Link is shown the whole: what the others
// send is added to what its lanes report, and the pace is multiplied by its share. So each meets the same queue at the same rate, and answers it alike.
// One of them, the gauge, measures and probes the haul, and the others take its word. See journal/hauls.md.

const (
	// All may begin work at once, and hear of it only a round of gossip later. So a share follows its due within shareRise,
	// but is never more than shareBand times it.
	shareRise, shareBand = 120 * time.Millisecond, 1.25
	// evenShare of the haul's backlog is added to each link's, so that one with a single chunk need not wait for the rest.
	evenShare = 0.1
	// A haul is contested while it carries so many times what a link does.
	contested = 1.25
	// A tie is dropped once the first has kept its queue for untieTime, and the link has met none of it.
	untieTime = 1500 * time.Millisecond
)

// Hauls is what a site's links share with those of other sites nearby. The zero value is that of a new lead.
type Hauls struct {
	at    time.Duration // on the site's clock; 0 before the first decision
	links [mesh.MaxSites]hauled
	trials
}

// hauled is one link's part in that.
type hauled struct {
	tied  bool
	first mesh.Pair
	apart time.Duration // for which it has missed its first's queue

	gauged bool    // another link measures for it
	share  float64 // 0 if it has no haul
	had    float64 // the same, when the packets that are now being reported were sent
	// use is the part of the haul that it sends. sent has the bytes of the slots since reached.
	use, sent  float64
	reached    int64
	measuredAt time.Duration
	whole      float64 // what all the haul's links are sending, over what this one is
}

// Share brings the ties and floods in the site's own row up to date, and gives each link its share of its haul.
// Call it after Site.Share. Links are by far site, and nil where there is none.
func (h *Hauls) Share(clock time.Duration, table mesh.Table, site mesh.Site, links []*Link) {
	row := &table[site]
	if h.at == 0 {
		for _, tie := range row.Ties {
			if int(tie.To) < len(links) {
				h.links[tie.To].tied, h.links[tie.To].first = true, tie.First
			}
		}
	}
	elapsed := min(max(clock-h.at, 0), decideTime)
	h.at = clock
	h.try(table, site, links)
	row.Ties, row.Uses = nil, nil
	for to := range mesh.Site(len(links)) {
		if m := &h.links[to]; m.tied && m.holds(table, mesh.Pair{From: site, To: to}, elapsed) {
			row.Ties = append(row.Ties, mesh.Tie{To: to, First: m.first})
		} else if m.tied {
			*m, h.tries[to] = hauled{}, try{}
		}
	}
	for to, l := range links {
		if m := &h.links[to]; l != nil && m.share > 0 {
			m.measure(clock, l)
			if m.use >= 0.01 {
				row.Uses = append(row.Uses, mesh.HaulUse{To: mesh.Site(to), Percent: uint8(min(100*m.use, math.MaxUint8))})
			}
		}
	}
	for to, l := range links {
		self, m := mesh.Pair{From: site, To: mesh.Site(to)}, &h.links[to]
		haul := table.Haul(self)
		if l == nil || l.carried || haul == nil {
			*m = hauled{tied: m.tied, first: m.first, apart: m.apart}
			continue
		}
		m.divide(table, haul, self, elapsed)
		l.part.allowed /= m.share
		if l.mode == testing && m.whole > contested { // its pulses would find the haul's other links
			l.become(own)
		}
		gauge := gaugeOf(table, haul)
		m.gauged = gauge != self
		if m.gauged {
			l.adopt(table[gauge.From].Links[gauge.To])
			row.Links[to].Capacity = l.capacity * l.yield
		}
	}
}

// holds reports whether the link's tie still does.
func (m *hauled) holds(table mesh.Table, self mesh.Pair, elapsed time.Duration) bool {
	m.first = table.FirstOf(m.first) // which may have been tied in turn
	if m.first == self || !table.Up(m.first.From, m.first.To) {
		return false
	}
	first, met := table[m.first.From].Links[m.first.To], time.Duration(table[self.From].Links[self.To].QueueMs)*time.Millisecond
	switch queue := time.Duration(first.QueueMs) * time.Millisecond; {
	case met >= noQueue:
		m.apart = 0
	case first.Full && queue >= 2*noQueue:
		m.apart += elapsed
	}
	return m.apart < untieTime
}

// shareOf returns the part of a haul that one of its links may use. Those that have work are entitled to it by their backlogs, and it has what the others leave.
func shareOf(table mesh.Table, haul []mesh.Pair, self mesh.Pair) float64 {
	var backlog, used, working float64
	for _, link := range haul {
		bytes := backlogOf(table, link)
		backlog, used = backlog+bytes, used+table.UseOf(link)
		if bytes > 0 || link == self {
			working++
		}
	}
	if backlog == 0 && used < restShare { // planned work takes the first, and any other work may take all at once
		if self == haul[0] {
			return 1
		}
		return 1 / float64(len(haul))
	}
	even, share := evenShare*backlog+chunksWeight, 1.0
	entitled := func(link mesh.Pair) float64 { return (backlogOf(table, link) + even) / (backlog + working*even) }
	for _, link := range haul {
		if link != self {
			share -= min(table.UseOf(link)+backlogOf(table, link)/shareRise.Seconds()/table[link.From].Links[link.To].CapacityOrAssumed(), entitled(link))
		}
	}
	return max(share, entitled(self)/2)
}

// backlogOf counts what hosts have for a link, and what waits for it in relays.
func backlogOf(table mesh.Table, link mesh.Pair) float64 {
	row := &table[link.From]
	l := &row.Links[link.To]
	wait := max(l.Wait-time.Duration(l.QueueMs+2)*time.Millisecond, 0)
	return float64(row.Work.To[link.To].Total()) + max(table.UseOf(link), restShare)*l.Capacity*wait.Seconds()
}

// gaugeOf returns the earliest of a haul's links that has a fair part of its work.
func gaugeOf(table mesh.Table, haul []mesh.Pair) mesh.Pair {
	const fair = 0.4
	most := table.UseOf(slices.MaxFunc(haul, func(a, b mesh.Pair) int { return cmp.Compare(table.UseOf(a), table.UseOf(b)) }))
	if most < restShare {
		return haul[0]
	}
	return haul[slices.IndexFunc(haul, func(link mesh.Pair) bool { return table.UseOf(link) >= fair*most })]
}

// measure follows what the link is sending.
func (m *hauled) measure(clock time.Duration, l *Link) {
	span := time.Duration(l.history.reached-m.reached) * mesh.SlotTime
	if span <= 0 && (clock-m.measuredAt).Abs() < 2*decideTime {
		return
	}
	span = min(max(span, mesh.SlotTime), slowMemory)
	m.use += (m.sent/span.Seconds()/l.capacity - m.use) * weight(span, decideTime)
	m.sent, m.reached, m.measuredAt = 0, l.history.reached, clock
}

// divide gives the link its share of a haul.
func (m *hauled) divide(table mesh.Table, haul []mesh.Pair, self mesh.Pair, elapsed time.Duration) {
	var others float64
	for _, link := range haul {
		if link != self {
			others += table.UseOf(link)
		}
	}
	due := shareOf(table, haul, self)
	m.share, m.had = cmp.Or(m.share, due), cmp.Or(m.had, due)
	m.share = min(m.share+(due-m.share)*weight(elapsed, shareRise), shareBand*due)
	m.had += (m.share - m.had) * weight(elapsed, table[self.From].Links[self.To].RTT/2)
	// The others are taken to have sent no more than their shares. If they did send more, the haul seems the smaller, and all slow down.
	m.whole = min(1/m.had, 1+shareBand*others/max(m.use, m.had/2))
}

// adopt takes another link's word for the haul.
func (l *Link) adopt(told mesh.Link) {
	if told.Capacity == 0 || l.yield == 0 {
		return
	}
	l.setCapacity(told.Capacity / l.yield)
	l.peak, l.proof.most = max(l.peak, l.capacity), max(l.proof.most, l.capacity)
	l.sightings, l.probe.again = 0, false
	if !told.Shared() || l.mode != shared { // tenants are not taken on trust, or links would keep passing a false one back and forth
		l.become(own)
	}
}

// Gauged reports whether another link measures the haul of that to a site.
func (h *Hauls) Gauged(to mesh.Site) bool { return h.links[to].gauged }

// Whole changes what a lane has reported into what has passed its whole haul.
func (h *Hauls) Whole(to mesh.Site, l *Link, slots []mesh.Slot) {
	m := &h.links[to]
	for i := 0; i < len(slots) && m.share > 0; i++ {
		if !l.probe.covers(slots[i].Number) {
			m.sent += slots[i].Sent
		}
		slots[i].Sent, slots[i].Lost = slots[i].Sent*m.whole, slots[i].Lost*m.whole
	}
}

// Part returns a link's part of a pace that was decided for its whole haul.
func (h *Hauls) Part(to mesh.Site, pace mesh.Pace) mesh.Pace {
	probe := pace.Probe
	if share := h.links[to].share; share > 0 {
		pace = pace.Times(share)
	}
	if h.tries[to].listening {
		pace.Probe, pace.Batch = probe, 0
	}
	return pace
}
