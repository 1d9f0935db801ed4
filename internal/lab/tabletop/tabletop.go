// Package tabletop joins two transports in virtual time, with no relays between them, for
// tests of a transport and of the layer just above it. Package sim has the whole system.
package tabletop

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const hop = 10 * time.Millisecond

// Network is one host at each of two sites.
type Network struct {
	Now   time.Time
	Hosts [2]*Host
	// The chances that a packet is lost, arrives twice, or is held back for a while.
	Loss, Repeat, Delay float64
	// Meddle, if set, borrows each packet as it leaves, and may change it.
	Meddle func(*wire.Frame)

	t      testing.TB
	rand   *rand.Rand
	flying []*wire.Frame
}

// Host is a transport, and the one relay that it is attached to.
type Host struct {
	*transport.Transport
	// Above, if set, is ticked after the transport.
	Above func(now time.Time)
	Badge *badge.Badge

	network *Network
	status  wire.Status
}

// New returns a network that loses nothing.
func New(t testing.TB) *Network {
	n := &Network{Now: time.Unix(1e9, 0), t: t, rand: rand.New(rand.NewPCG(1, 2))}
	n.Restart(0)
	n.Restart(1)
	return n
}

// Restart gives a site a host that knows nothing. The old one's packets stay on their way.
func (n *Network) Restart(site mesh.Site) {
	h := &Host{Badge: badge.Of(mesh.Host{Site: site}), network: n, status: wire.Status{{Up: true, Rate: 1e8}, {Up: true, Rate: 1e8}}}
	h.Transport = transport.New(transport.Config{Self: mesh.Host{Site: site}, Hosts: []int{1, 1}, Relays: []uint8{0},
		Credentials: h.Badge, Rand: rand.New(rand.NewPCG(n.rand.Uint64(), 0))}, n.Now)
	h.Access.Attach(0, port{h})
	n.Hosts[site] = h
}

type port struct{ *Host }

func (p port) Send(f *wire.Frame) bool {
	if f.Kind() != wire.KindPacket {
		f.Release()
		return true
	}
	if f.Class() != wire.Control {
		p.status[f.Site(1)].Released[f.Class()] += uint32(f.Size())
	}
	f.Advance()
	if p.network.Meddle != nil {
		p.network.Meddle(f)
	}
	p.network.flying = append(p.network.flying, f)
	return true
}

// Step lets 10 ms pass, in which a packet crosses.
func (n *Network) Step() {
	n.Now = n.Now.Add(hop)
	arriving := n.flying
	n.flying = nil
	for _, f := range arriving {
		if n.rand.Float64() < n.Repeat {
			n.flying = append(n.flying, f.Clone())
		}
		switch {
		case n.rand.Float64() < n.Delay:
			n.flying = append(n.flying, f)
		case n.rand.Float64() < n.Loss:
			f.Release()
		default:
			n.Hosts[f.Dest().Site].FromRelay(n.Now, 0, f)
		}
	}
	for _, h := range n.Hosts {
		h.FromRelay(n.Now, 0, h.status.Frame())
		h.Tick(n.Now)
		if h.Above != nil {
			h.Above(n.Now)
		}
		h.Flush(n.Now)
	}
}

// Wait steps for so long.
func (n *Network) Wait(d time.Duration) {
	for range d / hop {
		n.Step()
	}
}

// Until steps until done, and fails the test if that takes a minute.
func (n *Network) Until(what string, done func() bool) {
	n.t.Helper()
	for end := n.Now.Add(time.Minute); !done(); n.Step() {
		if n.Now.After(end) {
			n.t.Fatalf("waited a minute until %s", what)
		}
	}
}
