package wan

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// namespace is an anonymous network namespace, kept alive by its descriptors.
type namespace struct {
	machine *machine
	queues  []int // of the TUN, one for each of the site's pumps; closed only once the pumps have stopped
	wan     netlink.Link
	lan     netlink.Link // nil in a node that is not on the LAN
	hubPort netlink.Link // the other end of lan

	// mu keeps close from pulling these from under other calls. It follows Network.mu.
	mu      sync.Mutex
	file    *os.File
	netlink *netlink.Handle     // nil once closed
	detours map[netip.Addr]bool // neighbours that it reaches through the shaper
}

// newNamespace creates a namespace and runs prepare inside it.
func (m *machine) newNamespace(prepare func(*namespace) error) (*namespace, error) {
	ns := &namespace{machine: m, detours: map[netip.Addr]bool{}}
	err := onSpareThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("cannot create network namespaces (run as root, or allow unprivileged user namespaces): %w", err)
		}
		ns.file, err = os.Open("/proc/thread-self/ns/net")
		if err != nil {
			return err
		}
		ns.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		if err != nil {
			return fmt.Errorf("open netlink: %w", err)
		}
		// IPv6 would only add chatter, and the kernel may well lack it.
		_ = setSysctl("ipv6/conf/default/disable_ipv6", "1")
		return prepare(ns)
	})
	if err != nil {
		ns.close()
		return nil, err
	}
	m.namespaces = append(m.namespaces, ns)
	return ns, nil
}

// enter moves the calling thread into the namespace.
func (ns *namespace) enter() error {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.netlink == nil {
		return net.ErrClosed
	}
	return os.NewSyscallError("setns", unix.Setns(int(ns.file.Fd()), unix.CLONE_NEWNET))
}

func (ns *namespace) inside(f func() error) func() error {
	return func() error {
		if err := ns.enter(); err != nil {
			return err
		}
		return f()
	}
}

func (ns *namespace) do(f func() error) error   { return onSpareThread(ns.inside(f)) }
func (ns *namespace) start(cmd *exec.Cmd) error { return ns.machine.launch(ns.inside(cmd.Start)) }

func (ns *namespace) handle() string {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), ns.file.Fd())
}

// missedPackets counts frames that found the TUN's ring full.
func (ns *namespace) missedPackets() uint64 {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.netlink == nil {
		return 0
	}
	wan, err := ns.netlink.LinkByIndex(ns.wan.Attrs().Index)
	if err != nil || wan.Attrs().Statistics == nil {
		return 0
	}
	return wan.Attrs().Statistics.TxDropped
}

func (ns *namespace) close() {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for _, queue := range ns.queues {
		// Removing a device waits on the kernel for tens of milliseconds.
		go unix.Close(queue)
	}
	if ns.netlink != nil {
		ns.netlink.Close()
		ns.netlink = nil
	}
	ns.file.Close()
}

// setSysctl sets a value under net/ in the calling thread's namespace.
func setSysctl(name, value string) error {
	return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0)
}

// tuneTCP sets a node up as an operator would for long, fast links. A setting
// that the system refuses keeps its default.
func tuneTCP() {
	for name, value := range map[string]string{
		"ipv4/tcp_rmem":                  "4096 1048576 268435456",
		"ipv4/tcp_wmem":                  "4096 1048576 268435456",
		"ipv4/tcp_congestion_control":    "bbr",
		"ipv4/tcp_slow_start_after_idle": "0",
		"core/somaxconn":                 "4096",
	} {
		_ = setSysctl(name, value)
	}
}

// setCongestionControl chooses a TCP socket's, by the kernel's name for it.
func setCongestionControl(socket syscall.RawConn, name string) error {
	var refused error
	err := socket.Control(func(fd uintptr) {
		refused = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	if refused != nil {
		return fmt.Errorf("the kernel offers no TCP %s (try modprobe tcp_%[1]s): %w", name, refused)
	}
	return err
}
