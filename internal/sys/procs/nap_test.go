package procs

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestNapsLetOthersRunAndThenEnd(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	naps := &napper{longest: hostRound, wake: make(chan struct{}, 1)}
	var napping sync.WaitGroup
	napping.Go(func() { naps.run(ctx) })
	for i := range 50 {
		naps.follow(float64(i%10)/10, 1)
		time.Sleep(time.Millisecond)
	}
	cancel()
	napping.Wait()
}

func TestTheRoundFollowsTheLoadAndTheMostPressingWork(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name   string
		load   float64
		procs  int
		slacks []time.Duration
		want   time.Duration
	}{
		{"at rest", 0.03, 1, nil, 0},
		{"the shortest batch decides", 0.5, 1, []time.Duration{ms, ms / 2, 2 * ms}, ms / 2},
		{"and is then forgotten", 0.05, 1, nil, relayRound},
		{"a short round would gather nothing", 0.1, 1, []time.Duration{ms / 2}, 0},
		{"work that cannot wait", 0.7, 1, []time.Duration{0}, 0},
		{"a long round would hold too much", 0.5, 1, nil, 2 * ms},
		{"work that can wait long", 0.2, 1, []time.Duration{time.Second}, relayRound},
		{"two processors", 1, 2, nil, 0},
	} {
		naps := &napper{longest: relayRound}
		for _, slack := range c.slacks {
			Hurry(slack)
		}
		if napping := naps.follow(c.load, c.procs); naps.allowed() != c.want || napping != (c.want > 0) {
			t.Errorf("%s: a round of %v, want %v", c.name, naps.allowed(), c.want)
		}
	}
}

func TestHurryShortensTheVeryNextRound(t *testing.T) {
	defer haste.Store(0)
	naps := &napper{longest: relayRound}
	naps.follow(0.5, 1)
	Hurry(time.Millisecond)
	if got := naps.allowed(); got != time.Millisecond {
		t.Errorf("a round of %v", got)
	}
}

// Neither is ever read, so each wait ends only if the kernel announces every ring anew.
func TestBellsRingEveryTime(t *testing.T) {
	door, timer, done := newDoorbell(), NewTimer(), make(chan struct{})
	defer door.close()
	defer timer.Close()
	go func() {
		defer close(done)
		for range 20 {
			door.wait(time.Hour)
			timer.Sleep(time.Microsecond, relayRound)
		}
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Error("a bell has not rung")
	}
}
