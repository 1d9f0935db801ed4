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
	mute          bool // it loses the answers
	free          time.Duration
}

var noRoute route

// number stands for the number of a port's present pair.
func (c choice) number(port int) uint16 { return uint16(port + maxPorts*int(c.lives[port])) }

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

// routed returns a lane that has rested for a while on a link with some routes, whose rates are given as shares of the link's.
func routed(t *testing.T, rate float64, rtt time.Duration, routes ...route) (*link, *flow) {
	l := newLink(t, rate, rtt)
	l.loss = 0.005
	for _, r := range routes {
		r.rate, r.perFlow = r.rate*rate, r.perFlow*rate
		l.routes = append(l.routes, &r)
	}
	f := l.addFlow()
	l.run(3 * time.Second)
	return l, f
}

func TestALaneFillsALinkOfManyRoutes(t *testing.T) {
	for name, routes := range map[string][]route{
		"a bond":                 {{rate: 0.25}, {rate: 0.25}, {rate: 0.25}, {rate: 0.25}},
		"an uneven bond":         {{rate: 0.2}, {rate: 0.8}},
		"a bond of two lengths":  {{rate: 0.5}, {rate: 0.5, longer: 20 * ms}},
		"routes of four lengths": {{}, {longer: 10 * ms}, {longer: 20 * ms}, {longer: 30 * ms}},
		"congested routes":       {{}, {}, {rate: 0.1}, {rate: 0.1}},
		"a shaper for each flow": {{perFlow: 0.125}},
		"a policer for each":     {{perFlow: 0.25, shallow: true}},
	} {
		for mbps, rtt := range map[float64]time.Duration{6: 60 * ms, 20: 180 * ms, 60: 20 * ms} {
			t.Run(fmt.Sprint(name, " ", mbps), func(t *testing.T) {
				t.Parallel()
				l, f := routed(t, mbps*mbit, rtt, routes...)
				f.offer(endless)
				first, later := l.run(3*time.Second).goodput()/l.best(l.rate), l.run(3*time.Second).goodput()/l.best(l.rate)
				if first < 0.65 || later < 0.8 || f.downs > 0 {
					t.Errorf("it carried %.2f of the link, and then %.2f, and went down %d times", first, later, f.downs)
				}
				if reordered := f.receiver.tally.Reordered; reordered > 0 {
					t.Errorf("the link is said to have reordered %d packets", reordered)
				}
			})
		}
	}
}

func TestALaneLeavesARouteThatGoesBad(t *testing.T) {
	for name, bad := range map[string]route{"congested": {rate: 3 * mbit}, "dead": {dead: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, f := routed(t, 60*mbit, 60*ms, route{}, route{}, route{})
			f.offer(endless)
			l.run(2 * time.Second)
			home := func() *route { return l.routeOf(f, f.sender.ports.chosen().number(f.sender.ports.home)) }
			for range 2 { // the second time, it needs the route that it had left
				spoilt := home()
				*spoilt = bad
				l.run(2 * time.Second)
				if share := l.run(2*time.Second).goodput() / l.best(l.rate); share < 0.85 || f.downs > 0 || home() == spoilt {
					t.Errorf("it carried %.2f of the link, and went down %d times; control frames keep to the route: %v", share, f.downs, home() == spoilt)
				}
				*spoilt = route{}
			}
		})
	}
}

// The lead must see a single queue as it would through one port, even if that never empties.
func TestOneRouteIsNotTakenForSeveral(t *testing.T) {
	l, f := routed(t, 40*mbit, 60*ms)
	l.tenant = 20 * mbit
	f.offer(endless)
	for range 100 {
		l.run(100 * ms)
		for i := range maxPorts {
			if by := f.sender.ports.longer(i); by > 2*noQueue {
				t.Fatalf("at %v, port %d is taken to have a route that is longer by %v", l.now, i, by)
			}
		}
	}
}

func TestPortsWhoseAnswersAreSwallowedAreReplaced(t *testing.T) {
	l, f := routed(t, 20*mbit, 60*ms, route{})
	f.offer(endless)
	l.run(time.Second)
	before := f.sender.ports.chosen()
	l.run(3 * portPatience)
	for port := 1; port < maxPorts; port += 2 {
		f.routes[before.number(port)] = &route{mute: true}
	}
	l.run(2 * portPatience)
	for port, life := range f.sender.ports.chosen().lives {
		if replaced := life != before.lives[port]; replaced != (port%2 == 1) {
			t.Errorf("port %d was replaced: %v", port, replaced)
		}
	}
}
