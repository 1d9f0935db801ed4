package udp

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/rival"
	"github.com/braid-net/braid/internal/lab/weather"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// The link is a rival.Path.
func (l *link) Now() time.Duration               { return l.now }
func (l *link) After(d time.Duration, do func()) { l.at(l.now+d, do) }

func (l *link) Carry() (roundTrip time.Duration, lost bool) {
	leaves, ok := l.enqueue(l.now, rival.PacketSize)
	if !ok || l.bursts.Advance(leaves) || l.chance(l.loss) {
		return 0, true
	}
	l.tally.rivals += rival.PacketSize
	return l.wander.Release(leaves) - l.now + 2*l.delay, false
}

// crowd is other tenants' TCP, and the queue that it has to fill.
type crowd struct {
	tcp    string
	flows  int
	buffer time.Duration
}

func (c crowd) String() string { return fmt.Sprintf("%d %s in %v", c.flows, c.tcp, c.buffer) }

var (
	crowds = []crowd{{"bbr", 1, 50 * ms}, {"bbr", 4, 20 * ms}, {"bbr", 4, 50 * ms}, {"bbr", 8, 200 * ms},
		{"cubic", 1, 200 * ms}, {"cubic", 4, 50 * ms}}
	usualCrowds = []crowd{{"bbr", 4, 50 * ms}, {"cubic", 4, 100 * ms}}
)

// eachCrowd runs a test on links that rivals have had to themselves for a while.
func eachCrowd(t *testing.T, crowds []crowd, test func(t *testing.T, l *link)) {
	if testing.Short() {
		t.Skip("minutes under the race detector, which has nothing to find in one goroutine")
	}
	for _, c := range crowds {
		t.Run(c.String(), func(t *testing.T) {
			t.Parallel()
			l := newLink(t, 100*mbit, 100*ms)
			l.buffer, l.jitter = c.buffer, ms/10 // on a crowded link, a lane naps for its pace: see Sender.Precise
			for range c.flows {
				l.rivals = append(l.rivals, rival.Start(c.tcp, l, l.rand))
			}
			l.run(6 * time.Second)
			test(t, l)
		})
	}
}

// busyTrunk adds lanes that rest for a moment, as a relay's do before a step, and then push.
func busyTrunk(l *link, lanes int, share float64) {
	l.lead.policy.Share = share
	for range lanes {
		l.addFlow()
	}
	l.run(2 * time.Second)
	for _, f := range l.flows {
		f.offer(endless)
	}
	l.run(8 * time.Second)
}

func (l *link) rivalShare(got tally) float64 {
	return float64(got.rivals) / got.span.Seconds() / l.rate
}

// wantShares checks the lanes' share of the link during a run, and that the rivals got at least theirs.
func wantShares(t *testing.T, l *link, got tally, least, most, rivals float64) {
	t.Helper()
	report, share := t.Logf, got.goodput()/l.best(l.rate)
	if share < least || share > most || l.rivalShare(got) < rivals {
		report = t.Errorf
	}
	report("at %v: lanes have %.2f (want %.2f to %.2f), rivals %.2f (want %.2f); queue %v",
		l.now, share, least, most, l.rivalShare(got), rivals, got.meanQueue().Round(ms))
}

func wantAboutHalf(t *testing.T, l *link) {
	t.Helper()
	wantShares(t, l, l.run(15*time.Second), 0.35, 0.7, 0.25)
}

func TestTakesAboutHalfBesideRivalsAndGivesItBack(t *testing.T) {
	eachCrowd(t, crowds, func(t *testing.T, l *link) {
		alone := l.rivalShare(l.run(10 * time.Second))
		if alone < 0.9 {
			t.Errorf("alone, the rivals take %.2f of the link", alone)
		}
		busyTrunk(l, 1, 0)
		wantAboutHalf(t, l)
		l.flows[0].offer(0)
		l.run(10 * time.Second) // CUBIC is slow to find room
		wantShares(t, l, l.run(10*time.Second), 0, 0, 0.9*alone)
	})
}

func TestReportsItsShareUntilTheRivalsLeave(t *testing.T) {
	eachCrowd(t, usualCrowds, func(t *testing.T, l *link) {
		busyTrunk(l, 1, 0)
		state := &l.lead.trunk
		if whole := state.Whole / l.best(l.rate); whole < 0.6 || whole > 1.4 || state.Capacity > 0.8*state.Whole {
			t.Errorf("it reports %+v of a link of %.0f", *state, l.best(l.rate))
		}
		for _, r := range l.rivals {
			r.Stop()
		}
		l.run(5 * time.Second)
		got := l.run(5 * time.Second)
		wantFull(t, l, got, l.rate, 0.9)
		wantShortQueue(t, got)
		if state.Whole != 0 {
			t.Errorf("it still reports a shared link: %+v", *state)
		}
	})
}

func TestTakesTheOperatorsShare(t *testing.T) {
	for _, share := range []float64{mesh.SpareShare, 0.25, mesh.MaxShare} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			eachCrowd(t, usualCrowds, func(t *testing.T, l *link) {
				const margin = 0.15
				busyTrunk(l, 1, share)
				wantShares(t, l, l.run(15*time.Second), share-margin, share+margin, 1-share-margin)
			})
		})
	}
}

func TestBacksOffWhenASharedLinkShrinks(t *testing.T) {
	eachCrowd(t, usualCrowds, func(t *testing.T, l *link) {
		busyTrunk(l, 1, 0)
		l.rate /= 4
		l.run(6 * time.Second)
		got := l.run(10 * time.Second)
		wantShares(t, l, got, 0.3, 0.75, 0.2)
		if offered := float64(got.offered) / got.span.Seconds() / l.rate; offered > 1 {
			t.Errorf("it sends %.2f times what the link now carries", offered)
		}
	})
}

func TestATrunkTakesHalfInAll(t *testing.T) {
	for _, lanes := range []int{2, 4} {
		t.Run(fmt.Sprint(lanes, " lanes"), func(t *testing.T) {
			eachCrowd(t, usualCrowds, func(t *testing.T, l *link) {
				busyTrunk(l, lanes, 0)
				wantAboutHalf(t, l)
			})
		})
	}
}

// roughen gives the link the worst jitter and bursts of the benchmarks.
func (l *link) roughen() {
	l.wander, l.bursts = weather.NewJitter(40*ms, l.rand), weather.NewBursts(40*ms, 0.02, l.rand)
}

func TestBearsJitterAndBurstsOfLoss(t *testing.T) {
	eachRTT(t, func(t *testing.T, rtt time.Duration) {
		l := newLink(t, 100*mbit, rtt)
		l.buffer = 50 * ms
		l.roughen()
		busyTrunk(l, 1, 0)
		wantShares(t, l, l.run(15*time.Second), 0.75, 1, 0)
		if f := l.flows[0]; f.downs > l.cuts || l.lead.trunk.Capacity < 0.6*l.best(l.rate) {
			t.Errorf("it reports %+v, and went down %d times", f.state, f.downs)
		}
	})
}

func TestTakesAboutHalfOfARoughLink(t *testing.T) {
	// Loss would keep CUBIC from filling the link.
	eachCrowd(t, []crowd{{"bbr", 4, 50 * ms}, {"bbr", 4, 200 * ms}}, func(t *testing.T, l *link) {
		l.roughen()
		busyTrunk(l, 1, 0)
		wantShares(t, l, l.run(20*time.Second), 0.3, 0.75, 0.2)
	})
}

// A lane that has been pushed too low to pulse must not take that for all that the link has.
func TestTakesItsShareAgainAfterAStorm(t *testing.T) {
	eachCrowd(t, crowds, func(t *testing.T, l *link) {
		busyTrunk(l, 1, 0)
		l.rate, l.loss = l.rate/100, 0.5
		l.run(5 * time.Second)
		l.rate, l.loss = 16*mbit, 0.001
		l.run(25 * time.Second)
		wantShares(t, l, l.run(10*time.Second), 0.25, 1, 0)
	})
}

// Beside rivals that overflow a short queue, a lane with brief bursts falls too low to pulse before it
// has judged them. It once stayed there, with too little even for its hosts to be heard.
func TestDoesNotStayFallenBesideRivals(t *testing.T) {
	const enoughToBeHeard = 0.03 // 30 kB/s
	l := newLink(t, 8*mbit, 4*ms)
	l.buffer = 10 * ms
	for range 4 {
		l.rivals = append(l.rivals, rival.Start("cubic", l, l.rand))
	}
	f := l.addFlow()
	f.size = func() int { return 1000 }
	l.run(2 * time.Second)
	for range 20 {
		f.offer(20)
		l.run(600 * ms)
	}
	f.offer(endless)
	l.run(3 * time.Second)
	wantShares(t, l, l.run(10*time.Second), enoughToBeHeard, 0.75, 0.2)
}

// The control frames are a tenth of the link. With all the parity that urgency asks for, they took the lane's whole share.
func TestControlFramesLeaveRoomOnACrowdedLossyLink(t *testing.T) {
	const every, chunk = 25 * ms, 1000
	l := newLink(t, 8*mbit, 20*ms)
	l.buffer, l.loss = 50*ms, 0.25
	for range 4 {
		l.rivals = append(l.rivals, rival.Start("bbr", l, l.rand))
	}
	f := l.addFlow()
	f.size = func() int { return chunk }
	l.run(2 * time.Second)
	f.offer(endless)
	l.run(8 * time.Second)
	before := f.backlog
	for range 10 * time.Second / every {
		f.chatter++
		f.wake()
		l.run(every)
	}
	if chunks := before - f.backlog; chunks < 100 || f.chatter > 0 {
		t.Errorf("%d chunks were sent, and %d control frames are waiting", chunks, f.chatter)
	}
}
