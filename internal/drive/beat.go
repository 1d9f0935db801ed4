package drive

import "time"

var firstBeat = time.Now()

// Beat is like time.After, but fires at the next multiple of period on a clock
// that the whole process shares. A relay has hundreds of periodic chores, and
// at rest it costs far more to wake for each than to do them all.
func Beat(period time.Duration) <-chan time.Time {
	return time.After(period - time.Since(firstBeat)%period)
}
