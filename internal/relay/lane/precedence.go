package lane

import "time"

// precedenceBurst is how much of a lane's time control frames may take at once.
const precedenceBurst = 50 * time.Millisecond

// Precedence lets control frames go ahead of chunks for up to two thirds of a lane's time, or half of a Slow one's.
// Without that limit, enough of them would keep every chunk off the link. The zero value is ready.
type Precedence struct{ paidUntil time.Time }

// Wait returns how long until another control frame may go ahead.
func (p *Precedence) Wait(now time.Time) time.Duration {
	return max(p.paidUntil.Sub(now), 2*precedenceBurst) - 2*precedenceBurst
}

// Spend notes that control frames have gone ahead, on a lane that sends rate bytes a second.
func (p *Precedence) Spend(now time.Time, bytes int, rate float64) {
	share := 2.0 / 3
	if rate < Slow {
		share = 0.5
	}
	p.paidUntil = now.Add(max(p.paidUntil.Sub(now), 0) + time.Duration(float64(bytes)/rate/share*float64(time.Second)))
}
