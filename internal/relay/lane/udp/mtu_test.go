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

// A full chunk's shards are a little smaller than padding.
func TestALaneWhoseShardsArriveIsNotChoked(t *testing.T) {
	m := mtuSearch{size: minPacket}
	m.watchForChoking(0, minPacket, false, false)
	for i := range 100 * chokedPackets {
		m.watchForChoking(time.Duration(i)*ms, minPacket-20, i%10 > 0, false)
	}
	if m.choked {
		t.Error("it is choked by the loss of a tenth")
	}
}

func TestADoubtedSizeIsTriedOnlyAsOftenAsTheLinkCanBear(t *testing.T) {
	l := newLink(t, 10e3, 40*ms)
	l.buffer = 30 * time.Second
	f := l.addFlow()
	l.run(time.Minute)
	l.delay = time.Second
	l.run(time.Minute)
	f.sender.mtu.size, f.sender.mtu.doubted = ethernetPacket, ethernetPacket
	f.poll()
	got := l.run(1900 * ms) // so none has been answered yet
	tries, padding := 0, 0
	for i := range f.sender.sent.Len() {
		switch p := f.sender.sent.At(i); p.why {
		case sentProbe:
			tries++
		case sentPadding:
			padding += int(p.size) + ipOverhead
		}
	}
	const oneProbe = 30e3
	if padding > oneProbe || got.offered-padding > 19e3 {
		t.Errorf("it has sent %d bytes, of which %d probe the rate", got.offered, padding)
	}
	if tries == 0 || tries*ethernetPacket > 10e3 {
		t.Errorf("it has tried that size %d times in 2 s", tries)
	}
}

func TestSizeExplainsNoLossOfPacketsLikeThoseThatArrive(t *testing.T) {
	const shard = ethernetPacket - 30
	m := mtuSearch{size: ethernetPacket}
	m.observe(0, ethernetPacket, false, false)
	if m.tooLarge(doubtTime/2, shard) || !m.tooLarge(doubtTime, shard) {
		t.Error("size is to be blamed once none has arrived for doubtTime, and no sooner")
	}
	m.observe(doubtTime, shard, true, false)
	if m.tooLarge(doubtTime, shard) {
		t.Error("size is blamed, though one as large has arrived")
	}
}
