package stage

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
)

// b1 has the only copy of its part from the moment that a1 restarts, and is silent from then on.
func pauseOnlyHolder(t *testing.T, length time.Duration) {
	performLull(t, 1, func(l *lull) {
		l.restart(&l.a1)
		plug := l.b1.unplug()
		l.end()
		time.Sleep(length)
		plug()
		l.survives()
	})
}

func TestAJobOutlivesAPauseOfTheOnlyHolderOfAPart(t *testing.T) {
	t.Parallel()
	pauseOnlyHolder(t, 25*time.Second)
}

func TestAJobOutlivesALongPauseOfTheOnlyHolderOfAPart(t *testing.T) {
	known.Issue(t, "paused-holder-is-given-up", "live hosts have every part, and a0 is told .*job is lost")
	pauseOnlyHolder(t, 45*time.Second)
}
