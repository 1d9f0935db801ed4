package wan

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func TestSharesCountStepsAndGapsLessTheirFirstTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sc := pair(8, 0, 0) // a megabyte a second, and from 4 s on, two
		sc.Links[0].Mbps = scenario.Trace{{Mbps: 8}, {AtS: 4, Mbps: 16}}
		n := newNetwork(sc, Options{})
		other := &tenant{link: n.links[0]}
		n.tenants = []*tenant{other}
		receive := func(megabytes uint64, seconds time.Duration) {
			other.received.Add(megabytes * 1e6)
			time.Sleep(seconds * time.Second)
			synctest.Wait()
		}
		meter := n.NewShareMeter()
		receive(100, 5)
		n.StartClock(time.Now())
		meter.BeginStep()
		receive(1, 3)
		meter.EndStep()
		receive(100, 1) // too short a gap to count
		meter.BeginStep()
		receive(2, 3)
		meter.EndStep()
		if between := meter.Shares()[0].Between; between != nil {
			t.Errorf("a share of %g in no time", *between)
		}
		receive(100, 2)
		receive(9, 5)
		meter.BeginStep()
		got := meter.Shares()[0]
		if math.Abs(*got.InSteps-3.0/9) > 1e-9 || math.Abs(*got.Between-0.9) > 1e-9 {
			t.Errorf("%g in steps and %g between", *got.InSteps, *got.Between)
		}
	})
}
