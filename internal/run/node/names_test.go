package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/ops/doctor"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/rawio"
	"github.com/braid-net/braid/internal/sys/secure"
)

// zone holds, by name, a pointer to what the tests' own name server says of it.
var zone sync.Map

type answer struct {
	addrs []string
	delay time.Duration
	code  dnsmessage.RCode
}

func init() {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.DialUDP("udp", nil, server.LocalAddr().(*net.UDPAddr))
	}}
	go serveNames(server)
}

func serveNames(server net.PacketConn) {
	for buf := make([]byte, 1500); ; {
		var m dnsmessage.Message
		n, asker, _ := server.ReadFrom(buf)
		if m.Unpack(buf[:n]) != nil || len(m.Questions) != 1 {
			continue
		}
		q, a := m.Questions[0], &answer{code: dnsmessage.RCodeNameError}
		if known, ok := zone.Load(q.Name.String()); ok {
			a = known.(*atomic.Pointer[answer]).Load()
		}
		m.Response, m.Authoritative, m.RCode, m.Additionals = true, true, a.code, nil
		for _, addr := range a.addrs {
			if q.Type == dnsmessage.TypeA {
				m.Answers = append(m.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
					Body: &dnsmessage.AResource{A: netip.MustParseAddr(addr).As4()}})
			}
		}
		packet, _ := m.Pack()
		time.AfterFunc(a.delay, func() { _, _ = server.WriteTo(packet, asker) })
	}
}

// nameB gives site b's relay a name in place of its IP address. It returns the relay's port, and the name's answer, which may be changed.
func (e *estate) nameB(first answer) (port string, now *atomic.Pointer[answer]) {
	name, now := fmt.Sprintf("b%d.test.", rand.Uint64()), new(atomic.Pointer[answer])
	now.Store(&first)
	zone.Store(name, now)
	e.republish(func(c *config.Cluster) {
		_, port, _ = net.SplitHostPort(c.Sites[1].Relays[0].Addr)
		c.Sites[1].Relays[0] = config.Relay{Addr: name + ":" + port}
	})
	return port, now
}

func (e *estate) startAt(name, listen string) *Relay { return e.serve(e.load(name), listen) }

func (e *estate) serve(node *config.Node, listen string) *Relay {
	node.Listen = listen
	r, err := NewRelay(node, slog.New(slog.DiscardHandler))
	e.must(err)
	e.Cleanup(drive.Go(context.Background(), r.Run))
	return r
}

func (e *estate) watch(name string) *watch.Watcher {
	w := watch.Attach(e.load(name), nil, slog.New(slog.DiscardHandler))
	e.Cleanup(w.Close)
	return w
}

var slowly = answer{addrs: []string{"127.0.0.2"}, delay: secure.HandshakeTime + 200*time.Millisecond}

func TestAHostStartsThoughItsRelaysNameTakesLongerThanACall(t *testing.T) {
	e := newEstate(t)
	port, _ := e.nameB(slowly)
	host := e.load("host-b-0")
	e.startAt("relay-b-0", "127.0.0.2:"+port)
	if hasty, ok := errors.AsType[*net.DNSError](doctor.AwaitRelay(t.Context(), host, 0)); ok {
		t.Errorf("its first claim, which would find that the host is taken, did not wait: %v", hasty)
	}
	e.must(doctor.AwaitRelay(t.Context(), host, 15*time.Second))
}

func TestASlowNameServerLetsNoRevokedNodeIntoARelayThatStarts(t *testing.T) {
	e := newEstate(t)
	port, _ := e.nameB(slowly)
	revoked := e.load("host-a-0")
	uninformed := e.load("relay-a-0")
	e.revoke(revoked.Identity, "relay-b-0")
	e.startAt("relay-b-0", "127.0.0.2:"+port)
	e.must(os.Remove(filepath.Join(e.store, "relay-a-0", "revoked.pem"))) // so that only its peer can tell it
	addr := e.serve(uninformed, "127.0.0.1:0").listener.Addr().String()   // where that peer does not call
	e.until("the relay had asked its peers", func() bool { return uninformed.Asking.Load() })
	e.until("it had done so", func() bool { return !uninformed.Asking.Load() })
	if _, err := dial(t, revoked, addr, uninformed.Identity, secure.Attach); err == nil {
		t.Error("the revoked host was let in")
	}
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	e := newEstate(t)
	port, _ := e.nameB(answer{addrs: []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6"}})
	listen := func(ip string) net.Listener {
		l, err := net.Listen("tcp", ip+":"+port)
		e.must(err)
		t.Cleanup(func() { l.Close() })
		return l
	}
	// The first drops every packet, the second refuses, the third is another relay, and the fourth never answers.
	e.dropPackets(listen("127.0.0.2"))
	e.startAt("relay-a-0", "127.0.0.4:"+port)
	listen("127.0.0.5")
	e.startAt("relay-b-0", "127.0.0.6:"+port)
	e.must(doctor.AwaitRelay(t.Context(), e.load("host-b-0"), 15*time.Second))
}

func TestEveryoneFollowsANameToANewProcessThoughTheOldRunsOn(t *testing.T) {
	e := newEstate(t)
	port, name := e.nameB(answer{addrs: []string{"127.0.0.2"}})
	e.run("relay-a-0")
	processes := map[string]*Relay{}
	for _, ip := range []string{"127.0.0.2", "127.0.0.3"} {
		processes[ip] = e.startAt("relay-b-0", ip+":"+port)
	}
	host := e.watch("host-b-0")
	for _, move := range [][2]string{{"127.0.0.3", "127.0.0.2"}, {"127.0.0.2", "127.0.0.3"}, {"127.0.0.3", "127.0.0.2"}} {
		from, to := processes[move[0]], processes[move[1]]
		name.Store(&answer{addrs: move[1:]})
		e.until("the lane went over", func() bool { return rowSays(to, 0, isFresh)() && !rowSays(from, 0, isFresh)() })
		e.until("the other process said why it stands by", func() bool {
			return slices.ContainsFunc(from.health().Problems, func(p diagnosis.Problem) bool { return p.Code == diagnosis.RelayReplaced })
		})
		e.until("the host reached the far site", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := host.Echo(ctx, []mesh.Site{1, 0})
			return err == nil
		})
	}
}

func TestANameKeepsItsLastAddressWhileTheNameServerFails(t *testing.T) {
	e := newEstate(t)
	port, name := e.nameB(answer{addrs: []string{"127.0.0.2"}})
	host := e.load("host-b-0")
	secure.Resolve(t.Context(), host.Cluster.Site(1).Relays[0].LAN)
	name.Store(&answer{code: dnsmessage.RCodeServerFailure})
	e.until("the failure was seen", func() bool { return strings.Contains(doctor.AwaitRelay(t.Context(), host, 0).Error(), "name servers") })
	e.startAt("relay-b-0", "127.0.0.2:"+port)
	e.must(doctor.AwaitRelay(t.Context(), host, 15*time.Second))
}

func TestANameThatDoesNotResolveIsNoFirewall(t *testing.T) {
	t.Parallel()
	for code, fix := range map[dnsmessage.RCode]string{dnsmessage.RCodeServerFailure: "name servers are slow or failing", dnsmessage.RCodeNameError: "add that name"} {
		t.Run(code.String(), func(t *testing.T) {
			e := newEstate(t)
			e.nameB(answer{code: code})
			if err := doctor.AwaitRelay(t.Context(), e.load("host-b-0"), 0); !strings.Contains(fmt.Sprint(err), fix) {
				t.Errorf("got %v", err)
			}
			host := e.watch("host-b-0")
			e.until("status named it", func() bool { return host.Look().Snapshot().Problems[0].Code == diagnosis.NameUnresolved })
		})
	}
}

func (e *estate) dropPackets(to io.Closer) (undo func()) {
	rawio.Control(to, func(fd int) {
		e.must(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}))
	})
	return func() {
		rawio.Control(to, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

// callerOf returns the address that a far relay sees a handshake come from, if it is cut off for a while first.
func (e *estate) callerOf(from *config.Node, outage time.Duration) string {
	far, err := net.Listen("tcp", "127.0.0.1:0")
	e.must(err)
	if outage > 0 {
		time.AfterFunc(outage, e.dropPackets(far))
	}
	defer drive.Go(e.Context(), func(ctx context.Context) {
		_, _ = secure.Call{From: from, To: pki.Identity{Role: pki.Relay, Site: "a"}, Addr: far.Addr().String(), Purpose: secure.Pair}.Dial(ctx)
		far.Close()
	})()
	for {
		conn, err := far.Accept()
		e.must(err)
		_, err = conn.Read(make([]byte, 1))
		conn.Close()
		if err == nil {
			return origin(conn).String()
		}
	}
}

func TestARelayKeepsToItsOwnAddressAfterAnOutage(t *testing.T) {
	e := newEstate(t)
	relay := e.load("relay-b-0")
	relay.Listen = "127.0.0.9:7400"
	if got := e.callerOf(relay, 1150*time.Millisecond); got != "127.0.0.9" { // which takes its first two SYNs
		t.Errorf("it called from %s", got)
	}
}

func TestARelayCallsFromItsOwnAddress(t *testing.T) {
	e := newEstate(t)
	for _, test := range []struct{ addr, listen, want string }{
		{"127.0.0.8:7400", "127.0.0.9:7400", "127.0.0.9"},
		{"127.0.0.8:7400", ":7400", "127.0.0.8"},
		{"192.0.2.1:7400", ":7400", "127.0.0.1"},
		{"[::1]:7400", "[::1]:7400", "127.0.0.1"},
	} {
		e.republish(func(c *config.Cluster) { c.Sites[1].Relays[0] = config.Relay{Addr: test.addr, Listen: test.listen} })
		if got := e.callerOf(e.load("relay-b-0"), 0); got != test.want {
			t.Errorf("%+v: it called from %s", test, got)
		}
	}
}
