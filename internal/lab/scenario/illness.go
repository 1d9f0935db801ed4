package scenario

import (
	"cmp"
	"time"
)

// Illness is the sum of the faults on a machine that lives. The zero value is health.
type Illness struct {
	Loss            float64       // the share of the packets that it sends
	Delay           time.Duration // added to all that it sends
	MTU             int           // if not 0, larger packets that it sends vanish
	Mbps, PPS       float64       // if not 0, its limits while it runs
	Starved, Stolen float64       // shares of the time
}

// Add adds a fault, unless it is of another kind.
func (ill *Illness) Add(f Fault) {
	raise := func(share *float64) { *share += (1 - *share) * f.Pct / 100 }
	switch f.Do {
	case Loss:
		raise(&ill.Loss)
	case Starve:
		raise(&ill.Starved)
	case Steal:
		raise(&ill.Stolen)
	case Delay:
		ill.Delay += Milliseconds(f.Ms)
	case MTU:
		ill.MTU = min(cmp.Or(ill.MTU, f.Size), f.Size)
	case Slow:
		ill.Mbps = min(cmp.Or(ill.Mbps, f.Mbps), f.Mbps)
	case Packets:
		ill.PPS = min(cmp.Or(ill.PPS, f.PPS), f.PPS)
	}
}
