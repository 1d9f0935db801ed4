package rate

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Links that share a haul are controlled as one. Each has a share of it, by backlog, and its Link is shown the whole: what the others
// send is added to what its lanes report, and the pace is multiplied by its share. So each meets the same queue at the same rate, and answers it alike.
// One of them, the gauge, measures and probes the haul, and the others take its word. See journal/hauls.md.

const (
	// All may begin work at once, and hear of it only a round of gossip later. So a share takes shareRise to grow from nothing to all.
	shareRise = 200 * time.Millisecond
	// evenShare of the haul's backlog is added to each link's, so that one with a single chunk need not wait for the rest.
	evenShare = 0.1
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
	whole  float64 // what all the haul's links are sending, over what this one is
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
	row.Ties = nil
	for to := range mesh.Site(len(links)) {
		if m := &h.links[to]; m.tied && m.holds(table, mesh.Pair{From: site, To: to}, elapsed) {
			row.Ties = append(row.Ties, mesh.Tie{To: to, First: m.first})
		} else if m.tied {
			*m, h.tries[to] = hauled{}, try{}
		}
	}
	for to, l := range links {
		own, m := mesh.Pair{From: site, To: mesh.Site(to)}, &h.links[to]
		haul := table.Haul(own)
		if l == nil || l.carried || haul == nil {
			m.gauged, m.share, m.whole = false, 0, 0
			continue
		}
		m.divide(table, haul, own, elapsed)
		l.part.allowed /= m.share
		gauge := gaugeOf(table, haul)
		if m.gauged = gauge != own; m.gauged {
			l.adopt(table[gauge.From].Links[gauge.To])
			row.Links[to].Capacity = l.capacity * l.yield
		}
	}
}

// holds reports whether the link's tie still does.
func (m *hauled) holds(table mesh.Table, own mesh.Pair, elapsed time.Duration) bool {
	if int(max(m.first.From, m.first.To)) >= len(table) || !table.Up(m.first.From, m.first.To) || table.FirstOf(m.first) != m.first {
		return false
	}
	first, met := table[m.first.From].Links[m.first.To], time.Duration(table[own.From].Links[own.To].QueueMs)*time.Millisecond
	switch queue := time.Duration(first.QueueMs) * time.Millisecond; {
	case met >= noQueue:
		m.apart = 0
	case first.Full && queue >= 2*noQueue:
		m.apart += elapsed
	}
	return m.apart < untieTime
}

// shareOf returns the part of a haul that one of its links may use. All are entitled to it by their backlogs, and it has what the others leave.
func shareOf(table mesh.Table, haul []mesh.Pair, own mesh.Pair) float64 {
	var backlog, used float64
	for _, link := range haul {
		l := &table[link.From].Links[link.To]
		backlog, used = backlog+backlogOf(table, link), used+l.Rate/l.CapacityOrAssumed()
	}
	n := float64(len(haul))
	if backlog == 0 && used < restShare { // planned work takes the first, and any other work may take all at once
		if own == haul[0] {
			return 1
		}
		return 1 / n
	}
	even, share := evenShare*backlog+chunksWeight, 1.0
	for _, link := range haul {
		if l, bytes := &table[link.From].Links[link.To], backlogOf(table, link); link != own {
			wanted := l.Rate
			if l.Wait > 0 {
				wanted += bytes / shareRise.Seconds()
			}
			share -= min(wanted/l.CapacityOrAssumed(), (bytes+even)/(backlog+n*even))
		}
	}
	return share
}

func backlogOf(table mesh.Table, link mesh.Pair) float64 {
	row := &table[link.From]
	l := &row.Links[link.To]
	return float64(row.Work.To[link.To].Total()) + l.Rate*l.Wait.Seconds()
}

// gaugeOf returns the earliest of a haul's links that has a fair part of its work.
func gaugeOf(table mesh.Table, haul []mesh.Pair) mesh.Pair {
	const fair = 0.25
	rateOf := func(link mesh.Pair) float64 { return table[link.From].Links[link.To].Rate }
	most := rateOf(slices.MaxFunc(haul, func(a, b mesh.Pair) int { return cmp.Compare(rateOf(a), rateOf(b)) }))
	if most < restShare*table[haul[0].From].Links[haul[0].To].Capacity/float64(len(haul)) {
		return haul[0]
	}
	return haul[max(slices.IndexFunc(haul, func(link mesh.Pair) bool { return rateOf(link) >= fair*most }), 0)]
}

// divide follows what the links of a haul are sending, and gives this one its share.
func (m *hauled) divide(table mesh.Table, haul []mesh.Pair, own mesh.Pair, elapsed time.Duration) {
	l, others := &table[own.From].Links[own.To], 0.0
	for _, link := range haul {
		if link != own {
			others += table[link.From].Links[link.To].Rate
		}
	}
	m.share = min(shareOf(table, haul, own), cmp.Or(m.share, 1)+float64(elapsed)/float64(shareRise))
	m.whole = 1 + others/max(l.Rate, m.share*l.CapacityOrAssumed()/2)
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
func (h *Hauls) Whole(to mesh.Site, slots []mesh.Slot) {
	for i := range slots {
		whole := cmp.Or(h.links[to].whole, 1)
		slots[i].Sent, slots[i].Lost = slots[i].Sent*whole, slots[i].Lost*whole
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
