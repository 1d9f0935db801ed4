package stage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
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
	t.Parallel()
	pauseOnlyHolder(t, 45*time.Second)
}

func TestAJobOutlivesALongOutageOfASiteThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	for name, begin := range outages {
		for _, before := range []time.Duration{2 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, " ", before, " before"), func(t *testing.T) {
				performLull(t, 1, func(l *lull) {
					mend := begin(l)
					time.Sleep(before)
					l.restart(&l.a1)
					l.end()
					time.Sleep(2 * time.Minute)
					mend()
					l.survives()
				})
			})
		}
	}
}

// The new b0 has never heard b1, and the record does not say that b had caught up.
func TestAJobOutlivesAPauseOfTheOnlyHolderAmidItsFirstHostsRestart(t *testing.T) {
	t.Parallel()
	performLull(t, 1, func(l *lull) {
		plug := l.b1.unplug()
		l.restart(&l.b0)
		time.Sleep(3 * time.Second)
		l.restart(&l.a1)
		l.end()
		time.Sleep(45 * time.Second)
		plug()
		l.survives()
	})
}

// b1 is dead, and no relay has seen that.
func TestAWaitForTheOnlyHolderNamesItAndEndsWhenItIsStarted(t *testing.T) {
	t.Parallel()
	performLull(t, 1, func(l *lull) {
		l.b1.Kill()
		l.restart(&l.a1)
		l.end()
		time.Sleep(time.Minute)
		if said := fmt.Sprint(l.a0); l.a0.err() != nil || !strings.Contains(said, "host 1 may have the only copy") {
			l.Fatal("a0 does not wait for b1:", said)
		}
		l.restart(&l.b1)
		l.ends(l.a0, braid.ErrJobLost)
	})
}

// announceEnds kills processes, and puts that in their sites' rows as relays that had seen it would.
func (s *Stage) announceEnds(ended ...*Actor) {
	s.mu.Lock()
	actors := slices.Clone(s.actors)
	s.mu.Unlock()
	for _, e := range ended {
		e.Kill()
		s.endLifeline(e)
		for _, a := range actors {
			a.Driver.Do(func(time.Time) {
				row := &a.Core.Access.Table[e.Core.Self().Site]
				row.Ended = append(row.Ended, mesh.Ended{Host: e.Core.Self().ID, Process: e.Core.Process()})
			})
		}
	}
}
