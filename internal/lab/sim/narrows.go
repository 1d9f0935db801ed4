package sim

import (
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// narrows are the queues on a link besides its own: see package scenario. Each may be nil.
// A lane here has one pair of ports, so a flow is a pair of machines.
type narrows struct {
	flow       *linkSpec // of each flow's policer
	flows      map[uint64]*link
	udp        *link
	ownRoutes  [scenario.Routes]*link
	sprays     bool
	bottleneck *link
}

// way is the queues that one packet meets, in order. Each counts its wait from the same moment, and the longest holds.
type way struct {
	before     [3]*link
	own, after *link
	detour     time.Duration
}

func flowOf(from, to *machine) uint64 { return mix(1, uint64(from.id), uint64(to.id)) }

// wayOf returns a packet's, given the link's own queue for its sender.
func (w *world) wayOf(l, own *link, flow uint64, isUDP bool) way {
	route := flow % scenario.Routes
	if l.sprays {
		route = w.rand.Uint64N(scenario.Routes)
	}
	v := way{own: own, after: l.bottleneck, detour: l.routes * time.Duration(route) / (scenario.Routes - 1)}
	if l.flow != nil && l.flows[flow] == nil {
		l.flows[flow] = &link{linkSpec: *l.flow}
	}
	v.before = [...]*link{l.flows[flow], nil, l.ownRoutes[route]}
	if isUDP {
		v.before[1] = l.udp
	}
	return v
}

// carry queues a packet, and returns how long until it reaches the far site's downlink, unless a queue drops it.
func (v way) carry(now time.Duration, size int) (transit time.Duration, dropped bool) {
	for _, q := range [...]*link{v.before[0], v.before[1], v.before[2], v.own, v.after} {
		switch {
		case q == nil:
		case q.capacity == 0 || q.overflows(now):
			return 0, true
		case q == v.own:
			transit = max(transit, q.occupy(now, size))
		default:
			transit = max(transit, q.occupy(now, size)+v.own.delay)
		}
	}
	return transit + v.detour, false
}
