package wan

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func TestABucketPassesAtOnceAndOnlyThenDoesTheQueueFill(t *testing.T) {
	const packet = 1000 // a millisecond of the link
	for _, queueMs := range []float64{0, 20} {
		q := newQueue(scenario.Link{Mbps: scenario.Trace{{Mbps: 8}}, QueueMs: &queueMs, BucketMs: 100.5}, 0)
		for _, at := range []time.Duration{time.Second, time.Minute} {
			var atOnce, delayed int
			for range 500 {
				switch leaves, fate := q.admit(at, 0, packet); {
				case fate != accepted:
				case leaves == at:
					atOnce++
				default:
					delayed++
				}
			}
			if atOnce != 100 || delayed != int(queueMs) {
				t.Errorf("with a queue of %v ms, at %v: %d passed at once and %d waited", queueMs, at, atOnce, delayed)
			}
		}
	}
}
