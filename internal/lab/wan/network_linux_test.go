package wan

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/testbed"
)

func TestMain(m *testing.M) {
	Enter()
	os.Exit(m.Run())
}

// patience only ends a test that would otherwise hang.
const patience = time.Minute

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startNetwork(t testing.TB, sc *scenario.Scenario) *Network {
	n, err := New(sc, Options{ThreadsPerSite: 2})
	check(t, err)
	t.Cleanup(func() { n.Close() })
	if reason := n.Unshaped(); reason != "" {
		testbed.Lacks(t, reason)
	}
	return n
}

func listenUDP(t testing.TB, nd *Node) (conn *net.UDPConn) {
	check(t, nd.Do(func() (err error) {
		conn, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(nd.Addr(), 0)))
		return err
	}))
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

func setUDPOption(t testing.TB, conn *net.UDPConn, option, value int) {
	raw, err := conn.SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, option, value) }))
	if err != nil {
		t.Skipf("no UDP offload: %v", err)
	}
}

func send(t *testing.T, from, to *net.UDPConn, message string) {
	t.Helper()
	_, err := from.WriteTo([]byte(message), to.LocalAddr())
	check(t, err)
}

func receive(t *testing.T, conn *net.UDPConn) string {
	t.Helper()
	buf := make([]byte, 1<<16)
	n, err := conn.Read(buf)
	check(t, err)
	return string(buf[:n])
}

func TestTCPSurvivesAnUnkindLink(t *testing.T) {
	sc := pair(200, 10, 2)
	sc.Sites[1].WANMbps = 150
	n := startNetwork(t, sc)
	for _, do := range []string{scenario.Duplicate, scenario.Reorder} {
		_, err := n.Impair("a", "b", scenario.Fault{Do: do, Pct: 2})
		check(t, err)
	}
	a, b := addNode(t, n, "a"), addNode(t, n, "b")
	var listener net.Listener
	check(t, b.Do(func() (err error) {
		listener, err = net.Listen("tcp", b.Addr().String()+":0")
		return err
	}))
	defer listener.Close()
	client, err := a.DialContext(t.Context(), "tcp", listener.Addr().String())
	check(t, err)
	sent := make([]byte, 2<<20)
	rand.Read(sent)
	go func() {
		defer client.Close()
		client.Write(sent)
	}()
	server, err := listener.Accept()
	check(t, err)
	defer server.Close()
	check(t, server.SetDeadline(time.Now().Add(patience)))
	got, err := io.ReadAll(server)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d bytes, not those sent: %v", len(got), err)
	}
	if l := n.Links()[0]; l.CarriedBytes < uint64(len(sent)) || l.LostBytes == 0 {
		t.Errorf("counted %+v", l)
	}
}

func TestUDPBurstsArriveWholeOrAsDatagrams(t *testing.T) {
	n := startNetwork(t, pair(1000, 2, 0))
	from := listenUDP(t, addNode(t, n, "a"))
	setUDPOption(t, from, unix.UDP_SEGMENT, 1000)
	burst := strings.Repeat("0123456", 1500)
	for _, site := range []string{"a", "b"} {
		to := listenUDP(t, addNode(t, n, site))
		for _, gro := range []int{0, 1} {
			setUDPOption(t, to, unix.UDP_GRO, gro)
			send(t, from, to, burst)
			var got string
			for len(got) < len(burst) {
				part := receive(t, to)
				if gro == 0 && len(part) > 1000 {
					t.Fatalf("%s: a datagram of %d bytes", site, len(part))
				}
				got += part
			}
			if got != burst {
				t.Errorf("%s: the burst changed", site)
			}
		}
	}
}

func TestCorruptionPassesTheKernelsChecksum(t *testing.T) {
	n := startNetwork(t, pair(1000, 2, 0))
	from, to := listenUDP(t, addNode(t, n, "a")), listenUDP(t, addNode(t, n, "b"))
	_, err := n.Impair("a", "b", scenario.Fault{Do: scenario.Corrupt, Pct: 100})
	check(t, err)
	send(t, from, to, "gradient")
	if got := receive(t, to); got == "gradient" || len(got) != len("gradient") {
		t.Errorf("received %q", got)
	}
}

func TestIsolationSilencesTheLAN(t *testing.T) {
	n := startNetwork(t, pair(1000, 2, 0))
	victim := addNode(t, n, "a")
	inside, outside := listenUDP(t, victim), listenUDP(t, addNode(t, n, "a"))
	for _, isolate := range []func() (func(), error){victim.Isolate, func() (func(), error) { return n.IsolateSite("a") }} {
		undo, err := isolate()
		check(t, err)
		send(t, inside, outside, "lost")
		send(t, outside, inside, "lost")
		undo()
		send(t, inside, outside, "healed")
		send(t, outside, inside, "healed")
		if out, in := receive(t, outside), receive(t, inside); out != "healed" || in != "healed" {
			t.Errorf("received %q and %q", out, in)
		}
	}
}

func TestControllerIsDelayedOnItsOwnLAN(t *testing.T) {
	sc := pair(1000, 2, 0)
	sc.ControllerDelayMs = 20
	n := startNetwork(t, sc)
	node, err := n.AddController()
	check(t, err)
	controller, relay := listenUDP(t, node), listenUDP(t, addNode(t, n, "a"))
	start := time.Now()
	send(t, relay, controller, "report")
	receive(t, controller)
	send(t, controller, relay, "plan")
	receive(t, relay)
	// A busy machine can only make this longer.
	if took := time.Since(start); took < 40*time.Millisecond {
		t.Errorf("the round trip took %v", took)
	}
}

func TestCommandsRunInsideAndDieWithTheNetwork(t *testing.T) {
	n := startNetwork(t, pair(1000, 2, 0))
	nd := addNode(t, n, "b")
	for _, start := range []func(*exec.Cmd) error{nd.Start, func(cmd *exec.Cmd) error { return StartIn(nd.Handle(), cmd) }} {
		var out strings.Builder
		cmd := exec.Command("cat", "/proc/net/fib_trie")
		cmd.Stdout = &out
		check(t, start(cmd))
		check(t, cmd.Wait())
		if !strings.Contains(out.String(), nd.Addr().String()) {
			t.Errorf("the command saw:\n%s", &out)
		}
	}
	sleeper := exec.Command("sleep", "60")
	check(t, nd.Start(sleeper))
	check(t, n.Close())
	if sleeper.Wait() == nil {
		t.Error("the command outlived the network")
	}
	if err := nd.Start(exec.Command("true")); !errors.Is(err, net.ErrClosed) {
		t.Errorf("start after close: %v", err)
	}
}

func TestUnshapedNodesShareLoopback(t *testing.T) {
	n, err := New(pair(1000, 2, 0), Options{Unshaped: true})
	check(t, err)
	defer n.Close()
	from, to := listenUDP(t, addNode(t, n, "a")), listenUDP(t, addNode(t, n, "b"))
	send(t, from, to, "hello")
	if receive(t, to) != "hello" || n.Unshaped() == "" {
		t.Errorf("unshaped: %q", n.Unshaped())
	}
}

func TestTenantsSendUntilClose(t *testing.T) {
	sc := pair(200, 10, 0)
	sc.Tenants = []scenario.Tenant{{From: "a", To: "b", TCP: scenario.Cubic, Flows: 2}}
	n := startNetwork(t, sc)
	_, err := n.IsolateSite("a") // which is not the tenant's fault
	check(t, err)
	for deadline := time.Now().Add(patience); n.tenants[0].received.Load() < 1<<20; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the tenant received less than a megabyte")
		}
	}
	if l := n.Links(); l[0].TenantBytes < 1<<20 || l[1].TenantBytes == 0 || l[0].CarriedBytes+l[1].CarriedBytes != 0 {
		t.Errorf("counted %+v", l)
	}
}

func TestATenantWhoseTCPTheKernelLacksIsAnError(t *testing.T) {
	n := startNetwork(t, pair(200, 10, 0))
	err := n.startTenant(t.Context(), scenario.Tenant{From: "a", To: "b", TCP: "none", Flows: 1})
	if err == nil || !strings.Contains(err.Error(), "tcp_none") {
		t.Errorf("got %v", err)
	}
}

func TestAMachinesFaultsReachItsLAN(t *testing.T) {
	n := startNetwork(t, pair(1000, 2, 0))
	victim := addNode(t, n, "a")
	inside, outside := listenUDP(t, victim), listenUDP(t, addNode(t, n, "a"))
	// A busy machine can only make these times longer.
	for _, c := range []struct {
		fault    scenario.Fault
		from, to *net.UDPConn
	}{
		{scenario.Fault{Do: scenario.Delay, Ms: 30}, inside, outside},
		{scenario.Fault{Do: scenario.Slow, Mbps: 0.25}, inside, outside},
		{scenario.Fault{Do: scenario.Slow, Mbps: 0.25}, outside, inside},
	} {
		undo, err := victim.Impair(c.fault)
		check(t, err)
		start := time.Now()
		send(t, c.from, c.to, strings.Repeat("x", 1000))
		receive(t, c.to)
		if took := time.Since(start); took < 30*time.Millisecond {
			t.Errorf("%+v: a packet took %v", c.fault, took)
		}
		undo()
	}
	send(t, inside, outside, "healed")
	if receive(t, outside) != "healed" || len(victim.ns.detours) != 0 {
		t.Error("the node did not return to the LAN")
	}
}
