package lane

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// trunk is a source that never runs dry.
type trunk struct {
	capacity  float64
	last      State
	delivered int
}

func (*trunk) Next(time.Time, bool) *wire.Frame { return new(wire.Frame) }
func (*trunk) Return(time.Time, *wire.Frame)    {}

func (k *trunk) Report(_ time.Time, s State) Advice {
	k.last, k.delivered = s, k.delivered+s.Delivered
	return Advice{Pace: mesh.Pace{Rate: k.capacity, Capacity: k.capacity, Probe: mesh.Probe{Rate: k.capacity}}, Cap: k.capacity}
}

type inert struct{}

func (inert) Run(ctx context.Context) { <-ctx.Done() }
func (inert) Wake()                   {}

func TestStripesShareALanesRateAndSpeakAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var k trunk
		var stripes []Source
		defer drive.Go(t.Context(), NewStripes(&k, 4, func(_ int, s Source) Lane {
			stripes = append(stripes, s)
			return inert{}
		}).Run)()
		for _, c := range []struct {
			capacity         float64 // in stripeRates
			down             int
			opened, carrying int
		}{{0.9, -1, 1, 1}, {2.5, -1, 3, 3}, {2.5, 1, 3, 2}, {100, -1, 4, 4}, {1.5, -1, 4, 2}, {0.1, -1, 4, 1}, {100, 0, 4, 1}} {
			k.capacity = c.capacity * stripeRate
			var rate, probe, limit, carrying float64
			for range 3 { // to open, to come up, and to hear of each other
				synctest.Wait()
				rate, probe, limit, carrying, k.delivered = 0, 0, 0, 0, 0
				for i, s := range stripes[:len(stripes):len(stripes)] {
					a := s.Report(time.Now(), State{Up: i != c.down, RTT: time.Duration(i), Delivered: 1, Feedback: mesh.Feedback{Through: int64(9 - i)}})
					synctest.Wait()
					probe += a.Pace.Probe.Rate
					if s.Next(time.Now(), false) != nil {
						rate, limit, carrying = rate+a.Pace.Rate, limit+a.Cap, carrying+1
					}
					if i > 0 && s.Next(time.Now(), true) != nil {
						t.Error("two stripes send control frames ahead of chunks")
					}
				}
			}
			for _, sum := range []float64{rate, probe, limit} {
				if sum < k.capacity*0.999 || sum > k.capacity*1.001 {
					t.Errorf("%+v: together they are to send %v of %v", c, sum, k.capacity)
				}
			}
			if len(stripes) != c.opened || int(carrying) != c.carrying {
				t.Errorf("%+v: %d are open, and %v carry", c, len(stripes), carrying)
			}
			if k.last.Up != (c.down != 0) || k.last.RTT != 0 || k.delivered != c.opened || k.last.Feedback.Through != int64(10-c.opened) {
				t.Errorf("%+v: the source has heard %+v, and of %d bytes", c, k.last, k.delivered)
			}
		}
	})
}
