package relay

import (
	"slices"
	"time"
)

// clockReadings is how many of the lead's bulletins the clock is taken from.
const clockReadings = 8

// siteClock is the lead's wall clock, as another relay knows it. A trunk's lanes
// must pulse within a few milliseconds of each other, and that should not rest on NTP.
type siteClock struct {
	ahead []time.Duration // the lead's clock less this one, by each of the last bulletins
}

// follow takes the time that a bulletin was sent at.
func (c *siteClock) follow(now time.Time, sent time.Duration) {
	if len(c.ahead) == clockReadings {
		c.ahead = slices.Delete(c.ahead, 0, 1)
	}
	c.ahead = append(c.ahead, sent-time.Duration(now.UnixNano()))
}

// lead makes this relay's own clock the site's.
func (c *siteClock) lead() { c.ahead = c.ahead[:0] }

// read returns the time since 1970. A bulletin can only be late, so the one that puts the lead furthest ahead is best.
func (c *siteClock) read(now time.Time) time.Duration {
	own := time.Duration(now.UnixNano())
	if len(c.ahead) == 0 {
		return own
	}
	return own + slices.Max(c.ahead)
}
