package rate

import (
	gotest "testing" // a mode has that name
	"time"
)

func TestARestTakesNothingFromTheBudget(t *gotest.T) {
	var b Budget
	b.Earn(time.Second, 1e9)
	earned := b.bytes
	for clock := time.Second; clock < time.Minute; clock += time.Second / 2 {
		b.Earn(clock, 0)
	}
	if b.bytes != earned || earned == 0 {
		t.Errorf("of %.0f, a rest has left %.0f", earned, b.bytes)
	}
}
