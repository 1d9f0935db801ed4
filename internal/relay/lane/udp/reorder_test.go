package udp

import (
	"fmt"
	"testing"
	"time"
)

// Batches take turns on two source ports, as in Lane.send, and the second's route is longer. Nothing is lost.
func TestALaneFillsALinkWhoseRoutesDiffer(t *testing.T) {
	for _, c := range []struct {
		mbps float64
		skew time.Duration
	}{{200, 30 * ms}, {2000, 30 * ms}, {3900, 30 * ms}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			l := newLink(t, c.mbps*mbit, 60*ms)
			f, base, turn := l.addFlow(), l.delay, 0
			l.lose = func(packet []byte) bool {
				if &packet[0] == &l.buf[0] {
					turn = (turn + 1) % (2 + int(c.mbps/3000))
				}
				l.delay = base
				if turn == 1 {
					l.delay += c.skew
				}
				return false
			}
			f.alterAck = func(ack []byte) []byte {
				l.delay = base
				if len(ack) > min(MaxAck, minPacket) {
					t.Fatalf("an acknowledgement has %d bytes", len(ack))
				}
				return ack
			}
			f.offer(endless)
			l.run(3 * time.Second)
			share := l.run(2*time.Second).goodput() / l.best(l.rate)
			t.Logf("%.2f of the link, and a believed loss of %.3f", share, f.sender.rate.Loss())
			if share < 0.9 || f.sender.rate.Loss() > 0.01 {
				t.Fail()
			}
		})
	}
}
