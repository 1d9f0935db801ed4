package reduce

import (
	"testing"
	"time"
)

func TestNewsOfAnOverloadDoesNotGoRoundALeaderAndItsAdder(t *testing.T) {
	p := newPartyOf(3, 2, nil, Config{Schedule: Trees}, 1).drawAdders(1)
	p.members[0].job.spareUntil(p.now.Add(rawHold))
	for view := range uint64(8) {
		dsts, _ := p.begin(1+view, large)
		p.run(1e6)
		p.demandSums(t, dsts)
		p.now = p.now.Add(rawHold/2 + time.Millisecond)
	}
	for _, m := range p.hosts {
		if p.now.Before(m.job.rawUntil) {
			t.Errorf("%v still sends raw, long after any host was overloaded", m.Self())
		}
	}
}
