package rate

import (
	"fmt"

	"github.com/braid-net/braid/internal/proto/xp"
)

var xSay = xp.F("SAY", -1)

// Say is for an experiment.
func (l *Link) Say(n int, truth float64) {
	if float64(n) == xSay && l.trunk.Busy {
		fmt.Printf("%.3f true %.2f cap %.2f peak %.2f proof %.2f mode %d q %d calm %d full %d probing %v bucket %v/%v wav %v gain %.2f fed %v budget %.0f yields %v\n", l.trunk.Clock.Seconds()-float64(int(l.trunk.Clock.Seconds())/100*100), truth/1e6, l.capacity/1e6, l.peak/1e6, l.proof.most/1e6, l.mode, l.queue.Milliseconds(), l.calm.Milliseconds(), (l.trunk.Clock - l.fullAt).Milliseconds(), l.Probing(), l.hasBucket(), l.bucket.Milliseconds(), l.level.wavers(), l.gain(), l.restedAt != l.trunk.Clock, l.probe.budget.bytes/1e3, l.yields())
	}
}

// Tell is for an experiment.
func (l *Link) Tell(c float64) {
	if c > 0 && xSay < 0 {
		l.level = level{}
		l.setCapacity(c)
		l.become(own)
	}
}

var (
	xRise   = xp.B("RISE")
	xCalm   = xp.D("CALM", 75)
	xEvery  = xp.D("EVERY", 300)
	xBlind  = xp.F("BLIND", 4)
	xOver   = xp.F("OVER", 1.3)
	xBudget = xp.B("FREE")
)
var xEarly, xNoLevel = xp.B("EARLY"), xp.B("NOLEVEL")
