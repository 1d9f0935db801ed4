package udp

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// anySize draws sizes that are spread over every scale, up to the largest frame.
func anySize(l *link) func() int {
	const most = wire.MaxFrame - 15
	return func() int { return min(l.rand.IntN(1<<(1+l.rand.IntN(17))), most) }
}

func TestEveryFrameArrivesExactlyOnce(t *testing.T) {
	for name, spoil := range map[string]func(*link){
		"clean":       func(*link) {},
		"loss":        func(l *link) { l.loss = 0.1 },
		"duplication": func(l *link) { l.duplicate = 0.3 },
		"reordering":  func(l *link) { l.reorder = 0.2 },
		"corruption":  func(l *link) { l.corrupt = 0.05 },
		"jumbo":       func(l *link) { l.mtu, l.loss = maxPacket, 0.05 },
		"everything":  func(l *link) { l.loss, l.duplicate, l.reorder, l.corrupt = 0.05, 0.1, 0.1, 0.02 },
	} {
		for _, flags := range []wire.Flags{0, wire.Urgent} {
			t.Run(fmt.Sprint(name, "/flags=", flags), func(t *testing.T) {
				l := newLink(t, 100*mbit, 80*ms)
				spoil(l)
				f := l.addFlow()
				f.size, f.flags = anySize(l), flags
				f.offer(2000)
				l.run(20 * time.Second)
				f.wantAll(1)
			})
		}
	}
}

func TestReplayedPacketsDoNothing(t *testing.T) {
	l := newLink(t, 100*mbit, 30*ms)
	var recorded [][]byte
	l.lose = func(packet []byte) bool {
		recorded = append(recorded, bytes.Clone(packet))
		return false
	}
	f := l.addFlow()
	f.offer(2 * replayWindow / 40) // so that some have left the window, and some not
	l.run(10 * time.Second)
	old := recorded
	l.run(time.Second) // until the last of them has arrived
	for i, packet := range old {
		if f.receiver.Receive(f.farNow(), packet) == nil {
			t.Fatalf("packet %d was taken again", i)
		}
	}
	if ack := f.receiver.Ack(f.farNow().Add(time.Minute), nil); len(ack) > 0 {
		t.Error("replayed packets were answered")
	}
	f.wantAll(1)
}

func TestReplayedAndReflectedAcknowledgementsAreRejected(t *testing.T) {
	f := &flow{link: newLink(t, mbit, ms), lead: new(lead)}
	s, r := NewSender(7, testKeys, f, origin), NewReceiver(7, testKeys, f.deliver, origin)
	ping, _ := s.Poll(origin, f.link.buf)
	if s.Receive(origin, bytes.Clone(ping)) == nil {
		t.Error("the sender took its own packet for an acknowledgement")
	}
	if NewReceiver(8, testKeys, f.deliver, origin).Receive(origin, bytes.Clone(ping)) == nil {
		t.Error("another lane took the packet")
	}
	if err := r.Receive(origin, ping); err != nil {
		t.Fatal(err)
	}
	ack := r.Ack(origin, nil)
	if err := s.Receive(origin.Add(ms), bytes.Clone(ack)); err != nil {
		t.Fatal(err)
	}
	if s.Receive(origin.Add(2*ms), ack) == nil {
		t.Error("an acknowledgement was taken twice")
	}
}

func TestKeysChangeWithTheEpoch(t *testing.T) {
	l := newLink(t, 100*mbit, 30*ms)
	l.loss, l.reorder = 0.02, 0.2
	const start = 1<<epochBits - 100
	used := make(map[[2]any]bool)
	keys := func(acks bool, epoch uint32) []byte {
		used[[2]any{acks, epoch}] = true
		return testKeys(acks, epoch)
	}
	f := &flow{link: l, lead: l.lead, size: anySize(l)}
	f.sender, f.receiver = NewSender(1, keys, f, f.now()), NewReceiver(1, keys, f.deliver, f.farNow())
	f.sender.first, f.receiver.acks = start, start
	f.offer(2000)
	l.run(10 * time.Second)
	f.wantAll(1)
	if len(used) != 4 {
		t.Errorf("keys used: %v; want two epochs in each direction", used)
	}
}

// A lane of 10 Gbit/s sends 2^40 packets in 15 days.
func TestPacketNumbersOutgrowTheirPlaceInTheHeader(t *testing.T) {
	l := newLink(t, 100*mbit, 30*ms)
	l.loss, l.reorder = 0.02, 0.2
	const start = 1<<numberBits - 100
	f := &flow{link: l, lead: l.lead, size: anySize(l)}
	f.sender, f.receiver = NewSender(2, testKeys, f, f.now()), NewReceiver(2, testKeys, f.deliver, f.farNow())
	f.sender.first, f.receiver.packets.newest = start, start-1
	f.sender.lastAck, f.receiver.acks = start, start
	f.sender.late, f.receiver.late.count = math.MaxUint32-3, math.MaxUint32-3
	f.offer(2000)
	l.run(10 * time.Second)
	f.wantAll(1)
}

func TestEndlessControlFramesLeaveRoomForChunks(t *testing.T) {
	l := newLink(t, 20*mbit, 30*ms)
	f := busyLane(l)
	before := f.backlog
	f.chatter = endless
	l.run(5 * time.Second)
	if share := float64((before-f.backlog)*wire.ChunkSize) / (5 * l.rate); share < 0.25 || share > 0.75 {
		t.Errorf("chunks had %.2f of the link", share)
	}
}

func TestFrameIDsWrap(t *testing.T) {
	l := newLink(t, 100*mbit, 30*ms)
	l.loss, l.reorder = 0.05, 0.1
	f := l.addFlow()
	f.sender.lastFrame, f.receiver.newest = 1<<32-100, 1<<32-100
	f.offer(300)
	l.run(10 * time.Second)
	f.wantAll(1)
}

func TestParityRepairsWithoutARoundTrip(t *testing.T) {
	const rtt = 180 * ms
	for flags, within := range map[wire.Flags]bool{wire.Urgent: true, 0: false} {
		l := newLink(t, 100*mbit, rtt)
		f := l.addFlow()
		l.run(time.Second)
		seen := 0
		l.lose = func([]byte) bool { seen++; return seen == 3 || seen == 20 }
		began := l.now
		f.flags = flags
		f.offer(1)
		l.run(time.Second)
		f.wantAll(1)
		if took := f.lastAt - began; took < rtt != within {
			t.Errorf("with flags %d, a frame that lost two packets took %v", flags, took)
		}
	}
}

func TestSmallUrgentFramesShareTheirParity(t *testing.T) {
	const frames, size = 2000, 7000
	l := newLink(t, 200*mbit, 100*ms)
	l.loss = 0.01
	f := l.addFlow()
	f.offer(frames)
	l.run(10 * time.Second)
	f.flags, f.size = wire.Urgent, func() int { return size }
	f.offer(frames)
	sent := l.run(3 * time.Second).offered
	f.wantAll(2 * frames)
	if sent > 1.2*frames*size {
		t.Errorf("%d bytes of frames cost %d", frames*size, sent)
	}
}

func TestALostLastPacketIsRepairedInOneRoundTrip(t *testing.T) {
	const rtt = 30 * ms
	l := newLink(t, 100*mbit, rtt)
	f := l.addFlow()
	l.run(time.Second)
	seen, began := 0, l.now
	l.lose = func([]byte) bool { seen++; return seen == 1 }
	f.size = func() int { return 100 }
	f.offer(1)
	l.run(time.Second)
	if f.arrived[0] != 1 || f.lastAt-began > 2*rtt {
		t.Errorf("it arrived %d times, after %v", f.arrived[0], f.lastAt-began)
	}
}

func TestAnyEnoughShardsRebuildAFrame(t *testing.T) {
	random := newLink(t, mbit, ms).rand
	var rows equations
	for range 300 {
		size := 1 + random.IntN(wire.MaxFrame)
		data, parity := (size+1167)/1168, 1+random.IntN(1<<random.IntN(8))
		sent := newBlock(wire.Alloc(size), data)
		copy(sent.frame.B, noise)
		sent.pad()
		got := assembly{block: newBlock(wire.Alloc(size), data)}
		for _, i := range random.Perm(data + parity)[:data] {
			got.put(i, sent.shard(i, make([]byte, maxPacket)))
		}
		got.decode(&rows)
		if !bytes.Equal(got.frame.B, noise[:size]) {
			t.Fatalf("%d of %d+%d shards (%b) gave a wrong frame", got.count, data, parity, got.have)
		}
		clear(got.frame.B)
		sent.frame.Release()
		got.release()
	}
}

func TestFindsThePathsMTU(t *testing.T) {
	for mtu, want := range map[int]int{1200: 1200, 1400: 1392, 1472: 1472, 9000: maxPacket} {
		l := newLink(t, 100*mbit, 50*ms)
		l.mtu, l.loss = mtu, 0.02
		f := l.addFlow()
		l.run(2 * time.Second)
		if got := f.sender.mtu.size; got != want {
			t.Errorf("on a path that carries %d bytes it sends %d, want %d", mtu, got, want)
		}
	}
}

func TestFindsJumboFramesOfLessThan9000Bytes(t *testing.T) {
	for mtu, want := range map[int]int{1472: 1472, 8472: 8452, 8868: 8848, 9000: maxPacket} {
		l := newLink(t, 100*mbit, 50*ms)
		l.mtu = mtu
		f := l.addFlow()
		f.sender.jumbo = true
		l.run(2 * time.Second)
		if got := f.sender.mtu.size; got != want {
			t.Errorf("on a path that carries %d bytes it sends %d, want %d", mtu, got, want)
		}
	}
}

func TestSurvivesAShrinkingMTU(t *testing.T) {
	sizes := map[string][]int{"chunks": {wire.ChunkSize}, "some still fit": {wire.ChunkSize, 1300, 1300}, "one": nil}
	for name, sizes := range sizes {
		for _, rtt := range []time.Duration{10 * ms, 180 * ms} {
			t.Run(fmt.Sprint(name, "/", rtt), func(t *testing.T) {
				l := newLink(t, 50*mbit, rtt)
				l.loss = 0.01
				f := l.addFlow()
				l.run(2 * time.Second)
				if sizes == nil {
					l.mtu = 1400
					f.offer(1)
					l.run(5 * time.Second)
					f.wantAll(2)
					return
				}
				f.size = func() int { return sizes[len(f.sizes)%len(sizes)] }
				f.offer(endless)
				l.run(2 * time.Second)
				l.mtu = 1400
				l.run(6 * time.Second)
				wantFull(t, l, l.run(2*time.Second), l.rate, 0.85)
				f.offer(0)
				l.run(2 * time.Second)
				f.wantAll(2)
			})
		}
	}
}

func TestALossFromBeforeTheMTUShrankCausesNoMoreTries(t *testing.T) {
	l := newLink(t, 50*mbit, 50*ms)
	l.mtu = 1400
	f := l.addFlow()
	l.run(2 * time.Second)
	f.sender.mtu.observe(f.sender.now, ethernetPacket, false, false)
	l.run(time.Second)
	if sent := l.run(time.Second).offered; sent > 2*l.mtu {
		t.Errorf("at rest it sends %d bytes a second: %+v", sent, f.sender.mtu)
	}
}

func TestALaneIsDownWhileOnlySmallPacketsCross(t *testing.T) {
	l := newLink(t, 50*mbit, 50*ms)
	f := l.addFlow()
	f.offer(endless)
	l.run(2 * time.Second)
	l.mtu = 700
	l.run(5 * time.Second)
	for range 100 {
		l.run(50 * ms)
		if f.sender.up {
			t.Fatalf("at %v it is up: %+v", l.now, f.sender.mtu)
		}
	}
	l.mtu = 1472
	l.run(2 * time.Second)
	if !f.sender.up || f.sender.mtu.size != 1472 {
		t.Errorf("it has not recovered: %+v", f.sender.mtu)
	}
}

func TestRandomLossIsNotTakenForAShrinkingMTU(t *testing.T) {
	l := newLink(t, 50*mbit, 50*ms)
	l.mtu, l.loss = maxPacket, 0.05
	f := l.addFlow()
	f.size = func() int { return 4000 }
	f.offer(endless)
	l.run(time.Second)
	for range 500 {
		l.run(20 * ms)
		if f.sender.mtu.size != maxPacket {
			t.Fatalf("at %v it sends %d bytes", l.now, f.sender.mtu.size)
		}
	}
}

func TestACutLinkIsNoticedInRoundTripsAndItsFramesGivenBack(t *testing.T) {
	l := newLink(t, 100*mbit, 100*ms)
	f := l.addFlow()
	f.offer(1000)
	l.run(2 * time.Second)
	l.loss = 1
	l.run(500 * ms)
	if f.state.Up || f.sender.held != 0 || len(f.returned) == 0 {
		t.Fatalf("after the cut: up %v, %d bytes held, %d frames given back", f.state.Up, f.sender.held, len(f.returned))
	}
	l.run(time.Minute)
	l.loss = 0
	l.run(500 * ms)
	if !f.state.Up {
		t.Fatal("the lane did not come back")
	}
	l.run(10 * time.Second)
	f.wantAll(2)
}

func TestWindowAgreesWithASet(t *testing.T) {
	random := newLink(t, mbit, ms).rand
	var w window
	seen := make(map[uint64]bool)
	for range 100000 {
		reach := int64(1) << random.IntN(18)
		n := uint64(max(int64(w.newest)+random.Int64N(2*reach)-reach, 1))
		want := seen[n] || n+replayWindow <= w.newest
		if w.has(n) != want {
			t.Fatalf("has(%d) with newest %d: want %v", n, w.newest, want)
		}
		if !want {
			w.add(n)
			seen[n] = true
		}
	}
}
