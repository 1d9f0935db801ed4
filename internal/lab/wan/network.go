// Package wan emulates a scenario's wide-area network, packet by packet,
// between real processes on one machine.
//
// Every node has its own network namespace with two devices:
//
//	"lan": a veth to a hub namespace that routes within the node's site
//	"wan": a TUN whose packets cross the emulated links
//
// A site's shaper reads its nodes' TUNs, decides the fate of every
// 1,500-byte segment, and writes the survivors to the receiver's TUN when they
// are due. Namespaces are anonymous and commands die with this process, so even
// SIGKILL leaves nothing behind. Where namespaces cannot be had, nodes share
// plain loopback and the network reports itself as unshaped.
package wan

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// Options are the choices that a scenario leaves open.
type Options struct {
	// Seed drives the draws for loss and faults.
	Seed uint64
	// BlockUDP makes the links drop all UDP, as some firewalls do.
	BlockUDP bool
	// MTU is the largest IP packet between sites; 0 for 1,500 bytes.
	MTU int
	// FlowMbps, if not 0, is the most that one pair of ports may send over a link.
	FlowMbps float64
	// UDPMbps, if not 0, is the most UDP that a link passes.
	UDPMbps float64
	// Unshaped asks for plain loopback.
	Unshaped bool
	// ThreadsPerSite is the most that share the work on a site's packets, flow by flow. The default
	// of 1 is the cheapest and suits offloaded bursts. Hundreds of paced TCP
	// connections send far smaller packets, and need about 4.
	ThreadsPerSite int

	frail bool // for tests: any work strains a pump
}

// Network is a running emulation. It is safe for concurrent use.
type Network struct {
	scenario *scenario.Scenario
	options  Options
	sites    []*site
	links    []*link
	shapers  []*shaper // of all sites
	machine  *machine  // nil when unshaped
	unshaped string

	tenants     []*tenant
	tenantFlows sync.WaitGroup
	stopTenants func() // nil when unshaped
	crowdedAt   time.Time

	epoch     time.Time
	traceZero atomic.Int64                     // since epoch
	nodes     atomic.Pointer[map[uint32]*Node] // by address; copied on write

	// mu orders changes to nodes, faults and isolation. Shapers never take it.
	mu     sync.Mutex
	closed bool
}

// site is one site's end of the network.
type site struct {
	index   int
	out     []*link // by destination; nil where there is no link
	shapers []*shaper

	// sendMu is a leaf lock over the uplink and the queues of the links in out.
	sendMu sync.Mutex
	uplink *queue // nil without wan_mbps

	downlink *sharedQueue // nil without wan_mbps

	members    []*Node // guarded by Network.mu
	isolations int     // guarded by Network.mu
}

// weatherStream keeps the links' draws apart from the shapers', whose streams count from 0.
const weatherStream = 1 << 32

// notStarted puts the traces' time 0 so far ahead that their first capacities hold.
const notStarted = 1000 * time.Hour

// New starts the links of an already scaled scenario, and its tenants, with no
// nodes yet. If the system offers no namespaces it does not fail: see Unshaped.
//
// Until Close, this process outranks the commands started in nodes, with real-time
// scheduling if it may. It should do little else, and start commands in no other way.
func New(sc *scenario.Scenario, opt Options) (*Network, error) {
	if err := sc.Validate(); err != nil {
		return nil, fmt.Errorf("emulate scenario: %w", err)
	}
	n := newNetwork(sc, opt)
	if opt.Unshaped {
		n.unshaped = "plain loopback was asked for"
		return n, nil
	}
	var reserving sync.WaitGroup
	for _, s := range n.shapers {
		reserving.Go(s.reserve)
	}
	reserving.Wait()
	var err error
	n.machine, err = newMachine(n)
	if err != nil {
		n.unshaped = err.Error()
		return n, nil
	}
	if err := n.startTenants(); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// newNetwork builds the model, without touching the operating system.
func newNetwork(sc *scenario.Scenario, opt Options) *Network {
	n := &Network{scenario: sc, options: opt, epoch: time.Now()}
	n.traceZero.Store(int64(notStarted))
	n.nodes.Store(&map[uint32]*Node{})
	for i, spec := range sc.Sites {
		s := &site{index: i, out: make([]*link, len(sc.Sites))}
		if spec.WANMbps > 0 {
			s.uplink = newSteadyQueue(spec.WANMbps)
			s.downlink = newSharedQueue(spec.WANMbps)
		}
		for range max(1, opt.ThreadsPerSite) {
			shaper := newShaper(n, s)
			s.shapers, n.shapers = append(s.shapers, shaper), append(n.shapers, shaper)
		}
		n.sites = append(n.sites, s)
	}
	seeds := rand.New(rand.NewPCG(opt.Seed, weatherStream))
	bottlenecks := map[string]*sharedQueue{}
	for _, b := range sc.Bottlenecks {
		bottlenecks[b.Name] = &sharedQueue{queue: newQueue(b.AsLink(), sc.PeriodS)}
	}
	for _, spec := range sc.Links {
		from, _ := sc.SiteIndex(spec.From)
		to, _ := sc.SiteIndex(spec.To)
		l := newLink(spec, sc.PeriodS, opt, seeds)
		l.bottleneck = bottlenecks[spec.Via]
		n.sites[from].out[to] = l
		n.links = append(n.links, l)
	}
	return n
}

// Unshaped returns why nodes share plain loopback, or "" if links are emulated.
// On loopback all nodes have one address, there are no tenants, faults do
// nothing and counters stay 0.
func (n *Network) Unshaped() string { return n.unshaped }

// StartClock sets time 0 of the capacity traces. Until then, their first
// capacities hold.
func (n *Network) StartClock(zero time.Time) { n.traceZero.Store(int64(zero.Sub(n.epoch))) }

// Close stops the links and kills any command still running in a node.
func (n *Network) Close() error {
	if n.stopTenants != nil {
		n.stopTenants()
		n.tenantFlows.Wait()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.closed && n.machine != nil {
		n.machine.close()
	}
	n.closed = true
	return nil
}

func (n *Network) now() time.Duration { return time.Since(n.epoch) }

func (n *Network) site(name string) (*site, error) {
	i, ok := n.scenario.SiteIndex(name)
	if !ok {
		return nil, fmt.Errorf("no site is called %q", name)
	}
	return n.sites[i], nil
}
