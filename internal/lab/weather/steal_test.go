package weather

import (
	"testing"
	"time"
)

func TestStealsClockCountsTheTimeThatItRuns(t *testing.T) {
	const tick, span = 10 * time.Microsecond, 4 * time.Second
	for _, share := range []float64{0, 0.2, 0.75, 0.99} {
		s := NewSteal(share, 7)
		var ran, longest time.Duration
		for at := time.Duration(0); at < span; at += tick {
			wait := s.Wait(at)
			if wait < 0 || s.Wait(at+wait) != 0 || s.Stop(at) <= at+wait || (s.Ran(at)-ran).Abs() > span/StealPeriod*tick {
				t.Fatalf("%v stolen, at %v: it waits %v, stops at %v, and has run %v where %v were seen", share, at, wait, s.Stop(at), s.Ran(at), ran)
			}
			if wait == 0 {
				ran += tick
			}
			longest = max(longest, wait)
		}
		stolen := time.Duration(share * float64(StealPeriod))
		if s.Ran(span) != span/StealPeriod*(StealPeriod-stolen) || longest < stolen*3/2 || longest > 2*stolen {
			t.Errorf("%v stolen: it ran for %v of %v, and was stopped for up to %v", share, s.Ran(span), span, longest)
		}
	}
}
