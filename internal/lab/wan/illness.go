package wan

// A LAN is the kernel's own forwarding, which can neither lose nor delay. So
// while a node is ill, it and its neighbours reach each other through their
// TUNs instead, and the site's shaper sees all that the node sends and receives.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/weather"
)

// illness is the faults on a node's own network.
type illness struct {
	scenario.Illness
	steal   weather.Steal
	out, in *sharedQueue // nil unless it is slow
	packets *sharedQueue // for both ways, where each takes as long as a full one; nil if they have no limit
}

// Impair applies loss, delay, slow, packets, steal or mtu to the node's own network until undo is
// called. It ignores f's targets and times. Faults stack. Of steal it leaves the processes to the caller: see Slice.
func (nd *Node) Impair(f scenario.Fault) (undo func(), err error) {
	if !slices.Contains([]string{scenario.Loss, scenario.Delay, scenario.Slow, scenario.Packets, scenario.Steal, scenario.MTU}, f.Do) {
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

// Slice returns when the node next runs, which is now unless its time is stolen, and when it then stops.
func (nd *Node) Slice() (from, until time.Time) {
	var steal weather.Steal
	if ill := nd.illness.Load(); ill != nil {
		steal = ill.steal
	}
	n, now := nd.network, nd.network.now()
	return n.epoch.Add(now + steal.Wait(now)), n.epoch.Add(steal.Stop(now))
}

func (nd *Node) publishLocked() error {
	nd.illness.Store(illnessOf(nd.faults, nd.network.options.Seed<<32^uint64(binary.BigEndian.Uint32(nd.addr.AsSlice()))))
	return nd.rerouteLocked()
}

// illnessOf returns nil for no faults.
func illnessOf(faults []*scenario.Fault, seed uint64) *illness {
	if len(faults) == 0 {
		return nil
	}
	ill := new(illness)
	for _, f := range faults {
		ill.Add(*f)
	}
	ill.steal = weather.NewSteal(ill.Stolen, seed)
	if ill.Mbps > 0 {
		ill.out, ill.in = newSharedQueue(ill.Mbps), newSharedQueue(ill.Mbps)
	}
	if ill.PPS > 0 {
		ill.packets = newSharedQueue(ill.PPS * linkMTU / bytesPerMbit)
	}
	return ill
}

// pass takes a segment through one side of the machine's card and through its kernel, which both work only while it runs.
func (ill *illness) pass(card *sharedQueue, at time.Duration, bytes int) (time.Duration, verdict) {
	ran := ill.steal.Ran(at)
	carried, fate := card.admit(ran, bytes)
	if fate != accepted {
		return 0, fate
	}
	handled, fate := ill.packets.admit(ran, linkMTU)
	return ill.steal.When(max(carried, handled)), fate
}

// admit passes a segment that comes to the machine.
func (ill *illness) admit(at time.Duration, bytes int) (time.Duration, verdict) {
	return ill.pass(ill.in, at, bytes)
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
		size := f.packet.wireLen(i)
		sent, fate := ill.pass(ill.out, f.due, size)
		if fate == accepted && (ill.MTU == 0 || size <= ill.MTU) && !s.happens(ill.Loss) {
			run.add(i, sent+ill.Delay)
		}
	}
	run.flush()
}
