package why

import "time"

// clock is what is known of a node's: when it read zero, by the asker's. The node read it between the sending of a question and the
// arrival of its answer, so each answer bounds that time, and the middle of the bounds is right if the two ways are equally long.
type clock struct {
	life             int64
	earliest, latest time.Time
}

func (c *clock) known() bool { return !c.latest.IsZero() }

// learn reports whether the answer is from the same process as the first.
func (c *clock) learn(call *call) bool {
	earliest, latest := call.sent.Add(-call.answer.Clock), call.heard.Add(-call.answer.Clock)
	if !c.known() {
		*c = clock{call.answer.Life, earliest, latest}
	}
	if call.answer.Life != c.life {
		return false
	}
	if earliest.After(c.earliest) {
		c.earliest = earliest
	}
	if latest.Before(c.latest) {
		c.latest = latest
	}
	return true
}

// doubt returns the most by which a time can be wrong.
func (c *clock) doubt() time.Duration { return c.latest.Sub(c.earliest).Abs() / 2 }

func (c *clock) zero() time.Time { return c.earliest.Add(c.latest.Sub(c.earliest) / 2) }

// ours returns a time of the node's on the asker's clock, and theirs the reverse.
func (c *clock) ours(t time.Duration) time.Time   { return c.zero().Add(t) }
func (c *clock) theirs(t time.Time) time.Duration { return max(t.Sub(c.zero()), 0) }
