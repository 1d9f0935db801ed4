package rate

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A step that starts without knowing the uplink floods it. So at rest, links that have been measured alone are probed
// together, each at its own capacity. If they are independent none is slowed, and if they share an uplink all are.

const (
	// The lead-in outlasts the differences between the relays' timers.
	jointLeadIn = 8 * time.Millisecond
	jointLength = 22 * time.Millisecond
	// It is tried again once the links' capacities add up to untried times what they have been offered together.
	untried = 1.25
	// All but unslowedShare of it must be slowed, since a link may have grown meanwhile.
	unslowedShare = 0.125
	// A limit that one probe or work has shown is believed, and kept if a probe at checkGain times as much agrees. A machine may have stalled.
	checkGain = 1.6
)

type jointProbe struct {
	results   []*jointResult // of the present one
	offered   float64        // the most that has not been slowed
	botched   int            // those in a row that showed nothing because too little was sent
	witnesses int            // the links that were all slowed in the last
}

// probeJointly learns from a joint probe that has ended, and if it may, orders one that is due.
func (s *Site) probeJointly(row *mesh.Row, all []*Link, may bool) {
	j := &s.joint
	links, sum, unready := make([]*Link, 0, mesh.MaxSites), 0.0, 0
	for to, l := range all {
		switch {
		case l == nil || !row.Links[to].Up || l.carried || l.trunk.Gauged:
		case l.Probing() && slices.Contains(j.results, l.probe.joint):
			return
		case l.Probing():
			unready++
		case !l.pulsing() && l.sightings == 0 && l.capacity*mesh.SlotTime.Seconds() >= leastProbe:
			links, sum = append(links, l), sum+l.capacity*l.yield
		}
	}
	if len(j.results) > 0 {
		s.learnJointly()
	}
	// Of many links some are always late, and the first step does not wait for them.
	may = may && (unready == 0 || (s.out.capacity == 0 && len(links) >= max(sureWitnesses, 3*unready)))
	if may && len(links) < j.witnesses && s.out.capacity > 0 { // tenants slow a probe too, and some have come to light
		s.out.doubted, j.witnesses = true, 0
		if len(links) < 2 {
			s.forget()
		}
	}
	gain := 1.0
	switch {
	case !may || len(links) < 2:
		return
	case s.out.capacity > 0 && s.out.doubted:
		gain = min(checkGain*s.out.capacity/sum, 1)
	case s.out.capacity > 0 || sum < untried*max(j.offered, s.out.highest):
		return
	}
	for _, l := range links {
		l.probe.Probe = mesh.Probe{LeadIn: jointLeadIn, Length: jointLength, Rate: gain * l.capacity}
		l.probe.joint = &jointResult{offered: l.probe.Rate * l.yield}
		l.scheduleProbe()
		j.results = append(j.results, l.probe.joint)
	}
}

// jointResult is what became of one link's part, in chunk bytes a second.
type jointResult struct {
	offered, sent, arrived float64
	slowed                 bool
}

func (s *Site) learnJointly() {
	j := &s.joint
	var offered, sent, arrived, unslowed float64
	silent := 0
	for _, r := range j.results {
		offered, sent, arrived = offered+r.offered, sent+r.sent, arrived+r.arrived
		if r.sent == 0 {
			silent++
		}
		if !r.slowed {
			unslowed += r.sent
		}
	}
	first := s.out.capacity == 0
	// A busy machine sends less than it is told to, and some lanes' parts before or after the rest.
	most := len(j.results) >= sureWitnesses && unslowed < 3*unslowedShare*sent && checkGain*arrived < sent
	if (unslowed < unslowedShare*sent && silent < len(j.results)/4+1) || most {
		s.out.believe(max(s.out.capacity, arrived))
		if s.in.capacity == 0 || !s.in.doubted { // most are the same both ways, and work soon shows if this one is not
			s.in.believe(max(s.in.capacity, arrived))
			s.in.doubted = false
		}
		s.out.doubted, *j = first, jointProbe{witnesses: len(j.results)}
		return
	}
	if sent < fedShare*offered && j.botched < mostFailures {
		j.results, j.botched = nil, j.botched+1
		return
	}
	if !first {
		s.forget()
	}
	*j = jointProbe{offered: max(j.offered, offered)}
	s.out.probed, s.in.probed = j.offered, j.offered
}

func (s *Site) forget() {
	s.out.believe(0)
	s.in.believe(0)
}
