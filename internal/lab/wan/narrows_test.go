package wan

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// offer sends, for four seconds, one segment a millisecond on each of some ports, and returns how many a second arrive from each.
func (r *rig) offer(protocol byte, ports int, to ...*Node) []float64 {
	const span = 4 * time.Second
	for at := time.Duration(0); at < span; at += time.Millisecond {
		r.runUntil(at)
		for turn := range ports {
			port := (turn + int(at/time.Millisecond)) % ports
			frame := burstFrame(r.from, to[port%len(to)], 1)
			ip := frame[virtioLen:]
			frame[virtioGSOType], ip[9], ip[32], frame[len(frame)-1] = 0, protocol, 5<<4, byte(port)
			binary.BigEndian.PutUint16(ip[20:], uint16(40000+port))
			room := r.shaper.arena.room()
			r.shaper.accept(at, room[:copy(room, frame)])
		}
	}
	rates := make([]float64, ports)
	for _, a := range r.runUntil(time.Hour) {
		rates[a.payload[len(a.payload)-1]] += 1 / span.Seconds()
	}
	return rates
}

func steadyRoutes(mbps ...float64) (routes []scenario.Trace) {
	for _, m := range mbps {
		routes = append(routes, scenario.Trace{{Mbps: m}})
	}
	return routes
}

// A segment a millisecond is 12 Mbit/s.
func TestNarrowsHoldBackOnlyWhatPassesThroughThem(t *testing.T) {
	for _, c := range []struct {
		name     string
		change   func(*scenario.Link)
		protocol byte
		ports    int
		want     float64
	}{
		{"one flow on a bond", func(l *scenario.Link) { l.RouteMbps = steadyRoutes(3, 3, 3, 3) }, protocolUDP, 1, 250},
		{"many flows on a bond", func(l *scenario.Link) { l.RouteMbps = steadyRoutes(3, 3, 3, 3) }, protocolUDP, 16, 1000},
		{"a dead route", func(l *scenario.Link) { l.RouteMbps = steadyRoutes(3, 0, 3, 3) }, protocolTCP, 16, 750},
		{"one flow, sprayed", func(l *scenario.Link) { l.RouteMbps, l.Spray = steadyRoutes(2.4, 2.4, 2.4, 2.4), true }, protocolUDP, 1, 800},
		{"a limit for each flow", func(l *scenario.Link) { l.FlowMbps = 3 }, protocolTCP, 3, 750},
		{"UDP in its queue", func(l *scenario.Link) { l.UDPMbps = 3 }, protocolUDP, 3, 250},
		{"TCP beside that queue", func(l *scenario.Link) { l.UDPMbps = 3 }, protocolTCP, 3, 3000},
	} {
		sc := pair(1000, 2, 0)
		c.change(&sc.Links[0])
		r := newRig(t, sc, Options{})
		var got float64
		for _, rate := range r.offer(c.protocol, c.ports, r.to) {
			got += rate
		}
		if math.Abs(got/c.want-1) > 0.03 {
			t.Errorf("%s: %.0f segments a second arrived, want %.0f", c.name, got, c.want)
		}
	}
}

func TestLinksShareTheirBottleneck(t *testing.T) {
	sc := pair(1000, 2, 0)
	sc.Bottlenecks = []scenario.Bottleneck{{Name: "haul", Mbps: scenario.Trace{{Mbps: 9}}}}
	sc.Sites = append(sc.Sites, scenario.Site{Name: "c"}, scenario.Site{Name: "d"})
	sc.Links[0].Via = "haul"
	sc.Links = append(sc.Links, scenario.Link{From: "a", To: "c", Mbps: sc.Links[0].Mbps, Via: "haul"}, scenario.Link{From: "a", To: "d", Mbps: sc.Links[0].Mbps})
	r := newRig(t, sc, Options{})
	got := r.offer(protocolUDP, 3, r.to, addNode(t, r.Network, "c"), addNode(t, r.Network, "d"))
	if math.Abs(got[0]+got[1]-750) > 15 || min(got[0], got[1]) < 200 || math.Abs(got[2]-1000) > 1 {
		t.Errorf("%.0f segments a second arrived; want 750 at the first two together, and 1000 at the third", got)
	}
}
