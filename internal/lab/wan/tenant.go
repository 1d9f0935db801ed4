package wan

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

const (
	// tenantHeadStart is how long tenants send before step 0, as the scenario format defines.
	tenantHeadStart = 5 * time.Second
	// tenantChunk is large enough that a tenant's system calls cost little beside its copies.
	tenantChunk = 256 << 10
	// redialPause keeps a tenant from spinning if its connections fail at once.
	redialPause = 100 * time.Millisecond
)

// tenantData is what every tenant sends. Nothing on the way looks at it.
var tenantData [tenantChunk]byte

// tenant is someone else's kernel TCP on one link. It has a machine of its own
// at each end, which no fault on a node or a site touches.
type tenant struct {
	spec     scenario.Tenant
	link     *link
	received atomic.Uint64 // in order, by the application
}

// startTenants starts the scenario's tenants, which send until Close.
func (n *Network) startTenants() error {
	ctx, cancel := context.WithCancel(context.Background())
	n.stopTenants = cancel
	for _, spec := range n.scenario.Tenants {
		if err := n.startTenant(ctx, spec); err != nil {
			return fmt.Errorf("start the tenant from %s to %s: %w", spec.From, spec.To, err)
		}
		n.crowdedAt = time.Now().Add(tenantHeadStart)
	}
	return nil
}

func (n *Network) startTenant(ctx context.Context, spec scenario.Tenant) error {
	from, _ := n.scenario.SiteIndex(spec.From)
	to, _ := n.scenario.SiteIndex(spec.To)
	sender, err := n.add(&Node{site: n.sites[from], tenant: true})
	if err != nil {
		return err
	}
	receiver, err := n.add(&Node{site: n.sites[to], tenant: true})
	if err != nil {
		return err
	}
	// The listener asks for the congestion control too, so that a kernel which
	// lacks it says so now, and not to a sender that nobody waits for.
	control := func(_, _ string, socket syscall.RawConn) error { return setCongestionControl(socket, spec.TCP) }
	var listener net.Listener
	err = receiver.Do(func() (err error) {
		config := net.ListenConfig{Control: control}
		config.SetMultipathTCP(false)
		listener, err = config.Listen(ctx, "tcp", netip.AddrPortFrom(receiver.addr, 0).String())
		return err
	})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	t := &tenant{spec: spec, link: n.sites[from].out[to]}
	n.tenants = append(n.tenants, t)
	n.tenantFlows.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.tenantFlows.Go(func() { t.drain(ctx, conn) })
		}
	})
	for range spec.Flows {
		n.tenantFlows.Go(func() { keepFlooding(ctx, sender, &net.Dialer{Control: control}, listener.Addr().String()) })
	}
	return nil
}

// keepFlooding sends flat out until ctx ends, and dials again if an outage outlasts TCP's patience.
func keepFlooding(ctx context.Context, from *Node, dialer *net.Dialer, addr string) {
	for {
		conn, err := from.dial(ctx, dialer, "tcp", addr)
		if err == nil {
			flood(ctx, conn)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialPause):
		}
	}
}

func flood(ctx context.Context, conn net.Conn) {
	defer context.AfterFunc(ctx, func() { abandon(conn) })()
	defer abandon(conn)
	for {
		_, err := conn.Write(tenantData[:])
		if err != nil {
			return
		}
	}
}

func (t *tenant) drain(ctx context.Context, conn net.Conn) {
	defer context.AfterFunc(ctx, func() { abandon(conn) })()
	defer abandon(conn)
	buffer := make([]byte, tenantChunk)
	for {
		n, err := conn.Read(buffer)
		t.received.Add(uint64(n))
		if err != nil {
			return
		}
	}
}

// abandon closes without sending what is buffered, which would keep the
// namespace alive for minutes after its links have gone.
func abandon(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0) // fails only if it is closed already
	conn.Close()
}

// CrowdedAt returns the earliest time for step 0, by which the tenants have
// had their head start. With no tenants it is long past.
func (n *Network) CrowdedAt() time.Time { return n.crowdedAt }
