package wan

import (
	"errors"
	"fmt"
	"net"
	"runtime"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// machine is all that a Network holds of the operating system. Network.mu
// guards attach and close.
type machine struct {
	hub        *namespace // routes every site's LAN
	namespaces []*namespace
	crew       *crew // nil until it has started

	// Commands are started by one thread that lasts until close, because the
	// kernel kills them when the thread that started them ends.
	launches chan func()
	closing  chan struct{}
}

func newMachine(n *Network) (*machine, error) {
	m := &machine{launches: make(chan func()), closing: make(chan struct{})}
	var err error
	m.hub, err = m.newNamespace(prepareHub)
	if err != nil {
		return nil, err
	}
	raisePriority()
	goOnSpareThread(func() {
		takeCommandPriority()
		for {
			select {
			case launch := <-m.launches:
				launch()
			case <-m.closing:
				return
			}
		}
	})
	// A busy pump keeps its processor even while it naps.
	if need := len(n.shapers) + 2; runtime.GOMAXPROCS(0) < need {
		runtime.GOMAXPROCS(need)
	}
	m.crew, err = startCrew(n)
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

// prepareHub also tries each kind of device that nodes need, so that a lack
// shows while there is still time to fall back to loopback.
func prepareHub(*namespace) error {
	tun, err := openTUN(false)
	if err != nil {
		return err
	}
	unix.Close(tun)
	if err := netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "trial"}, PeerName: "trial-peer"}); err != nil {
		return fmt.Errorf("cannot create veth devices (try modprobe veth): %w", err)
	}
	// The kernel takes no route by a gateway until it has a local address.
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
		return fmt.Errorf("set up loopback: %w", err)
	}
	return setSysctl("ipv4/ip_forward", "1")
}

// attach gives a node its namespace and devices.
func (m *machine) attach(nd *Node) (*namespace, error) {
	ns, err := m.newNamespace(func(ns *namespace) error {
		tuneTCP()
		if err := ns.addWAN(nd.addr, len(nd.site.shapers), nd.network.options.MTU); err != nil || !nd.onLAN() {
			return err
		}
		return ns.addLAN(nd.addr)
	})
	if err != nil {
		return nil, err
	}
	for _, s := range nd.site.shapers {
		err = errors.Join(err, m.crew.watch(ns.queues[s.index], s))
	}
	return ns, err
}

// launch runs f on the thread that starts commands.
func (m *machine) launch(f func() error) error {
	result := make(chan error, 1)
	select {
	case m.launches <- func() { result <- f() }:
		return <-result
	case <-m.closing:
		return net.ErrClosed
	}
}

func (m *machine) close() {
	close(m.closing)
	if m.crew != nil {
		m.crew.stop()
	}
	for _, ns := range m.namespaces {
		ns.close()
	}
	restorePriority()
}

// goOnSpareThread runs f on a thread that ends with it, so f may change the
// thread's namespace. There is no way back from inside a user namespace.
func goOnSpareThread(f func()) {
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			f()
			return
		}
		// The main thread cannot end. Occupy it until f has found another.
		started := make(chan struct{})
		goOnSpareThread(func() {
			close(started)
			f()
		})
		<-started
		runtime.UnlockOSThread()
	}()
}

func onSpareThread(f func() error) error {
	result := make(chan error, 1)
	goOnSpareThread(func() { result <- f() })
	return <-result
}
