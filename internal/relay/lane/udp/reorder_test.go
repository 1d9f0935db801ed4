package udp

import (
	"fmt"
	"math/rand/v2"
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

// sprayed returns a lane at rest on a link that deals each packet to one of two routes, both ways.
func sprayed(t *testing.T, seed uint64, skew time.Duration) (*link, *flow) {
	l := newLink(t, 60*mbit, 60*ms)
	l.buffer, l.rand = 50*ms, rand.New(rand.NewPCG(seed, 0))
	f, base := l.addFlow(), l.delay
	deal := func() { l.delay = base + time.Duration(l.rand.IntN(2))*skew }
	l.lose = func([]byte) bool { deal(); return false }
	f.alterAck = func(ack []byte) []byte { deal(); return ack }
	l.run(3 * time.Second)
	return l, f
}

func TestALinkThatSpraysPacketsIsNotCalledShared(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l, f := sprayed(t, seed, 25*ms)
			for step := range 8 {
				f.offer(210)
				for range 150 {
					l.run(20 * ms)
					if l.lead.trunk.Whole != 0 {
						t.Fatalf("it is in step %d, at %v", step, l.now)
					}
				}
			}
			f.wantAll(1)
		})
	}
}
