package sim

import (
	"testing"
	"time"
)

func TestARefusedChunkOfAStreamThatIsReadGoesAgain(t *testing.T) {
	heavy(t)
	cfg := cluster(2, 1, 2)
	cfg.coarse = true
	cfg.link = func(int, int) linkSpec {
		return linkSpec{capacity: 50e6, delay: 20 * time.Millisecond, defects: defects{loss: 0.01}}
	}
	s := begin(t, cfg)
	sender, neighbour, crowded, other := s.hostAt[0][0], s.hostAt[0][1], s.hostAt[1][0], s.hostAt[1][1]
	reader := behaviour{piece: 256 << 10}
	small := s.addFlow(sender, crowded, 0, behaviour{size: 1 << 50, piece: 8 << 10, pace: 10 * time.Millisecond}, reader, false)
	busy := s.addFlow(sender, other, 0, behaviour{size: 1 << 50, piece: 256 << 10}, reader, false)
	for i := range 2000 {
		s.addFlow(neighbour, crowded, time.Duration(i)*10*time.Millisecond,
			behaviour{size: 640 << 10, piece: 64 << 10}, behaviour{piece: 64 << 10, stall: time.Hour}, false)
	}
	s.wait(3 * time.Second)

	end := &small.ends[1]
	var look func() // its reader takes all that has come, every 20 ms
	look = func() {
		end.stalled = false
		end.readSome()
		end.stalled = true
		crowded.process.after(20*time.Millisecond, look)
	}
	crowded.process.after(0, look)

	s.wait(60 * time.Second)
	before, busyBefore := end.read, busy.ends[1].read
	s.wait(60 * time.Second)
	got, busyGot := end.read-before, busy.ends[1].read-busyBefore
	t.Logf("in a minute the small stream delivered %d bytes, and the busy one %d", got, busyGot)
	if got == 0 {
		busy.ends[1].stalled = true
		s.wait(20 * time.Second)
		t.Errorf("a stream that is being read stood still for a minute; once the busy one had stopped, it delivered %d bytes", end.read-before)
	}
}

func TestStalledReadersHoldBackNoStreamToAnotherHost(t *testing.T) {
	heavy(t)
	cfg := cluster(3, 1, 1)
	cfg.coarse = true
	cfg.link = func(int, int) linkSpec { return linkSpec{capacity: 50e6, delay: 50 * time.Millisecond} }
	s := begin(t, cfg)
	from, stalled, healthy := s.hostAt[0][0], s.hostAt[1][0], s.hostAt[2][0]
	send := func() time.Duration {
		began := s.now
		s.delivered(s.addFlow(from, healthy, 0, behaviour{size: 16 << 20, piece: 64 << 10}, behaviour{piece: 64 << 10}, false))
		return s.now - began
	}
	alone := send()
	for range 2000 {
		s.addFlow(from, stalled, 0, behaviour{size: 2 << 20, piece: 64 << 10}, behaviour{piece: 64 << 10, stall: time.Hour}, false)
	}
	s.wait(20 * time.Second)
	if beside := send(); beside > 4*alone {
		t.Errorf("16 MiB took %v alone, and %v beside stalled readers at another site", alone, beside)
	}
}
