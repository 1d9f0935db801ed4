package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Hosts can tell that a way damages frames, but not on which link, nor in which direction. Gossip can: it crosses one
// link, and has a check of its own. So a lead says in its row whose gossip arrives damaged, and that site moves its lane.

const (
	// Each damaged table adds garbleWeight, and each sound one takes 1 away. So it takes three, and more than one in five.
	garbleWeight = 4
	garbleLimit  = 3 * garbleWeight
	// The count is forgotten after garbleLife, which is well within a new partner's trialTime.
	garbleLife = 3 * access.IdlePeriod
)

// garbling is how much of one neighbour's gossip has been damaged lately.
type garbling struct {
	count int
	at    time.Time // of the last that was
}

func (g *garbling) note(now time.Time, damaged bool) {
	if now.Sub(g.at) >= garbleLife {
		g.count = 0
	}
	if damaged {
		g.count, g.at = min(g.count+garbleWeight, garbleLimit+garbleWeight), now
	} else {
		g.count = max(g.count-1, 0)
	}
}

// garbled returns the sites whose gossip keeps arriving damaged.
func (ld *lead) garbled(now time.Time) (sites mesh.SiteSet) {
	for _, o := range ld.fw.outlets {
		if g := ld.hearing[o.to].garbling; g.count >= garbleLimit && now.Sub(g.at) < garbleLife {
			sites = sites.With(o.to)
		}
	}
	return sites
}

// garbledAt reports whether a neighbour has just said that this site's does, while one lane carries the trunk.
// Hosts use a wider trunk's other lanes already, and find out for themselves when the relay is well again.
func (ld *lead) garbledAt(now time.Time, to mesh.Site) bool {
	return ld.rows[to].Garbled.Has(ld.cfg.Site) && now.Sub(ld.written[to]) < missedAge && ld.fw.outlets[to].width <= 1
}
