package udp

import (
	"fmt"
	"testing"
	"time"
)

// route is one of a link's, with a queue of its own.
type route struct {
	rate, perFlow float64 // bytes a second; with perFlow, each port has a route like this to itself
	longer        time.Duration
	shallow, dead bool
	free          time.Duration
}

var noRoute route

// pass returns when a packet is clear of the route's queue.
func (r *route) pass(l *link, size int) (clear time.Duration, ok bool) {
	buffer := l.buffer
	if r.shallow {
		buffer = 4 * ms
	}
	if r.rate == 0 || r.free-l.now > buffer {
		return 0, r.rate == 0 && !r.dead
	}
	r.free = max(r.free, l.now) + seconds(float64(size)/r.rate)
	return r.free, true
}

// routeOf draws a route for each port.
func (l *link) routeOf(f *flow, port uint16) *route {
	if len(l.routes) == 0 {
		return &noRoute
	}
	if f.routes == nil {
		f.routes = map[uint16]*route{}
	}
	if f.routes[port] == nil {
		r := l.routes[l.rand.IntN(len(l.routes))]
		if r.perFlow > 0 {
			r = &route{rate: r.perFlow, shallow: r.shallow}
		}
		f.routes[port] = r
	}
	return f.routes[port]
}

func TestALaneFillsALinkOfManyRoutes(t *testing.T) {
	// Rates are shares of the link's.
	for name, routes := range map[string][]route{
		"a bond":                 {{rate: 0.25}, {rate: 0.25}, {rate: 0.25}, {rate: 0.25}},
		"an uneven bond":         {{rate: 0.2}, {rate: 0.8}},
		"a bond of two lengths":  {{rate: 0.5}, {rate: 0.5, longer: 20 * ms}},
		"routes of four lengths": {{}, {longer: 10 * ms}, {longer: 20 * ms}, {longer: 30 * ms}},
		"congested routes":       {{}, {}, {rate: 0.1}, {rate: 0.1}},
		"a dead route":           {{}, {}, {}, {dead: true}},
		"a shaper for each flow": {{perFlow: 0.125}},
		"a policer for each":     {{perFlow: 0.25, shallow: true}},
	} {
		for _, rate := range []float64{6 * mbit, 60 * mbit, 300 * mbit} {
			for _, rtt := range []time.Duration{20 * ms, 60 * ms, 180 * ms} {
				t.Run(fmt.Sprintf("%s/%.0f Mbit/%v", name, rate/mbit, rtt), func(t *testing.T) {
					t.Parallel()
					l := newLink(t, rate, rtt)
					l.loss = 0.005
					for _, r := range routes {
						r.rate, r.perFlow = r.rate*rate, r.perFlow*rate
						l.routes = append(l.routes, &r)
					}
					f := l.addFlow()
					l.run(3 * time.Second)
					f.offer(endless)
					first := l.run(3 * time.Second)
					later := l.run(4 * time.Second)
					t.Logf("RES %s %.2f %.2f overflow %.3f shared %v", t.Name()[32:], first.goodput()/l.best(rate), later.goodput()/l.best(rate), later.overflowShare(), l.lead.trunk.Shared())
				})
			}
		}
	}
}
