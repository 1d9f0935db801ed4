package drive

import (
	"context"
	"time"
)

// A relay has hundreds of periodic chores, and at rest it costs far more to wake
// for each than to do them all. So they are done on the beat: at a multiple of
// their period on the wall clock. Only efficiency depends on clocks agreeing.

// firstBeat is on the beat of any period that divides a minute, until the clock is set.
var firstBeat = NextBeat(time.Now(), time.Minute).Add(-time.Minute)

// NextBeat returns the first multiple of period after t.
func NextBeat(t time.Time, period time.Duration) time.Time {
	return t.Add(period - time.Duration(t.UnixNano())%period)
}

// Beat is like time.After, but fires on the beat. Setting the clock never shortens a period.
func Beat(period time.Duration) <-chan time.Time { return time.After(untilBeat(period)) }

func untilBeat(period time.Duration) time.Duration { return period - time.Since(firstBeat)%period }

// Every calls f on the beat, on a goroutine of its own, until stop is called, which waits for it.
func Every(period time.Duration, f func()) (stop func()) {
	return Go(context.Background(), func(ctx context.Context) {
		for Sleep(ctx, untilBeat(period)) == nil {
			f()
		}
	})
}

// Sleep waits for a while, or until ctx ends, and returns the context's error.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
