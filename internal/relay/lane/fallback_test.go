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

// A firewall that passes a few UDP packets a second brings the preferred lane up again and again. So does a link that blinks, but it stops TCP too.
func TestTheSecondLaneStandsInForOneThatKeepsFallingOnlyIfItDoesNotFallToo(t *testing.T) {
	for name, firewall := range map[string]bool{"a firewall": true, "outages": false} {
		synctest.Test(t, func(t *testing.T) {
			source := endless{make(chan State, 2000)}
			preferred, second := &puppet{running: make(chan struct{}, 1)}, &puppet{running: make(chan struct{}, 1)}
			f := NewFallback(source,
				func(s Source) Lane { preferred.Source = s; return preferred },
				func(s Source) Lane { second.Source = s; return second })
			go f.Run(t.Context())
			// pass returns for how many of so many tenths of a second the second lane carried.
			pass := func(tenths int, works func(tenth int) bool) (carried int) {
				for tenth := range tenths {
					time.Sleep(100 * time.Millisecond)
					preferred.Report(time.Now(), State{Up: works(tenth)})
					synctest.Wait()
					if state := (State{Up: true}); len(second.running) > 0 {
						if firewall || works(tenth) {
							state.Ping = 50 * time.Millisecond
						}
						second.Report(time.Now(), state)
					}
					if second.carries() || (!firewall && f.StandingIn()) {
						carried++
					}
				}
				return carried
			}
			if carried := pass(300, func(tenth int) bool { return tenth%5 < 3 }); (firewall && carried < 250) || (!firewall && carried > 0) {
				t.Errorf("with %s, the second lane carried for %d tenths of a second in 300", name, carried)
			}
			pass(200, func(int) bool { return true })
			if !preferred.carries() || len(second.running) > 0 {
				t.Errorf("after %s, the preferred lane has not taken over alone", name)
			}
		})
	}
}
