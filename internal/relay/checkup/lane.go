package checkup

import (
	"fmt"
	"time"
)

// Some trouble spares the LAN: a relay's own way out of the site, or one of a
// link's parallel fibres. It shows as a lane that is worse than a sibling's to the same site.

const (
	// Lanes of one link may be routed differently, so a lane is worse only if its round
	// trip is half as long again and laneLateBy more, or its loss twice as much and laneLoss more.
	laneLateBy = 50 * time.Millisecond
	laneLoss   = 0.01
	// It must be so for laneWorseFor, which outlasts a burst of loss, and the lanes' learning of a new route.
	laneWorseFor = time.Second
	// Only traffic measures loss, so a lossy lane gets another try after laneRest, doubled at each relapse.
	laneRest = 30 * time.Second
)

// LaneReading is what is known of one lane.
type LaneReading struct {
	RTT      time.Duration
	Loss     float64
	Carrying bool // so that Loss is up to date
	Ailing   bool
}

// Lane compares one of a relay's lanes with the one that would take its place. The zero value is well.
//
// A sibling that stands by may have an old figure for loss. It then gets the traffic,
// and if the link was to blame it soon finds the same loss, and gives the traffic back.
type Lane struct {
	sampled          time.Time
	lateFor, lossFor time.Duration
	restUntil        time.Time
	relapses         int
	outdoneFor       time.Duration // by a sibling that carried its traffic
	complaint        string
}

// Ailing reports whether traffic should avoid the lane.
func (l *Lane) Ailing() bool { return max(l.lateFor, l.lossFor) >= laneWorseFor }

// Complaint returns "" unless the lane is worse beyond doubt.
func (l *Lane) Complaint() string { return l.complaint }

// Compare takes the latest of both lanes.
func (l *Lane) Compare(now time.Time, own, other LaneReading) {
	elapsed := min(now.Sub(l.sampled), time.Second)
	l.sampled, l.complaint = now, ""

	l.lateFor += elapsed
	if own.RTT < other.RTT*3/2+laneLateBy {
		l.lateFor = 0
	}

	switch {
	case own.Loss < 2*other.Loss+laneLoss:
		l.lossFor, l.outdoneFor = 0, 0
	case l.lossFor >= laneWorseFor && now.After(l.restUntil):
		l.lossFor, l.relapses = 0, min(l.relapses+1, maxRelapses)
	case l.lossFor >= laneWorseFor && other.Carrying:
		l.outdoneFor += elapsed
	case l.lossFor < laneWorseFor && own.Carrying && !other.Ailing: // or the traffic would go to one that is known to be bad
		if now.Sub(l.restUntil) > forgiveAfter {
			l.relapses = 0
		}
		l.lossFor, l.restUntil = l.lossFor+elapsed, now.Add(laneRest<<l.relapses)
	}

	switch {
	case l.lateFor >= confirmAfter:
		late := (own.RTT - other.RTT).Round(10 * time.Millisecond)
		l.complaint = fmt.Sprintf("reaches other sites %d ms later than its siblings", late.Milliseconds())
	case l.outdoneFor >= confirmAfter:
		l.complaint = fmt.Sprintf("loses %.1f%% of the packets that it sends to other sites", 100*own.Loss)
	}
}
