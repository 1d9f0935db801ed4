package drive

import (
	"sync"
	"testing"
	"time"
)

type counter struct{ ticks, turns int }

func (c *counter) Tick(time.Time)      { c.ticks++ }
func (c *counter) Deadline() time.Time { return time.Now() }

func TestTurnsNeverOverlapHoweverTheLockIsTaken(t *testing.T) {
	const takers, each = 6, 200
	c := new(counter)
	d := New(c, nil)
	var taking sync.WaitGroup
	for taker := range takers {
		lock := []func() time.Time{d.Lock, d.LockEagerly}[taker%2]
		taking.Go(func() {
			for turn := range each {
				lock()
				was := c.turns
				if turn%20 == 0 {
					time.Sleep(2 * spinTime)
				}
				c.turns = was + 1
				d.Unlock()
			}
		})
	}
	taking.Wait()
	d.Stop()
	ticks := c.ticks
	d.Do(func(time.Time) {})
	time.Sleep(time.Millisecond)
	if c.turns != takers*each || ticks == 0 || c.ticks != ticks {
		t.Errorf("%d turns of %d, %d ticks, and %d after the end", c.turns, takers*each, ticks, c.ticks-ticks)
	}
}
