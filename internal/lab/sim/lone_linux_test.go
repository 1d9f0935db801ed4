package sim

import (
	"testing"
	"time"
)

// Its writer offers only a piece at a time, and a third of what the links can carry is on paths 100 ms longer than the shortest.
func TestALoneStreamFillsItsLongPathsToo(t *testing.T) {
	heavy(t)
	c := beginCalls(t, cluster(6, 2, 1), standard(t, "larkspur").Scale(100), 0)
	got := c.time("send", 100e6, 1, 0, 1, time.Second)
	t.Log(got)
	c.expect(got.overFloor() < 1.8, "%v", got) // 2.2 on the short paths alone
}
