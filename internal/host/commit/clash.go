package commit

import "time"

// clash follows a neighbour that runs the other kind of job under this one's name, elastic or fixed.
type clash struct{ first, last time.Time }

func (c *clash) note(now time.Time) {
	if now.Sub(c.last) >= quietAfter && c.last.Sub(c.first) < handover {
		c.first = now
	}
	c.last = now
}

// certain reports whether that has outlasted a job that is closing, and for so long that the neighbour is certain too.
func (c *clash) certain(now time.Time) bool {
	return c.last.Sub(c.first) >= handover && now.Sub(c.first) >= handover+quietAfter
}
