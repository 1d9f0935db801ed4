package stage

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// lull is a job of two sites in which b has been left out, and has caught up. Every host computes, so b has not asked for a seat.
type lull struct {
	*Stage
	cfg            braid.JobConfig
	a0, a1, b0, b1 *pupil
	end            func() // they all go on
	b1GoesOn       chan struct{}
}

func performLull(t *testing.T, minSites int, play func(*lull)) {
	Perform(t, 2, 2, func(s *Stage) {
		var begun atomic.Bool
		over, b1GoesOn := make(chan struct{}), make(chan struct{})
		s.far, s.reserves = mesh.SetOf(1), true
		s.compute = func(p *pupil) {
			if p.fetched || begun.Load() {
				begun.Store(true)
				alone := map[mesh.Host]chan struct{}{hostOf(1, 1): b1GoesOn}
				select {
				case <-over:
				case <-alone[p.Core.Self()]:
				}
			}
		}
		l := &lull{Stage: s, b1GoesOn: b1GoesOn, end: sync.OnceFunc(func() { close(over) })}
		defer l.end()
		l.cfg = braid.JobConfig{Name: "run", MinSites: minSites, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
		l.a0, l.a1, l.b0, l.b1 = s.train(0, 0, l.cfg), s.train(0, 1, l.cfg), s.train(1, 0, l.cfg), s.train(1, 1, l.cfg)
		s.goOn(l.a0, l.b0)
		l.restart(&l.b1)
		s.Until("b has caught up", begun.Load, l.b0, l.b1)
		time.Sleep(2 * time.Second)
		if commits := len(l.a0.past()); len(l.b0.past()) != commits || len(l.b1.past()) != commits {
			s.Fatal("b is not level:", l.a0, l.b0, l.b1)
		}
		play(l)
	})
}

func (l *lull) restart(p **pupil) {
	self := (*p).Core.Self()
	(*p).Kill()
	*p = l.train(self.Site, int(self.ID), l.cfg)
}

// survives ends the lull, and fails unless all go on from the last commit.
func (l *lull) survives() {
	l.Helper()
	l.end()
	time.Sleep(10 * time.Second)
	if err := l.a0.err(); err != nil {
		l.Fatalf("live hosts have every part, and a0 is told %v", err)
	}
	l.goOn(l.a0, l.b0)
	l.goOn(l.a1, l.b1)
}

// outages has ways to put b out of touch. Each returns what ends it.
var outages = map[string]func(*lull) func(){
	"cut":       func(l *lull) func() { l.Split(1); return func() { l.Split() } },
	"b0 paused": func(l *lull) func() { return l.b0.unplug() },
	"b1 paused": func(l *lull) func() { return l.b1.unplug() },
}

func TestAJobOutlivesAShortOutageOfASiteThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	for name, begin := range outages {
		t.Run(name, func(t *testing.T) {
			performLull(t, 1, func(l *lull) {
				mend := begin(l)
				time.Sleep(2 * time.Second)
				l.restart(&l.a1)
				time.Sleep(2 * time.Second)
				mend()
				l.survives()
			})
		})
	}
}

// b is silent for 25 s at most. The callers come back at any time, so a may abort steps while it waits.
func TestAJobOutlivesDrawnOutagesOfASiteThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
			performLull(t, 1, func(l *lull) {
				mend := outages[slices.Sorted(maps.Keys(outages))[seed%3]](l)
				time.Sleep(upTo(5 * time.Second))
				l.restart(&l.a1)
				time.AfterFunc(upTo(20*time.Second), l.end)
				time.Sleep(upTo(20 * time.Second))
				mend()
				l.survives()
			})
		})
	}
}

func TestALastMemberDoesNotWaitForEverForASiteThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*lull) (left []*pupil){
		"b ends":    func(l *lull) []*pupil { l.announceEnds(l.b0.Actor, l.b1.Actor); return nil },
		"b1 ends":   func(l *lull) []*pupil { l.announceEnds(l.b1.Actor); return []*pupil{l.b0} },
		"b0 paused": nil,
	} {
		t.Run(name, func(t *testing.T) {
			performLull(t, 1, func(l *lull) {
				var left []*pupil
				var mend func()
				if fault == nil {
					mend = outages[name](l)
				} else {
					left = fault(l)
				}
				time.Sleep(2 * time.Second)
				l.restart(&l.a1)
				l.end()
				time.Sleep(35 * time.Second)
				if name == "b0 paused" { // b1 serves the missing part by itself
					l.goOn(l.a0)
					mend()
					l.survives()
					return
				}
				if !errors.Is(l.a0.err(), braid.ErrJobLost) || !errors.Is(l.a1.err(), braid.ErrJobLost) {
					l.Fatal("a has not been told:", l.a0, l.a1)
				}
				for _, p := range left {
					l.ends(p, braid.ErrJobLost)
				}
			})
		})
	}
}

// b has the state from before a's last commits, and must not go on from that.
func TestASiteThatHadCaughtUpDoesNotReviveAnOlderState(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*lull){"restart": func(l *lull) { l.restart(&l.a1) }, "close": (*lull).closeA} {
		t.Run(name, func(t *testing.T) {
			performLull(t, 1, func(l *lull) {
				l.Split(1)
				l.end()
				l.goOn(l.a0)
				leave(l)
				time.Sleep(5 * time.Second)
				l.Split()
				l.ends(l.b0, braid.ErrJobLost)
				l.ends(l.b1, braid.ErrJobLost)
				if len(l.b0.past()) > len(l.a0.past()) || !slices.Equal(l.b0.past(), l.a0.past()[:len(l.b0.past())]) {
					l.Fatal("there are two pasts:", l.a0.past(), l.b0.past())
				}
			})
		})
	}
}

func (l *lull) closeA() {
	Together(2, func(i int) { []*pupil{l.a0, l.a1}[i].joined().Close() })
}

func closeAmid(t *testing.T, outage string) {
	performLull(t, 1, func(l *lull) {
		mend := outages[outage](l)
		time.Sleep(2 * time.Second)
		l.closeA()
		time.Sleep(2 * time.Second)
		mend()
		l.end()
		time.Sleep(10 * time.Second)
		if err := l.b0.err(); err != nil {
			l.Fatalf("b has every commit, and is told %v", err)
		}
		l.goOn(l.b0)
		l.goOn(l.b1)
	})
}

func TestAJobOutlivesALastMemberThatClosesWhileASiteThatHasCaughtUpIsSilent(t *testing.T) {
	t.Parallel()
	closeAmid(t, "cut")
	closeAmid(t, "b0 paused")
}

func TestAJobOutlivesALastMemberThatClosesWhileAHostThatHasCaughtUpIsPaused(t *testing.T) {
	t.Parallel()
	closeAmid(t, "b1 paused")
}

func TestASiteThatHasCaughtUpGoesOnThoughTheLastMemberClosedAndEndedInACut(t *testing.T) {
	t.Parallel()
	performLull(t, 1, func(l *lull) {
		l.Split(1)
		time.Sleep(2 * time.Second)
		l.closeA()
		l.crash(l.a0, l.a1)
		time.Sleep(2 * time.Second)
		l.Split()
		l.end()
		l.goOn(l.b0)
	})
}

func TestAJobOutlivesTwoRestartsIfAHostThatHasCaughtUpHoldsThePart(t *testing.T) {
	t.Parallel()
	for minSites := 1; minSites <= 2; minSites++ {
		t.Run("", func(t *testing.T) {
			performLull(t, minSites, func(l *lull) {
				l.restart(&l.b0)
				time.Sleep(3 * time.Second)
				l.restart(&l.a1)
				time.Sleep(2 * time.Second)
				l.survives()
			})
		})
	}
}

// b1 is in Begin when b0 dies, and so keeps its part in reserve. a0 has the other.
func TestAJobOutlivesTwoRestartsIfAHostThatHasAskedForItsSeatHoldsThePart(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{0, 5 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint("b0 is down for ", down), func(t *testing.T) {
			performLull(t, 1, func(l *lull) {
				close(l.b1GoesOn)
				time.Sleep(time.Second)
				l.b0.Kill()
				back := make(chan *pupil, 1)
				time.AfterFunc(down, func() { back <- l.train(1, 0, l.cfg) })
				time.Sleep(3 * time.Second)
				l.restart(&l.a1)
				l.b0 = <-back
				time.Sleep(2 * time.Second)
				l.survives()
			})
		})
	}
}

func TestALossIsToldIfASiteThatHasCaughtUpLosesAHostForGood(t *testing.T) {
	t.Parallel()
	performLull(t, 1, func(l *lull) {
		l.announceEnds(l.b1.Actor)
		l.restart(&l.a1)
		l.end()
		l.ends(l.a0, braid.ErrJobLost)
	})
}
