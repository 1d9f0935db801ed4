package wan

import (
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// tenantRecovery is how long after a step a tenant's share is not yet counted,
// as the scenario format defines.
const tenantRecovery = 2 * time.Second

// TenantShare is a tenant's goodput over its link's capacity. A share is nil if
// there was no time to measure it in.
type TenantShare struct {
	scenario.Tenant
	InSteps *float64 `json:"share_in_steps"`
	Between *float64 `json:"share_between"`
}

// ShareMeter measures what the tenants get during steps, and between them. It
// is told when each step begins and ends, and is safe for concurrent use.
type ShareMeter struct {
	network *Network

	mu               sync.Mutex // a leaf
	inSteps, between []tally    // by tenant
	opened           *reading   // when the stretch now being measured began; nil if none is
	ended            int        // how many steps have
	inStep           bool
}

// tally is a tenant's goodput and its link's capacity, in bytes, over some stretches of time.
type tally struct{ received, capacity float64 }

// reading is what each tenant had received at a moment.
type reading struct {
	at       time.Duration
	received []uint64
}

// NewShareMeter returns a meter for the network's tenants.
func (n *Network) NewShareMeter() *ShareMeter {
	return &ShareMeter{network: n, inSteps: make([]tally, len(n.tenants)), between: make([]tally, len(n.tenants))}
}

// BeginStep ends the gap before a step. The traces' clock must have been started.
func (m *ShareMeter) BeginStep() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closeLocked(m.between)
	m.opened, m.inStep = m.read(), true
}

// EndStep begins the gap after a step.
func (m *ShareMeter) EndStep() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closeLocked(m.inSteps)
	m.inStep = false
	m.ended++
	gap := m.ended
	time.AfterFunc(tenantRecovery, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		// After a short gap, the next step has begun, or even ended.
		if m.ended == gap && !m.inStep {
			m.opened = m.read()
		}
	})
}

func (m *ShareMeter) read() *reading {
	now := &reading{at: m.network.now()}
	for _, t := range m.network.tenants {
		now.received = append(now.received, t.received.Load())
	}
	return now
}

// closeLocked ends the stretch being measured, if there is one, and adds it to the tallies.
func (m *ShareMeter) closeLocked(tallies []tally) {
	n, from, until := m.network, m.opened, m.read()
	m.opened = nil
	if from == nil {
		return
	}
	for i, t := range n.tenants {
		tallies[i].received += float64(until.received[i] - from.received[i])
		tallies[i].capacity += n.capacityOf(t.link, from.at, until.at)
	}
}

// capacityOf returns the bytes that a link could carry between two times.
func (n *Network) capacityOf(l *link, from, until time.Duration) float64 {
	if until <= from {
		return 0
	}
	startS, spanS := (from - time.Duration(n.traceZero.Load())).Seconds(), (until - from).Seconds()
	return l.spec.Mbps.Mean(startS, spanS, n.scenario.PeriodS) * spanS * bytesPerMbit
}

// Shares returns each tenant's, in the scenario's order.
func (m *ShareMeter) Shares() []TenantShare {
	m.mu.Lock()
	defer m.mu.Unlock()
	var shares []TenantShare
	for i, t := range m.network.tenants {
		shares = append(shares, TenantShare{t.spec, m.inSteps[i].share(), m.between[i].share()})
	}
	return shares
}

func (t tally) share() *float64 {
	if t.capacity == 0 {
		return nil
	}
	return new(t.received / t.capacity)
}

// MaxClusters is how many clusters' bytes a network can tell apart.
const MaxClusters = 8

// Carried is what all links had carried for each cluster at a moment.
type Carried struct {
	Bytes [MaxClusters]uint64
	at    time.Duration
}

// Carried returns what the links have carried so far.
func (n *Network) Carried() Carried {
	c := Carried{at: n.now()}
	for _, l := range n.links {
		for i := range c.Bytes {
			c.Bytes[i] += l.byCluster[i].Load()
		}
	}
	return c
}

// Capacity returns the bytes that all links could have carried between two moments.
func (n *Network) Capacity(from, until Carried) (bytes float64) {
	for _, l := range n.links {
		bytes += n.capacityOf(l, from.at, until.at)
	}
	return bytes
}
