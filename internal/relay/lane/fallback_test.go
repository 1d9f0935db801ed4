package lane

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// puppet is a lane that the test speaks for.
type puppet struct {
	Source
	running chan struct{} // holds one item while Run runs
}

func (p *puppet) Wake() {}

func (p *puppet) Run(ctx context.Context) {
	p.running <- struct{}{}
	<-ctx.Done()
	p.Report(time.Now(), State{})
	<-p.running
}

func (p *puppet) carries() bool { return len(p.running) > 0 && p.Next(time.Now(), false) != nil }

type endless struct{ states chan State }

func (endless) Next(time.Time, bool) *wire.Frame { return new(wire.Frame) }
func (endless) Return(time.Time, *wire.Frame)    {}

func (e endless) Report(_ time.Time, s State) Advice {
	e.states <- s
	return Advice{}
}

func TestTheSecondLaneStandsInWheneverThePreferredOneIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := endless{make(chan State, 8)}
		preferred, second := &puppet{running: make(chan struct{}, 1)}, &puppet{running: make(chan struct{}, 1)}
		f := NewFallback(source,
			func(s Source) Lane { preferred.Source = s; return preferred },
			func(s Source) Lane { second.Source = s; return second })
		go f.Run(t.Context())
		time.Sleep(2 * fallbackTime)
		preferred.Report(time.Now(), State{})
		second.Report(time.Now(), State{Up: true, RTT: 2})
		if preferred.carries() || !second.carries() || (<-source.states).RTT != 2 {
			t.Fatal("the second lane does not stand in alone")
		}
		preferred.Report(time.Now(), State{Up: true, RTT: 1})
		synctest.Wait()
		if !preferred.carries() || len(second.running) > 0 || (<-source.states).RTT != 1 || len(source.states) > 0 {
			t.Fatal("the preferred lane has not taken over, or the second reported the lane as down")
		}
		preferred.Report(time.Now(), State{})
		time.Sleep(2 * fallbackTime)
		if (<-source.states).Up || !second.carries() || !f.StandingIn() {
			t.Fatal("the second lane does not stand in for one that has stopped working")
		}
	})
}
