package wan

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// flowKey is a flow's two addresses and two ports.
type flowKey struct {
	from, to, ports uint32
}

func (p *packet) flow() flowKey {
	key := flowKey{from: p.source(), to: p.destination()}
	if p.hasTransportHeader() {
		key.ports = binary.BigEndian.Uint32(p.frame[virtioLen+p.ipLen:])
	}
	return key
}

func (k flowKey) hash() uint64 {
	h := (uint64(k.from^k.to<<7)<<32 | uint64(k.ports)) * 0x9e3779b97f4a7c15
	return (h ^ h>>32) * 0xbf58476d1ce4e5b9 >> 32 // so that neighbouring ports are no more alike than others
}

// narrows are the queues that a packet meets before its link's own. The sending site's sendMu guards them.
type narrows struct {
	flowMbps        float64
	flows           map[flowKey]*queue
	udp, udpPolicer *queue                  // may be nil
	routes          [scenario.Routes]*queue // may be nil
}

func newNarrows(spec scenario.Link, periodS float64, opt Options) narrows {
	n := narrows{flowMbps: cmp.Or(opt.FlowMbps, spec.FlowMbps), flows: map[flowKey]*queue{}}
	if spec.UDPMbps > 0 {
		n.udp = newQueue(spec.UDP(), 0)
	}
	if opt.UDPMbps > 0 {
		n.udpPolicer = newPolicer(opt.UDPMbps)
	}
	for i := range spec.RouteMbps {
		n.routes[i] = newQueue(spec.Route(i), periodS)
	}
	return n
}

// newPolicer lends a packet's worth, so that a limit holds even where its bucket is smaller than that.
func newPolicer(mbps float64) *queue {
	q := newQueue(scenario.Policer(mbps), 0)
	q.lends = true
	return q
}

// admit offers a segment of p to each queue that it meets, and returns when it has left them all.
func (n *narrows) admit(at, zero time.Duration, p *packet, route uint64, bytes int) (left time.Duration, fate verdict) {
	way := [4]*queue{3: n.routes[route%scenario.Routes]}
	if n.flowMbps > 0 && p.hasTransportHeader() {
		if n.flows[p.flow()] == nil {
			n.flows[p.flow()] = newPolicer(n.flowMbps)
		}
		way[0] = n.flows[p.flow()]
	}
	if p.protocol() == protocolUDP {
		way[1], way[2] = n.udpPolicer, n.udp
	}
	for _, q := range way {
		if q != nil && fate == accepted {
			var sent time.Duration
			sent, fate = q.admit(at, zero, bytes)
			left = max(left, sent)
		}
	}
	return left, fate
}
