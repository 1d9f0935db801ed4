package wan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/weather"
)

// link is one direction of a site pair.
type link struct {
	spec       scenario.Link
	bottleneck *sharedQueue // may be nil

	// These are guarded by the sending site's sendMu.
	queue   *queue
	narrows narrows
	jitter  weather.Jitter
	bursts  weather.Bursts

	conditions   atomic.Pointer[conditions]
	byCluster    [MaxClusters]atomic.Uint64 // the parts of own.carried
	own, tenants counts
	drainedAt    atomic.Int64 // when the queue will be empty, on the network's clock

	faults []*scenario.Fault // guarded by Network.mu
}

// counts are one party's bytes on a link.
type counts struct{ carried, overflow, lost atomic.Uint64 }

func (l *link) countsOf(sender *Node) *counts {
	if sender.tenant {
		return &l.tenants
	}
	return &l.own
}

// conditions are a link's own delay and loss, combined with its current faults.
type conditions struct {
	cut                               bool
	mtu                               int // larger segments vanish
	delay                             time.Duration
	loss, corrupt, duplicate, reorder float64 // chances for each segment
}

func newLink(spec scenario.Link, periodS float64, opt Options, seeds *rand.Rand) *link {
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), 0)) }
	l := &link{spec: spec, narrows: newNarrows(spec, periodS, opt), queue: newQueue(spec, periodS)}
	l.jitter = weather.NewJitter(scenario.Milliseconds(spec.JitterMs), newRandom())
	l.bursts = weather.NewBursts(scenario.Milliseconds(spec.LossBurstMs), spec.LossPct/100, newRandom())
	l.publishLocked()
	return l
}

func (l *link) publishLocked() {
	c := &conditions{delay: scenario.Milliseconds(l.spec.RTTMs / 2), mtu: math.MaxInt}
	if l.spec.LossBurstMs == 0 {
		c.loss = l.spec.LossPct / 100
	}
	for _, f := range l.faults {
		raise := func(chance *float64) { *chance += (1 - *chance) * f.Pct / 100 }
		switch f.Do {
		case scenario.Cut:
			c.cut = true
		case scenario.MTU:
			c.mtu = min(c.mtu, f.Size)
		case scenario.Delay:
			c.delay += scenario.Milliseconds(f.Ms)
		case scenario.Loss:
			raise(&c.loss)
		case scenario.Corrupt:
			raise(&c.corrupt)
		case scenario.Duplicate:
			raise(&c.duplicate)
		case scenario.Reorder:
			raise(&c.reorder)
		}
	}
	l.conditions.Store(c)
}

// Impair applies a link fault to one direction until undo is called. It reads
// only f's Do, Pct, Ms and Size. Faults stack.
func (n *Network) Impair(from, to string, f scenario.Fault) (undo func(), err error) {
	i, ok := n.scenario.LinkIndex(from, to)
	if !ok {
		return nil, fmt.Errorf("%s: there is no link from %s to %s", f.Do, from, to)
	}
	switch f.Do {
	case scenario.Cut, scenario.MTU, scenario.Delay, scenario.Loss, scenario.Corrupt, scenario.Duplicate, scenario.Reorder:
	default:
		return nil, fmt.Errorf("%q is not a link fault", f.Do)
	}
	l := n.links[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	l.faults = append(l.faults, &f)
	l.publishLocked()
	return sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		l.faults = slices.DeleteFunc(l.faults, func(other *scenario.Fault) bool { return other == &f })
		l.publishLocked()
	}), nil
}

// LinkStats is a link's present capacity and its counts so far. Bytes include
// IP headers, and leave out the tenants' unless they say otherwise.
type LinkStats struct {
	From, To string
	// Mbps is 0 while the link is cut.
	Mbps float64
	// CarriedBytes took time on the link, even if they were then lost at random.
	CarriedBytes uint64
	// OverflowBytes met a full queue, anywhere between the two sites.
	OverflowBytes uint64
	// LostBytes met random loss, a cut, an outage or too small an MTU.
	LostBytes uint64
	// TenantBytes and TenantOverflowBytes are what it carried and dropped for
	// tenants, with the acknowledgements of those that send the other way.
	TenantBytes, TenantOverflowBytes uint64
	// QueueBytes are waiting for the link now, whoever sent them.
	QueueBytes uint64
}

// Links returns every link's state, in the scenario's order.
func (n *Network) Links() []LinkStats {
	now := n.now()
	at := now - time.Duration(n.traceZero.Load())
	stats := make([]LinkStats, len(n.links))
	for i, l := range n.links {
		stats[i] = LinkStats{
			From: l.spec.From, To: l.spec.To,
			CarriedBytes: l.own.carried.Load(), OverflowBytes: l.own.overflow.Load(), LostBytes: l.own.lost.Load(),
			TenantBytes: l.tenants.carried.Load(), TenantOverflowBytes: l.tenants.overflow.Load(),
		}
		if waitS := (time.Duration(l.drainedAt.Load()) - now).Seconds(); waitS > 0 {
			stats[i].QueueBytes = uint64(waitS * l.spec.Mbps.Mean(at.Seconds(), waitS, n.scenario.PeriodS) * bytesPerMbit)
		}
		if !l.conditions.Load().cut {
			stats[i].Mbps, _ = l.spec.Mbps.At(at.Seconds(), n.scenario.PeriodS)
		}
	}
	return stats
}
