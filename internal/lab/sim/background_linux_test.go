package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestABackgroundStreamGivesWayToStepsAndStillAdvances(t *testing.T) {
	for _, uplinks := range []bool{false, true} {
		t.Run(fmt.Sprint("uplinks ", uplinks), func(t *testing.T) {
			c := beginCloud(t, uplinks, uplinks)
			size := 8 << 20
			if !uplinks {
				size *= 2
			}
			c.step(size)
			alone := c.step(size)
			b := behaviour{size: 1 << 40, piece: maxPiece, background: true}
			reader := &c.addFlow(c.hostAt[0][0], c.hostAt[1][0], 0, b, behaviour{piece: maxPiece}, false).ends[1]
			c.wait(2 * time.Second)
			rate := func(during func()) float64 {
				read, start := reader.read, c.now
				during()
				return float64(reader.read-read) / (c.now - start).Seconds() / cloudRate
			}
			var beside float64
			idle := rate(func() { c.wait(time.Second) })
			held := rate(func() { beside = float64(size) / c.job.step(size, 4, 0).Seconds() / cloudRate })
			t.Logf("steps at %.2f of a link alone, and %.2f beside the stream, which had %.2f at rest and %.2f during them", alone, beside, idle, held)
			c.expect(beside > alone/1.1, "the stream slowed the step by over a tenth")
			c.expect(idle > 0.75 && held > 0.02, "the stream left the links unused, or stood still")
		})
	}
}
