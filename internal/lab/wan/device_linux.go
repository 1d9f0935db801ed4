package wan

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// lanMTU is that of a data centre with jumbo frames.
	lanMTU = 9000
	// tunRing is how many frames a node may send before the pump reads any.
	tunRing = 8192
)

// Neighbours are fixed, because the kernel's table of learnt ones is shared by
// all namespaces and too small for a large lab.
var (
	lanGateway = net.IPv4(169, 254, 0, 1)
	lanMAC     = net.HardwareAddr{2, 0, 0, 0, 0, 1} // of both ends of every veth
	nobodyMAC  = net.HardwareAddr{2, 0, 0, 0, 0, 2}
)

// openTUN adds a queue to the device "wan" in the calling thread's namespace,
// which it creates if need be.
func openTUN(multiQueue bool) (int, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("cannot open /dev/net/tun (most systems give it mode 0666; a container needs --device /dev/net/tun): %w", err)
	}
	request, _ := unix.NewIfreq("wan") // fails only on a long name
	flags := uint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if multiQueue {
		flags |= unix.IFF_MULTI_QUEUE // not by default: such a device takes 100 ms to set up
	}
	request.SetUint16(flags)
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	if err == nil {
		const tcp = unix.TUN_F_CSUM | unix.TUN_F_TSO4
		// Before Linux 6.2 the kernel cuts UDP bursts up first, which only costs time.
		if unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, tcp|unix.TUN_F_USO4|unix.TUN_F_USO6) != nil {
			err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, tcp)
		}
	}
	if err != nil {
		unix.Close(fd)
		return -1, fmt.Errorf("cannot create a TUN device: %w", err)
	}
	return fd, nil
}

func prefix(addr netip.Addr, bits int) *net.IPNet {
	return &net.IPNet{IP: netip.PrefixFrom(addr, bits).Masked().Addr().AsSlice(), Mask: net.CIDRMask(bits, 32)}
}

func neighbour(on netlink.Link, ip net.IP, mac net.HardwareAddr) *netlink.Neigh {
	return &netlink.Neigh{LinkIndex: on.Attrs().Index, Family: unix.AF_INET, State: netlink.NUD_PERMANENT, IP: ip, HardwareAddr: mac}
}

// addWAN gives the namespace, which the caller is in, its address and its way
// to all nodes that no LAN route covers.
func (ns *namespace) addWAN(addr netip.Addr, queues, mtu int) error {
	for range queues {
		queue, err := openTUN(queues > 1)
		if err != nil {
			return err
		}
		ns.queues = append(ns.queues, queue)
	}
	h := ns.netlink
	loopback, err := h.LinkByName("lo")
	if err == nil {
		ns.wan, err = h.LinkByName("wan")
	}
	if err == nil {
		err = errors.Join(
			h.LinkSetUp(loopback),
			h.LinkSetMTU(ns.wan, cmp.Or(mtu, linkMTU)),
			h.LinkSetTxQLen(ns.wan, tunRing),
			h.AddrAdd(ns.wan, &netlink.Addr{IPNet: &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(8, 32)}}),
			h.LinkSetUp(ns.wan),
			// Even devices without addresses take one entry of the table.
			h.NeighSet(neighbour(ns.wan, net.IPv4zero, nil)),
			h.NeighSet(neighbour(loopback, net.IPv4zero, make(net.HardwareAddr, 6))),
		)
	}
	if err != nil {
		return fmt.Errorf("set up the wan device: %w", err)
	}
	return nil
}

// addLAN joins the namespace to the hub, and routes the node's site there.
func (ns *namespace) addLAN(addr netip.Addr) error {
	h, hub := ns.netlink, ns.machine.hub
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.MTU, attrs.HardwareAddr = "lan", lanMTU, lanMAC
	attrs.NumTxQueues, attrs.NumRxQueues = 1, 1
	veth := netlink.NewVeth(attrs)
	veth.PeerName, veth.PeerHardwareAddr, veth.PeerMTU = fmt.Sprintf("n%x", addr.As4()), lanMAC, lanMTU
	veth.PeerNamespace = netlink.NsFd(hub.file.Fd())
	err := h.LinkAdd(veth)
	if err == nil {
		ns.lan, err = h.LinkByName("lan")
	}
	if err == nil {
		ns.hubPort, err = hub.netlink.LinkByName(veth.PeerName)
	}
	if err == nil {
		err = errors.Join(
			hub.netlink.LinkSetUp(ns.hubPort),
			h.LinkSetUp(ns.lan),
			ns.connectLAN(true),
			hub.netlink.RouteAdd(&netlink.Route{
				LinkIndex: ns.hubPort.Attrs().Index, Dst: prefix(addr, 32), Gw: lanGateway, Flags: int(netlink.FLAG_ONLINK),
			}),
			h.RouteAdd(&netlink.Route{
				LinkIndex: ns.lan.Attrs().Index, Dst: prefix(addr, lanPrefixBits), Src: addr.AsSlice(),
				Gw: lanGateway, Flags: int(netlink.FLAG_ONLINK),
			}),
			hub.awaitCarrier(ns.hubPort),
		)
	}
	if err != nil {
		return fmt.Errorf("set up the lan device: %w", err)
	}
	return nil
}

// awaitCarrier is for the end of a veth that was set up first. It drops what it is
// given until the kernel, in its own time, has noticed that the other end is up too.
func (ns *namespace) awaitCarrier(end netlink.Link) error {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if link, err := ns.netlink.LinkByIndex(end.Attrs().Index); err != nil || link.Attrs().OperState == netlink.OperUp {
			return err
		}
	}
	return fmt.Errorf("%s has no carrier", end.Attrs().Name)
}

// connectLAN lets the node's LAN packets through, or has both ends address them
// to nobody. Unlike a device that is down, that tells the sender nothing.
func (ns *namespace) connectLAN(connected bool) error {
	if ns.lan == nil {
		return nil
	}
	mac := nobodyMAC
	if connected {
		mac = lanMAC
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return errors.Join(
		ns.netlink.NeighSet(neighbour(ns.lan, lanGateway, mac)),
		ns.machine.hub.netlink.NeighSet(neighbour(ns.hubPort, lanGateway, mac)),
	)
}

// detour sends packets for a neighbour through the shaper, or by the LAN again.
func (ns *namespace) detour(to netip.Addr, shaped bool) error {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.detours[to] == shaped {
		return nil
	}
	route := &netlink.Route{LinkIndex: ns.wan.Attrs().Index, Dst: prefix(to, 32), Scope: netlink.SCOPE_LINK}
	if shaped {
		ns.detours[to] = true
		return ns.netlink.RouteAdd(route)
	}
	delete(ns.detours, to)
	return ns.netlink.RouteDel(route)
}
