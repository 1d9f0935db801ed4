package rate

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Links may share a haul if their senders are near each other, and their receivers too. At rest one of them floods, having said
// when in its row, and the others listen with a few packets. One that then meets the same queue is tied to it, and one that meets none is untied.
// A queue that comes and goes with another's burst cannot be the listener's own, so independent links are not tied, however alike they are.

const (
	// Sites are of one metro if their round trip is within MetroTrip.
	MetroTrip = 8 * time.Millisecond
	// A flood takes two slots. It is announced floodNotice ahead, and a site's floods are floodSpacing apart, so that they do not fill its uplink together.
	floodNotice  = 9
	floodSpacing = 3
	// A listener sends two packets a slot on each lane, from listenBefore slots before the flood's second until the one after it.
	// The first calmSlots of those are before the flood, however the two sites' slots lie.
	listenBefore, calmSlots = 5, 3
	// Links take turns: each waits for floodTurn of quiet for every untied one before it. Those that have shown nothing yet go first,
	// unless they seem so narrow that they could not fill the others' haul.
	floodTurn = 100 * time.Millisecond
	// A link floods twice, then after firstRetry, and then four times as seldom each time. One that others are tied to floods every tiedRetry.
	firstRetry, tiedRetry, lastRetry = 4 * time.Second, time.Minute, 15 * time.Minute
	// A result is told for resultLife, and awaited for resultWait.
	resultLife, resultWait = 3 * time.Second, 2 * time.Second
	// A flood is at againGain times a capacity that is known, and never at more than mostFloodGain times what is believed.
	againGain, mostFloodGain = 1.7, 16
	// leastFloodQueue can be told from a busy machine.
	leastFloodQueue = 12 * time.Millisecond
)

// trials is a site's floods, and its listening for those of others.
type trials struct {
	tries    [mesh.MaxSites]try
	serial   uint8
	lastSlot int64 // of its latest flood
	trying   bool
}

// Trying reports whether a flood is under way or about to be, so that the site's row should not wait for a period of rest.
func (t *trials) Trying() bool { return t.trying }

// try is one link's.
type try struct {
	due, quietSince time.Duration
	floods, misses  int // that showed something, and that did not fill the link

	flood   mesh.Flood
	result  *jointResult // while it is flooding
	slot    int64        // the second of that flood, or of the one that it listens for
	toldAt  time.Duration
	arrived float64 // of the last

	listening bool
	heard     mesh.Pair // the flood's link, and its serial
	serial    uint8
	seconded  mesh.Pair // whose queue it met last time
}

// metros holds the sites near each, itself included.
type metros [mesh.MaxSites]mesh.SiteSet

func metrosOf(table mesh.Table) (m metros) {
	for a := range mesh.Site(len(table)) {
		m[a] = m[a].With(a)
		for b := range a {
			if trip := table[a].Links[b].RTT; trip > 0 && trip <= MetroTrip && table.Up(a, b) {
				m[a], m[b] = m[a].With(b), m[b].With(a)
			}
		}
	}
	return m
}

// beside returns the other links that may share a haul with one.
func (m *metros) beside(table mesh.Table, link mesh.Pair) (links []mesh.Pair) {
	if m[link.From]&m[link.To] != 0 || m[link.From].Len()*m[link.To].Len() == 1 {
		return nil
	}
	for _, from := range m[link.From].Sites() {
		for _, to := range m[link.To].Sites() {
			if other := (mesh.Pair{From: from, To: to}); other != link && table.Up(from, to) {
				links = append(links, other)
			}
		}
	}
	return links
}

// turn orders the links between two metros. The first carries the planned work, so a metro's sites take the far metros in rotation.
func (m *metros) turn(link mesh.Pair) int {
	place := func(site, far mesh.Site) int {
		near, farther := m[site].Sites(), 0
		for s := range m[far].Sites()[0] {
			if m[s]&mesh.Below(int(s)) == 0 && !m[site].Has(s) {
				farther++
			}
		}
		return (slices.Index(near, site) + farther*(len(near)-1)) % len(near)
	}
	return place(link.From, link.To)*mesh.MaxSites + place(link.To, link.From)
}

// try learns from the floods that have ended, and orders those that are due.
func (h *Hauls) try(table mesh.Table, site mesh.Site, links []*Link) {
	row := &table[site]
	h.trying = false
	near, busy, settled := metrosOf(table), table.Busy(), true
	var beside [mesh.MaxSites][]mesh.Pair
	for to, l := range links {
		self, t := mesh.Pair{From: site, To: mesh.Site(to)}, &h.tries[to]
		if l != nil && row.Links[to].Up && !l.carried && !busy {
			beside[to] = near.beside(table, self)
			settled = settled && (!l.Probing() || t.result != nil || t.listening) // the site's own measures come first
		}
		switch {
		case beside[to] == nil:
			t.stop(l)
			t.quietSince = h.at
		case t.result != nil && !l.awaitsProbe():
			t.endFlood(h.at, l, table.Haul(self) != nil)
		}
	}
	h.tell(row, beside[:], settled)
	for to, l := range links {
		self, t, others := mesh.Pair{From: site, To: mesh.Site(to)}, &h.tries[to], beside[to]
		if others == nil {
			continue
		}
		if t.listening {
			h.conclude(table, self, l)
		}
		t.listen(h.at, table, self, others, l)
		if !settled || l.Probing() || slices.ContainsFunc(others, func(o mesh.Pair) bool { return table[o.From].Probing.Has(o.To) }) {
			t.quietSince = h.at
		} else if !h.links[to].tied && h.mayFlood(table, &near, self, others, l) {
			h.beginFlood(table, self, others, l)
			row.Probing = row.Probing.With(self.To)
		}
	}
	h.tell(row, beside[:], settled)
}

// tell puts the site's floods in its row.
func (h *Hauls) tell(row *mesh.Row, beside [][]mesh.Pair, settled bool) {
	row.Floods, row.Probing = nil, 0
	for to := range mesh.Site(len(row.Links)) {
		t := &h.tries[to]
		if beside[to] != nil && (!settled || t.result != nil || t.listening) {
			row.Probing, h.trying = row.Probing.With(to), true
		}
		if t.result != nil || (t.flood.Done && (h.at-t.toldAt).Abs() < resultLife) {
			t.flood.In = max(time.Duration(t.slot)*mesh.SlotTime-h.at, 0)
			row.Floods = append(row.Floods, t.flood)
		}
	}
}

// stop calls off a flood or a listening, which would hold up work.
func (t *try) stop(l *Link) {
	if (t.result != nil || t.listening) && l != nil && l.probe.joint != nil && time.Duration(l.probe.Slot+1)*mesh.SlotTime > l.trunk.Clock {
		l.probe.Probe, l.probe.joint = mesh.Probe{}, nil
	}
	t.result, t.listening = nil, false
}

func (h *Hauls) mayFlood(table mesh.Table, near *metros, self mesh.Pair, others []mesh.Pair, l *Link) bool {
	t := &h.tries[self.To]
	if (h.at < t.due && t.due-h.at <= lastRetry) || l.pulsing() || l.bloat.since != 0 {
		return false
	}
	most := widest(table, self, others)
	wide := func(link mesh.Pair) bool {
		return table[link.From].Links[link.To].Capacity*mostFloodGain > firstGain*most
	}
	var wait time.Duration
	for _, o := range others {
		f, told := floodOn(table, o)
		fresh, ownFresh := (!told || f.QueueMs == 0) && table.Haul(o) == nil && wide(o), t.floods == 0 && wide(self)
		if table.FirstOf(o) == o && ((fresh && !ownFresh) || (fresh == ownFresh && near.turn(o) < near.turn(self))) {
			wait += floodTurn
		}
	}
	if most*mesh.SlotTime.Seconds() < leastProbe || fillsUplink(table, self, others) {
		return false
	}
	h.trying = true
	return h.at-t.quietSince >= wait
}

func widest(table mesh.Table, self mesh.Pair, others []mesh.Pair) float64 {
	most := table[self.From].Links[self.To].Capacity
	for _, o := range others {
		most = max(most, table[o.From].Links[o.To].Capacity)
	}
	return most
}

// fillsUplink reports whether a link's flood would meet its queue at an uplink, which links to or from other metros share too.
func fillsUplink(table mesh.Table, self mesh.Pair, others []mesh.Pair) bool {
	capacity, out, in := table[self.From].Links[self.To].Capacity, table.Outbound(self.From).Capacity, table.Inbound(self.To).Capacity
	for _, o := range others {
		if table.FirstOf(o) == table.FirstOf(self) {
			continue
		} else if o.From == self.From {
			out -= table[o.From].Links[o.To].Capacity
		} else if o.To == self.To {
			in -= table[o.From].Links[o.To].Capacity
		}
	}
	fills := func(uplink, links float64) bool {
		return uplink > 0 && capacity > slowedShare*uplink && links > 2*capacity*slowedShare
	}
	return fills(table[self.From].Uplink.Out, out) || fills(table[self.To].Uplink.In, in)
}

func (h *Hauls) beginFlood(table mesh.Table, self mesh.Pair, others []mesh.Pair, l *Link) {
	t, now := &h.tries[self.To], mesh.SlotAt(h.at)
	if h.lastSlot > now+pastSlots { // the clock has been set back
		h.lastSlot = 0
	}
	h.serial, h.lastSlot = h.serial+1, max(now+floodNotice, h.lastSlot+floodSpacing)
	rate := againGain * l.capacity
	if t.floods == 0 || t.misses > 0 || table.Haul(self) == nil { // links that were measured at the same moment have each found only a part of their haul
		rate = min(firstGain*max(widest(table, self, others), t.arrived)/l.yield, mostFloodGain*l.capacity)
	}
	t.flood, t.slot, t.result = mesh.Flood{To: self.To, Serial: h.serial}, h.lastSlot, &jointResult{offered: math.Inf(1)}
	l.probe.Probe, l.probe.joint = mesh.Probe{Slot: t.slot, LeadIn: mesh.SlotTime, Length: mesh.SlotTime, Rate: l.limited(rate)}, t.result
}

// endFlood takes its result, which measures the link too.
func (t *try) endFlood(clock time.Duration, l *Link, hasHaul bool) {
	queue, _ := l.queueIn(t.slot-1, t.slot)
	arrived, filled := t.result.arrived/l.yield, t.result.slowed && t.result.arrived > 0
	t.flood.Done, t.toldAt, t.arrived, t.result = true, clock, t.result.arrived, nil
	if filled && queue >= leastFloodQueue {
		t.flood.QueueMs = uint8(min(queue.Milliseconds(), math.MaxUint8))
	}
	if t.flood.QueueMs > 0 { // a bucket would have let it through. What its neighbours did to the link may have looked like one
		l.bucket, l.bucketUntil = 0, 0
	}
	if (t.flood.QueueMs > 0 || arrived > l.capacity) && !l.hasBucket() && !l.pulsing() {
		l.setCapacity(arrived)
		l.peak, l.proof.most, l.whole = max(l.peak, l.capacity), max(l.proof.most, l.capacity), l.capacity
	}
	if t.flood.QueueMs == 0 && t.misses < mostFailures/2 {
		t.misses++
		return
	}
	if t.flood.QueueMs > 0 {
		t.misses = 0
	}
	retry := min(firstRetry<<(2*min(max(t.floods-1, 0), 8)), lastRetry)
	if hasHaul {
		retry = tiedRetry
	}
	t.floods++
	if t.floods > 1 {
		t.due = clock + retry
	}
}

// queueIn returns the longest queue that the link met in some slots, and how many of them were timed.
func (l *Link) queueIn(first, last int64) (queue time.Duration, timed int) {
	for n := first; n <= last; n++ {
		if s := l.history.at(n); s.Number == n {
			s.settle(l.typical())
			if s.Timed {
				queue, timed = max(queue, s.Queue), timed+1
			}
		}
	}
	return queue, timed
}

// listen prepares for a flood that another link has announced. Of two that announce at once, the later in the table gives way.
func (t *try) listen(clock time.Duration, table mesh.Table, self mesh.Pair, others []mesh.Pair, l *Link) {
	for _, o := range others {
		f, ok := floodOn(table, o)
		slot := mesh.SlotAt(clock - table[o.From].Age + f.In + mesh.SlotTime/2)
		if !ok || f.Done || f.In == 0 || t.listening || slot-listenBefore <= mesh.SlotAt(clock) {
			continue
		}
		if t.result != nil && (o.From < self.From || (o.From == self.From && o.To < self.To)) {
			t.stop(l)
		}
		if l.Probing() {
			continue
		}
		t.listening, t.heard, t.serial, t.slot, t.flood = true, o, f.Serial, slot, mesh.Flood{}
		rate := 2 * packetSize * float64(max(table[self.From].Links[self.To].Width, 1)) / mesh.SlotTime.Seconds()
		l.probe.Probe, l.probe.joint = mesh.Probe{Slot: slot + 1, LeadIn: (listenBefore + 1) * mesh.SlotTime, Length: mesh.SlotTime, Rate: rate}, new(jointResult)
	}
}

func floodOn(table mesh.Table, link mesh.Pair) (mesh.Flood, bool) {
	for _, f := range table[link.From].Floods {
		if f.To == link.To {
			return f, true
		}
	}
	return mesh.Flood{}, false
}

// conclude ties or unties a link that has listened, once both it and the flood have their results.
func (h *Hauls) conclude(table mesh.Table, self mesh.Pair, l *Link) {
	t, m := &h.tries[self.To], &h.links[self.To]
	f, ok := floodOn(table, t.heard)
	if !ok || f.Serial != t.serial || (h.at-time.Duration(t.slot)*mesh.SlotTime).Abs() > resultWait+floodSpacing*mesh.MaxSites*mesh.SlotTime {
		t.stop(l)
		return
	}
	if !f.Done || (l.awaitsProbe() && l.history.reached <= t.slot+1) {
		return
	}
	t.listening = false
	made := time.Duration(f.QueueMs) * time.Millisecond
	before, calm := l.queueIn(t.slot-listenBefore, t.slot-listenBefore+calmSlots-1)
	met, timed := l.queueIn(t.slot-1, t.slot+1)
	lasted := 0
	for n := t.slot - 1; n <= t.slot+1; n++ {
		if queue, _ := l.queueIn(n, n); queue > before+made/4 {
			lasted++
		}
	}
	switch rise := met - before; {
	case made == 0 || calm < calmSlots-1:
	case rise > made/2 && rise < 3*made/2+noQueue:
		// Jitter or a burst of its own may have come at that moment, or another site's flood have filled an uplink, but hardly twice.
		open := (self.From == t.heard.From || table[self.From].Uplink.Out == 0) && (self.To == t.heard.To || table[self.To].Uplink.In == 0)
		if (open && calm == calmSlots && before < met/6 && lasted >= min(timed, 2)) || t.seconded == t.heard || (m.tied && m.first == t.heard) {
			m.tied, m.first, m.apart = true, t.heard, 0
		}
		t.seconded = t.heard
		return
	case timed >= 2 && rise < made/4 && before < made/2:
		// A busy machine's delay is taken off a link's, and may hide the queue. So the first miss only leaves the tie near its end.
		if m.tied && m.first == t.heard {
			m.apart += untieTime * 2 / 3
		}
	}
	if t.seconded == t.heard && made > 0 {
		t.seconded = mesh.Pair{}
	}
}
