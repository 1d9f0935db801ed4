package lane

import "time"

const (
	// ManyFalls is more than an outage or two explains.
	ManyFalls = 4
	// Falls are forgotten when the lane has stayed up for steadyTime.
	steadyTime = 5 * time.Second
)

// Falls counts how often in a row a lane has gone down soon after it came up. The zero value is ready.
type Falls struct {
	count   int
	upSince time.Time // zero while it is down
}

// Note takes each of the lane's reports, and returns the count.
func (f *Falls) Note(now time.Time, s State) int {
	up := !f.upSince.IsZero()
	if up && now.Sub(f.upSince) >= steadyTime {
		f.count = 0
	}
	switch {
	case s.Up && !up:
		f.upSince = now
	case up && !s.Up:
		f.upSince = time.Time{}
		if !s.Queued() {
			f.count++
		}
	}
	return f.count
}
