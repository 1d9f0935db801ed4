package relay

import "time"

// A relay is behind if lateTicks in a row have each been lateTime late. A pause delays only one.
const (
	lateTime  = 200 * time.Millisecond
	lateTicks = 2
)

// lateness counts the ticks in a row that have been late.
type lateness int

func (l *lateness) note(late time.Duration) {
	*l++
	if late < lateTime {
		*l = 0
	}
}

func (l lateness) behind() bool { return l >= lateTicks }
