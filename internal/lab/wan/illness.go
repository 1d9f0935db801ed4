package wan

// A LAN is the kernel's own forwarding, which can neither lose nor delay. So
// while a node is ill, it and its neighbours reach each other through their
// TUNs instead, and the site's shaper sees all that the node sends and receives.

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// illness is the sum of the faults on a node's own network.
type illness struct {
	loss    float64       // the chance for each segment that it sends
	delay   time.Duration // added to all that it sends
	mtu     int           // larger segments that it sends vanish
	out, in *sharedQueue  // nil unless it is slow
}

// Impair applies loss, delay, slow or mtu to the node's own network until undo is
// called. It reads only f's Do, Pct, Ms, Mbps and Size. Faults stack.
func (nd *Node) Impair(f scenario.Fault) (undo func(), err error) {
	if f.Do != scenario.Loss && f.Do != scenario.Delay && f.Do != scenario.Slow && f.Do != scenario.MTU {
		return nil, fmt.Errorf("%q is not a fault of a machine's network", f.Do)
	}
	n := nd.network
	undo = sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		nd.faults = slices.DeleteFunc(nd.faults, func(other *scenario.Fault) bool { return other == &f })
		_ = nd.publishLocked() // it only removes routes that were added
	})
	n.mu.Lock()
	nd.faults = append(nd.faults, &f)
	err = nd.publishLocked()
	n.mu.Unlock()
	if err != nil {
		undo()
		return nil, fmt.Errorf("%s: %w", f.Do, err)
	}
	return undo, nil
}

func (nd *Node) publishLocked() error {
	nd.illness.Store(illnessOf(nd.faults))
	return nd.rerouteLocked()
}

// illnessOf returns nil for no faults.
func illnessOf(faults []*scenario.Fault) *illness {
	if len(faults) == 0 {
		return nil
	}
	ill := &illness{mtu: math.MaxInt}
	var speeds []float64
	for _, f := range faults {
		switch f.Do {
		case scenario.Loss:
			ill.loss += (1 - ill.loss) * f.Pct / 100
		case scenario.Delay:
			ill.delay += scenario.Milliseconds(f.Ms)
		case scenario.MTU:
			ill.mtu = min(ill.mtu, f.Size)
		case scenario.Slow:
			speeds = append(speeds, f.Mbps)
		}
	}
	if len(speeds) > 0 {
		ill.out, ill.in = newSharedQueue(slices.Min(speeds)), newSharedQueue(slices.Min(speeds))
	}
	return ill
}

// rerouteLocked chooses, for the node and each neighbour, between the LAN and the shaper.
func (nd *Node) rerouteLocked() (err error) {
	if nd.ns == nil || nd.network.closed {
		return nil
	}
	for _, other := range nd.site.members {
		if other != nd {
			shaped := len(nd.faults)+len(other.faults) > 0
			err = errors.Join(err, nd.ns.detour(other.addr, shaped), other.ns.detour(nd.addr, shaped))
		}
	}
	return err
}

// leave passes a packet through its ill sender's own network.
func (s *shaper) leave(f flight, ill *illness) {
	f.stage = atSiteEdge
	run := s.gather(f)
	for i := f.first; i < f.end; i++ {
		sent, fate := f.due, accepted
		if ill.out != nil {
			sent, fate = ill.out.admit(f.due, f.packet.wireLen(i))
		}
		if fate == accepted && f.packet.wireLen(i) <= ill.mtu && !s.happens(ill.loss) {
			run.add(i, sent+ill.delay)
		}
	}
	run.flush()
}
