package relay

import "time"

// A relay is behind if lateTicks in a row have each been lateTime late. A pause delays only one.
// It has stalled for stallMemory after any such tick, in which the packets that waited for it are accounted for.
const (
	lateTime    = 200 * time.Millisecond
	lateTicks   = 2
	stallMemory = 2 * time.Second
)

// lateness is how a relay's ticks have kept time.
type lateness struct {
	inARow int
	last   time.Time // that was late
}

func (l *lateness) note(now, due time.Time) {
	if now.Sub(due) < lateTime {
		l.inARow = 0
		return
	}
	l.inARow, l.last = l.inARow+1, now
}

func (l lateness) behind() bool { return l.inARow >= lateTicks }

func (l lateness) stalled(now time.Time) bool { return now.Sub(l.last) < stallMemory }
