package relay

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane/rate"
)

// siteReports is the latest report of each live relay, by ID.
type siteReports [mesh.MaxRelays]*wire.Report

// takeFeedback passes what a relay's lanes have learnt to their links.
func (ld *lead) takeFeedback(now time.Time, relay uint8, lanes []mesh.Feedback) {
	for to, f := range lanes {
		if link := ld.links[to]; link != nil && len(f.Slots) > 0 {
			queue := ld.endsOf(now, relay, mesh.Site(to), f.Partner).Queue
			for i := range f.Slots { // what its packets waited in relays is not the link's
				f.Slots[i].Queue -= min(queue, max(f.Slots[i].Queue, 0))
			}
			ld.hauls.Whole(mesh.Site(to), link, f.Slots)
			link.Take(ld.clock.read(now), f.Slots)
			if link.Probing() && !ld.member.busy {
				ld.member.hurry(now)
			}
		}
	}
}

// paceTrunks completes the site's row with its uplink and its hauls, and decides the rate of each link within those.
func (ld *lead) paceTrunks(now time.Time, row *mesh.Row, lanes []pacing, relays mesh.Uplink) {
	table := slices.Clone(ld.Table(now))
	row.Uplink, row.Ties = table[ld.cfg.Site].Uplink, table[ld.cfg.Site].Ties
	table[ld.cfg.Site] = *row
	ld.uplinks.Share(ld.clock.read(now), table, ld.cfg.Site, ld.cfg.Uplink.Times(mesh.ChunkShare).Within(relays), ld.links)
	ld.hauls.Share(ld.clock.read(now), table, ld.cfg.Site, ld.links)
	*row = table[ld.cfg.Site]
	for to, n := range lanes {
		if n.lanes > 0 {
			ld.paces[to] = ld.hauls.Part(mesh.Site(to), ld.links[to].Pace(n.lanes)).Times(1 / n.weight)
		}
	}
}

// governTrunk learns of a link, decides its trunk's width, and describes it for the table. It also returns among how many lanes to divide its rate.
func (ld *lead) governTrunk(now time.Time, to mesh.Site, reports *siteReports) (mesh.Link, pacing) {
	last := ld.rows[ld.cfg.Site].Links[to]
	lanes := ld.sumLanes(now, to, max(int(last.Width), 1), reports)
	if lanes.working == 0 {
		return mesh.Link{RTT: last.RTT, Capacity: last.Capacity, Width: last.Width}, pacing{}
	}
	// Lanes that the kernel paces are taken to carry as much as the others.
	payload := lanes.payload * float64(lanes.active) / float64(max(lanes.paced, 1))
	if ld.links[to] == nil {
		known := last
		if lanes.paced > 0 {
			known = rate.Gross(last, payload)
		}
		ld.links[to] = rate.NewLink(known, &ld.budget)
	}
	control := ld.links[to]
	if ld.work == 0 && !ld.member.busy {
		control.Muster(lanes.working)
	}
	state := rate.Trunk{Policy: ld.fw.outlets[to].policy(), Clock: ld.clock.read(now), Through: lanes.through, RTT: lanes.RTT, Sized: float64(len(ld.cfg.Relays)) * ld.cfg.LaneRate,
		Arrivals: lanes.arrivals, Ends: lanes.queue, Narrowest: lanes.narrowest, Behind: ld.lateness.behind(), Busy: ld.member.busy, Soon: ld.soon, Turn: (int(to) - int(ld.cfg.Site) - 1 + ld.cfg.Sites) % ld.cfg.Sites}
	state.Gauged, state.Stalled = ld.hauls.Gauged(to), ld.lateness.stalled(now)
	var link mesh.Link
	if lanes.paced > 0 {
		control.Learn(state)
		link = control.Describe(payload)
	} else {
		control.Carried(state, lanes.Rate, 2*lanes.full >= lanes.active)
		link = control.Describe(1)
	}
	control.Compare(lanes.Rate, lanes.paced == 0, 2*lanes.bypassed >= lanes.active)
	control.NoteAlone(2*lanes.alone > lanes.active && lanes.Rate > 0)
	if udp, tcp, limited := control.LimitsUDP(); limited {
		ld.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.UDPLimited, Subject: mesh.Subject{Role: mesh.LinksRole, Site: ld.cfg.Site}, Sites: mesh.SetOf(to),
			Detail: fmt.Sprintf("to %s carry TCP much faster than UDP, so lanes use TCP (one carried %.0f Mbit/s against %.0f)", mesh.SitesMark, tcp*8/1e6, udp*8/1e6)})
	}
	link.RTT, link.Wait, link.Rate, link.Inbound = lanes.RTT, link.Wait+lanes.Wait, lanes.Rate, lanes.Inbound

	// Few fast lanes cost less than many slow ones, and a chunk crosses one sooner. Lanes hold no state
	// of the link's, so the width can follow its capacity. The slack only keeps it from flickering.
	const slack = 1.5
	need := func(rate float64) (n int) {
		for ; rate > 0 && n < len(lanes.ends); n++ { // a relay must have room for what comes back
			rate -= mesh.Lesser(ld.cfg.LaneRate*lanes.ends[n].Weight, lanes.ends[n].Capacity/2)
		}
		return n
	}
	width := min(max(need(link.Capacity), min(int(last.Width), need(slack*link.Capacity)), 1), lanes.working, math.MaxUint8)
	link.Width = uint8(width)
	// Lanes that the trunk has just lost have their queues to send, and hosts may have turned to others.
	sending := lanes.sending
	if sending > 0 {
		sending += lanes.active
	}
	var weights float64
	for _, ends := range lanes.ends[:width] {
		weights += ends.Weight
	}
	return link, pacing{max(max(width, sending)-(lanes.active-lanes.paced)*min(lanes.paced, 1), 1), weights / float64(width)}
}

// pacing is the lanes among which a link's rate is divided.
type pacing struct {
	lanes  int
	weight float64 // their mean
}

// laneSum is the lanes of one link, added up.
type laneSum struct {
	mesh.Link
	working, active int
	paced, full     int // of the active ones
	bypassed, alone int // likewise
	sending         int // of those that stand by, and yet have chunks waiting
	payload         float64
	through         int64
	arrivals        rate.Arrivals

	ends      []mesh.LaneEnds // of the working ones, in order
	queue     time.Duration   // the mean at the active ones' ends
	narrowest float64         // the least capacity there; 0 if none is known
}

func (ld *lead) sumLanes(now time.Time, to mesh.Site, width int, reports *siteReports) laneSum {
	sum := laneSum{through: math.MaxInt64}
	works := func(s *access.Relay) bool { return reports[s.ID] != nil && reports[s.ID].Row.Links[to].Up }
	for n, relay := range ld.siblings.Trunk(to, works) {
		l, feedback := reports[relay.ID].Row.Links[to], reports[relay.ID].Lanes[to]
		ends := ld.endsOf(now, relay.ID, to, feedback.Partner)
		sum.ends = append(sum.ends, ends)
		sum.working++
		sum.Rate += l.Rate
		sum.Inbound |= l.Inbound
		sum.arrivals.Add(feedback)
		if n >= width {
			if l.Wait > 0 || l.Full { // a lane may be long busy with chunks that have left its queue
				sum.sending++
			}
			continue
		}
		sum.active++
		sum.queue += (ends.Queue - sum.queue) / time.Duration(sum.active)
		sum.narrowest = mesh.Lesser(sum.narrowest, ends.Capacity)
		sum.RTT = min(cmp.Or(sum.RTT, l.RTT), l.RTT)
		sum.Wait += (l.Wait - sum.Wait) / time.Duration(sum.active)
		if l.Full {
			sum.full++
		}
		if feedback.Bypassed {
			sum.bypassed++
		}
		if feedback.Alone {
			sum.alone++
		}
		if feedback.Payload > 0 {
			sum.paced++
			sum.payload += (feedback.Payload - sum.payload) / float64(sum.paced)
			sum.through = min(sum.through, feedback.Through)
		}
	}
	return sum
}
