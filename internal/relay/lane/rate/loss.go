package rate

import (
	"math"
	"time"
)

const (
	// Until it has been measured, loss is taken to be firstLoss, as if seen over firstWeight bytes.
	firstLoss   = 0.01
	firstWeight = 100 * packetSize
	mostWeight  = 5000 * packetSize
	// On a shallow link, only pulses can show more than usualChance to be chance: it may be tenants' overflow.
	usualChance = 0.03
	// More than mostChance is far likelier to be overload than chance.
	mostChance = 0.25
	// A sample is lossy if it lost lossMargin more than chance does, beyond what its few packets explain.
	lossMargin = 0.01
	// Loss is overflow once lossy samples lead the others by overflowSamples. An outage spoils two, however long it is.
	overflowSamples = 3
	// recentMemory is short beside the second for which a tenant takes to make room.
	recentMemory = 150 * time.Millisecond
)

// loss tells chance and outages, which sending less does not cure, from overflow.
type loss struct {
	chance float64
	weight float64 // the bytes behind that figure
	recent float64 // from any cause

	lead        int // of the lossy samples over the others
	overflowing bool
}

// excessive reports whether more was lost than chance explains.
func (l *loss) excessive(sent, lost float64) bool {
	expected := l.chance * sent
	return lost > expected+lossMargin*sent+packetSize+2*math.Sqrt(expected*packetSize)
}

// observe takes a sample, and reports whether the link overflowed during it.
func (l *loss) observe(s sample, longQueue, pressing bool) (overflowed bool) {
	if s.sent > 0 {
		l.recent += (s.lost/s.sent - l.recent) * weight(scale(s.span, min(s.sent/s.ordered, 1)), recentMemory)
	}
	// A slow link has too few packets in one sample to tell.
	lasting := s.sent < firstWeight && s.lost > l.chance*s.sent && l.recent > 2*l.chance+usualChance
	if l.excessive(s.sent, s.lost) || lasting {
		l.lead = min(l.lead+1, overflowSamples)
		l.overflowing = l.overflowing || longQueue || l.lead == overflowSamples
		return l.overflowing
	}
	l.lead = max(l.lead-1, 0)
	l.overflowing = l.overflowing && l.lead > 0
	// A little overflow must not pass for chance, and so earn the link more.
	if (!pressing && !longQueue) || l.recent < l.chance/2 {
		l.learn(s.sent, s.lost)
	}
	return false
}

func (l *loss) learn(sent, lost float64) {
	if sent > 0 {
		l.chance = min(max(l.chance+(lost-l.chance*sent)/(sent+l.weight), 0), mostChance) // rounding can take it below 0
		l.weight = min(l.weight+sent, mostWeight)
	}
}

// passed returns the bytes that the link spent time on, if all that chance does not explain was overflow.
func (l *loss) passed(sent, lost float64) float64 { return min(sent, (sent-lost)/(1-l.chance)) }
