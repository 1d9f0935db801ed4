package wan

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// sendEachMillisecond sends one segment at a time, and returns all that arrive.
func (r *rig) sendEachMillisecond(count int) []arrival {
	for i := range count {
		r.runUntil(time.Duration(i) * time.Millisecond)
		frame := burstFrame(r.from, r.to, 1)
		copy(frame[len(frame)-testSegment:], []byte{byte(i >> 16), byte(i >> 8), byte(i)})
		room := r.shaper.arena.room()
		r.shaper.accept(time.Duration(i)*time.Millisecond, room[:copy(room, frame)])
	}
	return r.runUntil(time.Hour)
}

// sentAt returns when sendEachMillisecond sent a segment.
func (a arrival) sentAt() time.Duration {
	return time.Duration(int(a.payload[0])<<16|int(a.payload[1])<<8|int(a.payload[2])) * time.Millisecond
}

func TestJitterIsUniformHeldAndKeepsOrder(t *testing.T) {
	const count, most = 20000, 10 * time.Millisecond
	sc := pair(1e6, 0, 0)
	sc.Links[0].JitterMs = 10
	got := newRig(t, sc, Options{}).sendEachMillisecond(count)
	if len(got) != count {
		t.Fatalf("%d of %d arrived", len(got), count)
	}
	var quarters [4]float64
	for i, a := range got {
		extra := a.at - a.sentAt()
		if a.sentAt() != time.Duration(i)*time.Millisecond || extra < 0 || extra > most {
			t.Fatalf("arrival %d was sent at %v, and took %v", i, a.sentAt(), extra)
		}
		// In the second half of a draw, nothing is still held up by the draw before.
		if i%20 > 10 {
			quarters[4*extra/most] += 1.0 / (count * 9 / 20)
			if change := a.at - got[i-1].at - time.Millisecond; change.Abs() > time.Microsecond {
				t.Fatalf("the delay changed by %v within a draw", change)
			}
		}
	}
	if slices.Min(quarters[:]) < 0.2 || slices.Max(quarters[:]) > 0.3 {
		t.Errorf("the quarters of the range got %.2f of the draws", quarters)
	}
}

func TestBurstsKeepTheShareOfLossAndTheirMeanLength(t *testing.T) {
	const count = 100000
	sc := pair(1e6, 0, 20)
	sc.Links[0].LossBurstMs = 20
	got := newRig(t, sc, Options{}).sendEachMillisecond(count)
	var outages, long float64
	for i := 1; i < len(got); i++ {
		gap := got[i].sentAt() - got[i-1].sentAt()
		if gap > time.Millisecond {
			outages++
		}
		if gap > 41*time.Millisecond {
			long++
		}
	}
	lost := float64(count - len(got))
	if math.Abs(lost/count-0.2) > 0.025 || math.Abs(lost/outages-20) > 2.5 || math.Abs(long/outages-math.Exp(-2)) > 0.04 {
		t.Errorf("lost %.3f in outages of %.1f ms, of which %.2f were over twice the mean", lost/count, lost/outages, long/outages)
	}
}

func TestOnlyPacketsOverTheMTUVanish(t *testing.T) {
	for size, want := range map[int]int{linkMTU: 3, linkMTU - 1: 0} {
		r := newRig(t, pair(1000, 2, 0), Options{})
		if _, err := r.Impair("a", "b", scenario.Fault{Do: scenario.MTU, Size: size}); err != nil {
			t.Fatal(err)
		}
		r.send(0, 3)
		if got := len(r.runUntil(time.Hour)); got != want {
			t.Errorf("with an MTU of %d, %d segments arrived", size, got)
		}
	}
}

func TestAnIllMachineHarmsOnlyWhatItsFaultSays(t *testing.T) {
	const count = 4000
	loss := scenario.Fault{Do: scenario.Loss, Pct: 25}
	delay := scenario.Fault{Do: scenario.Delay, Ms: 300}
	slow := scenario.Fault{Do: scenario.Slow, Mbps: 6} // half of what is sent
	packets := scenario.Fault{Do: scenario.Packets, PPS: 500}
	for _, c := range []struct {
		fault   scenario.Fault
		sender  bool // or else the receiver is ill
		share   float64
		delayMs float64
	}{
		{loss, true, 0.75, 0}, {loss, false, 1, 0},
		{delay, true, 1, 300}, {delay, false, 1, 0},
		{slow, true, 0.5, 50}, {slow, false, 0.5, 50},
		{packets, true, 0.5, 50}, {packets, false, 0.5, 50},
	} {
		for _, site := range []string{"a", "b"} {
			r := newRig(t, pair(1e6, 0, 0), Options{})
			r.to = addNode(t, r.Network, site)
			victim := r.to
			if c.sender {
				victim = r.from
			}
			undo, err := victim.Impair(c.fault)
			if err != nil {
				t.Fatal(err)
			}
			got := r.sendEachMillisecond(count)
			last := got[len(got)-1]
			share, delayMs := float64(len(got))/count, 1e3*(last.at-last.sentAt()).Seconds()
			if math.Abs(share-c.share) > 0.025 || math.Abs(delayMs-c.delayMs) > 2.1 {
				t.Errorf("%+v, to site %s: %.2f arrived, after %.1f ms", c, site, share, delayMs)
			}
			undo()
			r.send(time.Hour, 20)
			if healed := len(r.runUntil(time.Hour+time.Millisecond)) - len(got); healed != 20 {
				t.Errorf("%+v, undone: %d segments arrived", c, healed)
			}
		}
	}
}

func TestAStolenMachinesNetworkWorksOnlyInItsSlices(t *testing.T) {
	const count = 8000
	for _, sender := range []bool{true, false} {
		r := newRig(t, pair(1e6, 0, 0), Options{})
		victim := map[bool]*Node{true: r.from, false: r.to}[sender]
		for _, f := range []scenario.Fault{{Do: scenario.Steal, Pct: 75}, {Do: scenario.Packets, PPS: 2000}} {
			if _, err := victim.Impair(f); err != nil {
				t.Fatal(err)
			}
		}
		got, steal := r.sendEachMillisecond(count), victim.illness.Load().steal
		if share := float64(len(got)) / count; math.Abs(share-0.5) > 0.025 {
			t.Errorf("sender %v: %.2f arrived, where a quarter of twice the rate was left", sender, share)
		}
		for _, a := range got {
			if steal.Wait(a.at) > 0 && steal.Wait(a.at-time.Microsecond) > 0 {
				t.Fatalf("sender %v: a segment passed at %v, while the machine was stopped", sender, a.at)
			}
		}
	}
}

func TestALimitOnPacketsCountsBothWaysTogether(t *testing.T) {
	ill := illnessOf([]*scenario.Fault{{Do: scenario.Packets, PPS: 1000}}, 0)
	sent, _ := ill.pass(ill.out, 0, linkMTU)
	received, _ := ill.admit(0, 40)
	if sent.Round(time.Microsecond) != time.Millisecond || received.Round(time.Microsecond) != 2*time.Millisecond {
		t.Errorf("a full packet left at %v, and a small one came in at %v", sent, received)
	}
}

func TestTenantsShareTheQueueButNotTheCounts(t *testing.T) {
	r := newRig(t, pair(12, 20, 0), Options{}) // the queue holds 50 segments
	own := r.from
	r.from, _ = r.add(&Node{site: r.sites[0], tenant: true})
	r.send(0, 40)
	r.from = own
	own.SetCluster(1)
	r.send(0, 40)
	l := r.Links()[0]
	if l.TenantBytes != 40*linkMTU || l.TenantOverflowBytes != 0 || l.CarriedBytes > 10*linkMTU || l.CarriedBytes+l.OverflowBytes != 40*linkMTU {
		t.Errorf("counted %+v", l)
	}
	if got := r.Carried().Bytes; got != [MaxClusters]uint64{1: l.CarriedBytes} {
		t.Errorf("the clusters have %v", got)
	}
}
