package udp

import (
	"testing"
	"time"
)

// A burst of loss, or a policer's empty bucket, can take every try of a whole search.
func TestOnlyALastingLossOfLargePacketsIsReported(t *testing.T) {
	for lasts, want := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		l := newLink(t, 100*mbit, 50*ms)
		l.mtu = 1252
		f := l.addFlow()
		reported := false
		for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += 50 * ms {
			if elapsed >= lasts {
				l.mtu = ethernetPacket
			}
			l.run(50 * ms)
			reported = reported || f.sender.mtu.shortOf(1500) > 0
		}
		if reported != want {
			t.Errorf("large packets were lost for %v: reported is %v", lasts, reported)
		}
		if !want && f.sender.mtu.size != ethernetPacket {
			t.Errorf("3 s after the loss it sends %d bytes", f.sender.mtu.size)
		}
	}
}
