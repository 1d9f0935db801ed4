package lan

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// attach returns both ends of a host's connection to its relay, on loopback.
func attach(t *testing.T) (atRelay, atHost *secure.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	dir := t.TempDir()
	check(t, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{
		{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}},
		{Name: "b", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:2"}}},
	}}, dir))
	relay, err := config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Relay, Site: "a"}))
	check(t, err)
	host, err := config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Host, Site: "a"}))
	check(t, err)

	accepted := make(chan error, 1)
	go func() {
		raw, err := listener.Accept()
		if err == nil {
			atRelay, err = secure.Accept(t.Context(), relay, raw, func(pki.Identity, secure.Purpose) error { return nil })
		}
		accepted <- err
	}()
	atHost, err = secure.Call{From: host, To: relay.Identity, Addr: listener.Addr().String(), Purpose: secure.Attach}.Dial(t.Context())
	check(t, err)
	check(t, <-accepted)
	t.Cleanup(func() { atRelay.Close(); atHost.Close() })
	return atRelay, atHost
}

func onSocket(t *testing.T, conn *secure.Conn, do func(fd int)) {
	raw, err := conn.Socket().(*net.TCPConn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { do(int(fd)) }))
}

func TestPortEndsWhenItsPeerVanishes(t *testing.T) {
	atRelay, atHost := attach(t)
	port := NewPort(atRelay)
	// Without the option, the rest would take a quarter of an hour to pass.
	onSocket(t, atRelay, func(fd int) {
		if ms, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); int64(ms) != (2 * access.Heartbeat).Milliseconds() {
			t.Fatalf("the socket's timeout is %d ms (error: %v)", ms, err)
		}
	})
	// A filter that passes nothing leaves the host as silent as a power cut would.
	onSocket(t, atHost, func(fd int) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		check(t, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	})

	frame := (&wire.Status{{}, {}}).Frame()
	port.Send(frame.Clone())
	if err := port.Run((*wire.Frame).Release); !errors.Is(err, unix.ETIMEDOUT) {
		t.Errorf("the port ended with %v, want a timeout", err)
	}
	if port.Send(frame) {
		t.Error("a port that has ended took a frame")
	}
}

func TestPortDoesNotUseBBR(t *testing.T) {
	conn, _ := attach(t)
	onSocket(t, conn, func(fd int) {
		if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
			t.Skip("this kernel will not use BBR: ", err)
		}
	})
	NewPort(conn)
	onSocket(t, conn, func(fd int) {
		if got, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || (got != "cubic" && got != "reno") {
			t.Errorf("it uses %q: %v", got, err)
		}
	})
}
