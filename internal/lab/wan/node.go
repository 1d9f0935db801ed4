package wan

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// Site i owns 10.(i+1).0.0/16. The lower half is its LAN; the upper half holds
// delayed nodes and tenants, which even their neighbours reach through the shaper.
const (
	lanPrefixBits = 17
	lanAddresses  = 1 << (32 - lanPrefixBits)
)

// Node is one machine of a site. It outlives the processes started in it, and
// is safe for concurrent use.
type Node struct {
	network *Network
	site    *site
	addr    netip.Addr
	delay   time.Duration // added to all that it sends and receives
	tenant  bool          // a tenant's machine, which is not on the LAN
	ns      *namespace    // nil when unshaped

	cluster    atomic.Int32
	isolated   atomic.Bool
	isolations int                     // guarded by Network.mu
	illness    atomic.Pointer[illness] // nil while it has no faults
	faults     []*scenario.Fault       // guarded by Network.mu
}

// AddNode adds a node to a site.
func (n *Network) AddNode(siteName string) (*Node, error) {
	s, err := n.site(siteName)
	if err != nil {
		return nil, fmt.Errorf("add node: %w", err)
	}
	return n.add(&Node{site: s})
}

// AddController adds a node to the first site, behind the scenario's
// controller_delay_ms.
func (n *Network) AddController() (*Node, error) {
	return n.add(&Node{site: n.sites[0], delay: scenario.Milliseconds(n.scenario.ControllerDelayMs)})
}

// add gives an address and devices to a node that has only its site and its kind.
func (n *Network) add(nd *Node) (*Node, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return nil, fmt.Errorf("add node: %w", net.ErrClosed)
	}
	s := nd.site
	nd.network, nd.addr = n, netip.AddrFrom4([4]byte{127, 0, 0, 1})
	if n.unshaped != "" {
		return nd, nil
	}
	host := len(s.members) + 1
	if host >= lanAddresses {
		return nil, errors.New("add node: the site has no addresses left")
	}
	if !nd.onLAN() {
		host += lanAddresses
	}
	nd.addr = netip.AddrFrom4([4]byte{10, byte(s.index + 1), byte(host >> 8), byte(host)})
	if n.machine != nil {
		var err error
		nd.ns, err = n.machine.attach(nd)
		if err != nil {
			return nil, fmt.Errorf("add node %s: %w", nd.addr, err)
		}
	}
	s.members = append(s.members, nd)
	nodes := maps.Clone(*n.nodes.Load())
	nodes[binary.BigEndian.Uint32(nd.addr.AsSlice())] = nd
	n.nodes.Store(&nodes)
	return nd, errors.Join(nd.applyIsolationLocked(), nd.rerouteLocked())
}

func (nd *Node) onLAN() bool { return nd.delay == 0 && !nd.tenant }

// SetCluster says which of the clusters that share the network the node's
// bytes count for: from 0, which is the default, to under MaxClusters.
func (nd *Node) SetCluster(index int) { nd.cluster.Store(int32(index)) }

// Addr returns the node's one address, used within its site and from others.
func (nd *Node) Addr() netip.Addr { return nd.addr }

// Start starts cmd inside the node, and the caller waits for it. On Linux it is
// killed if this process dies.
func (nd *Node) Start(cmd *exec.Cmd) error {
	dieWithParent(cmd)
	if nd.ns == nil {
		return cmd.Start()
	}
	return nd.ns.start(cmd)
}

// Do runs f on a thread inside the node. Sockets that f opens itself, rather
// than in goroutines of its own, belong to the node for good.
func (nd *Node) Do(f func() error) error {
	if nd.ns == nil {
		return f()
	}
	return nd.ns.do(f)
}

// DialContext connects from inside the node to a numeric address.
func (nd *Node) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	return nd.dial(ctx, new(net.Dialer), network, addr)
}

func (nd *Node) dial(ctx context.Context, dialer *net.Dialer, network, addr string) (conn net.Conn, err error) {
	err = nd.Do(func() error {
		conn, err = dialer.DialContext(ctx, network, addr)
		return err
	})
	return conn, err
}

// Handle names the node for StartIn, in any process of the same user, while the
// network lives. It is "" when unshaped.
func (nd *Node) Handle() string {
	if nd.ns == nil {
		return ""
	}
	return nd.ns.handle()
}

// Isolate makes all of the node's packets vanish, on the LAN too, until undo is
// called. Isolations nest.
func (nd *Node) Isolate() (undo func(), err error) {
	return nd.network.isolate(&nd.isolations, nd.site)
}

// IsolateSite isolates every node of a site.
func (n *Network) IsolateSite(name string) (undo func(), err error) {
	s, err := n.site(name)
	if err != nil {
		return nil, fmt.Errorf("isolate: %w", err)
	}
	return n.isolate(&s.isolations, s)
}

func (n *Network) isolate(count *int, s *site) (func(), error) {
	change := func(by int) (err error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		*count += by
		for _, nd := range s.members {
			err = errors.Join(err, nd.applyIsolationLocked())
		}
		return err
	}
	// Undoing repeats requests that have just worked, on the same devices.
	undo := sync.OnceFunc(func() { _ = change(-1) })
	if err := change(+1); err != nil {
		undo()
		return nil, fmt.Errorf("isolate: %w", err)
	}
	return undo, nil
}

func (nd *Node) applyIsolationLocked() error {
	isolated := nd.isolations+nd.site.isolations > 0 && !nd.tenant
	if nd.isolated.Swap(isolated) == isolated || nd.ns == nil || nd.network.closed {
		return nil
	}
	return nd.ns.connectLAN(!isolated)
}
