package wan

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// pair is two sites, a and b, with like links both ways.
func pair(mbps, rttMs, lossPct float64) *scenario.Scenario {
	trace := scenario.Trace{{Mbps: mbps}}
	return &scenario.Scenario{
		Name:  "pair",
		Sites: []scenario.Site{{Name: "a", Relays: 1, Hosts: 1}, {Name: "b", Relays: 1, Hosts: 1}},
		Links: []scenario.Link{
			{From: "a", To: "b", RTTMs: rttMs, LossPct: lossPct, Mbps: trace},
			{From: "b", To: "a", RTTMs: rttMs, LossPct: lossPct, Mbps: trace},
		},
		Job: scenario.Job{Steps: 1},
	}
}

func addNode(t testing.TB, n *Network, site string) *Node {
	t.Helper()
	nd, err := n.AddNode(site)
	if err != nil {
		t.Fatal(err)
	}
	return nd
}

const testSegment = linkMTU - 28

// burstFrame is an offloaded UDP burst of full segments, each filled with its number.
func burstFrame(from, to *Node, segments int) []byte {
	frame := make([]byte, virtioLen+28)
	frame[virtioGSOType] = 5
	binary.NativeEndian.PutUint16(frame[virtioGSOSize:], testSegment)
	ip := frame[virtioLen:]
	ip[0], ip[9] = 0x45, protocolUDP
	copy(ip[12:], from.addr.AsSlice())
	copy(ip[16:], to.addr.AsSlice())
	for i := range segments {
		frame = append(frame, bytes.Repeat([]byte{byte(i)}, testSegment)...)
	}
	return frame
}

// rig drives site a's shaper in virtual time.
type rig struct {
	*Network
	shaper   *shaper
	from, to *Node
	arrivals []arrival
}

type arrival struct {
	at      time.Duration
	payload []byte // of one segment
}

func newRig(t testing.TB, sc *scenario.Scenario, opt Options) *rig {
	n := newNetwork(sc, opt)
	return &rig{Network: n, shaper: n.shapers[0], from: addNode(t, n, "a"), to: addNode(t, n, "b")}
}

func (r *rig) send(at time.Duration, segments int) {
	r.runUntil(at)
	room := r.shaper.arena.room()
	r.shaper.accept(at, room[:copy(room, burstFrame(r.from, r.to, segments))])
}

func (r *rig) runUntil(end time.Duration) []arrival {
	for due, ok := r.shaper.nextDue(); ok && due <= end; due, ok = r.shaper.nextDue() {
		r.shaper.deliver(due, func(_ *Node, _, payload []byte) {
			for segment := range slices.Chunk(slices.Clone(payload), testSegment) {
				r.arrivals = append(r.arrivals, arrival{due, segment})
			}
		})
	}
	return r.arrivals
}

func TestSegmentsAreNeverEarlyAndBarelyLate(t *testing.T) {
	r := newRig(t, pair(12, 20, 0), Options{}) // a segment each millisecond
	r.send(0, 40)
	r.send(0, 40)
	got := r.runUntil(time.Second)
	if len(got) < 49 || len(got) > 50 {
		t.Fatalf("a 50 ms queue let %d through", len(got))
	}
	for i, a := range got {
		late := a.at - time.Duration(11+i)*time.Millisecond
		if late < -time.Microsecond || late > maxBurst+time.Microsecond || a.payload[0] != byte(i%40) {
			t.Errorf("arrival %d is segment %d, %v late", i, a.payload[0], late)
		}
	}
	if l := r.Links()[0]; l.CarriedBytes != uint64(len(got))*linkMTU || l.CarriedBytes+l.OverflowBytes != 80*linkMTU {
		t.Errorf("counted %+v", l)
	}
}

func TestThroughputFollowsTheNarrowestStage(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*scenario.Scenario)
		want   []float64 // segments in each second
	}{
		"link":     {func(*scenario.Scenario) {}, []float64{2000, 2000}},
		"uplink":   {func(sc *scenario.Scenario) { sc.Sites[0].WANMbps = 6 }, []float64{500, 500}},
		"downlink": {func(sc *scenario.Scenario) { sc.Sites[1].WANMbps = 6 }, []float64{500, 500}},
		"trace": {func(sc *scenario.Scenario) {
			sc.PeriodS, sc.Links[0].Mbps = 3, scenario.Trace{{Mbps: 24}, {AtS: 1, Mbps: 6}, {AtS: 2}}
		}, []float64{2000, 2000, 500, 0, 2000}}, // the clock starts after a second
	} {
		sc := pair(24, 0, 0)
		c.change(sc)
		r := newRig(t, sc, Options{})
		var before int
		for second, want := range c.want {
			if second == 1 {
				r.StartClock(r.epoch.Add(time.Second))
			}
			for ms := range 1000 {
				r.send(time.Duration(second*1000+ms)*time.Millisecond, 4)
			}
			if got := len(r.arrivals) - before; math.Abs(float64(got)-want) > 10 {
				t.Errorf("%s: %d segments in second %d, want %g", name, got, second, want)
			}
			before = len(r.arrivals)
		}
	}
}

func TestFaultsTouchTheirShareOfSegments(t *testing.T) {
	const bursts, segments = 500, 20
	all := func(arrival) bool { return true }
	held := func(by time.Duration) func(arrival) bool {
		return func(a arrival) bool { return a.at%time.Second > by }
	}
	for _, c := range []struct {
		fault  scenario.Fault
		counts func(arrival) bool
		want   float64
	}{
		{scenario.Fault{Do: scenario.Cut}, all, 0},
		{scenario.Fault{Do: scenario.Loss, Pct: 10}, all, 0.9},
		{scenario.Fault{Do: scenario.Duplicate, Pct: 10}, all, 1.1},
		{scenario.Fault{Do: scenario.Reorder, Pct: 10}, held(reorderHold), 0.1},
		{scenario.Fault{Do: scenario.Delay, Ms: 30}, held(30 * time.Millisecond), 1},
		{scenario.Fault{Do: scenario.Corrupt, Pct: 10}, func(a arrival) bool {
			clean := bytes.Repeat([]byte{slices.Sorted(slices.Values(a.payload))[testSegment/2]}, testSegment)
			return !bytes.Equal(a.payload, clean) && checksum(a.payload, 1) == checksum(clean, 1)
		}, 0.1},
	} {
		r := newRig(t, pair(1000, 2, 0), Options{})
		undo, err := r.Impair("a", "b", c.fault)
		if err != nil {
			t.Fatal(err)
		}
		for i := range bursts {
			r.send(time.Duration(i)*time.Second, segments)
		}
		var count float64
		for _, a := range r.runUntil(time.Hour) {
			if c.counts(a) {
				count++
			}
		}
		if got := count / (bursts * segments); math.Abs(got-c.want) > 0.01 {
			t.Errorf("%s: a share of %g, want %g", c.fault.Do, got, c.want)
		}
		undo()
		r.arrivals = nil
		r.send(time.Hour, segments)
		if got := len(r.runUntil(time.Hour + 2*time.Millisecond)); got != segments {
			t.Errorf("%s undone: %d segments arrived", c.fault.Do, got)
		}
	}
}

func TestSilentDrops(t *testing.T) {
	blocked := newRig(t, pair(1000, 2, 0), Options{BlockUDP: true})
	unlinked := pair(1000, 2, 0)
	unlinked.Links = unlinked.Links[1:]
	mute, deaf := newRig(t, pair(1000, 2, 0), Options{}), newRig(t, pair(1000, 2, 0), Options{})
	mute.from.Isolate()
	deaf.IsolateSite("b")
	for i, r := range []*rig{blocked, newRig(t, unlinked, Options{}), mute, deaf} {
		r.send(0, 3)
		if got := r.runUntil(time.Hour); len(got) > 0 {
			t.Errorf("case %d: %d segments arrived", i, len(got))
		}
	}
}

func TestShapingDoesNotAllocate(t *testing.T) {
	r := newRig(t, pair(1000, 20, 2), Options{})
	frame := burstFrame(r.from, r.to, 40)
	var now time.Duration
	step := func() {
		for range 1000 {
			now += time.Millisecond
			room := r.shaper.arena.room()
			r.shaper.accept(now, room[:copy(room, frame)])
			for r.shaper.deliver(now, func(*Node, []byte, []byte) {}) {
			}
		}
	}
	if allocs := testing.AllocsPerRun(5, step); allocs > 0 {
		t.Errorf("%g allocations for 1,000 bursts", allocs)
	}
}

func TestLateness(t *testing.T) {
	r := newRig(t, pair(1000, 2, 0), Options{})
	for i := range 100 {
		r.shaper.lateness.record(time.Duration(i) * 100 * time.Microsecond)
	}
	want := Lateness{Deliveries: 100, Mean: 4950 * time.Microsecond, P99: 9850 * time.Microsecond, Max: 9900 * time.Microsecond}
	if got := r.Lateness(); got != want || !got.Behind() {
		t.Errorf("got %+v", got)
	}
}

func FuzzPacket(f *testing.F) {
	r := newRig(f, pair(1000, 2, 0), Options{})
	for _, protocol := range []byte{protocolUDP, protocolTCP} {
		seed := burstFrame(r.from, r.to, 1)[:80]
		binary.NativeEndian.PutUint16(seed[virtioGSOSize:], 8)
		seed[virtioLen+9], seed[virtioLen+20+12] = protocol, 5<<4
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		p, ok := parsePacket(slices.Clone(frame))
		if !ok {
			return
		}
		var joined []byte
		for i := range p.segments {
			alone := append(p.head(new([maxHead]byte), i, i+1), p.payload(i, i+1)...)
			q, ok := parsePacket(alone)
			if !ok || q.segments != 1 {
				t.Fatalf("segment %d is not one packet", i)
			}
			joined = append(joined, q.payload(0, 1)...)
			p.corrupt(i, r.shaper.random)
		}
		if !bytes.Equal(joined, frame[virtioLen+p.headerLen:]) {
			t.Fatal("the segments do not add up to the payload")
		}
	})
}

func TestAFlowIsHeldToItsCap(t *testing.T) {
	r := newRig(t, pair(1000, 2, 0), Options{FlowMbps: 12}) // a segment each millisecond
	for at := range 1000 {
		r.send(time.Duration(at)*time.Millisecond, 3)
	}
	if got := len(r.runUntil(time.Hour)); got < 1000 || got > 1020 {
		t.Errorf("%d segments of 3000 arrived in a second, want about 1000", got)
	}
}
