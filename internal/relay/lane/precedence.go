package lane

import "time"

// precedenceBurst is how much of a lane's time control frames may take at once.
const precedenceBurst = 50 * time.Millisecond

// Precedence lets control frames go ahead of chunks for up to half of a lane's time.
// Without that limit, enough of them would keep every chunk off the link. The zero value is ready.
type Precedence struct{ paidUntil time.Time }

// Wait returns how long until another control frame may go ahead.
func (p *Precedence) Wait(now time.Time) time.Duration {
	return max(p.paidUntil.Sub(now), 2*precedenceBurst) - 2*precedenceBurst
}

// Spend notes that a control frame has gone ahead, and how much of the lane's time it takes.
func (p *Precedence) Spend(now time.Time, takes time.Duration) {
	p.paidUntil = now.Add(max(p.paidUntil.Sub(now), 0) + 2*takes)
}
